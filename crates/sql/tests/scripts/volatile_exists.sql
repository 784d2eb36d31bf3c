-- W656: a volatile subquery in the FROM of an EXISTS that PostgreSQL joins is computed once.
CREATE TABLE tickets (id int PRIMARY KEY);
INSERT INTO tickets SELECT generate_series(1, 600);
ANALYZE tickets;
CREATE SEQUENCE draw;
SELECT id FROM tickets WHERE EXISTS (SELECT FROM (SELECT nextval('draw') AS id FROM generate_series(1, 3)) drawn WHERE drawn.id = tickets.id) ORDER BY id;
SELECT count(*) FROM tickets WHERE NOT EXISTS (SELECT FROM (SELECT nextval('draw') AS id FROM generate_series(1, 3)) drawn WHERE drawn.id = tickets.id);
DELETE FROM tickets WHERE EXISTS (SELECT FROM (SELECT nextval('draw') AS id FROM generate_series(1, 3)) drawn WHERE drawn.id = tickets.id);
SELECT currval('draw');

-- These read another table's row, and run for each one that is found.
SELECT count(*) FROM generate_series(1, 5) n WHERE EXISTS (SELECT FROM (SELECT nextval('draw') + n AS id) drawn WHERE drawn.id > n);
SELECT count(*) FROM generate_series(1, 5) n WHERE EXISTS (SELECT FROM tickets, LATERAL (SELECT nextval('draw') + id AS sum) drawn WHERE tickets.id = n AND sum > 0);
SELECT currval('draw');

-- It is also computed once where PostgreSQL hashes it: under an OR, and as a value.
CREATE VIEW drawn AS SELECT nextval('draw') AS id FROM generate_series(1, 1);
DELETE FROM tickets WHERE id < 0 OR EXISTS (SELECT FROM drawn WHERE drawn.id = tickets.id) RETURNING id;
SELECT count(*) FILTER (WHERE won) FROM (SELECT EXISTS (SELECT FROM drawn WHERE drawn.id = tickets.id AND drawn.id > 0 AND tickets.id / 1000 = 0 LIMIT 1) AS won FROM tickets) results;
SELECT currval('draw');

-- W660: these run for each row.
SELECT count(*) FROM generate_series(22, 26) n WHERE EXISTS (SELECT FROM drawn GROUP BY id HAVING id = n);
SELECT count(*) FROM generate_series(27, 31) n WHERE n < 0 OR EXISTS (SELECT FROM drawn WHERE id = n OFFSET 0);
SELECT count(*) FROM generate_series(32, 36) n WHERE n < 0 OR EXISTS (SELECT FROM drawn WHERE id >= n);
SELECT currval('draw');
