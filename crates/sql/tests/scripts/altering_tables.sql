-- All the columns that a statement retypes change at once.
CREATE TABLE stay (starts timestamp, ends timestamp, CHECK (starts < ends));
INSERT INTO stay VALUES ('2024-01-01 10:00', '2024-01-01 11:00');
ALTER TABLE stay ALTER starts TYPE timestamptz USING starts AT TIME ZONE 'America/New_York', ALTER ends TYPE timestamptz USING ends AT TIME ZONE 'America/New_York';
TABLE stay;
CREATE TABLE transfer (src text, dst text, CHECK (src <> dst), UNIQUE (src, dst));
INSERT INTO transfer VALUES ('1', '2'), ('2', '2.0');
ALTER TABLE transfer ALTER src TYPE numeric USING src::numeric, ALTER dst TYPE numeric USING dst::numeric;
DELETE FROM transfer WHERE src = '2';
ALTER TABLE transfer ALTER src TYPE int USING src::int, ALTER dst TYPE int USING dst::int;
ALTER TABLE transfer ALTER src TYPE bigint USING dst, ALTER dst TYPE bigint USING src;
ALTER TABLE transfer ALTER src TYPE int, ALTER src TYPE smallint;
TABLE transfer;
CREATE TABLE node (id int PRIMARY KEY, parent int REFERENCES node);
INSERT INTO node VALUES (1, NULL), (2, 1);
ALTER TABLE node ALTER id TYPE int USING id + 10, ALTER parent TYPE int USING parent + 20;
ALTER TABLE node ALTER id TYPE int USING id + 10, ALTER parent TYPE int USING parent + 10;
ALTER TABLE node ALTER id TYPE text, ALTER parent TYPE text;
ALTER TABLE node ALTER id TYPE int USING id::int;
SELECT * FROM node ORDER BY id;
-- Columns come before keys, and keys before other constraints.
CREATE TABLE tree (id int, parent int);
INSERT INTO tree VALUES (1, 1);
ALTER TABLE tree VALIDATE CONSTRAINT up, ADD CONSTRAINT up FOREIGN KEY (parent) REFERENCES tree (id) NOT VALID,
    ADD root int DEFAULT 1 REFERENCES tree (id) CHECK (root <= depth), ADD depth int DEFAULT 1, ADD PRIMARY KEY (id);
SELECT conname, convalidated FROM pg_constraint WHERE conrelid = 'tree'::regclass ORDER BY 1;
ALTER TABLE tree ADD other int DEFAULT 2 REFERENCES tree;
-- A check may pass the whole row to a function.
CREATE TABLE sound (id int PRIMARY KEY, a int, b int CHECK (b > 0));
INSERT INTO sound VALUES (1, 1, 1);
CREATE FUNCTION is_sound(sound) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1.a > 0';
ALTER TABLE sound ADD CHECK (is_sound(sound));
ALTER TABLE sound ALTER a TYPE bigint;
ALTER TABLE sound ALTER a TYPE numeric;
INSERT INTO sound VALUES (2, -0.5, 1);
INSERT INTO sound VALUES (2, 0.5, 1);
-- A key's deferred checks do not keep its other table from changing, and are still made.
CREATE TABLE parent (id bigint PRIMARY KEY);
CREATE TABLE child (id int REFERENCES parent INITIALLY DEFERRED);
INSERT INTO parent VALUES (1), (2);
BEGIN; INSERT INTO child VALUES (1); ALTER TABLE parent ALTER id TYPE int; COMMIT;
BEGIN; INSERT INTO child VALUES (7); ALTER TABLE parent ALTER id TYPE bigint USING id; COMMIT;
BEGIN; DELETE FROM parent WHERE id = 2; ALTER TABLE child ALTER id TYPE smallint; COMMIT;
BEGIN; DELETE FROM parent WHERE id = 1; ALTER TABLE child ALTER id TYPE int USING id; COMMIT;
BEGIN; INSERT INTO child VALUES (1); ALTER TABLE child ALTER id TYPE int USING id; COMMIT;
-- Only its own operator class takes char(n).
CREATE TABLE code (v varchar(9), c char(9));
CREATE INDEX ON code (v varchar_pattern_ops);
CREATE INDEX ON code (c text_pattern_ops);
CREATE INDEX ON code (c bpchar_pattern_ops, v bpchar_pattern_ops);
ALTER TABLE code ALTER v TYPE char(9);
-- The owner need not be allowed to call a function that the change does not run.
CREATE ROLE guest;
CREATE FUNCTION is_fine(int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN true; END';
CREATE TABLE guarded (a int CHECK (is_fine(a)), b int);
INSERT INTO guarded VALUES (1, 1);
REVOKE EXECUTE ON FUNCTION is_fine FROM PUBLIC;
ALTER TABLE guarded OWNER TO guest;
SET ROLE guest;
ALTER TABLE guarded ALTER b TYPE bigint;
ALTER TABLE guarded ALTER b TYPE text;
ALTER TABLE guarded ADD c float8 DEFAULT random();
ALTER TABLE guarded ALTER a TYPE int USING a + 1;
