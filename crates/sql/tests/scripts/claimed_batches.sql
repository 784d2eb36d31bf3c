-- W650: a batch that is picked inside an EXISTS is picked once, and not for each outer row.
CREATE TABLE outbox (id int PRIMARY KEY, tenant int, state text);
INSERT INTO outbox SELECT n, n % 2, 'new' FROM generate_series(1, 600) n;
CREATE TABLE tenants (tenant int PRIMARY KEY);
INSERT INTO tenants VALUES (0), (1);
ANALYZE outbox, tenants;
DELETE FROM outbox WHERE EXISTS (SELECT FROM (SELECT id FROM outbox ORDER BY id LIMIT 3 FOR UPDATE SKIP LOCKED) batch WHERE batch.id = outbox.id);
UPDATE outbox SET state = 'sent' WHERE EXISTS (SELECT 1 FROM (SELECT id FROM outbox WHERE state = 'new' ORDER BY id LIMIT 3 FOR UPDATE) batch WHERE batch.id = outbox.id);
UPDATE outbox SET state = 'sent' WHERE EXISTS (SELECT FROM (SELECT * FROM outbox WHERE state = 'new' ORDER BY id LIMIT 2 FOR UPDATE) batch JOIN tenants USING (tenant) WHERE batch.id = outbox.id);
SELECT id, state FROM outbox ORDER BY id LIMIT 7;

-- Each run of a statement picks anew.
PREPARE take (int) AS DELETE FROM outbox WHERE EXISTS (SELECT FROM (SELECT id FROM outbox ORDER BY id LIMIT $1 FOR UPDATE SKIP LOCKED) batch WHERE batch.id = outbox.id);
EXECUTE take(2);
EXECUTE take(4);
SELECT min(id), count(*) FROM outbox;

-- A sample is drawn once too.
CREATE SEQUENCE turn;
SELECT id FROM outbox WHERE EXISTS (SELECT FROM (SELECT 9 + nextval('turn') AS id FROM generate_series(1, 5) LIMIT 2) sample WHERE sample.id = outbox.id) ORDER BY id;
SELECT count(*) FROM outbox WHERE NOT EXISTS (SELECT FROM (SELECT id FROM outbox ORDER BY random() LIMIT 300) sample WHERE sample.id = outbox.id);

-- These depend on the outer row or on the round, and must run again.
SELECT id FROM outbox o WHERE EXISTS (SELECT FROM (SELECT id FROM outbox WHERE tenant = o.tenant ORDER BY id LIMIT 1 FOR UPDATE) head WHERE head.id = o.id) ORDER BY id;
SELECT id FROM outbox WHERE EXISTS (WITH RECURSIVE r (n) AS (SELECT 10 UNION SELECT * FROM (SELECT n + 1 FROM r WHERE n < 13 ORDER BY random() LIMIT 1) step) SELECT FROM r WHERE n = id) ORDER BY id;

-- A condition still guards what is computed from a batch.
SELECT id FROM outbox WHERE EXISTS (SELECT FROM (SELECT id, 10 / (id - 10) AS share FROM (SELECT id FROM outbox ORDER BY id LIMIT 3 FOR UPDATE) picked) batch WHERE batch.id = outbox.id AND batch.id > 10 AND share > 0) ORDER BY id;
