-- A function that is not volatile does not see the rows of the COPY that calls it, wherever it is called.
CREATE FUNCTION loaded(int) RETURNS bool STABLE LANGUAGE plpgsql
    AS 'BEGIN RETURN EXISTS (SELECT FROM line WHERE bill = $1); END';
CREATE FUNCTION fixed(int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN loaded($1); END';
CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
CREATE DOMAIN fresh AS int CHECK (NOT loaded(VALUE));
CREATE TABLE line (bill int);
INSERT INTO line VALUES (1);
COPY line FROM STDIN WHERE NOT loaded(bill);
1
2
2
\.
TABLE line;
DROP TABLE line;
CREATE TABLE line (bill fresh);
COPY line FROM STDIN;
2
2
\.
DROP TABLE line;
CREATE TABLE line (bill int, other fresh DEFAULT 2);
COPY line (bill) FROM STDIN;
2
2
\.
DROP TABLE line;
CREATE TABLE line (bill int, seen bool GENERATED ALWAYS AS (fixed(bill)) STORED);
COPY line FROM STDIN;
2
2
\.
TABLE line;
DROP TABLE line;
CREATE TABLE line (bill int) PARTITION BY LIST (bill);
CREATE TABLE line_2 PARTITION OF line FOR VALUES IN (2);
CREATE TRIGGER skip BEFORE INSERT ON line_2 FOR EACH ROW WHEN (loaded(NEW.bill)) EXECUTE FUNCTION skip();
COPY line FROM STDIN;
2
2
\.
DROP TABLE line;
CREATE TABLE line (bill int);
CREATE UNIQUE INDEX ON line (bill) WHERE fixed(bill);
COPY line FROM STDIN;
2
2
2
\.
