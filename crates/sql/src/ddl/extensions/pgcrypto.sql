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
CREATE FUNCTION pgp_sym_encrypt(text, text) RETURNS bytea LANGUAGE sql STRICT
    AS $$SELECT pg_catalog.ledgerline_pgp_encrypt(pg_catalog.convert_to($1, 'UTF8'), $2, '', true)$$;
CREATE FUNCTION pgp_sym_encrypt(text, text, text) RETURNS bytea LANGUAGE sql STRICT
    AS $$SELECT pg_catalog.ledgerline_pgp_encrypt(pg_catalog.convert_to($1, 'UTF8'), $2, $3, true)$$;
CREATE FUNCTION pgp_sym_encrypt_bytea(bytea, text) RETURNS bytea LANGUAGE sql STRICT
    AS $$SELECT pg_catalog.ledgerline_pgp_encrypt($1, $2, '', false)$$;
CREATE FUNCTION pgp_sym_encrypt_bytea(bytea, text, text) RETURNS bytea LANGUAGE sql STRICT
    AS $$SELECT pg_catalog.ledgerline_pgp_encrypt($1, $2, $3, false)$$;
CREATE FUNCTION pgp_sym_decrypt(bytea, text) RETURNS text LANGUAGE sql IMMUTABLE STRICT
    AS $$SELECT pg_catalog.ledgerline_pgp_decrypt_text($1, $2, '')$$;
CREATE FUNCTION pgp_sym_decrypt(bytea, text, text) RETURNS text LANGUAGE sql IMMUTABLE STRICT
    AS $$SELECT pg_catalog.ledgerline_pgp_decrypt_text($1, $2, $3)$$;
CREATE FUNCTION pgp_sym_decrypt_bytea(bytea, text) RETURNS bytea LANGUAGE sql IMMUTABLE STRICT
    AS $$SELECT pg_catalog.ledgerline_pgp_decrypt($1, $2, '')$$;
CREATE FUNCTION pgp_sym_decrypt_bytea(bytea, text, text) RETURNS bytea LANGUAGE sql IMMUTABLE STRICT
    AS $$SELECT pg_catalog.ledgerline_pgp_decrypt($1, $2, $3)$$;
