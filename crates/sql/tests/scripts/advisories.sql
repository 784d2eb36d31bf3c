-- PostgreSQL's advisories that no other script covers. journal/advisories.md lists them all.
CREATE ROLE alice;
CREATE ROLE bob ROLE alice;
CREATE TABLE secrets (id int PRIMARY KEY, pin text NOT NULL, n int CHECK (n < 10) UNIQUE);
INSERT INTO secrets VALUES (1, 'hidden', 1), (2, 'hidden', 2);
-- CVE-2006-0553 and CVE-2024-10978: each of the two roles goes back to what it was.
SET ROLE alice;
BEGIN;
SET SESSION AUTHORIZATION bob;
ROLLBACK;
SELECT current_user;
RESET ROLE;
SET SESSION AUTHORIZATION alice;
SET ROLE bob;
BEGIN;
SET LOCAL SESSION AUTHORIZATION DEFAULT;
COMMIT;
SELECT session_user, current_user;
BEGIN;
SET LOCAL SESSION AUTHORIZATION DEFAULT;
SET ROLE NONE;
COMMIT;
SELECT session_user, current_user;
RESET SESSION AUTHORIZATION;
CREATE FUNCTION as_bob() RETURNS name LANGUAGE sql SET session_authorization = bob AS 'SELECT current_user';
SET ROLE alice;
SELECT as_bob(), current_user;
SELECT current_user;
RESET ROLE;
-- CVE-2007-6600 and CVE-2009-3230: a definer's function cannot change roles.
CREATE FUNCTION run(statement text) RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN EXECUTE statement; END';
ALTER FUNCTION run OWNER TO bob;
SELECT run('RESET ROLE');
SELECT run('RESET SESSION AUTHORIZATION');
SELECT run('RESET ALL; SELECT FROM secrets');
-- CVE-2016-2193, CVE-2023-2455 and CVE-2024-10976: no plan outlives the role that it was made for.
PREPARE reading AS SELECT count(*) FROM secrets;
CREATE FUNCTION reader() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM secrets); END';
CREATE FUNCTION inlined() RETURNS SETOF secrets LANGUAGE sql STABLE AS 'TABLE secrets';
EXECUTE reading;
SELECT reader(), count(*) FROM inlined();
SET ROLE alice;
EXECUTE reading;
SELECT reader();
SELECT count(*) FROM inlined();
RESET ROLE;
DO $$BEGIN FOR round IN 1..2 LOOP PERFORM FROM secrets; SET LOCAL ROLE alice; END LOOP; END$$;
-- CVE-2014-8161 and CVE-2021-3393: an error quotes no row that the role may not read.
GRANT INSERT, UPDATE, DELETE ON secrets TO alice;
CREATE FUNCTION reveals(statement text) RETURNS text LANGUAGE plpgsql AS $$DECLARE detail text; BEGIN
  EXECUTE statement; RETURN 'no error';
  EXCEPTION WHEN OTHERS THEN GET STACKED DIAGNOSTICS detail = PG_EXCEPTION_DETAIL;
  RETURN SQLSTATE || ' ' || (detail LIKE '%hidden%' OR detail LIKE '%)=(%'); END$$;
