-- A loop or a cursor reads no row before it is needed, unless the transaction ends.
CREATE TABLE t (id int PRIMARY KEY, n int);
INSERT INTO t SELECT generate_series(1, 4), 0;
CREATE TABLE log (at serial PRIMARY KEY, line text);
CREATE FUNCTION total() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT sum(n) FROM t); END';
CREATE FUNCTION note(line text) RETURNS void LANGUAGE sql AS 'INSERT INTO log (line) VALUES (line)';
CREATE FUNCTION notes() RETURNS text LANGUAGE sql AS $$
    WITH reset AS (UPDATE t SET n = 0), lines AS (DELETE FROM log RETURNING *)
    SELECT string_agg(line, ' ' ORDER BY at) FROM lines $$;
CREATE PROCEDURE add(which int, commits bool = false) LANGUAGE plpgsql AS $$ BEGIN
    UPDATE t SET n = n + 1 WHERE id = which;
    IF commits THEN COMMIT; END IF;
END $$;
CREATE PROCEDURE add_both(which int, commits bool) LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
    FOR r IN SELECT total() FROM generate_series(1, 2) LOOP PERFORM note('inner' || r); CALL add(which, commits); END LOOP;
END $$;
CREATE SEQUENCE s;

-- W600: a CALL in the body.
DO $$ DECLARE r record; BEGIN
    FOR r IN SELECT id, total() FROM t ORDER BY id LOOP PERFORM note(r::text); CALL add(r.id); END LOOP;
END $$;
SELECT notes();
DO $$ DECLARE r record; BEGIN
    FOR r IN SELECT id, total() FROM t ORDER BY id LOOP PERFORM note(r::text); CALL add(r.id, r.id = 2); END LOOP;
END $$;
SELECT notes();
DO $$ DECLARE c CURSOR FOR SELECT id, total() FROM t ORDER BY id; BEGIN
    FOR r IN c LOOP PERFORM note(r::text); CALL add_both(r.id, r.id = 2); END LOOP;
END $$;
SELECT notes();
DO $$ DECLARE r record; BEGIN
    FOR r IN SELECT * FROM t ORDER BY id FOR UPDATE LOOP PERFORM note(r::text); CALL add(r.id + 1); END LOOP;
END $$;
SELECT notes();
DO $$ DECLARE r record; BEGIN FOR r IN SELECT nextval('s') FROM t LOOP CALL add(1); EXIT; END LOOP; END $$;
SELECT currval('s'), notes();
CREATE PROCEDURE empty() LANGUAGE plpgsql AS 'BEGIN TRUNCATE t; END';
DO $$ DECLARE r record; BEGIN FOR r IN SELECT * FROM t LOOP CALL empty(); END LOOP; ROLLBACK; END $$;
-- Nor does a query without effects run ahead.
DO $$ DECLARE r record; BEGIN
    FOR r IN SELECT (timestamptz '2020-01-01 00:00Z' + id * interval '1h')::text FROM t WHERE id < 3 ORDER BY id LOOP
        PERFORM note(r::text);
        SET LOCAL TimeZone = 'Asia/Tokyo';
    END LOOP;
END $$;
SELECT notes();

-- W601: the end of a transaction closes cursors, and is refused in a loop over a write.
DO $$ DECLARE r record; BEGIN
    FOR r IN UPDATE t SET n = 1 RETURNING id LOOP ROLLBACK; PERFORM note('paid'); END LOOP;
END $$;
DO $$ DECLARE r record; BEGIN
    FOR r IN WITH w AS (UPDATE t SET n = 1 RETURNING id) TABLE w LOOP CALL add(1, true); END LOOP;
END $$;
SELECT total(), notes();
DO $$ DECLARE r record; BEGIN FOR r IN UPDATE t SET n = 1 RETURNING id LOOP CALL add(1); END LOOP; COMMIT; END $$;
SELECT total(), notes();
DO $$ DECLARE c CURSOR FOR SELECT nextval('s') FROM t; x int; BEGIN
    FOR batch IN 1..3 LOOP OPEN c; FETCH c INTO x; PERFORM note(x::text); COMMIT; END LOOP;
END $$;
SELECT notes();
DO $$ DECLARE c CURSOR FOR SELECT id FROM t; x int; BEGIN OPEN c; ROLLBACK; FETCH c INTO x; END $$;
DO $$ DECLARE c CURSOR FOR SELECT id FROM t; x int; BEGIN OPEN c; CALL add(0, true); FETCH c INTO x; END $$;

-- W602: a cursor stays open after a FETCH has failed.
CREATE PROCEDURE import(query text) LANGUAGE plpgsql AS $$ DECLARE c refcursor; x int; BEGIN
    OPEN c FOR EXECUTE query;
    FOR attempt IN 1..4 LOOP
        BEGIN
            FETCH c INTO x;
            EXIT WHEN NOT FOUND;
            PERFORM note(x::text);
        EXCEPTION WHEN OTHERS THEN PERFORM note(SQLSTATE);
        END;
    END LOOP;
    CLOSE c;
END $$;
CALL import($$ SELECT unnest(ARRAY['1', 'two', '3']) $$);
SELECT notes();
CALL import('SELECT 6 / (2 - id) FROM t ORDER BY id');
SELECT notes();
CALL import('UPDATE t SET n = 1 / n RETURNING n');
SELECT notes();

-- W603: a cursor's write is made at its first FETCH, with the values of its OPEN.
DO $$ DECLARE c refcursor; amount int := 5; x int; BEGIN
    OPEN c FOR UPDATE t SET n = n + amount RETURNING n;
    CLOSE c;
    OPEN c FOR EXECUTE 'UPDATE t SET n = n + $1 RETURNING n' USING amount;
    CLOSE c;
    PERFORM note(total()::text);
    OPEN c FOR WITH w AS (UPDATE t SET n = n + amount RETURNING n) TABLE w;
    amount := 7;
    CREATE TABLE meanwhile ();
    PERFORM note(total()::text);
    FETCH c INTO x;
    PERFORM note(concat_ws('/', x, amount, total()));
    CLOSE c;
    OPEN c FOR EXECUTE 'UPDATE t SET n = n + $1 RETURNING n' USING amount;
    amount := 9;
    MOVE c;
    FETCH c INTO x;
    PERFORM note(concat_ws('/', x, amount, total()));
END $$;
SELECT notes();
DO $$ DECLARE c CURSOR (amount int) FOR UPDATE t SET n = amount RETURNING n; BEGIN
    FOR r IN c (3) LOOP PERFORM note(r::text); END LOOP;
END $$;
SELECT total(), notes();
DO $$ DECLARE c refcursor; BEGIN OPEN c FOR UPDATE t SET n = 1; END $$;
DO $$ DECLARE c refcursor; BEGIN OPEN c FOR EXECUTE 'UPDATE t SET n = 1'; END $$;
DO $$ DECLARE c refcursor; BEGIN OPEN c FOR UPDATE missing SET n = 1 RETURNING n; END $$;
SELECT total();

-- W604: RETURN QUERY keeps the rows that came before a caught error.
CREATE FUNCTION shares() RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN
    RETURN QUERY SELECT 6 / (3 - id) FROM t ORDER BY id;
EXCEPTION WHEN division_by_zero THEN RETURN NEXT -1;
END $$;
SELECT * FROM shares();
