-- Each line is one request. Its rows or its SQLSTATE must be PostgreSQL's.
CREATE TYPE mood AS ENUM ('low', 'high');
CREATE TABLE t (id int PRIMARY KEY, "A b" text, n numeric(6, 2), m mood, ok bool, l int[], d date);
CREATE TABLE c (id int PRIMARY KEY, t int REFERENCES t ON UPDATE CASCADE ON DELETE CASCADE, code text NOT NULL UNIQUE);
CREATE TABLE bare (a int, b varchar(5));
CREATE FUNCTION changes() RETURNS SETOF text LANGUAGE sql AS $$ SELECT data FROM pg_logical_slot_get_changes('s', NULL, NULL, 'include-xids', '0', 'skip-empty-xacts', '1') $$;

-- Slots
SELECT slot_name FROM pg_create_logical_replication_slot('s', 'test_decoding');
SELECT pg_create_logical_replication_slot('s', 'test_decoding'); -- fails
SELECT pg_create_logical_replication_slot('Bad', 'test_decoding'); -- fails
INSERT INTO bare VALUES (0); SELECT pg_create_logical_replication_slot('w', 'test_decoding'); -- fails
SELECT pg_drop_replication_slot('none'); -- fails
SELECT * FROM pg_logical_slot_get_changes('s', NULL, NULL, 'odd', '1'); -- fails
SELECT pg_replication_slot_advance('s', '0/1'); -- fails
SELECT slot_name, plugin, slot_type, database, temporary, active, wal_status FROM pg_replication_slots;

-- Rows, cascades and savepoints
INSERT INTO t VALUES (1, 'it''s', 1.5, 'low', true, '{1,NULL}', '2020-02-03'), (2, NULL, NULL, NULL, NULL, NULL, NULL);
INSERT INTO c VALUES (1, 1, 'x'); UPDATE t SET n = 2 WHERE id = 2; UPDATE t SET id = 3 WHERE id = 1;
BEGIN; DELETE FROM t WHERE id = 3; SAVEPOINT p; DELETE FROM t; ROLLBACK TO p; INSERT INTO bare VALUES (1, 'a'); COMMIT;
BEGIN; DELETE FROM t; ROLLBACK;
CREATE TEMPORARY TABLE own (a int); INSERT INTO own VALUES (1);
SELECT count(*) FROM pg_logical_slot_peek_changes('s', NULL, 5, 'skip-empty-xacts', '1');
SELECT changes();
SELECT changes();

-- Replica identities
UPDATE bare SET a = 2; DELETE FROM bare;
ALTER TABLE bare REPLICA IDENTITY FULL; INSERT INTO bare VALUES (1, NULL); UPDATE bare SET b = 'b'; DELETE FROM bare;
ALTER TABLE c REPLICA IDENTITY USING INDEX c_code_key;
INSERT INTO c VALUES (1, 2, 'x'); UPDATE c SET id = 2; UPDATE c SET code = 'y'; DELETE FROM c;
ALTER TABLE c ALTER code DROP NOT NULL; -- fails
CREATE UNIQUE INDEX loose ON c (t); ALTER TABLE c REPLICA IDENTITY USING INDEX loose; -- fails
ALTER TABLE c REPLICA IDENTITY USING INDEX none; -- fails
SELECT relname, relreplident, pg_get_replica_identity_index(oid) FROM pg_class WHERE relname IN ('t', 'c', 'bare') ORDER BY 1;
SELECT changes();

-- Each change is read with the definition of its own time.
BEGIN; UPDATE t SET m = 'high'; ALTER TABLE t ADD e int DEFAULT 7, DROP l; UPDATE t SET ok = false; COMMIT;
ALTER TYPE mood RENAME VALUE 'high' TO 'top'; ALTER TABLE t ALTER n TYPE text; UPDATE t SET d = NULL;
CREATE TABLE made AS SELECT 1 AS one;
ALTER TABLE made RENAME TO gone; INSERT INTO gone VALUES (2); DROP TABLE gone;
TRUNCATE t CASCADE; TRUNCATE bare RESTART IDENTITY;
SELECT changes();

-- Publications
CREATE SCHEMA other; CREATE TABLE other.log (a int); CREATE VIEW v AS SELECT 1; CREATE ROLE plain;
CREATE PUBLICATION every FOR ALL TABLES WITH (publish = 'insert, truncate');
CREATE PUBLICATION p FOR TABLE t, c, TABLES IN SCHEMA other;
CREATE PUBLICATION p; -- fails
CREATE PUBLICATION q FOR TABLE v; -- fails
CREATE PUBLICATION q FOR TABLE own; -- fails
CREATE PUBLICATION q WITH (publish = 'select'); -- fails
ALTER PUBLICATION p ADD TABLE t; -- fails
ALTER PUBLICATION p DROP TABLE bare; -- fails
ALTER PUBLICATION every ADD TABLE t; -- fails
UPDATE other.log SET a = 1; -- fails
DELETE FROM other.log; -- fails
SET ROLE plain; CREATE PUBLICATION q; -- fails
SET ROLE plain; DROP PUBLICATION p; -- fails
SET ROLE plain; SELECT changes(); -- fails
SET ROLE plain; SELECT pg_drop_replication_slot('s'); -- fails
CREATE TABLE brief (); CREATE PUBLICATION q FOR TABLE t; ALTER PUBLICATION q SET TABLE brief, bare; DROP TABLE brief;
ALTER PUBLICATION q RENAME TO r; ALTER PUBLICATION r OWNER TO plain; COMMENT ON PUBLICATION r IS 'few';
DROP ROLE plain; -- fails
DROP PUBLICATION q; -- fails
DROP PUBLICATION IF EXISTS q;
SELECT pubname, pubowner::regrole, puballtables, pubinsert, pubupdate, pubdelete, pubtruncate FROM pg_publication ORDER BY 1;
SELECT * FROM pg_publication_tables ORDER BY 1, 2, 3;

