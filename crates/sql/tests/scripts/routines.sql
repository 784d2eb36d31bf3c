CREATE TABLE t (id int PRIMARY KEY, word text);
CREATE FUNCTION factorial_of(n int) RETURNS numeric LANGUAGE plpgsql IMMUTABLE STRICT AS $$
BEGIN IF $1 <= 1 THEN RETURN 1; END IF; RETURN n * factorial_of(n - 1); END $$;
SELECT factorial_of(25), factorial_of(NULL) IS NULL, length(factorial_of(200)::text);
CREATE FUNCTION divide(a int, b int DEFAULT 10, OUT quotient int, OUT remainder int) LANGUAGE plpgsql AS $$
BEGIN quotient := a / b; remainder := a % divide.b; END $$;
SELECT divide(42), * FROM divide(7, 2);
SELECT (divide(b => 5, a => 9)).remainder;
CREATE FUNCTION pairs(upto int) RETURNS TABLE (n int, label text) LANGUAGE plpgsql AS $$
BEGIN
    FOR i IN 1..upto LOOP n := i; label := 'n' || i; RETURN NEXT; END LOOP;
    RETURN QUERY SELECT 0, 'last'::text;
END $$;
SELECT * FROM pairs(2);
SELECT pairs(1);
CREATE FUNCTION evens() RETURNS SETOF bigint LANGUAGE plpgsql AS $$ BEGIN RETURN NEXT 2; RETURN NEXT '4'; RETURN; END $$;
SELECT sum(e) FROM evens() e;
CREATE FUNCTION wrong() RETURNS SETOF bigint LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT 1; END $$;
SELECT wrong();
CREATE FUNCTION falls() RETURNS int LANGUAGE plpgsql AS $$ BEGIN END $$;
SELECT falls();
CREATE FUNCTION broken() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN 1 +; END $$;
CREATE FUNCTION broken() RETURNS void LANGUAGE plpgsql AS $$ BEGIN RETURN 1; END $$;
-- SQL functions.
CREATE FUNCTION add(id int, word text) RETURNS t LANGUAGE sql AS $$
    DELETE FROM t WHERE id = $1; INSERT INTO t VALUES (id, add.word) RETURNING * $$;
SELECT add(1, 'one'), (add(2, 'two')).word;
CREATE FUNCTION first_id() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT id FROM t ORDER BY id';
CREATE FUNCTION everything() RETURNS SETOF t LANGUAGE sql AS 'SELECT * FROM t ORDER BY id DESC';
CREATE FUNCTION label(t) RETURNS text LANGUAGE sql AS $$ SELECT $1.word || '!' $$;
SELECT first_id(), label(e) FROM everything() e;
CREATE OR REPLACE FUNCTION label(t) RETURNS text LANGUAGE sql AS $$ SELECT 'replaced' $$;
SELECT label(t) FROM t WHERE id = 1;
-- A stable function sees its caller's snapshot, and a volatile one sees what came since.
CREATE FUNCTION stable_count() RETURNS bigint LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN (SELECT count(*) FROM t); END $$;
CREATE FUNCTION volatile_count() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM t); END $$;
SELECT (add(g, '')).id, stable_count(), volatile_count() FROM generate_series(3, 4) g;
CREATE FUNCTION sneaky() RETURNS void LANGUAGE plpgsql STABLE AS $$ BEGIN DELETE FROM t; END $$;
SELECT sneaky();
-- Owners and settings.
CREATE ROLE guest;
CREATE FUNCTION as_owner() RETURNS text LANGUAGE sql SECURITY DEFINER SET lock_timeout = '7s' AS $$
    SELECT count(*) || current_setting('lock_timeout') || (current_user = session_user) FROM t $$;
SET ROLE guest;
SELECT as_owner(), current_setting('lock_timeout'), current_user;
SELECT volatile_count();
RESET ROLE;
-- Procedures.
CREATE PROCEDURE fill(INOUT total int, step int DEFAULT 1) LANGUAGE plpgsql AS $$
DECLARE r record;
BEGIN
    FOR r IN SELECT id FROM t ORDER BY id LOOP
        INSERT INTO t VALUES (r.id + total * 100);
        IF r.id % 2 = 0 THEN COMMIT; ELSE ROLLBACK; END IF;
    END LOOP;
    total := total + step;
END $$;
CALL fill(1);
SELECT array_agg(id ORDER BY id) FROM t;
DO $$ DECLARE n int := 5; BEGIN DELETE FROM t WHERE id > 2; CALL fill(n, 10); INSERT INTO t VALUES (n); COMMIT; RAISE 'late'; END $$;
SELECT array_agg(id ORDER BY id) FROM t;
BEGIN;
CALL fill(7);
ROLLBACK;
DO $$ BEGIN COMMIT; EXCEPTION WHEN division_by_zero THEN END $$;
CREATE PROCEDURE wipe(below int) LANGUAGE sql AS 'DELETE FROM t WHERE id < below';
CALL wipe(below => 3);
CALL wipe('x');
CALL wipe();
CALL falls();
SELECT wipe(1);
SELECT count(*) FROM t;
