CREATE FUNCTION int2_dist(smallint, smallint) RETURNS smallint LANGUAGE sql IMMUTABLE STRICT
    AS 'SELECT pg_catalog.abs($1 - $2)';
CREATE FUNCTION int4_dist(integer, integer) RETURNS integer LANGUAGE sql IMMUTABLE STRICT
    AS 'SELECT pg_catalog.abs($1 - $2)';
CREATE FUNCTION int8_dist(bigint, bigint) RETURNS bigint LANGUAGE sql IMMUTABLE STRICT
    AS 'SELECT pg_catalog.abs($1 - $2)';
CREATE FUNCTION float4_dist(real, real) RETURNS real LANGUAGE sql IMMUTABLE STRICT
    AS 'SELECT pg_catalog.abs($1 - $2)';
CREATE FUNCTION float8_dist(float8, float8) RETURNS float8 LANGUAGE sql IMMUTABLE STRICT
    AS 'SELECT pg_catalog.abs($1 - $2)';
