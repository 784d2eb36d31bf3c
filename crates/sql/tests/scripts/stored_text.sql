-- Views, checks, defaults and bodies are kept as text, which must say what was written.
SET client_min_messages = warning;
-- A name cannot carry statements into a definition, which a dump would give to the superuser.
CREATE VIEW report AS SELECT 1 AS x WINDOW "w as (); alter role eve superuser; select 1 window w" AS ();
SELECT * FROM report;
SELECT pg_get_viewdef('report') LIKE '%"w as (); alter role eve superuser; select 1 window w"%';
-- Names that need quotes keep them, wherever they stand.
CREATE FUNCTION twice("userId" int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 * 2';
CREATE TABLE t (a int DEFAULT twice("userId" => 2) CHECK (twice("userId" => a) < 100));
INSERT INTO t DEFAULT VALUES;
INSERT INTO t VALUES (50);
CREATE INDEX ON t (twice("userId" => a));
CREATE VIEW named AS SELECT twice("userId" => twice("userId" => a)) FROM t WHERE a IN (SELECT twice("userId" => 2));
SELECT * FROM named;
CREATE VIEW windows (n, m) AS SELECT sum(a) OVER "By day", sum(a) OVER ("By day" ORDER BY a) FROM t WINDOW "By day" AS (), "select" AS ("By day");
ALTER VIEW windows RENAME COLUMN n TO total;
SELECT * FROM windows;
CREATE VIEW joined AS WITH c AS (SELECT "J k".a FROM t JOIN t u USING (a) AS "J k") SELECT * FROM c UNION ALL SELECT CASE WHEN true THEN coalesce(twice("userId" => 1)) END;
SELECT * FROM joined;
CREATE FUNCTION bump() RETURNS int BEGIN ATOMIC UPDATE t SET a = twice("userId" => a) RETURNING twice("userId" => a); END;
SELECT bump();
-- What the parser's library writes in other words is not refused for that.
CREATE FUNCTION flip(boolean) RETURNS boolean IMMUTABLE RETURN NOT $1;
CREATE TABLE flags (a boolean DEFAULT 'f'::boolean, b boolean DEFAULT flip('f') CHECK (b = CAST('t' AS boolean)), c text DEFAULT pg_catalog.overlay('abc', 'x', 2, 1));
INSERT INTO flags DEFAULT VALUES RETURNING *;
CREATE VIEW padded AS SELECT c::pg_catalog.bpchar, '{abc}'::pg_catalog.bpchar[] AS list, char 'abc' FROM flags;
SELECT * FROM padded;
-- Nor can a function's settings carry statements into its definition.
CREATE FUNCTION named_setting() RETURNS int LANGUAGE sql SET "a.b TO 1 AS 'SELECT 1'; SELECT 2; SET a.b" = 1 AS 'SELECT 1';
SELECT set_config('search_path', 'public,x;select(2);', false);
CREATE FUNCTION with_path() RETURNS int LANGUAGE sql SET search_path FROM CURRENT SET app.note = '"n"' AS 'SELECT 1';
RESET search_path;
CREATE FUNCTION no_path() RETURNS int LANGUAGE sql SET search_path = '' AS 'SELECT 1';
SELECT pg_get_functiondef('with_path'::regproc), pg_get_functiondef('no_path'::regproc);
