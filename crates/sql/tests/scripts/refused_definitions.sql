-- A foreign key checks all its columns, whatever other indexes its parent has.
CREATE TABLE parent (a int, b int);
CREATE UNIQUE INDEX ON parent (a, a);
CREATE TABLE child (a int, b int, FOREIGN KEY (a, b) REFERENCES parent (a, b));
CREATE TABLE twice (a int, b int, FOREIGN KEY (a, b) REFERENCES parent (a, a));
CREATE UNIQUE INDEX ON parent (b, a);
CREATE TABLE ward (a int, b int, FOREIGN KEY (a, b) REFERENCES parent (a, b));
INSERT INTO parent VALUES (1, 2);
INSERT INTO ward VALUES (1, 2);
INSERT INTO ward VALUES (1, 99);
-- A generated column has no new value yet when a BEFORE trigger's condition is tested.
CREATE TABLE fare (base int, total int GENERATED ALWAYS AS (base + 1) STORED);
CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
CREATE TRIGGER a BEFORE UPDATE ON fare FOR EACH ROW WHEN (OLD.total <> NEW.total) EXECUTE FUNCTION pass();
CREATE TRIGGER b BEFORE UPDATE ON fare FOR EACH ROW WHEN (OLD.* IS DISTINCT FROM NEW.*) EXECUTE FUNCTION pass();
CREATE TRIGGER c BEFORE UPDATE ON fare FOR EACH ROW WHEN (OLD.total <> NEW.base) EXECUTE FUNCTION pass();
CREATE TRIGGER d AFTER UPDATE ON fare FOR EACH ROW WHEN (OLD.total <> NEW.total) EXECUTE FUNCTION pass();
-- No statement gives two constraints of a table one name.
CREATE TABLE t (id int PRIMARY KEY, n int CONSTRAINT sane CHECK (n > 0));
ALTER TABLE t RENAME CONSTRAINT t_pkey TO sane;
ALTER INDEX t_pkey RENAME TO sane;
CREATE TABLE u (m int CONSTRAINT sane CHECK (m > 0));
CREATE TABLE both_ (LIKE t INCLUDING CONSTRAINTS, LIKE u INCLUDING CONSTRAINTS);
SELECT conname FROM pg_constraint WHERE conrelid = 't'::regclass ORDER BY 1;
-- An oid of another kind of object has no privileges of this kind.
SELECT has_schema_privilege('t'::regclass::oid, 'usage'), has_table_privilege('public'::regnamespace::oid, 'select');
-- A key cannot take over an index that has a column twice.
ALTER TABLE parent ADD PRIMARY KEY USING INDEX parent_a_a1_idx;
-- A plain field of the new row is not the whole row.
CREATE TRIGGER e BEFORE UPDATE ON fare FOR EACH ROW WHEN ((NEW).base > 1) EXECUTE FUNCTION pass();
-- A constraint trigger is a constraint.
DO 'BEGIN CREATE CONSTRAINT TRIGGER sane AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION pass(); EXCEPTION WHEN unique_violation OR duplicate_object THEN END';
SELECT count(*) FROM pg_trigger WHERE tgname = 'sane';
-- A level that no transaction would get is refused.
CREATE ROLE guest;
ALTER ROLE guest SET transaction_isolation = 'serializable';
