-- A view's columns have the collations that its query gives them.
CREATE DOMAIN code AS text COLLATE "POSIX";
CREATE TABLE riders (id int PRIMARY KEY, c text COLLATE "C", plain text, d code);
CREATE VIEW grouped AS SELECT id, c, plain, d, lower(c) AS lowered, length(c)::text AS counted,
    c || plain COLLATE "POSIX" AS overridden, plain COLLATE "C" AS named, c COLLATE "default" AS reset,
    CASE c WHEN 'a' THEN plain END AS tested, nullif(c, '') AS nulled, ARRAY[c] AS listed, d::text AS bare,
    max(c) AS greatest, string_agg(plain, ',' ORDER BY c) AS joined, lag(c) OVER () AS earlier,
    (SELECT min(r.c) FROM riders r) AS inside, current_user::text AS who
    FROM riders GROUP BY id;
CREATE VIEW stacked AS SELECT c, named, reset, upper(lowered) FROM grouped;
CREATE VIEW nested AS WITH w AS (SELECT plain COLLATE "C" AS a, lower(plain) AS b, r FROM riders r)
    SELECT a, b, (r).c, u FROM w, unnest(ARRAY[a]) u;
CREATE VIEW combined AS SELECT plain AS a, plain AS b FROM riders UNION SELECT c, 'x' FROM riders;
CREATE VIEW sorted AS SELECT DISTINCT plain COLLATE "C" AS a, lower(plain) COLLATE "C" AS b, lower(plain) AS e, c
    FROM riders ORDER BY 1 LIMIT 3;
CREATE VIEW keyed AS SELECT lower(plain) COLLATE "C" AS a, c FROM riders GROUP BY ROLLUP (1, 2);
SELECT relname, attname, attcollation FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
    WHERE relkind = 'v' AND relnamespace = 'public'::regnamespace ORDER BY relname, attnum;
