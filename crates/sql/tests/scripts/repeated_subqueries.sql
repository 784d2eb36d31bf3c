-- A subquery is recognised when GROUP BY, or the ORDER BY of a DISTINCT, repeats it.
CREATE TABLE customer (id int PRIMARY KEY);
CREATE TABLE payment (customer int, amount int);
CREATE TABLE refund (customer int, amount int);
INSERT INTO customer VALUES (1), (2), (3);
INSERT INTO payment VALUES (1, 5), (1, 7), (2, 7);
SELECT EXISTS (SELECT FROM payment WHERE customer = c.id), count(*) FROM customer c GROUP BY EXISTS (SELECT FROM payment WHERE customer = c.id) ORDER BY 2;
SELECT DISTINCT (SELECT count(*) FROM payment WHERE customer = c.id) FROM customer c ORDER BY (SELECT count(*) FROM payment WHERE payment.customer = id);
SELECT DISTINCT ON ((SELECT max(amount) FROM payment WHERE customer = c.id)) id FROM customer c ORDER BY (SELECT max(amount) FROM payment WHERE customer = c.id), id;
SELECT 1 + (WITH p AS (TABLE payment) SELECT amount FROM p WHERE customer = c.id AND customer IN (TABLE customer) ORDER BY 1 DESC LIMIT 1), count(*) FROM customer c
    GROUP BY (WITH p AS (TABLE payment) SELECT amount FROM p WHERE customer = c.id AND customer IN (TABLE customer) ORDER BY 1 DESC LIMIT 1) ORDER BY 1;
-- One that differs in a literal, a table, a column or an order is another, also where statements share a plan.
SELECT EXISTS (SELECT FROM payment WHERE customer = c.id AND amount = 5), count(*) FROM customer c GROUP BY EXISTS (SELECT FROM payment WHERE customer = c.id AND amount = 5) ORDER BY 1;
SELECT EXISTS (SELECT FROM payment WHERE customer = c.id AND amount = 7), count(*) FROM customer c GROUP BY EXISTS (SELECT FROM payment WHERE customer = c.id AND amount = 7) ORDER BY 1;
SELECT EXISTS (SELECT FROM payment WHERE customer = c.id AND amount = 5), count(*) FROM customer c GROUP BY EXISTS (SELECT FROM payment WHERE customer = c.id AND amount = 7) ORDER BY 1;
SELECT EXISTS (SELECT FROM payment WHERE customer = c.id) FROM customer c GROUP BY EXISTS (SELECT FROM refund WHERE customer = c.id);
SELECT DISTINCT (SELECT amount FROM payment ORDER BY 1 LIMIT 1), (SELECT amount FROM payment ORDER BY 1 DESC LIMIT 1), (SELECT customer FROM payment ORDER BY 1 LIMIT 1);
-- Each volatile one has its own value.
CREATE SEQUENCE s;
SELECT DISTINCT (SELECT nextval('s')), (SELECT nextval('s'));
