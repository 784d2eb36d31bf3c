-- What a statement puts off comes before anything that its triggers put off.
CREATE TABLE entry (id int PRIMARY KEY);
CREATE TABLE posted (place serial, id int);
CREATE FUNCTION add_fee() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO entry VALUES (NEW.id + 100); RETURN NULL; END';
CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO posted (id) VALUES (NEW.id); RETURN NULL; END';
CREATE TRIGGER add_fee AFTER INSERT ON entry FOR EACH ROW WHEN (NEW.id < 100) EXECUTE FUNCTION add_fee();
CREATE CONSTRAINT TRIGGER post AFTER INSERT ON entry INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION post();
INSERT INTO entry VALUES (1), (2);
SELECT * FROM posted ORDER BY place;
-- So a statement's foreign key is checked before a trigger of a nested statement can satisfy it.
CREATE TABLE account (id int PRIMARY KEY);
CREATE TABLE request (id int);
CREATE TABLE charge (account int REFERENCES account INITIALLY DEFERRED);
CREATE FUNCTION ask() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO request VALUES (2); RETURN NULL; END';
CREATE FUNCTION open() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO account VALUES (NEW.id); RETURN NULL; END';
CREATE TRIGGER ask AFTER INSERT ON charge FOR EACH ROW WHEN (NEW.account = 1) EXECUTE FUNCTION ask();
CREATE CONSTRAINT TRIGGER open AFTER INSERT ON request INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION open();
INSERT INTO account VALUES (1);
INSERT INTO charge VALUES (1), (2);
