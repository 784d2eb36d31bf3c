-- A partition's row counts as its parent's in a SQL function's result, and as an array's new item.
CREATE TABLE bills (month int, cents int) PARTITION BY LIST (month);
CREATE TABLE bills_1 (cents int, month int);
ALTER TABLE bills ATTACH PARTITION bills_1 DEFAULT;
INSERT INTO bills VALUES (1, 500);
CREATE FUNCTION one() RETURNS bills LANGUAGE sql AS 'SELECT b FROM bills_1 b';
CREATE FUNCTION each_one() RETURNS SETOF bills LANGUAGE sql AS 'SELECT b FROM bills_1 b';
CREATE FUNCTION numbered(OUT n int, OUT bill bills) LANGUAGE sql AS 'SELECT 7, b FROM bills_1 b';
CREATE FUNCTION raised(b bills_1) RETURNS bills RETURN b;
SELECT one(), (one()).cents;
SELECT * FROM each_one();
SELECT * FROM numbered();
SELECT raised(b), raised(NULL) FROM bills_1 b;
SELECT '{}'::bills[] || b, b || '{}'::bills[], array_append('{}'::bills[], b) FROM bills_1 b;
