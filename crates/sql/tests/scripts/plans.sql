-- Every way of reading, joining, grouping and sorting must give the same rows. With so little memory
-- each of them spills.
SET work_mem = '64kB';
CREATE TABLE big (id int PRIMARY KEY, k int, j int NOT NULL, t text, n numeric);
INSERT INTO big SELECT g, nullif(g * 7919 % 9973, 5), g % 97, CASE WHEN g % 11 > 0 THEN md5((g % 5000)::text) END, g % 13 / 4.0
FROM generate_series(1, 40000) g;
CREATE TABLE loose (k int, v text);
INSERT INTO loose SELECT nullif(g * 31 % 12007, 31), repeat('x', g % 300) FROM generate_series(1, 15000) g;
CREATE TABLE pairs (a int, b int, c int, PRIMARY KEY (a, b));
INSERT INTO pairs SELECT g / 7 * 3, g % 7, nullif(g % 5, 0) FROM generate_series(1, 30000) g;
CREATE INDEX ON pairs (c DESC, b);
CREATE INDEX ON pairs (b, c NULLS FIRST) WHERE a > 100;
CREATE INDEX ON big (j, k);
CREATE UNIQUE INDEX ON big ((id * 2));
CREATE INDEX ON big (t);
-- Ranges, lists and order.
SELECT a, b FROM pairs WHERE a = 30 AND b BETWEEN 2 AND 4 ORDER BY b DESC;
SELECT a, b FROM pairs WHERE a IN (33, 30, NULL, 30) AND b > 4 ORDER BY a DESC, b DESC;
SELECT a, b FROM pairs WHERE a = 30 AND b IN (6, 1) OR a = 3 AND b = 2 ORDER BY 1, 2;
SELECT a, b FROM pairs WHERE (a, b) > (30, 5) ORDER BY a, b LIMIT 3;
SELECT a, b FROM pairs WHERE (a, b) <= (30, NULL) ORDER BY a DESC, b DESC LIMIT 3;
SELECT count(*) FROM pairs WHERE a > 5 AND a < 3;
SELECT count(*) FROM pairs WHERE a > NULL;
SELECT count(*), min(c), max(c) FROM pairs WHERE c > 2;
SELECT count(*), min(c), max(c) FROM pairs WHERE c <= 2;
SELECT count(*) FROM pairs WHERE (c, b) < (2, 3);
SELECT count(*) FROM pairs WHERE c IS NULL AND b = 3;
SELECT count(*) FROM pairs WHERE b = 2 AND c < 3 AND a > 100;
SELECT c, b FROM pairs ORDER BY c DESC, b LIMIT 2;
SELECT c, b FROM pairs ORDER BY c, b DESC LIMIT 2;
SELECT c, b FROM pairs ORDER BY c DESC NULLS LAST, b LIMIT 2;
SELECT c FROM pairs WHERE b = 2 AND a > 100 ORDER BY c LIMIT 1;
SELECT min(a), max(a), min(c), max(c) FROM pairs;
SELECT max(b), min(b) FROM pairs WHERE a = 1;
SELECT id FROM big WHERE id * 2 = 100;
SELECT id FROM big WHERE id = 5000000000;
SELECT count(*) FROM big WHERE t LIKE 'ab%';
SELECT id FROM big WHERE id IN (SELECT c FROM pairs) ORDER BY id DESC;
SELECT j, k, id FROM big WHERE j = 3 ORDER BY k DESC, id DESC LIMIT 3;
-- One scan for each side of an OR gives a row once, and in order if they all do.
SELECT count(*), sum(id) FROM big WHERE j = 3 OR id < 200 OR t = md5('3') OR j = NULL;
SELECT id FROM big WHERE j = 3 OR t = md5('3') OR id * 2 = 6 ORDER BY id LIMIT 4;
SELECT j, k FROM big WHERE j = 3 AND k > 9000 OR j = 4 OR j = 3 AND k IS NULL ORDER BY k DESC, id LIMIT 6;
SELECT a, b FROM pairs WHERE (a, b) IN ((30, 1), (3, 2), (30, 1), (NULL, 1)) ORDER BY b DESC FOR UPDATE;
SELECT count(*), sum(y.id) FROM big x JOIN big y ON y.id = x.k OR y.t = x.t WHERE x.id < 30;
SELECT * FROM (SELECT k FROM big WHERE j = 3 UNION ALL SELECT k FROM big WHERE j = 4 UNION ALL SELECT a FROM pairs WHERE a > 9000) u
ORDER BY k DESC LIMIT 5 OFFSET 2000;
WITH changed AS (UPDATE big SET n = n + 0 WHERE j = 3 OR id < 200 RETURNING id) SELECT count(*) FROM changed;
-- A partial index serves only the conditions that imply its own.
CREATE INDEX ON pairs (a DESC) WHERE c IN (1, 2);
CREATE INDEX ON big (k) WHERE j NOT IN (1, 2);
SELECT count(*) FROM pairs WHERE b = 2 AND c = 3 AND a >= 100;
SELECT count(*) FROM pairs WHERE b = 2 AND c = 3 AND a IN (99, 102, 126);
SELECT count(*) FROM pairs WHERE b = 2 AND c = 3 AND 200 < a;
SELECT (SELECT count(*) FROM big WHERE k < 500 AND j = 3), (SELECT count(*) FROM big WHERE k < 500 AND j >= 2),
  (SELECT count(*) FROM big WHERE k < 500 AND j > 2), (SELECT count(*) FROM big WHERE k < 500 AND j <> 1),
  (SELECT count(*) FROM big WHERE k < 500 AND j NOT IN (2, 1, 7)), (SELECT count(*) FROM big WHERE k < 500 AND j <> ANY ('{1,2}'));
