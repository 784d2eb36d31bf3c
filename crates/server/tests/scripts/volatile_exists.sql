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
