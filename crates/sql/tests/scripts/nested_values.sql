CREATE DOMAIN positive AS int CHECK (VALUE > 0);
CREATE TYPE price AS (amount positive, currency text);
CREATE TYPE quote AS (low price, parts positive[]);
CREATE TABLE ride (id int PRIMARY KEY, fare price, q quote, fares price[], parts positive[]);
INSERT INTO ride VALUES (1, '(10,EUR)', ROW('(8,EUR)', '{1}'), '{"(1,EUR)"}', '{1}');
-- A JSON patch keeps the nested fields that it does not name, but no item of an array.
SELECT jsonb_populate_record(ride, '{"fare": {"amount": 12}}') FROM ride;
SELECT json_populate_record(ride, '{"q": {"low": {"currency": "USD"}}, "fare": {}}') FROM ride;
SELECT p FROM ride, jsonb_populate_recordset(ride, '[{"q": {"parts": [2]}}, {"fare": null}, {"fares": [{"amount": 3}]}]') p;
SELECT jsonb_populate_record(ride, '{"fare": "(7,)"}') FROM ride;
SELECT jsonb_populate_record(ride, '{"parts": {}}') FROM ride;
-- No mixture of assignments to a value and to its parts escapes a domain's check.
UPDATE ride SET parts = ARRAY[-5], parts[2] = 1;
UPDATE ride SET fare = '(5,a)', fare.currency = 'b';
UPDATE ride SET fare.currency = 'b', fare = '(5,a)';
UPDATE ride SET q.parts = ARRAY[-5], q.parts[2] = 1;
UPDATE ride SET q.low = '(-5,a)', q.low.currency = 'b';
INSERT INTO ride (id, q.parts, q.parts[2]) VALUES (2, ARRAY[-5], 1);
INSERT INTO ride (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET parts = ARRAY[-5], parts[2] = 1;
MERGE INTO ride USING (SELECT 1 AS n) s ON id = n WHEN MATCHED THEN UPDATE SET parts = ARRAY[-5], parts[2] = 1;
UPDATE ride SET parts[2] = 2, parts[3] = 3, fare.amount = 4, fare.currency = 'b';
TABLE ride;
-- A SQL function's null stays one, except in FROM. PL/pgSQL's becomes a row of nulls.
CREATE TABLE offer (id int PRIMARY KEY, p price);
INSERT INTO offer VALUES (1, '(5,EUR)'), (2, NULL), (3, '(,)');
CREATE FUNCTION prices() RETURNS SETOF price LANGUAGE sql AS 'SELECT p FROM offer ORDER BY id';
CREATE FUNCTION listed() RETURNS TABLE (p price) LANGUAGE sql AS 'SELECT p FROM offer ORDER BY id';
CREATE FUNCTION items(anyarray) RETURNS SETOF anyelement LANGUAGE sql AS 'SELECT unnest($1)';
CREATE FUNCTION blank() RETURNS SETOF price LANGUAGE plpgsql AS 'BEGIN RETURN NEXT NULL; END';
SELECT to_jsonb(prices());
SELECT to_jsonb(listed());
SELECT to_jsonb(items(ARRAY['(5,EUR)', NULL]::price[]));
SELECT to_jsonb(blank());
SELECT * FROM prices();
CREATE TABLE saved (p price NOT NULL);
INSERT INTO saved SELECT prices();
CREATE TYPE wrapper AS (p price);
SELECT to_jsonb(items(ARRAY[ROW('(5,EUR)')::wrapper, NULL, ROW(NULL)::wrapper]));
-- An offset that is given apart from its time is read as in a literal.
SELECT z, make_timestamptz(2027, 1, 9, 12, 0, 0, z) FROM unnest('{+0100,-0100,+0530,-0800,+1,-130,+01:00,-01:02:03,UTC+3,Asia/Tokyo}'::text[]) z;
SELECT make_timestamptz(2027, 1, 9, 12, 0, 0, '2');
SELECT make_timestamptz(2027, 1, 9, 12, 0, 0, '+16');
SELECT make_timestamptz(2027, 1, 9, 12, 0, 0, '+0160');
-- A type can change under a column that was added with a default.
CREATE TYPE fee AS (amount int, currency text);
ALTER TABLE offer ADD f fee DEFAULT '(0,EUR)';
ALTER TABLE offer ALTER f DROP DEFAULT;
ALTER TYPE fee ADD ATTRIBUTE note text, DROP ATTRIBUTE amount;
SELECT DISTINCT f FROM offer;
-- JSON shows oids and transaction ids as strings, wherever they are.
CREATE DOMAIN handle AS oid;
SELECT to_jsonb(r), json_build_array(a, b, c, d) FROM (SELECT '7'::xid8 a, '{8,NULL}'::xid8[] b, 9::handle c, '{1}'::oid[] d) r;
SELECT jsonb_agg(DISTINCT x ORDER BY x) FROM unnest('{10,5,10}'::xid8[]) x;
