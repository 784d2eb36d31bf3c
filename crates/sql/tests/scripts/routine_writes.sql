CREATE TABLE t (id int PRIMARY KEY, n int);
INSERT INTO t VALUES (1, 0), (2, 0);

-- W609: a set keeps the rows that a write returned before its caught error.
CREATE FUNCTION attempt(statement text) RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN
    RETURN QUERY EXECUTE (SELECT statement);
EXCEPTION WHEN others THEN RETURN NEXT -sqlstate::int;
END $$;
SELECT attempt('INSERT INTO t VALUES (3), (4), (1), (5) RETURNING id');
SELECT attempt('INSERT INTO t VALUES (1) RETURNING id');
SELECT attempt('UPDATE t SET n = 1 / (2 - id) RETURNING id');
SELECT count(*), min(a) FROM attempt('INSERT INTO t SELECT 3 + g % 3000 FROM generate_series(1, 3001) g RETURNING id') a;
SELECT attempt('WITH w AS (DELETE FROM t) SELECT 2 / (3 - g) FROM generate_series(1, 4) g');
SELECT attempt('UPDATE t SET n = 1 RETURNING id');
CREATE FUNCTION twice() RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN
    RETURN QUERY INSERT INTO t VALUES (7), (7) RETURNING id;
EXCEPTION WHEN unique_violation THEN RETURN NEXT -1;
END $$;
SELECT twice();
SELECT * FROM t ORDER BY id;

-- W610: the client's first FETCH makes the write of a cursor that a routine has left open.
CREATE FUNCTION offer(amount int) RETURNS void LANGUAGE plpgsql AS $$
DECLARE c refcursor := 'static'; d refcursor := 'dynamic'; BEGIN
    OPEN c FOR UPDATE t SET n = n + amount RETURNING id, n;
    OPEN d FOR EXECUTE 'UPDATE t SET n = n * $1 RETURNING id, n' USING amount;
    amount := 0;
END $$;
BEGIN;
SELECT offer(5);
SELECT sum(n) FROM t;
FETCH dynamic;
SELECT sum(n) FROM t;
FETCH ALL static;
FETCH ALL dynamic;
COMMIT;
SELECT offer(100);
SELECT sum(n) FROM t;
BEGIN;
SELECT offer(2);
FETCH 0 static;
SELECT sum(n) FROM t;
FETCH ALL static;
COMMIT;
CREATE FUNCTION sneak() RETURNS void STABLE LANGUAGE plpgsql AS $$
DECLARE c refcursor := 'c'; BEGIN OPEN c FOR DELETE FROM t RETURNING id; END $$;
SELECT sneak();

-- W611: a loop over a write does not keep its table in use.
CREATE PROCEDURE empty() LANGUAGE plpgsql AS 'BEGIN TRUNCATE t; END';
DO $$ DECLARE r record; BEGIN
    FOR r IN UPDATE t SET n = 1 RETURNING id LOOP CALL empty(); CREATE INDEX ON t (n); INSERT INTO t VALUES (r.id); END LOOP;
END $$;
TABLE t;

-- W618: each statement of a RETURN QUERY EXECUTE adds its rows.
SELECT attempt('SELECT 1; INSERT INTO t VALUES (8) RETURNING id; SELECT count(*)::int FROM t');
SELECT attempt('SELECT 1; INSERT INTO t VALUES (9), (9) RETURNING id; SELECT 3');
