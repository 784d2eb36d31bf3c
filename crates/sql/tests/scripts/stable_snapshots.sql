-- All the stable calls in one expression read one snapshot, which has none of that expression's writes.
CREATE TABLE account (id int PRIMARY KEY, balance int);
INSERT INTO account VALUES (1, 100);
CREATE FUNCTION balance() RETURNS int LANGUAGE sql STABLE AS 'SELECT balance FROM account';
CREATE FUNCTION debit() RETURNS int LANGUAGE sql AS 'UPDATE account SET balance = balance - 1 RETURNING 0';
CREATE FUNCTION in_plpgsql() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN debit() + balance(); END';
SELECT in_plpgsql();
CREATE FUNCTION in_sql() RETURNS int LANGUAGE sql SET work_mem = '4MB' AS 'SELECT debit() + balance()';
SELECT in_sql();
CREATE PROCEDURE show(a int, b int, INOUT c int) LANGUAGE plpgsql AS 'BEGIN c := b; END';
CALL show(debit(), balance(), NULL);
PREPARE second (int, int) AS SELECT $2;
EXECUTE second(debit(), balance());
-- The next expression has them.
DO $$ DECLARE seen int; BEGIN seen := debit(); RAISE NOTICE '%', 1 / (balance() - 95); END $$;
-- A stable trigger function reads with its statement's snapshot, and cannot write.
CREATE TABLE entry (id int, seen bigint);
CREATE FUNCTION count_entries() RETURNS trigger LANGUAGE plpgsql STABLE AS $$ BEGIN
    new.seen := (SELECT count(*) FROM entry);
    RETURN new;
END $$;
CREATE TRIGGER counted BEFORE INSERT ON entry FOR EACH ROW EXECUTE FUNCTION count_entries();
INSERT INTO entry VALUES (1), (2), (3) RETURNING *;
CREATE FUNCTION require_unseen() RETURNS trigger LANGUAGE plpgsql STABLE AS $$ BEGIN
    ASSERT NOT EXISTS (SELECT FROM entry WHERE id > 3);
    RETURN NULL;
END $$;
CREATE TRIGGER each_row AFTER INSERT ON entry FOR EACH ROW EXECUTE FUNCTION require_unseen();
CREATE TRIGGER once AFTER INSERT ON entry EXECUTE FUNCTION require_unseen();
BEGIN;
INSERT INTO entry VALUES (4), (5) RETURNING *;
ROLLBACK;
COPY entry (id) FROM STDIN;
6
7
\.
SELECT * FROM entry WHERE id > 5 ORDER BY id;
CREATE FUNCTION write_anyway() RETURNS trigger LANGUAGE plpgsql STABLE AS $$ BEGIN
    DELETE FROM account;
    RETURN NULL;
END $$;
CREATE TRIGGER writes AFTER DELETE OR TRUNCATE ON entry EXECUTE FUNCTION write_anyway();
DELETE FROM entry;
TRUNCATE entry;
TABLE account;
-- The arguments of a cursor are one query.
CREATE TABLE meter AS SELECT 0 AS reading;
CREATE FUNCTION tick() RETURNS int LANGUAGE sql AS 'UPDATE meter SET reading = reading + 1 RETURNING 0';
CREATE FUNCTION read_meter() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (TABLE meter); END';
CREATE FUNCTION opened() RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    both_of CURSOR (a int, b int) FOR SELECT a + b AS total;
    total int;
BEGIN
    OPEN both_of(tick(), read_meter());
    FETCH both_of INTO total;
    CLOSE both_of;
    FOR given IN both_of(b := '10', a := total) LOOP
        RETURN given.total;
    END LOOP;
END $$;
SELECT opened();
-- The defaults and checks of a COPY read its snapshot.
CREATE TABLE stamped (id int, reading int DEFAULT tick() + read_meter());
CREATE TABLE checked (id int DEFAULT tick(), note text CHECK (read_meter() = 3));
COPY stamped (id) FROM STDIN;
1
2
\.
COPY checked (note) FROM STDIN;
a
b
\.
TABLE stamped;
TABLE checked;
-- So do all the rows of a rewrite.
ALTER TABLE stamped ALTER reading TYPE bigint USING tick() + read_meter();
ALTER TABLE stamped ADD later int DEFAULT tick() + read_meter();
TABLE stamped;
-- The subscripts and the value of an assignment are one query.
UPDATE meter SET reading = 0;
CREATE FUNCTION subscripted() RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    seen int[];
    document jsonb := '{"0": {}}';
    rows meter[];
    spans interval day[];
BEGIN
    seen[tick()] := read_meter();
    seen[tick() + 1] := (TABLE meter);
    seen[tick() + 2] := reading FROM meter;
    seen[(SELECT tick() + 3)] := read_meter() -- a comment
    ;
    document[tick()][read_meter()] := '"x"';
    rows[tick()] := ROW(read_meter()) AS named;
    spans[tick()] := ('3');
    RETURN concat_ws(' ', seen, document, rows, spans, FOUND);
END $$;
SELECT subscripted();
