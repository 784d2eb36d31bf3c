-- On an insert, but not on an update, a BEFORE trigger sees what an earlier one put in a generated column.
CREATE TABLE t (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (id * 2) STORED, first int, second int);
CREATE FUNCTION first() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.first := NEW.twice; NEW.twice := 5; RETURN NEW; END';
CREATE FUNCTION second() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.second := NEW.twice; RETURN NEW; END';
CREATE TRIGGER first BEFORE INSERT OR UPDATE ON t FOR EACH ROW EXECUTE FUNCTION first();
CREATE TRIGGER second BEFORE INSERT OR UPDATE ON t FOR EACH ROW EXECUTE FUNCTION second();
INSERT INTO t VALUES (1, DEFAULT), (2, DEFAULT) RETURNING *;
INSERT INTO t (id) SELECT generate_series(2, 4) ON CONFLICT (id) DO UPDATE SET first = 0 RETURNING *;
MERGE INTO t USING generate_series(4, 6) g ON id = g WHEN MATCHED THEN UPDATE SET first = 0 WHEN NOT MATCHED THEN INSERT (id) VALUES (g);
COPY t (id) FROM STDIN;
7
8
\.
UPDATE t SET id = 0 WHERE id = 1;
SELECT * FROM t ORDER BY id;
