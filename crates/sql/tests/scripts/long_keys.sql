-- Keys that fit PostgreSQL's indexes only because they compress.
CREATE FUNCTION k(n int) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT repeat('ab', 2000) || lpad(n::text, 3, '0')$$;
CREATE FUNCTION noise(n int) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT string_agg(md5(g::text), '' ORDER BY g) FROM generate_series(1, n) g$$;
CREATE FUNCTION verified(name text) RETURNS bool LANGUAGE plpgsql AS $$BEGIN
    IF version() NOT LIKE '%Ledgerline%' THEN RETURN true; END IF;
    RETURN NOT EXISTS (SELECT FROM ledgerline_verify(name));
END$$;
-- A primary key, with every kind of secondary index over it.
CREATE TABLE t (a text PRIMARY KEY, n int, u text UNIQUE, m int, s int UNIQUE);
CREATE INDEX ON t (m);
INSERT INTO t SELECT k(g), g, k(100 - g), g % 3, g FROM generate_series(1, 40) g;
INSERT INTO t VALUES ('a', -1, 'a', 0, -1), ('b', -2, NULL, 1, -2), (k(41), 41, NULL, 1, NULL);
INSERT INTO t VALUES (k(7));
INSERT INTO t VALUES ('c', 0, k(93));
INSERT INTO t VALUES (noise(200));
INSERT INTO t VALUES ('c', 0, noise(200));
SELECT n, a = k(7), u = k(93) FROM t WHERE a = k(7);
SELECT n FROM t WHERE u = k(93);
SELECT n FROM t WHERE a = k(99);
SELECT right(a, 3) FROM t WHERE s = 9;
SELECT n FROM t WHERE a IN (k(9), k(3), k(5), 'b', k(99)) ORDER BY a DESC;
SELECT n FROM t ORDER BY a LIMIT 4;
SELECT n FROM t ORDER BY a DESC LIMIT 4;
SELECT right(u, 3) FROM t ORDER BY u DESC LIMIT 4;
SELECT right(min(a), 3), right(max(a), 3) FROM t WHERE a > 'aa' AND a < 'b';
SELECT n FROM t WHERE a > k(10) AND a <= k(13) ORDER BY a;
SELECT n FROM t WHERE u >= k(70) AND u < k(73) ORDER BY u DESC;
SELECT n FROM t WHERE a LIKE repeat('ab', 2000) || '04%' ORDER BY a;
SELECT right(a, 3) FROM t WHERE m = 1 ORDER BY a LIMIT 4;
SELECT right(a, 3) FROM t WHERE m = 1 ORDER BY a DESC LIMIT 4;
SELECT right(a, 3) FROM t WHERE u IS NULL ORDER BY a;
SELECT count(*), sum(y.n) FROM t x JOIN t y ON y.a = k(x.n + 1);
INSERT INTO t VALUES (k(1), 5) ON CONFLICT (a) DO UPDATE SET n = t.n + excluded.n RETURNING n;
INSERT INTO t VALUES ('z', 5, k(98)) ON CONFLICT (u) DO UPDATE SET n = t.n + excluded.n RETURNING n;
BEGIN ISOLATION LEVEL SERIALIZABLE;
INSERT INTO t VALUES (k(1), 5) ON CONFLICT (a) DO UPDATE SET n = t.n + 1 RETURNING n;
INSERT INTO t VALUES ('z', 5, k(98)) ON CONFLICT DO NOTHING;
UPDATE t SET n = n + 1 WHERE a = k(3);
SAVEPOINT s;
UPDATE t SET a = k(n + 500) WHERE m = 2;
DELETE FROM t WHERE a < k(6);
SELECT right(a, 3) FROM t ORDER BY a DESC LIMIT 3;
ROLLBACK TO s;
UPDATE t SET a = 'short' WHERE a = k(4);
UPDATE t SET a = k(0), u = k(0) WHERE a = 'a';
SELECT right(a, 3), n FROM t ORDER BY a LIMIT 5 FOR UPDATE;
COMMIT;
MERGE INTO t USING (VALUES (k(5)), (k(55))) v (a) ON t.a = v.a WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (v.a, 55);
ALTER TABLE t ADD later int DEFAULT 3;
SELECT n, later FROM t WHERE a = k(55);
ALTER TABLE t ALTER n TYPE bigint;
SELECT count(*), sum(n), verified('t') FROM t;
-- Foreign keys.
CREATE TABLE c (a text REFERENCES t ON UPDATE CASCADE ON DELETE CASCADE, u text);
INSERT INTO c VALUES (k(10), k(80)), (k(11), k(81));
ALTER TABLE c ADD FOREIGN KEY (u) REFERENCES t (u);
INSERT INTO c VALUES (k(99), NULL);
INSERT INTO c VALUES (NULL, k(999));
UPDATE t SET a = k(310) WHERE a = k(10);
UPDATE t SET a = k(320) WHERE u = k(80);
DELETE FROM t WHERE a = k(11);
DELETE FROM t WHERE u = k(80);
SELECT right(a, 3), right(u, 3), verified('c'), verified('t') FROM c;
-- Every length around the limit, in indexes of several columns that are built from rows.
CREATE TABLE e (id int PRIMARY KEY, x text, y int);
INSERT INTO e SELECT g, repeat('a', 2655 + g / 4) || (ARRAY['', 'b'])[g % 2 + 1], g % 4 FROM generate_series(0, 239) g;
CREATE UNIQUE INDEX ON e (x);
CREATE INDEX CONCURRENTLY descending ON e (x DESC, y);
CREATE VIEW counts AS SELECT
    sum((SELECT count(*) FROM e WHERE x > o.x)) above, sum((SELECT count(*) FROM e WHERE x <= o.x)) up_to,
    sum((SELECT count(*) FROM e WHERE x = o.x)) equal, sum((SELECT count(*) FROM e WHERE x = o.x AND y > o.y)) later,
    sum(id * (SELECT id FROM e WHERE x < o.x ORDER BY x DESC, y LIMIT 1)) below,
    sum(id * (SELECT id FROM e WHERE x >= o.x ORDER BY x, y DESC LIMIT 1)) from_here
    FROM e o WHERE y = id / 4 % 2;
