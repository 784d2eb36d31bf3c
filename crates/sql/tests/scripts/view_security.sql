CREATE ROLE visitor;
CREATE TABLE cards (id int PRIMARY KEY, holder text, pin text);
INSERT INTO cards VALUES (1, 'visitor', '1111'), (2, 'other', 'secret');
CREATE TABLE holders (name text PRIMARY KEY);
INSERT INTO holders VALUES ('visitor');
CREATE VIEW mine WITH (security_barrier) AS SELECT c.* FROM cards c JOIN holders h ON h.name = c.holder;
CREATE VIEW invoked WITH (security_invoker = on) AS SELECT id FROM cards;
CREATE VIEW outer_view AS SELECT * FROM invoked;
SELECT relname, reloptions FROM pg_class WHERE relname IN ('mine', 'invoked', 'outer_view') ORDER BY 1;
GRANT SELECT, UPDATE ON mine, invoked, outer_view TO visitor;
SET ROLE visitor;
-- Neither a function nor an error may see a row that the barrier hides.
CREATE FUNCTION pg_temp.leak(pin text) RETURNS bool LANGUAGE plpgsql IMMUTABLE COST 0.0001 AS $$BEGIN
  IF pin = 'secret' THEN RAISE 'leaked'; END IF; RETURN true; END$$;
SELECT id FROM mine WHERE pg_temp.leak(pin);
SELECT id FROM mine WHERE pin::int > 0;
SELECT id FROM mine WHERE id = 2 AND pin::int > 0;
SELECT id FROM mine WHERE id = 1 OR pg_temp.leak(pin);
SELECT m.id FROM generate_series(1, 2) g JOIN mine m ON m.id = g AND m.pin::int > g;
SELECT g FROM generate_series(1, 2) g WHERE EXISTS (SELECT FROM mine WHERE id = g AND pg_temp.leak(pin));
SELECT max(pin::int), min(id) FROM mine;
SELECT id FROM mine ORDER BY pin::int LIMIT 1;
SELECT id FROM mine WHERE pin::int > 0 FOR UPDATE;
SELECT id FROM (SELECT * FROM mine UNION ALL SELECT * FROM mine) u WHERE pg_temp.leak(pin);
-- An invoker's view reads as the current role, even under another view.
SELECT * FROM invoked;
SELECT * FROM outer_view;
ALTER VIEW mine RESET (security_barrier);
-- Locking a view locks its sources, with the rights that the view reads them with.
BEGIN; LOCK mine; COMMIT;
BEGIN; LOCK invoked; COMMIT;
CREATE TEMP VIEW own AS TABLE cards;
CREATE TEMP VIEW stacked AS TABLE own;
BEGIN; LOCK own IN ACCESS EXCLUSIVE MODE; COMMIT;
BEGIN; LOCK stacked IN ACCESS SHARE MODE; COMMIT;
BEGIN; LOCK cards IN ACCESS SHARE MODE; COMMIT;
SELECT * FROM own;
RESET ROLE;
ALTER VIEW invoked SET (security_invoker = false, security_barrier = true);
ALTER VIEW mine RESET (security_barrier);
SELECT relname, reloptions FROM pg_class WHERE relname IN ('mine', 'invoked') ORDER BY 1;
ALTER VIEW mine SET (security_barrier = perhaps);
ALTER VIEW mine SET (fillfactor = 50);
SET ROLE visitor;
SELECT count(*) FROM outer_view;
RESET ROLE;
CREATE OR REPLACE VIEW invoked AS SELECT id FROM cards;
SELECT reloptions FROM pg_class WHERE relname = 'invoked';
CREATE MATERIALIZED VIEW kept AS SELECT 1;
BEGIN; LOCK kept; COMMIT;
-- CVE-2024-7348: pg_dump asks not to be sent through a view that has taken a table's place.
SET restrict_nonsystem_relation_kind = 'view, foreign-table';
SELECT count(*) FROM mine;
SELECT count(*) FROM cards, pg_roles WHERE rolname = 'visitor';
DISCARD ALL;
DROP OWNED BY visitor;
DROP ROLE visitor;
