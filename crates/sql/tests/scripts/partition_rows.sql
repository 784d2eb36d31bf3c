-- A partition's row keeps its own shape, whichever table a statement names.
CREATE TABLE entries (month int, debit int, credit int) PARTITION BY LIST (month);
CREATE TABLE early (credit int, month int, debit int) PARTITION BY LIST (month);
CREATE TABLE january (gone text, month int, credit int, debit int);
ALTER TABLE january DROP gone;
ALTER TABLE entries ATTACH PARTITION early FOR VALUES IN (1, 2);
ALTER TABLE early ATTACH PARTITION january FOR VALUES IN (1);
CREATE TABLE february PARTITION OF early FOR VALUES IN (2);
CREATE TABLE stranger (month int, debit int, credit int);
INSERT INTO entries VALUES (1, 100, 0);
-- It converts to the types of the tables above it, by name, and to no other.
SELECT j, j::early, j::entries, (j::entries).* FROM january j;
SELECT r::entries FROM (SELECT j AS r FROM january j OFFSET 0) s;
SELECT j::entries FROM (SELECT) s LEFT JOIN january j ON false;
SELECT ROW(j.*)::entries FROM january j;
SELECT e::january FROM entries e;
SELECT j::february FROM january j;
SELECT j::stranger FROM january j;
SELECT coalesce(j, NULL::entries), ARRAY[NULL::entries, j] FROM january j;
SELECT j FROM january j UNION ALL SELECT e FROM entries e;
CREATE TABLE archive (entry entries);
INSERT INTO archive SELECT j FROM january j RETURNING *;
CREATE FUNCTION net(e entries) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT e.debit - e.credit';
SELECT net(j), net(e => j) FROM january j;
CREATE PROCEDURE keep(e entries) LANGUAGE sql AS 'INSERT INTO archive VALUES (e)';
-- PL/pgSQL assigns by position, but casts and passes by name.
DO $$ DECLARE e entries; j january; r record; BEGIN
    SELECT * INTO j FROM january; e := j; r := j;
    INSERT INTO archive VALUES (e), (j), (r::entries); CALL keep(j);
END $$;
TABLE archive;
-- Indexes and checks on the whole row.
CREATE UNIQUE INDEX whole ON january ((january));
INSERT INTO entries VALUES (1, 100, 0);
INSERT INTO entries VALUES (1, 0, 100);
SELECT debit FROM january WHERE january = ROW(1, 100, 0)::january;
DELETE FROM entries;
INSERT INTO january VALUES (1, 0, 100);
CREATE FUNCTION is_small(j january) RETURNS bool LANGUAGE sql AS 'SELECT j.debit < 1000';
ALTER TABLE january ADD CHECK (is_small(january)), ADD CHECK (net(january) > -9000);
INSERT INTO entries VALUES (1, 5, 5000);
INSERT INTO entries VALUES (1, 5000, 5);
UPDATE entries SET credit = 9900 WHERE debit = 5;
-- Triggers and their conditions.
CREATE TABLE audit (name text, entry text, net int);
CREATE FUNCTION is_debit(anyelement) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN $1.debit > 0; END';
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN INSERT INTO audit VALUES (TG_NAME, NEW::entries, net(NEW)); RETURN NEW; END';
CREATE TRIGGER debits AFTER INSERT ON entries FOR EACH ROW WHEN (is_debit(NEW)) EXECUTE FUNCTION audit();
CREATE TRIGGER growth BEFORE UPDATE ON entries FOR EACH ROW WHEN (net(NEW) > net(OLD)) EXECUTE FUNCTION audit();
INSERT INTO entries VALUES (1, 600, 0), (1, 0, 700);
COPY entries FROM STDIN (FORMAT csv);
2,60,0
2,0,70
\.
UPDATE entries SET debit = 65 WHERE debit IN (60, 600);
UPDATE entries SET month = 2 WHERE debit = 100;
SELECT * FROM audit ORDER BY 1, 3;
-- Stored SQL keeps its meaning once the partition has left.
CREATE VIEW converted AS SELECT (j::entries).debit FROM january j;
ALTER TABLE early DETACH PARTITION january;
SELECT * FROM converted ORDER BY 1;
INSERT INTO january VALUES (1, 9900, 1);
SELECT j::entries FROM january j;
-- A record that holds another relation's row is not taken for a partition's.
CREATE TABLE transfers AS SELECT 1 AS src, 2 AS dst;
CREATE VIEW reversals AS SELECT dst, src FROM transfers;
CREATE FUNCTION post(t transfers) RETURNS void LANGUAGE sql AS 'INSERT INTO transfers VALUES (t.src, t.dst)';
DO $$ DECLARE r record := (SELECT v FROM reversals v); BEGIN PERFORM post(r); EXCEPTION WHEN OTHERS THEN NULL; END $$;
TABLE transfers;
