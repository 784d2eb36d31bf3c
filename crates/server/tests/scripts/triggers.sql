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
