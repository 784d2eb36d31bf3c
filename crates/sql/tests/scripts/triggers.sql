CREATE TABLE t (id int PRIMARY KEY, gone int, word text, changes int DEFAULT 0);
ALTER TABLE t DROP gone;
CREATE TABLE audit (n serial, entry text);
CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF NEW.word = 'skip' THEN RETURN NULL; END IF;
    IF NEW.word = 'fail' THEN RAISE check_violation; END IF;
    NEW.word := upper(NEW.word);
    NEW.changes := coalesce(OLD.changes + 1, 0);
    RETURN NEW;
END $$;
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO audit (entry)
    VALUES (concat_ws(' ', TG_NAME, TG_WHEN, TG_LEVEL, TG_OP, TG_TABLE_NAME, TG_NARGS, TG_ARGV[0], OLD, NEW));
    RETURN NULL;
END $$;
CREATE TRIGGER a BEFORE INSERT OR UPDATE ON t FOR EACH ROW EXECUTE FUNCTION tidy();
CREATE TRIGGER b AFTER INSERT OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION note('arg');
CREATE TRIGGER c AFTER UPDATE OF word ON t FOR EACH ROW WHEN (OLD.word <> NEW.word) EXECUTE FUNCTION note();
CREATE TRIGGER d BEFORE DELETE ON t FOR EACH STATEMENT EXECUTE FUNCTION note();
INSERT INTO t VALUES (1, 'one'), (2, 'skip'), (3, 'three') RETURNING *;
INSERT INTO t VALUES (4, 'four'), (5, 'fail');
UPDATE t SET word = 'three' RETURNING *;
COPY t (id, word) FROM STDIN;
6	six
7	skip
\.
DELETE FROM t WHERE id = 3;
SELECT entry FROM audit ORDER BY n;
SELECT tidy();
-- One function serves tables of different shapes.
CREATE TABLE u (changes bigint, word varchar(3));
CREATE TRIGGER a BEFORE INSERT ON u FOR EACH ROW EXECUTE FUNCTION tidy();
INSERT INTO u VALUES (9, 'abc') RETURNING *;
ALTER TABLE u DROP changes;
INSERT INTO u VALUES ('abc');
CREATE TABLE quiet (a numeric, b text);
INSERT INTO quiet VALUES (1.0, NULL);
CREATE TRIGGER z BEFORE UPDATE ON quiet FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();
UPDATE quiet SET a = 1.0, b = NULL;
UPDATE quiet SET a = 1.00;
CREATE TRIGGER y BEFORE INSERT OR UPDATE ON quiet FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();
INSERT INTO quiet VALUES (2);
SELECT pg_get_triggerdef(oid), tgfoid::regproc FROM pg_trigger WHERE tgrelid = 'quiet'::regclass ORDER BY 1;
SELECT trigger_name, event_manipulation, action_order, created FROM information_schema.triggers WHERE event_object_table = 'quiet' ORDER BY 1, 2;
