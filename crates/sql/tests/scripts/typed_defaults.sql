-- A literal that gets its type only from its column is read once, when it is defined.
SET timezone = 'Asia/Tokyo';
SET datestyle = 'ISO, DMY';
CREATE TYPE term AS (starts timestamptz, due date);
CREATE TYPE deal AS (t term, n int);
CREATE TABLE t (
    id int,
    p term DEFAULT ROW('2030-01-01 00:00', '01/02/2030'),
    d deal DEFAULT (('2030-01-01 00:00', '13/02/2030'), 1),
    g timestamptz GENERATED ALWAYS AS ('2030-01-01 00:00') STORED,
    h deal GENERATED ALWAYS AS (ROW('("2030-01-01 00:00",01/02/2030)', id)) STORED
);
CREATE VIEW v AS SELECT id, p FROM t;
ALTER VIEW v ALTER p SET DEFAULT ROW('2031-01-01 00:00', '03/04/2031');
CREATE FUNCTION f(p term DEFAULT ROW('2032-01-01 00:00', '05/06/2032')) RETURNS text LANGUAGE sql AS 'SELECT p::text';
CREATE TABLE begun (id int, p term DEFAULT ROW('now', 'today'));
INSERT INTO begun (id) VALUES (1);
SET timezone = 'UTC';
SET datestyle = 'ISO, MDY';
INSERT INTO t (id) VALUES (1);
INSERT INTO v (id) VALUES (2);
SELECT * FROM t ORDER BY id;
SELECT f();
INSERT INTO begun (id) VALUES (2);
SELECT count(DISTINCT p) FROM begun;
-- A ROW does not follow its column to another row type.
CREATE TYPE span AS (ends timestamptz, paid date);
ALTER TABLE begun ALTER p TYPE span USING ROW(NULL, NULL);
ALTER TABLE begun ALTER p DROP DEFAULT, ALTER p TYPE span USING ROW(NULL, NULL), ALTER p SET DEFAULT ROW(NULL, '2030-01-01');
INSERT INTO begun (id) VALUES (3) RETURNING p;
-- Nor is a literal read anew as the column's next type.
CREATE TYPE fare AS (amount numeric(5, 2), zone int);
CREATE TABLE loan (term interval day GENERATED ALWAYS AS ('30') STORED, f fare DEFAULT ROW(1.234, '007'));
ALTER TABLE loan ALTER term TYPE interval, ALTER f TYPE text;
INSERT INTO loan DEFAULT VALUES RETURNING *;
