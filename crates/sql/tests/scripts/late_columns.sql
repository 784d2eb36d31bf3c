-- A subquery's column is not computed for a row that a CASE or its kin keeps it from.
CREATE TABLE line (id int PRIMARY KEY, amount numeric, qty int);
INSERT INTO line VALUES (1, 10, 2), (2, 5, 0);
CREATE FUNCTION ratio(a numeric, b int) RETURNS numeric STABLE LANGUAGE plpgsql AS 'BEGIN RETURN a / b; END';
CREATE VIEW lines AS SELECT id, qty, round(amount / qty) AS price, round(ratio(amount, qty)) AS called FROM line;
WITH l AS (SELECT qty, amount / qty AS price FROM line) SELECT round(sum(CASE WHEN qty > 0 THEN price END)) FROM l;
WITH l AS (TABLE lines), m AS (SELECT qty, price * 2 AS twice FROM l) SELECT sum(twice) FILTER (WHERE qty > 0) FROM m;
SELECT id, CASE WHEN qty > 0 THEN price + called END, qty = 0 OR price > 1, coalesce(qty, price) FROM lines ORDER BY 1;
SELECT CASE WHEN qty > 0 THEN price END AS band, count(*) FROM lines GROUP BY 1 ORDER BY 1;
SELECT id, sum(price) FILTER (WHERE qty > 0) OVER (), lag(CASE WHEN qty > 0 THEN price END) OVER (ORDER BY id) FROM lines ORDER BY 1;
SELECT id, CASE WHEN qty > 0 THEN price END FROM lines ORDER BY id DESC LIMIT 1;
SELECT id, CASE WHEN qty > 0 THEN price END FROM lines ORDER BY id FOR UPDATE;
-- Nor for one that joins nothing, however the join is run.
CREATE TABLE item (id int PRIMARY KEY, amount numeric, qty int);
INSERT INTO item SELECT n, n, n % 100 FROM generate_series(1, 1000) n;
CREATE TABLE sale (id int PRIMARY KEY, item int, paid numeric);
INSERT INTO sale SELECT n, 1 + n % 50 FROM generate_series(1, 1000) n;
CREATE VIEW priced AS SELECT id, amount / qty AS price, coalesce(qty, 0) AS known FROM item;
SELECT round(sum(price)) FROM sale JOIN priced ON priced.id = sale.item;
SELECT round(sum(price)) FROM priced JOIN sale ON priced.id = sale.item + 0;
SELECT round(sum(price)) FROM sale LEFT JOIN priced ON priced.id = sale.item;
SELECT round(sum(price)) FROM priced WHERE EXISTS (SELECT FROM sale WHERE sale.item = priced.id);
WITH p AS (TABLE priced) SELECT sale.id, round(price) FROM sale JOIN p ON p.id = sale.item ORDER BY price, sale.id LIMIT 2;
SELECT count(*) FROM sale JOIN priced ON priced.id = sale.item WHERE price < sale.id;
SELECT count(known) FROM sale LEFT JOIN priced ON priced.id = sale.item AND price < sale.id;
SELECT count(*) FROM sale LEFT JOIN priced ON priced.id = sale.item WHERE known IS NULL OR price < sale.id;
WITH p AS (TABLE priced) SELECT count(*) FROM sale JOIN p ON p.id = sale.item AND price < sale.id;
UPDATE sale SET paid = price FROM priced WHERE priced.id = sale.item;
-- An outer join still makes it null.
SELECT n, known FROM (VALUES (1), (0)) v (n) LEFT JOIN priced ON priced.id = n ORDER BY 1;
SELECT a.known, b.known FROM (SELECT * FROM priced WHERE id < 3) a FULL JOIN (SELECT * FROM priced WHERE id IN (2, 3)) b USING (id) ORDER BY id;
-- A row that needs it still fails, and a volatile one has one value.
SELECT sum(price) FROM lines;
SELECT count(DISTINCT CASE WHEN n > 0 THEN r END) FROM (SELECT random() + id AS r FROM line) l, generate_series(1, 5) n;
-- A MERGE's clauses, and a CASE in a write, guard a column too.
CREATE TABLE lot (id int PRIMARY KEY, amount int, qty int);
INSERT INTO lot VALUES (1, 10, 2), (2, 5, 0), (3, 9, 3), (4, 7, 0);
CREATE VIEW unit AS SELECT id, qty, amount / qty AS price FROM lot;
CREATE TABLE quote (id int PRIMARY KEY, price int);
INSERT INTO quote VALUES (1, 0), (2, 0);
UPDATE quote q SET price = CASE WHEN u.qty > 0 THEN u.price + 1 END FROM unit u WHERE u.id = q.id;
DELETE FROM quote q USING unit u WHERE u.id = q.id AND q.price IS NULL RETURNING CASE WHEN u.qty > 0 THEN u.price END;
INSERT INTO quote VALUES (2, 0);
MERGE INTO quote q USING unit u ON u.id = q.id
    WHEN MATCHED AND u.qty = 0 THEN DELETE
    WHEN MATCHED AND u.price > 1 THEN UPDATE SET price = q.price + u.price
    WHEN NOT MATCHED AND u.qty > 0 THEN INSERT VALUES (u.id, u.price);
SELECT * FROM quote ORDER BY id;
-- A subquery computes an outer row's column only where it reads it.
SELECT sum((SELECT CASE WHEN qty > 0 THEN price + called END)) FROM lines;
SELECT id, (SELECT price WHERE qty > 0), (SELECT max(price + s.id) FROM sale s WHERE s.id <= qty) FROM lines ORDER BY 1;
SELECT id FROM lines WHERE (SELECT CASE WHEN qty > 0 THEN price END) > 1;
SELECT id, (SELECT (SELECT CASE WHEN qty > 0 THEN price END) UNION ALL SELECT 0 ORDER BY 1 DESC LIMIT 1) FROM lines ORDER BY 1;
SELECT id, 5 IN (SELECT price FROM sale WHERE sale.id = qty), ARRAY(SELECT price FROM generate_series(1, qty)) FROM lines ORDER BY 1;
SELECT n, (SELECT CASE WHEN qty = 0 THEN -1 ELSE price END) FROM generate_series(1, 3) n LEFT JOIN lines ON id = n ORDER BY 1;
SELECT id, (WITH w AS MATERIALIZED (SELECT price AS p) SELECT p + price FROM w) FROM lines WHERE qty > 0;
SELECT (SELECT price) FROM lines;
