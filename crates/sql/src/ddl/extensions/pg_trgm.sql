CREATE FUNCTION similarity(text, text) RETURNS real LANGUAGE sql IMMUTABLE STRICT
    AS 'SELECT pg_catalog.ledgerline_similarity($1 COLLATE pg_catalog."default", $2)';
