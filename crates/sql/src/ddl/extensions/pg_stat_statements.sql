CREATE FUNCTION pg_stat_statements_reset(userid oid DEFAULT 0, dbid oid DEFAULT 0, queryid bigint DEFAULT 0)
    RETURNS void LANGUAGE sql STRICT
    AS 'SELECT pg_catalog.ledgerline_reset_statements($1, $2, $3)';