CREATE TABLE uses (id int REFERENCES secrets);
INSERT INTO uses VALUES (1);
SET ROLE alice;
SELECT reveals('UPDATE secrets SET n = 11'), reveals('UPDATE secrets SET n = 3'), reveals('UPDATE secrets SET id = NULL');
SELECT reveals('DELETE FROM secrets');
-- CVE-2017-15099, CVE-2018-10925 and CVE-2023-39418: each part of a write needs its own privilege.
UPDATE secrets SET n = NULL RETURNING pin;
UPDATE secrets SET n = NULL WHERE EXISTS (SELECT WHERE pin = 'hidden');
UPDATE secrets s SET n = NULL RETURNING s;
UPDATE secrets SET n = NULL FROM lower(pin) leaked, (SELECT 1) other RETURNING leaked;
DELETE FROM secrets USING LATERAL (SELECT pin || '' AS leaked) l, (SELECT 1) other WHERE leaked = 'guess';
INSERT INTO secrets VALUES (3, '') RETURNING xmax;
INSERT INTO secrets VALUES (1, '') ON CONFLICT (id) DO NOTHING;
INSERT INTO secrets VALUES (1, '') ON CONFLICT ON CONSTRAINT secrets_pkey DO UPDATE SET n = 5;
MERGE INTO secrets USING (SELECT 1) s ON pin = 'hidden' WHEN MATCHED THEN UPDATE SET n = NULL;
MERGE INTO secrets USING (SELECT 1) s ON true WHEN MATCHED AND pin = 'hidden' THEN DELETE;
RESET ROLE;
REVOKE UPDATE, DELETE ON secrets FROM alice;
GRANT SELECT ON secrets TO alice;
SET ROLE alice;
INSERT INTO secrets VALUES (1, '') ON CONFLICT (id) DO UPDATE SET n = 5;
MERGE INTO secrets USING (SELECT 1) s ON false WHEN MATCHED THEN UPDATE SET n = 5;
MERGE INTO secrets USING (SELECT 1) s ON false WHEN MATCHED THEN DELETE;
SELECT FROM secrets FOR KEY SHARE;
RESET ROLE;
-- CVE-2021-32028 and CVE-2021-32029: the columns of a multiple assignment stay in their places.
INSERT INTO secrets VALUES (2, '') ON CONFLICT (id) DO UPDATE SET (n, pin) = (SELECT 7, 'new') RETURNING *;
-- CVE-2017-7546: an empty password is no password, however it is given.
CREATE ROLE blank PASSWORD 'SCRAM-SHA-256$4096:hpFyHTUsSWcR7O9P$LgZFIt6Oqdo27ZFKbZ2nV+vtnYM995pDh9ca6WSi120=:qVV5NeluNfUPkwm7Vqat25RjSPLkGeoZBQs6wVv+um4=';
SELECT rolpassword IS NULL FROM pg_authid WHERE rolname = 'blank';
ALTER ROLE blank PASSWORD '';
SELECT rolpassword IS NULL FROM pg_authid WHERE rolname = 'blank';
-- CVE-2019-10164: a malformed verifier is taken as a password.
DO $$BEGIN EXECUTE format('ALTER ROLE blank PASSWORD %L', 'SCRAM-SHA-256$4096:AAAA$' || repeat('A', 400) || ':AAAA'); END$$;
SELECT length(rolpassword) FROM pg_authid WHERE rolname = 'blank';
-- CVE-2021-32027, CVE-2023-5869, CVE-2014-0064 and CVE-2026-6473: sizes and subscripts that overflow.
CREATE TABLE arrays (a int[]);
INSERT INTO arrays VALUES ('[-2147483648:-2147483647]={1,2}');
UPDATE arrays SET a[2147483647] = 1;
UPDATE arrays SET a[2147483646:2147483647] = '{1,2}';
SELECT '[2147483647:2147483647]={1}'::int[];
SELECT '[2147483646:2147483646]={1}'::int[] || 2;
SELECT array_fill(1, ARRAY[65536, 65536]);
SELECT repeat('ab', 2147483647);
SELECT lpad('a', 2147483647, 'b');
SELECT substring('abc' FROM 2 FOR 2147483647), overlay('abc' PLACING 'x' FROM 2147483647 FOR 1);
-- CVE-2015-0241, CVE-2014-0063, CVE-2005-0247 and CVE-2026-6474: long templates, dates and zones.
SELECT length(to_char(1.5, '9.' || repeat('9', 500))), length(to_char(1e500, repeat('9', 600)));
SELECT length(to_char(timestamp '2020-09-01', repeat('TMMonth', 5000)));
SELECT length(interval '-178000000 years -2147483647 days -2562047788:00:54.775807'::text);
SELECT (repeat('1', 5000) || ' days')::interval;
BEGIN;
SET LOCAL TIME ZONE '%n%s%n%s';
ROLLBACK;
-- CVE-2015-5289 and CVE-2016-0773: deep values, and wide ranges in a pattern.
SELECT repeat('[', 1000000)::json;
SELECT repeat('[', 1000000)::jsonb;
SELECT 'a' ~ ('[' || chr(1) || '-' || chr(1114111) || ']');
-- CVE-2006-2313, CVE-2009-0922, CVE-2025-1094 and CVE-2026-2006: text is always valid UTF-8.
SELECT convert_from('\xc027', 'UTF8');
SELECT convert_from('\x6100', 'UTF8');
SELECT E'\xc3';
SELECT U&'\D800';
SELECT chr(55296);
SELECT '"\u0000"'::jsonb;
-- CVE-2023-5868: a bare literal as an aggregate's argument.
SELECT json_agg('abc'::text), count('abc');
-- CVE-2012-0866: a trigger function cannot be called, nor attached without EXECUTE.
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN RETURN NEW; END';
SELECT audit();
-- CVE-2013-0255: an enum's input is checked.
CREATE TYPE mood AS ENUM ('calm');
SELECT 'cross'::mood;
DROP OWNED BY alice, bob;
DROP ROLE alice, bob, blank;
