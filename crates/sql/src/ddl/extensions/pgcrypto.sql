CREATE FUNCTION digest(bytea, text) RETURNS bytea LANGUAGE sql IMMUTABLE STRICT
    AS 'SELECT pg_catalog.ledgerline_digest($1, $2)';
CREATE FUNCTION digest(text, text) RETURNS bytea LANGUAGE sql IMMUTABLE STRICT
    AS $$SELECT pg_catalog.ledgerline_digest(pg_catalog.convert_to($1, 'UTF8'), $2)$$;
CREATE FUNCTION hmac(bytea, bytea, text) RETURNS bytea LANGUAGE sql IMMUTABLE STRICT
    AS 'SELECT pg_catalog.ledgerline_digest($1, $3, $2)';
CREATE FUNCTION hmac(text, text, text) RETURNS bytea LANGUAGE sql IMMUTABLE STRICT
    AS $$SELECT pg_catalog.ledgerline_digest(pg_catalog.convert_to($1, 'UTF8'), $3, pg_catalog.convert_to($2, 'UTF8'))$$;
CREATE FUNCTION gen_random_bytes(int) RETURNS bytea LANGUAGE sql STRICT
    AS 'SELECT pg_catalog.ledgerline_random_bytes($1)';
CREATE FUNCTION gen_random_uuid() RETURNS uuid LANGUAGE sql
    AS 'SELECT pg_catalog.gen_random_uuid()';
