-- W657: a batch for each tenant is picked once for the tenant, and not for each row that is written.
CREATE TABLE jobs (id int PRIMARY KEY, tenant int, state text);
INSERT INTO jobs SELECT n, n % 2, 'new' FROM generate_series(1, 600) n;
CREATE TABLE tenants (tenant int PRIMARY KEY);
INSERT INTO tenants VALUES (0), (1);
ANALYZE jobs, tenants;
CREATE FUNCTION claim(owner int) RETURNS TABLE (id int) LANGUAGE sql AS $$SELECT id FROM jobs WHERE state = 'new' AND tenant = owner ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED$$;
UPDATE jobs SET state = 'taken' FROM tenants t, LATERAL (SELECT id FROM jobs WHERE state = 'new' AND tenant = t.tenant ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED) batch WHERE batch.id = jobs.id;
UPDATE jobs SET state = 'taken' FROM tenants t LEFT JOIN LATERAL (SELECT id FROM jobs WHERE state = 'new' AND tenant = t.tenant ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED) batch ON true WHERE batch.id = jobs.id AND jobs.tenant = t.tenant;
UPDATE jobs SET state = 'taken' FROM tenants t, claim(t.tenant) batch WHERE batch.id = jobs.id;
DELETE FROM jobs WHERE EXISTS (SELECT FROM tenants t, LATERAL (SELECT id FROM jobs WHERE state = 'new' AND tenant = t.tenant ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED) batch WHERE batch.id = jobs.id);
DELETE FROM jobs WHERE EXISTS (SELECT FROM tenants t, claim(t.tenant) batch WHERE batch.id = jobs.id);
SELECT state, min(id), count(*) FROM jobs GROUP BY state ORDER BY state;

-- One batch for all tenants, and one that is picked without a LIMIT.
DELETE FROM jobs USING tenants t, LATERAL (SELECT * FROM (SELECT * FROM jobs ORDER BY id LIMIT 3 FOR UPDATE) head WHERE head.tenant = t.tenant) batch WHERE batch.id = jobs.id;
DELETE FROM jobs WHERE EXISTS (SELECT FROM (SELECT DISTINCT ON (tenant) id FROM (SELECT * FROM jobs FOR UPDATE) locked ORDER BY tenant, id) batch WHERE batch.id = jobs.id);
SELECT min(id), count(*) FROM jobs;

-- Each worker still gets a job of its own.
UPDATE jobs SET state = 'worker ' || worker FROM generate_series(1, 3) worker, LATERAL (SELECT id FROM jobs WHERE state = 'new' AND worker > 0 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) batch WHERE batch.id = jobs.id;
SELECT id, state FROM jobs WHERE state LIKE 'worker%' ORDER BY id;

-- A write of one row calls a function for that row alone.
CREATE SEQUENCE calls;
UPDATE jobs SET state = 'seen' FROM jobs other, LATERAL (SELECT other.id + 0 * nextval('calls') AS id) found WHERE other.id = jobs.id AND found.id = jobs.id AND jobs.id = 100;
SELECT currval('calls');

-- W658: a table that is joined first does not make each batch go further.
CREATE TABLE regions (id int PRIMARY KEY, tenant int);
INSERT INTO regions SELECT n, n % 2 FROM generate_series(1, 6) n;
ANALYZE regions;
UPDATE jobs SET state = 'placed' FROM regions r, tenants t, LATERAL (SELECT id FROM jobs WHERE state = 'new' AND tenant = t.tenant ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED) batch WHERE batch.id = jobs.id AND r.tenant = t.tenant;
DELETE FROM jobs USING tenants t, claim(t.tenant) batch, regions r WHERE batch.id = jobs.id AND r.tenant = t.tenant;

-- W658: a function is not called for the rows that a join by the written table's key excludes.
CREATE FUNCTION notify(job int) RETURNS TABLE (id int) LANGUAGE plpgsql AS $$BEGIN PERFORM nextval('calls'); RETURN QUERY SELECT job; END$$;
UPDATE jobs SET state = 'sent' FROM jobs other, notify(other.id) sent WHERE other.id = jobs.id AND sent.id = jobs.id AND jobs.id IN (101, 102);
SELECT currval('calls');
