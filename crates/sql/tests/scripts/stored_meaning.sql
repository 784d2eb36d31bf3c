-- Each name in stored SQL goes on meaning what it meant where it was written.
SET client_min_messages = warning;
-- Tables of one name in two schemas.
CREATE SCHEMA live; CREATE SCHEMA archive;
CREATE TABLE live.payment (id int PRIMARY KEY, amount int); CREATE TABLE archive.payment (LIKE live.payment);
INSERT INTO live.payment VALUES (1, 10), (2, 20); INSERT INTO archive.payment VALUES (1, 11);
CREATE VIEW unarchived AS SELECT * FROM live.payment WHERE NOT EXISTS (SELECT FROM archive.payment WHERE archive.payment.id = live.payment.id);
CREATE MATERIALIZED VIEW mismatch (which) AS SELECT live.payment.id FROM live.payment JOIN archive.payment ON live.payment.id = archive.payment.id WHERE live.payment.amount <> archive.payment.amount;
CREATE VIEW starred AS SELECT archive.payment.*, (SELECT max(payment.id) FROM live.payment WHERE payment.amount > archive.payment.amount) AS payment_1 FROM archive.payment;
CREATE VIEW aliased AS SELECT (SELECT live.payment.amount + payment.amount FROM (VALUES (1)) payment (amount)) AS sum FROM live.payment ORDER BY live.payment.id;
CREATE VIEW pairs AS SELECT count(*) FROM live.payment, archive.payment;
SELECT * FROM unarchived, mismatch, starred, pairs;
SELECT * FROM aliased;
SELECT payment.amount FROM live.payment, archive.payment;
SELECT payment FROM live.payment, archive.payment;
ALTER TABLE archive.payment RENAME amount TO cents;
ALTER TABLE archive.payment RENAME TO old;
REFRESH MATERIALIZED VIEW mismatch;
SELECT * FROM unarchived, mismatch, starred, pairs;
-- A user's function takes only the calls that were its own.
CREATE FUNCTION round(float8, int) RETURNS numeric IMMUTABLE LANGUAGE sql AS 'SELECT round($1::numeric, $2)';
CREATE TABLE fx (amount numeric, rate float8, CHECK (round(amount, 2) = 98765432109876.54 AND round(rate, 2) > 0));
INSERT INTO fx VALUES (98765432109876.544, 0.12345);
CREATE VIEW shown AS SELECT round(amount, 2) AS a, round(amount) AS b, round(rate, 2) AS c FROM fx;
CREATE FUNCTION total() RETURNS numeric RETURN (SELECT round(amount, 2) + round(rate, 2) FROM fx);
SELECT *, total() FROM shown;
CREATE FUNCTION live.fee(numeric) RETURNS numeric IMMUTABLE LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION archive.fee(int) RETURNS numeric IMMUTABLE LANGUAGE sql AS 'SELECT 100';
SET search_path = public, live, archive;
CREATE TABLE p (euros numeric, cents int, fees numeric GENERATED ALWAYS AS (fee(euros) + fee(cents)) STORED, flat numeric DEFAULT fee(1.0) + fee(1));
RESET search_path;
ALTER FUNCTION archive.fee RENAME TO charge;
INSERT INTO p VALUES (5, 5) RETURNING fees, flat;
-- A definition that is read back, as from a dump, calls what it called, though a closer overload has come.
CREATE FUNCTION fee(euros numeric, kind bpchar DEFAULT 'flat') RETURNS numeric IMMUTABLE LANGUAGE sql AS 'SELECT euros * 0.02 * length(kind)';
CREATE TABLE ride (fare bigint, fee numeric GENERATED ALWAYS AS (fee(fare, 'ab')) STORED); INSERT INTO ride VALUES (1000);
CREATE VIEW fees AS SELECT fee(fare, kind => 'abc') FROM ride;
CREATE UNIQUE INDEX ON ride (fee(fare, 'a'));
INSERT INTO ride VALUES (1000) ON CONFLICT (fee(fare, 'a')) DO NOTHING;
CREATE FUNCTION fee(cents bigint, kind bpchar) RETURNS numeric IMMUTABLE LANGUAGE sql AS 'SELECT 0';
DO $$ BEGIN EXECUTE 'CREATE VIEW fees_again AS' || pg_get_viewdef('fees'); END $$;
DO $$ BEGIN EXECUTE (SELECT format('CREATE VIEW fee_again AS SELECT %s FROM ride', pg_get_expr(adbin, adrelid)) FROM pg_attrdef WHERE adrelid = 'ride'::regclass); END $$;
SELECT * FROM fees, fees_again, fee_again;
-- So does a check whose call has an argument that only the binder sees.
CREATE TYPE terms AS (days int);
CREATE TABLE contract (doc jsonb CONSTRAINT filled CHECK (jsonb_populate_record(NULL::terms, doc)::text <> ''));
DO $$ BEGIN EXECUTE (SELECT 'ALTER TABLE contract ADD ' || pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'filled'); END $$;
-- A change of type does not let the session's search path into a check.
CREATE FUNCTION archive.abs(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 0';
CREATE TABLE bounded (n smallint CHECK (archive.abs(n) = 0 AND abs(n) < 5));
ALTER TABLE bounded ALTER n TYPE int;
INSERT INTO bounded VALUES (9);
-- A string that names a relation follows it.
CREATE FUNCTION label(regclass) RETURNS text LANGUAGE sql AS 'SELECT $1::text';
CREATE TABLE event (id int, source text DEFAULT label('ride'));
CREATE VIEW is_ride AS SELECT tableoid::regclass = ANY (ARRAY[tableoid::regclass, 'ride']) AS found FROM ride;
ALTER TABLE ride RENAME TO trip;
INSERT INTO event VALUES (1) RETURNING source;
SELECT * FROM is_ride;
-- One spelling may be a local time in one place, and a string in another.
SET TIME ZONE 'Asia/Tokyo';
CREATE VIEW new_year AS SELECT '2020-01-01'::timestamptz AS instant, '2020-01-01'::text AS day;
SET TIME ZONE 'UTC';
SELECT * FROM new_year;
-- The rows of a table without columns come back from a dump.
CREATE TABLE tick ();
COPY tick FROM STDIN;


\.
SELECT count(*) FROM tick;
