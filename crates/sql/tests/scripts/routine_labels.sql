-- W607: `a.b` may be a row's field, or a variable with the name of its block or function.
CREATE TABLE t (id int, amount int);
CREATE FUNCTION fee(amount int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE fee t; BEGIN
    fee.amount := amount / 10;
    SELECT 1 INTO fee.id;
    RETURN concat_ws(' ', fee, fee.amount, amount);
END $$;
SELECT fee(300);
CREATE FUNCTION tax(amount int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE tax int := 1; BEGIN
    tax.amount := amount / 10;
    RETURN concat_ws(' ', tax, tax.amount, amount);
END $$;
SELECT tax(300);
CREATE FUNCTION same_block(same_block t, id int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
    same_block.id := same_block.id + 10;
    RETURN concat_ws(' ', same_block, id);
END $$;
SELECT same_block((1, 2), 3);
CREATE FUNCTION inner_label() RETURNS text LANGUAGE plpgsql AS $$ DECLARE r t := (1, 2); BEGIN
    <<r>> DECLARE id int := 5; BEGIN
        r.id := r.id + 10;
        r.amount := r.amount + 10;
        RETURN concat_ws(' ', r, id);
    END;
END $$;
SELECT inner_label();
CREATE FUNCTION quoted(quoted t, id int) RETURNS text LANGUAGE sql AS $$ SELECT quoted.id || ' ' || quoted.amount $$;
CREATE FUNCTION unquoted(unquoted t, id int) RETURNS text RETURN unquoted.id || ' ' || unquoted.amount;
SELECT quoted((1, 2), 3), unquoted((1, 2), 3);
-- W631: an inner block's label wins over an outer row, even if the row's block has that label too.
CREATE FUNCTION twice(twice t) RETURNS text LANGUAGE plpgsql AS $$ <<twice>> DECLARE n int := 5; id int := 6; BEGIN
    twice.id := twice.id + 10;
    RETURN concat_ws(' ', twice, twice.n, id, twice.amount);
END $$;
SELECT twice((1, 2));
CREATE FUNCTION looped(looped t) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
    <<looped>> FOR n IN 7..7 LOOP RETURN looped.n; END LOOP;
END $$;
SELECT looped((1, 2));
-- W631: a variable without fields does not hide an outer row's fields.
CREATE FUNCTION hidden(r t) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
    FOR r IN 7..7 LOOP r.id := r.id + r; RETURN concat_ws(' ', r, r.id, r.amount); END LOOP;
END $$;
SELECT hidden((1, 2));
