-- A literal that depends on the time zone or the clock is read once: when its statement is
-- prepared, or when the session first runs it in a PL/pgSQL routine.
CREATE TABLE paid (id int, at timestamptz);
INSERT INTO paid VALUES (1, '2019-12-31 20:00+00'), (2, '2020-01-01 04:00+00');
PREPARE since AS SELECT count(*) FROM paid WHERE at >= '2020-01-01';
PREPARE is_now AS SELECT 'now'::timestamptz = now();
CREATE FUNCTION since() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM paid WHERE at >= '2020-01-01'); END $$;
CREATE FUNCTION assigned() RETURNS timestamptz LANGUAGE plpgsql AS $$ DECLARE t timestamptz; BEGIN t := '2020-01-01'; RETURN t; END $$;
CREATE FUNCTION stamp() RETURNS timestamptz LANGUAGE plpgsql AS $$ BEGIN RETURN 'now'::timestamptz; END $$;
CREATE FUNCTION either(first bool) RETURNS timestamptz LANGUAGE plpgsql AS $$ BEGIN
    IF first THEN RETURN '2020-01-01'::timestamptz; END IF;
    RETURN '2020-01-01'::timestamptz;
END $$;
-- These read theirs at each call.
CREATE FUNCTION declared() RETURNS timestamptz LANGUAGE plpgsql AS $$ DECLARE t timestamptz := '2020-01-01'; BEGIN RETURN t; END $$;
CREATE FUNCTION dynamic(OUT t timestamptz) LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT ''now''::timestamptz' INTO t; END $$;
CREATE FUNCTION in_sql() RETURNS timestamptz LANGUAGE sql AS $$ SELECT '2020-01-01'::timestamptz $$;
CREATE FUNCTION sql_stamp() RETURNS timestamptz LANGUAGE sql AS $$ SELECT 'now'::timestamptz $$;
EXECUTE since;
EXECUTE is_now;
SELECT since(), assigned(), either(true), declared(), in_sql();
SELECT stamp() = now(), dynamic() = now(), sql_stamp() = now();
BEGIN;
DECLARE midnight CURSOR FOR SELECT '2020-01-01'::timestamptz;
SET TIME ZONE 'Asia/Tokyo';
FETCH midnight;
COMMIT;
CREATE TABLE unrelated ();
EXECUTE since;
EXECUTE is_now;
SELECT since(), assigned(), either(true), either(false), declared(), in_sql();
SELECT stamp() = now(), dynamic() = now(), sql_stamp() = now();
SELECT count(*) FROM paid WHERE at >= '2020-01-01';
-- A change to the search path, or to one of its tables, has it read again.
ALTER TABLE paid ADD note text;
EXECUTE since;
SELECT since(), assigned();
CREATE SCHEMA other;
SET search_path = public, other;
EXECUTE is_now;
SELECT assigned(), stamp() = now();
-- A statement that is sent again is read again, however it spells the literal.
SELECT E'n\x6fw'::timestamptz = now();
SELECT E'n\x6fw'::timestamptz = now();
SELECT E'n\x6fw'::timestamptz = now();
SELECT E'n\x6fw'::timestamptz = now();
SELECT ('(1,n"o"w,)'::paid).at = now();
SELECT ('(1,n"o"w,)'::paid).at = now();
SELECT ('(1,n"o"w,)'::paid).at = now();
SELECT ('(1,n"o"w,)'::paid).at = now();
BEGIN \; COMMIT \; SELECT 'now'::timestamptz = now();
-- Each session has its own first run.
\set QUIET on
\connect
\set QUIET off
SET TIME ZONE 'Asia/Tokyo';
SELECT since(), assigned(), stamp() = now();
SET TIME ZONE 'UTC';
SELECT since(), assigned();
DISCARD PLANS;
SELECT since(), assigned(), stamp() = now();