SELECT *, verified('e') FROM counts;
DROP INDEX descending;
CREATE UNIQUE INDEX ascending ON e (x, y DESC);
SELECT *, verified('e') FROM counts;
DROP INDEX ascending;
ALTER TABLE e DROP CONSTRAINT e_pkey, ADD PRIMARY KEY (x, y);
CREATE INDEX ON e (y);
SELECT *, verified('e') FROM counts;
SELECT md5(string_agg(id::text, ',')) FROM (SELECT id FROM e WHERE y = 1 ORDER BY x DESC) s;
SELECT id FROM e WHERE (x, y) > (repeat('a', 2700), 0) ORDER BY x, y LIMIT 3;
-- The primary key does not count towards the size of another index's entry.
CREATE TABLE wide (a text PRIMARY KEY, b text);
CREATE INDEX ON wide (b);
INSERT INTO wide VALUES (noise(70), reverse(noise(70)));
SELECT a = noise(70), verified('wide') FROM wide WHERE b = reverse(noise(70));
-- Keys of other types, and groups that outgrow work_mem.
CREATE TABLE arrays (a int[] PRIMARY KEY, j jsonb UNIQUE);
INSERT INTO arrays SELECT array_fill(7, ARRAY[3000]) || g, jsonb_build_object('k', k(g)) FROM generate_series(1, 600) g;
SET work_mem = '64kB';
UPDATE arrays SET j = j || '{"z": 1}';
SELECT a[3001] FROM arrays ORDER BY a DESC OFFSET 100 LIMIT 2;
SELECT a[3001] FROM arrays ORDER BY j OFFSET 300 LIMIT 1;
SELECT verified('arrays');
-- An index that is built from a long expression.
CREATE TABLE letters (a text PRIMARY KEY);
INSERT INTO letters VALUES ('a'), ('ab'), ('b');
CREATE INDEX ON letters (repeat(left(a, 1), 4000));
SELECT a FROM letters WHERE repeat(left(a, 1), 4000) = repeat('a', 4000) ORDER BY a;
CREATE UNIQUE INDEX ON letters (repeat(left(a, 1), 4000));
SELECT verified('letters');
