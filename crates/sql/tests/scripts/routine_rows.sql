-- W605: the fields of a returned row are not converted.
CREATE TABLE t (id int, amount numeric);
CREATE FUNCTION swapped() RETURNS t LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
    SELECT 1.6 AS amount, 7 AS id INTO r;
    RETURN r;
END $$;
SELECT * FROM swapped();
CREATE FUNCTION swapped_set() RETURNS SETOF t LANGUAGE plpgsql AS 'BEGIN RETURN NEXT (1.6, 7); END';
SELECT * FROM swapped_set();
CREATE FUNCTION swap() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN (new.amount, new.id); END';
CREATE TRIGGER swap BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION swap();
INSERT INTO t VALUES (7, 1.6) RETURNING *;
CREATE FUNCTION nulls() RETURNS t LANGUAGE plpgsql AS 'BEGIN RETURN (1, NULL); END';
SELECT * FROM nulls();
CREATE FUNCTION fitting() RETURNS SETOF t LANGUAGE plpgsql AS $$ DECLARE r record; v t; BEGIN
    RETURN NEXT (7, 1.6);
    SELECT 8 AS a, 2.5::numeric(3, 1) AS b INTO r;
    RETURN NEXT r;
    v := (1.6, 9);
    RETURN NEXT v;
    RETURN NEXT (1.6, 10)::t;
END $$;
SELECT * FROM fitting();
-- An AFTER trigger's row is checked too, though it is not stored.
CREATE TABLE u (id int, amount numeric);
CREATE TRIGGER swap AFTER INSERT ON u FOR EACH ROW EXECUTE FUNCTION swap();
INSERT INTO u VALUES (7, 1.6) RETURNING *;

-- W606: this would make a table, and leave the variable null.
DO $$ DECLARE n int; BEGIN EXECUTE 'SELECT count(*) INTO n FROM t'; END $$;
SELECT to_regclass('n');

-- W608: a failed assignment to a field of a null row.
CREATE FUNCTION parsed(input text) RETURNS text LANGUAGE plpgsql AS $$ DECLARE a t; b t; BEGIN
    BEGIN a.id := input; EXCEPTION WHEN invalid_text_representation THEN END;
    BEGIN SELECT input INTO b.id; EXCEPTION WHEN invalid_text_representation THEN END;
    RETURN format('%L %L', a, b);
END $$;
SELECT parsed('1'), parsed('one');
