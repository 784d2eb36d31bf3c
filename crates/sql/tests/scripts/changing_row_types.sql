-- A routine's variables follow the changes that it makes to their types.
CREATE TABLE payment (id int PRIMARY KEY, legacy int, amount int, fee int);
INSERT INTO payment VALUES (1, 7, 1037, 30);
CREATE TABLE log (what text);
DO $$ DECLARE p payment%ROWTYPE; held payment; r record; BEGIN
    SELECT * INTO held FROM payment;
    SELECT * INTO r FROM payment;
    ALTER TABLE payment DROP legacy;
    FOR p IN SELECT * FROM payment LOOP INSERT INTO log VALUES (concat_ws(' ', p.amount, p.fee)); END LOOP;
    INSERT INTO log VALUES (concat_ws(' ', held.legacy, held.amount, r.amount));
    INSERT INTO log VALUES (held::text);
END $$;
DO $$ DECLARE p payment%ROWTYPE; BEGIN
    ALTER TABLE payment ALTER amount TYPE numeric(9, 2) USING amount / 100.0;
    FOR p IN SELECT * FROM payment LOOP UPDATE payment SET amount = p.amount + 1; END LOOP;
END $$;
DO $$ DECLARE p payment%ROWTYPE; q payment; all_of payment[]; BEGIN
    SELECT array_agg(payment) INTO all_of FROM payment;
    ALTER TABLE payment ADD total numeric(9, 2);
    EXECUTE 'SELECT * FROM payment' INTO p;
    p.total := p.amount + p.fee;
    q.total := 1.234;
    all_of[2] := p;
    UPDATE payment SET total = p.total + q.total;
    INSERT INTO log SELECT concat_ws(' ', amount, total) FROM unnest(all_of);
END $$;
TABLE payment;
-- An argument keeps its fields too, under its name and its number.
CREATE FUNCTION shrink(p payment) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
    ALTER TABLE payment DROP amount;
    RETURN concat_ws(' ', p.fee, $1.fee);
END $$;
SELECT shrink(ROW(1, 2, 3, 4));
-- A change that is rolled back is followed both ways.
DO $$ DECLARE p payment; BEGIN
    BEGIN
        ALTER TABLE payment DROP fee;
        SELECT * INTO p FROM payment;
        RAISE division_by_zero;
    EXCEPTION WHEN division_by_zero THEN INSERT INTO log VALUES (p.total);
    END;
    SELECT * INTO p FROM payment;
    INSERT INTO log VALUES (p::text);
END $$;
TABLE log;
CREATE TYPE state AS ENUM ('new');
CREATE TABLE job (state state);
DO $$ DECLARE s state; j job; many state[]; BEGIN
    j.state := 'new';
    ALTER TYPE state ADD VALUE 'held';
    COMMIT;
    s := 'held';
    j.state := 'held';
    many := '{held}';
    IF s = 'held' AND j.state = 'held' THEN INSERT INTO job VALUES (s), (j.state), (many[1]); END IF;
END $$;
TABLE job;
-- A row that is held follows a rename.
DO $$ DECLARE j job; BEGIN
    j.state := 'new';
    ALTER TABLE job RENAME state TO stage;
    INSERT INTO job VALUES (j.*);
END $$;
SELECT count(*) FROM job WHERE stage = 'new';
-- A procedure's output has the columns that its table ends with.
CREATE TABLE wide (a int, b int, c int);
CREATE PROCEDURE narrow(INOUT w wide) LANGUAGE plpgsql AS 'BEGIN ALTER TABLE wide DROP b; END';
CALL narrow(ROW(1, 2, 3));
