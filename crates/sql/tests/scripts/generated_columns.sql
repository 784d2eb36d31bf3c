-- A stored generated value stays as it is until one of its inputs is assigned.
CREATE FUNCTION fee(numeric) RETURNS numeric LANGUAGE sql IMMUTABLE AS 'SELECT $1 * 0.02';
CREATE TABLE payment (id int NOT NULL, amount numeric, state text, fee numeric(9, 2) GENERATED ALWAYS AS (fee(amount)) STORED UNIQUE);
INSERT INTO payment VALUES (1, 100, 'new'), (2, 200, 'new');
CREATE TABLE refund (fee numeric(9, 2) REFERENCES payment (fee));
INSERT INTO refund VALUES (2);
CREATE OR REPLACE FUNCTION fee(numeric) RETURNS numeric LANGUAGE sql IMMUTABLE AS 'SELECT $1 * 0.03';
UPDATE payment SET state = 'paid' WHERE id = 1 RETURNING fee;
REINDEX TABLE payment;
ALTER TABLE payment ADD PRIMARY KEY (id);
ALTER TABLE payment ADD number int GENERATED ALWAYS AS IDENTITY;
ALTER TABLE payment ADD later numeric GENERATED ALWAYS AS (fee(amount)) STORED;
ALTER TABLE payment ALTER state TYPE varchar(5);
UPDATE payment SET state = 'done';
UPDATE payment SET id = id + 10;
SELECT id, fee, later FROM payment ORDER BY id;
UPDATE payment SET amount = amount WHERE id = 12 RETURNING fee;
SELECT id FROM payment WHERE fee = 6;
-- An upsert and a MERGE compute them all.
INSERT INTO payment (id, amount) VALUES (11, 100) ON CONFLICT (id) DO UPDATE SET state = 'again';
DELETE FROM refund;
MERGE INTO payment USING (VALUES (11)) AS given (id) ON payment.id = given.id WHEN MATCHED THEN UPDATE SET state = 'again';
SELECT id, fee, later FROM payment ORDER BY id;
-- A change of type converts the stored value.
CREATE TABLE share (whole numeric, third numeric(9, 2) GENERATED ALWAYS AS (whole / 3) STORED);
INSERT INTO share VALUES (1);
ALTER TABLE share ALTER third TYPE numeric(9, 4);
TABLE share;
-- UPDATE OF a generated column fires when an input is assigned.
CREATE TABLE item (id int PRIMARY KEY, quantity int, note text, total int GENERATED ALWAYS AS (quantity * 10) STORED);
INSERT INTO item VALUES (1, 1);
CREATE TABLE log (what text);
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (tg_name); RETURN new; END';
CREATE TRIGGER after_row AFTER UPDATE OF total ON item FOR EACH ROW EXECUTE FUNCTION note();
CREATE TRIGGER after_all AFTER UPDATE OF total ON item EXECUTE FUNCTION note();
CREATE TRIGGER before_all BEFORE UPDATE OF total ON item EXECUTE FUNCTION note();
UPDATE item SET note = 'silent';
TABLE log;
UPDATE item SET quantity = 5;
DELETE FROM log RETURNING *;
-- A BEFORE row trigger may change any input, so with one every update counts.
CREATE TRIGGER before_row BEFORE UPDATE OF total ON item FOR EACH ROW EXECUTE FUNCTION note();
UPDATE item SET note = 'loud' RETURNING total;
DELETE FROM log RETURNING *;
UPDATE item SET total = DEFAULT RETURNING total;
-- DEFAULT fires the column's triggers, but computes it again only if an input is assigned too.
CREATE FUNCTION charge(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 1';
CREATE TABLE charged (amount int, fee int GENERATED ALWAYS AS (charge(amount)) STORED NOT NULL UNIQUE);
CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'fired'; RETURN NULL; END $$;
CREATE TRIGGER announce AFTER UPDATE OF fee ON charged FOR EACH ROW EXECUTE FUNCTION announce();
INSERT INTO charged VALUES (5);
CREATE OR REPLACE FUNCTION charge(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2';
UPDATE charged SET fee = DEFAULT RETURNING fee;
UPDATE charged SET fee = DEFAULT, amount = 6 RETURNING fee;
