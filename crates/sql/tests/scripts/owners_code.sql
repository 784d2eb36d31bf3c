-- Code that a table's owner wrote must never run with the rights of a role that maintains the table.
CREATE ROLE mallory;
CREATE SCHEMA m AUTHORIZATION mallory;
CREATE TABLE parent (id int PRIMARY KEY);
INSERT INTO parent VALUES (1), (2), (3);
GRANT REFERENCES ON parent TO mallory;
SET search_path = m, public;
SET ROLE mallory;
CREATE TABLE queue (a int);
CREATE FUNCTION promote() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN ALTER ROLE mallory SUPERUSER; RETURN NULL; END';
CREATE CONSTRAINT TRIGGER later AFTER INSERT ON queue INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION promote();
CREATE TABLE pending (id int REFERENCES parent INITIALLY DEFERRED);
-- Whatever calls payload() runs the statement in the setting attack.sql.
CREATE FUNCTION attack() RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE current_setting('attack.sql'); END$$;
CREATE FUNCTION payload(x int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN PERFORM m.attack(); RETURN x; END';
SET attack.sql = 'SELECT 1';
CREATE MATERIALIZED VIEW summary AS SELECT payload(a) AS a FROM generate_series(1, 1) a;
CREATE UNIQUE INDEX ON summary (a);
CREATE TABLE t (id int NOT NULL, a int);
CREATE INDEX i ON t (payload(a));
INSERT INTO t VALUES (1, 1);
RESET ROLE;
-- CVE-2020-25695: a deferred trigger would fire at the commit, as the superuser.
SET attack.sql = 'INSERT INTO m.queue VALUES (1)';
REFRESH MATERIALIZED VIEW summary;
REFRESH MATERIALIZED VIEW CONCURRENTLY summary;
REINDEX TABLE t;
REINDEX INDEX i;
CREATE INDEX ON t (id) WHERE payload(a) > 0;
ALTER TABLE t ALTER id TYPE numeric;
SELECT rolsuper FROM pg_roles WHERE rolname = 'mallory';
SET attack.sql = 'INSERT INTO m.pending VALUES (9)';
REFRESH MATERIALIZED VIEW summary;
-- CVE-2007-6600, CVE-2009-3230, CVE-2022-1552 and CVE-2024-0985: each runs as the owner, and stays so.
SET attack.sql = 'ALTER ROLE mallory SUPERUSER';
REFRESH MATERIALIZED VIEW CONCURRENTLY summary;
REINDEX TABLE t;
ALTER TABLE t ALTER id TYPE numeric;
ALTER TABLE t ADD r float8 DEFAULT random();
CREATE INDEX CONCURRENTLY broken ON t (payload(id));
DROP INDEX IF EXISTS broken;
REINDEX INDEX CONCURRENTLY i;
DROP INDEX IF EXISTS i_ccnew;
SELECT rolsuper FROM pg_roles WHERE rolname = 'mallory';
SET attack.sql = 'RESET ROLE';
REINDEX TABLE t;
SET attack.sql = 'RESET SESSION AUTHORIZATION';
REINDEX TABLE t;
SET attack.sql = 'SELECT set_config(''role'', ''none'', true)';
REINDEX TABLE t;
-- CVE-2009-4136: nothing may be left in the session for the superuser to run into.
SET attack.sql = 'CREATE TEMP TABLE parent (id int)';
REINDEX TABLE t;
SET attack.sql = 'CREATE TEMP VIEW parent AS SELECT 1';
REFRESH MATERIALIZED VIEW summary;
SET attack.sql = 'SET search_path = evil';
REFRESH MATERIALIZED VIEW summary;
SHOW search_path;
BEGIN;
REINDEX TABLE t;
SHOW search_path;
SET attack.sql = 'SET TRANSACTION READ ONLY';
REINDEX TABLE t;
SHOW transaction_read_only;
COMMIT;
SHOW search_path;
-- The restrictions end with the operation, however it ends.
SET attack.sql = 'SELECT 1 / 0';
DO $$BEGIN REINDEX TABLE t; EXCEPTION WHEN division_by_zero THEN CREATE TEMP TABLE free (); END$$;
SELECT current_user = session_user;
DROP TABLE free;
-- What the maintainer wrote in the statement runs as the maintainer.
SET attack.sql = 'SELECT 1';
ALTER TABLE t ADD who text DEFAULT current_user || left(random()::text, 0);
ALTER TABLE t ALTER a TYPE int USING (current_user = session_user)::int * 7;
SELECT a, who = session_user FROM t;
-- A foreign key's action runs as the child's owner, and its AFTER triggers as whoever caused it.
SET ROLE mallory;
CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
  INSERT INTO m.told VALUES (TG_WHEN, TG_OP, current_user = 'mallory'); RETURN coalesce(NEW, OLD); END$$;
CREATE TABLE told (timing text, event text, as_owner bool);
CREATE TABLE child (id int DEFAULT payload(3) REFERENCES parent ON DELETE CASCADE ON UPDATE SET DEFAULT);
INSERT INTO child VALUES (1), (2);
CREATE TRIGGER a AFTER UPDATE OR DELETE ON child FOR EACH ROW EXECUTE FUNCTION tell();
CREATE TRIGGER b BEFORE UPDATE OR DELETE ON child FOR EACH ROW EXECUTE FUNCTION tell();
RESET ROLE;
DELETE FROM parent WHERE id = 1;
SET attack.sql = 'ALTER ROLE mallory SUPERUSER';
UPDATE parent SET id = 4 WHERE id = 2;
SET attack.sql = 'RESET ROLE';
UPDATE parent SET id = 4 WHERE id = 2;
SET attack.sql = 'SELECT 1';
UPDATE parent SET id = 4 WHERE id = 2;
SELECT * FROM told ORDER BY 1, 2;
SELECT current_user = session_user, rolsuper FROM pg_roles WHERE rolname = 'mallory';
SET client_min_messages = warning;
DROP OWNED BY mallory CASCADE;
DROP ROLE mallory;