-- pgoutput's messages, less their oids, positions and times
SELECT slot_name FROM pg_create_logical_replication_slot('o', 'pgoutput', true);
INSERT INTO t (id) VALUES (1); INSERT INTO c VALUES (1, 1, 'x'); INSERT INTO bare VALUES (1, NULL);
UPDATE c SET code = 'y'; DELETE FROM c; UPDATE bare SET a = 2;
TRUNCATE bare;
CREATE FUNCTION messages(names text, is_binary text) RETURNS SETOF text LANGUAGE sql AS $$ SELECT chr(get_byte(data, 0)) || CASE WHEN chr(get_byte(data, 0)) IN ('I', 'U', 'D') OR names = 'r' AND get_byte(data, 0) = ascii('R') THEN encode(substr(data, 6), 'hex') ELSE '' END FROM pg_logical_slot_peek_binary_changes('o', NULL, 1, 'proto_version', '1', 'publication_names', names, 'binary', is_binary) $$;
SELECT messages('p', 'false') UNION ALL SELECT messages('r', 'true');
SELECT count(*) FROM pg_logical_slot_get_binary_changes('o', NULL, 1, 'proto_version', '1', 'publication_names', 'every');
SELECT messages('p', 'true') UNION ALL SELECT messages('r', 'false') UNION ALL SELECT messages('every', 'false');
SELECT messages('none', 'false'); -- fails
SELECT slot_name FROM pg_replication_slot_advance('s', pg_current_wal_lsn());
SELECT changes();

-- Partitions, of which one has its columns in another order
CREATE TABLE parted (id int PRIMARY KEY, a text, b int) PARTITION BY RANGE (id);
CREATE TABLE low PARTITION OF parted FOR VALUES FROM (0) TO (10);
CREATE TABLE middle PARTITION OF parted DEFAULT PARTITION BY LIST (id);
CREATE TABLE high (b int, gone int, a text, id int NOT NULL); ALTER TABLE high DROP gone;
CREATE PUBLICATION parts FOR TABLE parted; ALTER TABLE middle ATTACH PARTITION high DEFAULT;
CREATE TABLE other.top (a int) PARTITION BY LIST (a); CREATE TABLE below PARTITION OF other.top DEFAULT;
SELECT * FROM pg_publication_tables ORDER BY 1, 2, 3;
UPDATE other.top SET a = 1; -- fails
ALTER TABLE below REPLICA IDENTITY FULL; UPDATE other.top SET a = 1;
SELECT slot_name FROM pg_create_logical_replication_slot('later', 'pgoutput', true);
INSERT INTO parted VALUES (1, 'x', 2), (11, 'y', 12); UPDATE parted SET b = b + 1; UPDATE parted SET id = 21 WHERE id = 1;
UPDATE parted SET id = 12 WHERE id = 11; ALTER TABLE high REPLICA IDENTITY FULL; UPDATE high SET a = 'z' WHERE id = 12;
UPDATE parted SET id = 2 WHERE id = 12; DELETE FROM parted WHERE id = 21; TRUNCATE parted;
SELECT changes();
SELECT chr(get_byte(data, 0)), CASE WHEN get_byte(data, 0) = ascii('T') THEN substr(data, 2, 4) ELSE substr(data, 6) END FROM pg_logical_slot_peek_binary_changes('later', NULL, NULL, 'proto_version', '1', 'publication_names', 'parts') WHERE chr(get_byte(data, 0)) IN ('I', 'U', 'D', 'T');
SELECT pg_drop_replication_slot('s');

-- pg_lsn
SELECT '1/a'::pg_lsn, '1/0'::pg_lsn - '0/10', pg_wal_lsn_diff('0/1', 'FFFFFFFF/FFFFFFFF'), '0/FF'::pg_lsn + 1, '1/0'::pg_lsn - 1::numeric;
CREATE TABLE marks (at pg_lsn PRIMARY KEY); INSERT INTO marks VALUES ('F0000000/0'), ('0/2'), ('A/0');
SELECT at, at > '0/2', (SELECT max(at) FROM marks), at::text FROM marks ORDER BY 1;
SELECT '0/0'::pg_lsn - 1::numeric; -- fails
SELECT '1/+1'::pg_lsn; -- fails
