-- An array of arrays is one of more dimensions, wherever the planner moves its items.
CREATE TABLE t (id int PRIMARY KEY, a int[], n int, s varchar(5));
INSERT INTO t VALUES (1, '{1,2}', 1, 'ab'), (2, '{3,4}', 2, 'x');
SELECT id FROM (SELECT id, a || 5 AS x FROM t) s WHERE ARRAY[x::bigint[]] = '{{1,2,5}}';
SELECT id FROM (SELECT id, a || 5 AS x FROM t) s WHERE (ARRAY[x, '{7,8,9}'::bigint[]])[1][1] = 1;
SELECT id FROM (SELECT id, ARRAY[s] || s AS x FROM t) s WHERE 'x' = ANY (ARRAY[x::text[]]);
SELECT CASE WHEN id > 0 THEN ARRAY[x::bigint[]] END FROM (SELECT id, a || 5 / n AS x FROM t) s ORDER BY id;
SELECT (SELECT ARRAY[x::bigint[]]) FROM (SELECT id, a || 5 / n AS x FROM t) s ORDER BY id;
-- A column and its cast are two keys of grouping sets.
SELECT n, n::bigint, count(*) FROM t GROUP BY GROUPING SETS (n, n::bigint) ORDER BY 1, 2;
SELECT n::bigint, GROUPING(n::bigint), GROUPING(n) FROM t GROUP BY GROUPING SETS (n, n::bigint) ORDER BY 1, 2;
SELECT s, s::text, upper(s), count(*) FROM t GROUP BY ROLLUP (s, s::text) ORDER BY 1, 2;
SELECT count(*) FROM t GROUP BY DISTINCT GROUPING SETS (n, n::bigint);
SELECT s::text, upper(s), n::bigint, GROUPING(s, n) FROM t GROUP BY ROLLUP (s, n) ORDER BY 1, 3;
SELECT n::bigint, n FROM t GROUP BY n, n::bigint ORDER BY 1;
SELECT n, n + 1::bigint, n::bigint FROM t GROUP BY id, ROLLUP (n::bigint) ORDER BY 1, 3;
SELECT s, upper(s), n::bigint FROM t GROUP BY id, ROLLUP (s::text, n) ORDER BY 1, 2, 3;
SELECT n::smallint, n::smallint::bigint FROM t GROUP BY ROLLUP (n::smallint, n::smallint::int) ORDER BY 1, 2;
SELECT n + 1, id FROM t GROUP BY GROUPING SETS ((n + 1)::bigint, (n, id)) ORDER BY 1, 2;
SELECT s, (SELECT s::text), CASE s WHEN 'x' THEN 1 END FROM t GROUP BY GROUPING SETS (s, s::text) ORDER BY 1, 2;
SELECT id, (SELECT id), GROUPING(id::bigint) FROM t GROUP BY id, ROLLUP (id::bigint) ORDER BY 1, 3;
SELECT s, s::varchar FROM t GROUP BY GROUPING SETS (s, s::varchar) ORDER BY 1, 2;
SELECT upper(s), string_agg(DISTINCT s, ',' ORDER BY s) FROM t GROUP BY ROLLUP (s::text) ORDER BY 1;
-- A USING column is the cast of one side, and an outer query's column has casts too.
CREATE TABLE wide (n bigint, s varchar(9));
INSERT INTO wide VALUES (1, 'ab'), (9, 'y');
SELECT n, t.n, GROUPING(n) FROM t LEFT JOIN wide USING (n) GROUP BY CUBE (t.n, n) ORDER BY 1, 2, 3;
SELECT n + 1 FROM t LEFT JOIN wide USING (n) GROUP BY ROLLUP (t.n::bigint + 1) ORDER BY 1;
SELECT GROUPING(t.n::bigint), n FROM t LEFT JOIN wide USING (n) GROUP BY ROLLUP (n) ORDER BY 2;
SELECT n, t.n, wide.n FROM t JOIN wide USING (n) GROUP BY CUBE (t.n, wide.n) ORDER BY GROUPING(t.n, wide.n);
SELECT s, GROUPING(s) FROM t LEFT JOIN wide USING (s) GROUP BY ROLLUP (t.s::varchar) ORDER BY 1;
SELECT l.* FROM t, LATERAL (SELECT t.n::bigint, t.n FROM wide GROUP BY ROLLUP (t.n::bigint)) l ORDER BY 2, 1;
-- No condition keeps a row from being cancelled by one that is equal and is written otherwise.
CREATE TABLE booked (amount numeric, term interval);
CREATE TABLE settled (amount numeric, term interval);
INSERT INTO booked VALUES (1.0, '1 day'), (2.0, '2 days');
INSERT INTO settled VALUES (1.00, '24 hours');
SELECT * FROM (TABLE booked EXCEPT TABLE settled) s WHERE amount::text LIKE '%.0';
SELECT * FROM (TABLE booked EXCEPT ALL TABLE settled) s WHERE extract(day FROM term) > 0;
SELECT * FROM (TABLE booked EXCEPT TABLE settled) s WHERE amount >= 1;
SELECT t.id, s.term FROM t JOIN (TABLE booked EXCEPT TABLE settled) s ON s.amount = t.n AND scale(s.amount) = 1;
-- An inner join's USING column is that of the side which needs no conversion.
SELECT x FROM (SELECT 1 AS x) a JOIN (SELECT 1.00 AS x) b USING (x);
SELECT x FROM (SELECT 1.00 AS x) a JOIN (SELECT 1 AS x) b USING (x);
SELECT x FROM (SELECT 1::numeric(3, 1) AS x) a NATURAL JOIN (SELECT 1.00 AS x) b;
SELECT x FROM (SELECT 1::numeric(3, 1) AS x) a JOIN (SELECT 1::numeric(4, 2) AS x) b USING (x);
SELECT x FROM (SELECT 1 AS x) a LEFT JOIN (SELECT 1.00 AS x) b USING (x);
-- NULLIF gives a date or a timestamp as it is, whichever kind it is compared with.
CREATE TABLE moments (d date, at timestamp, zoned timestamptz);
INSERT INTO moments VALUES ('2020-01-01', '2020-01-02', '2020-01-02'), ('2020-01-02', '2020-01-02', '2020-01-03');
SELECT nullif(d, at), nullif(d + 1, zoned), nullif(at, zoned), nullif(at, d), nullif(d, '2020-01-02') FROM moments ORDER BY d;
SELECT pg_typeof(nullif(d, zoned)), pg_typeof(nullif(at, zoned)), pg_typeof(nullif(zoned, d)) FROM moments LIMIT 1;
-- Fields of unlike types do not decide how two records compare.
CREATE FUNCTION pair() RETURNS record LANGUAGE sql AS 'SELECT 1, 2.0';
SELECT pair() = ROW(1, 2);
SELECT pair() > ROW(1, 3);
SELECT pair() IS DISTINCT FROM ROW(1, 2);
SELECT pair() = ROW(1, 2.00), pair() < ROW(2, 2), pair() < ROW(1, NULL::numeric), pair() IS DISTINCT FROM pair();
