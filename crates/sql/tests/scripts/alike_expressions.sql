-- A cast that changes no value still decides what is done with it.
CREATE DOMAIN amount AS numeric(10, 2);
CREATE TABLE t (id int PRIMARY KEY, x amount, c "char");
INSERT INTO t VALUES (1, 1, '5');
CREATE FUNCTION third(anyelement) RETURNS anyelement IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 / 3; END';
CREATE FUNCTION kind(anyelement) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN pg_typeof($1); END';
CREATE FUNCTION add_kind(text, anyelement) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN concat($1, pg_typeof($2)); END';
CREATE AGGREGATE kinds(anyelement) (sfunc = add_kind, stype = text);
SELECT sum(third(x)), sum(third(x::numeric)) FROM t;
SELECT DISTINCT third(x), third(x::numeric) FROM t;
SELECT kind(id), kind(id::bigint) FROM t GROUP BY 1, 2;
SELECT kinds(id), kinds(id::bigint) FROM t;
SELECT kinds(id) OVER (), kinds(id::bigint) OVER () FROM t;
SELECT max((SELECT kind(id))), max((SELECT kind(id::bigint))) FROM t;
SELECT sum(c::int), sum(c::text::int) FROM t;
CREATE INDEX ON t (third(x));
CREATE INDEX ON t ((c::int));
CREATE INDEX ON t (x) WHERE kind(id) = 'bigint';
SELECT id FROM t WHERE third(x::numeric) > 0.331 FOR UPDATE;
SELECT id FROM t WHERE c::text::int = 5;
SELECT id FROM t WHERE x = 1 AND kind(id::bigint) = 'bigint';
-- A volatile key of a domain is computed once, though an operator takes it as its base type.
CREATE DOMAIN number AS bigint;
CREATE TABLE counter (n bigint);
INSERT INTO counter VALUES (0);
CREATE FUNCTION draw() RETURNS number LANGUAGE sql AS 'UPDATE counter SET n = n + 1 RETURNING n';
SELECT draw() + 1000 FROM generate_series(1, 3) ORDER BY draw();
TABLE counter;