-- A column with no time zone is narrowed by an instant, also while the clocks change.
-- The casts are written out because PostgreSQL's own index loses the rows of the hour that was skipped.
CREATE TABLE local (at timestamp PRIMARY KEY, day date);
CREATE INDEX ON local (day DESC);
INSERT INTO local SELECT at, at FROM unnest('{2020-03-07,2020-10-31}'::timestamp[]) d, generate_series(d, d + '3 days', '20 min') at;
INSERT INTO local VALUES ('infinity', 'infinity'), ('-infinity', '-infinity');
SET TIME ZONE 'America/New_York';
SELECT sum((SELECT count(*) FROM local WHERE at::timestamptz > i)), sum((SELECT count(*) FROM local WHERE at::timestamptz <= i)),
  sum((SELECT count(*) FROM local WHERE at::timestamptz = i)), sum((SELECT count(*) FROM local WHERE i <= day)),
  sum((SELECT count(*) FROM local WHERE day < i)), sum((SELECT count(*) FROM local WHERE day > i::timestamp))
FROM (SELECT at AT TIME ZONE 'UTC' FROM local) instants (i);
RESET TIME ZONE;
-- Joins, through each change of way.
SELECT count(*), sum(id), sum(length(v)) FROM big JOIN loose USING (k);
SELECT count(*), count(id), count(v) FROM big LEFT JOIN loose ON big.k = loose.k AND length(v) > j;
SELECT count(*), count(id), count(v) FROM big FULL JOIN loose ON big.k = loose.k AND length(v) > j;
SELECT count(*), count(id), count(v) FROM big FULL JOIN loose ON big.id = loose.k + 35000;
SELECT count(*), sum(c) FROM big JOIN pairs ON a = id;
SELECT count(*), sum(c) FROM big LEFT JOIN pairs ON a = id AND b < j;
SELECT count(*), count(id), count(a) FROM big FULL JOIN pairs ON a = id AND b < j;
SELECT count(*), sum(j) FROM loose JOIN big ON id = loose.k;
SELECT count(*) FROM big WHERE EXISTS (SELECT FROM loose WHERE loose.k = big.k AND length(v) > j);
SELECT count(*) FROM big WHERE NOT EXISTS (SELECT FROM pairs WHERE a = id AND c = j);
SELECT count(*) FROM big WHERE k NOT IN (SELECT k FROM loose);
SELECT count(*), sum(s) FROM big LEFT JOIN (SELECT a, sum(c) s FROM pairs GROUP BY a) p ON a = id;
SELECT count(*), count(id), sum(s) FROM big FULL JOIN (SELECT k, sum(length(v)) s FROM loose GROUP BY k) l ON l.k = id;
SELECT id, b FROM big JOIN pairs ON a = big.k ORDER BY id, b LIMIT 4 OFFSET 3000;
SELECT count(*) FROM big x JOIN big y ON x.k = y.id JOIN pairs ON a = y.j WHERE x.j = 5;
SELECT sum(top) FROM big, LATERAL (SELECT b AS top FROM pairs WHERE a = id ORDER BY b DESC LIMIT 2) p;
-- Grouping and sorting.
SELECT md5(string_agg(concat_ws(',', k, c, s, m), ';' ORDER BY k)) FROM (SELECT k, count(*) c, sum(n) s, max(t) m FROM big GROUP BY k) g;
SELECT md5(string_agg(concat(k, ',', c), ';')) FROM (SELECT k, count(*) c FROM loose GROUP BY k ORDER BY k) g;
SELECT md5(string_agg(id::text, ',')) FROM (SELECT id FROM big ORDER BY t DESC, n, id) s;
SELECT count(DISTINCT t), count(DISTINCT k), count(DISTINCT n) FROM big;
SELECT count(*) FROM (SELECT DISTINCT t, n FROM big) d;
SELECT count(*) FROM (SELECT k FROM big EXCEPT ALL SELECT k FROM loose) d;
SELECT count(*) FROM (SELECT k FROM big INTERSECT SELECT k FROM loose) d;
SELECT count(*), sum(c) FROM (SELECT count(*) c FROM big GROUP BY ROLLUP (j, k)) d;
SELECT id FROM big ORDER BY n DESC, k, id LIMIT 3 OFFSET 50;
SELECT sum(r), sum(d), sum(s) FROM (SELECT rank() OVER w r, dense_rank() OVER w d, sum(id) OVER w s FROM big WINDOW w AS (PARTITION BY n ORDER BY k)) x;
WITH stored AS (SELECT k, v FROM loose) SELECT count(*) FROM stored a JOIN stored b ON a.k = b.k + 1;
-- Writes keep every index in step, and never meet their own rows.
UPDATE big SET id = id + 40000, j = j + 1 WHERE j < 50;
INSERT INTO loose SELECT * FROM loose;
DELETE FROM pairs USING loose WHERE a = k AND b = 3;
WITH gone AS (DELETE FROM big WHERE t > 'c' RETURNING *) SELECT count(*), sum(id) FROM gone;
SELECT count(*), sum(id) FROM big WHERE j = 7;
SELECT count(*), sum(id) FROM big WHERE j + 0 = 7;
SELECT count(*) FROM big WHERE t > '';
SELECT count(*) FROM pairs WHERE c = 1;
SELECT count(*) FROM loose;
