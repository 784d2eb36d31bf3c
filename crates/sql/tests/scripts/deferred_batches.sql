-- A deferred trigger's SET CONSTRAINTS does not fire the triggers that are due with it.
CREATE TABLE entry (id int PRIMARY KEY);
CREATE TABLE posted (place serial, id int, depth int);
CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    SET CONSTRAINTS ALL IMMEDIATE;
    INSERT INTO posted (id, depth) VALUES (NEW.id, pg_trigger_depth());
    RETURN NULL;
END $$;
CREATE CONSTRAINT TRIGGER post AFTER INSERT ON entry INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION post();
INSERT INTO entry VALUES (1), (2), (3);
SELECT * FROM posted ORDER BY place;
-- Nor does it put them off again.
CREATE OR REPLACE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    SET CONSTRAINTS ALL DEFERRED;
    INSERT INTO posted (id, depth) VALUES (NEW.id, pg_trigger_depth());
    RETURN NULL;
END $$;
TRUNCATE entry, posted RESTART IDENTITY;
BEGIN;
INSERT INTO entry VALUES (1), (2), (3);
SET CONSTRAINTS ALL IMMEDIATE;
SELECT * FROM posted ORDER BY place;
COMMIT;
-- It does fire those that the trigger has itself put off, and a handler undoes only that.
CREATE OR REPLACE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF NEW.id < 10 THEN
        INSERT INTO entry VALUES (NEW.id + 10);
        BEGIN
            SET CONSTRAINTS ALL IMMEDIATE;
            IF NEW.id = 1 THEN RAISE 'undone'; END IF;
            SET CONSTRAINTS ALL DEFERRED;
        EXCEPTION WHEN raise_exception THEN NULL;
        END;
    END IF;
    INSERT INTO posted (id, depth) VALUES (NEW.id, pg_trigger_depth());
    RETURN NULL;
END $$;
TRUNCATE entry, posted RESTART IDENTITY;
INSERT INTO entry VALUES (1), (2), (3);
SELECT * FROM posted ORDER BY place;
-- After an error among them, those that had run and those that had not are all still to come.
CREATE TABLE account (id int PRIMARY KEY);
CREATE TABLE charge (account int REFERENCES account INITIALLY DEFERRED);
TRUNCATE entry, posted RESTART IDENTITY;
BEGIN;
INSERT INTO entry VALUES (21);
INSERT INTO charge VALUES (1);
INSERT INTO entry VALUES (22);
SAVEPOINT s;
SET CONSTRAINTS ALL IMMEDIATE;
ROLLBACK TO s;
INSERT INTO account VALUES (1);
COMMIT;
SELECT * FROM posted ORDER BY place;
BEGIN;
INSERT INTO charge VALUES (2), (3);
DO 'BEGIN SET CONSTRAINTS ALL IMMEDIATE; EXCEPTION WHEN foreign_key_violation THEN INSERT INTO account VALUES (2); END';
COMMIT;
-- A table whose checks are due with the trigger is still in use.
CREATE OR REPLACE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN TRUNCATE charge; RETURN NULL; END';
BEGIN;
INSERT INTO entry VALUES (30);
INSERT INTO charge VALUES (1);
COMMIT;
-- Nor can a trigger put off the checks that are due at the end of its own statement.
CREATE OR REPLACE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    SET CONSTRAINTS ALL DEFERRED;
    INSERT INTO posted (id, depth) VALUES (NEW.id, pg_trigger_depth());
    RETURN NULL;
END $$;
TRUNCATE entry, posted RESTART IDENTITY;
ALTER TABLE entry ADD account int REFERENCES account DEFERRABLE;
BEGIN;
SET CONSTRAINTS ALL IMMEDIATE;
INSERT INTO entry VALUES (1), (2), (3);
SELECT * FROM posted ORDER BY place;
INSERT INTO entry VALUES (4, 4);
INSERT INTO account VALUES (4);
SELECT count(*) FROM posted;
SET CONSTRAINTS ALL IMMEDIATE;
-- The last one fired the trigger, which deferred everything again.
SET CONSTRAINTS ALL IMMEDIATE;
INSERT INTO entry VALUES (5, 4), (6, 6);
ROLLBACK;
