-- PostgreSQL passes over the changes of a table that its subscription lacks, and confirms them.
CREATE FUNCTION ledgerline_way_back.require_followed() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    missing text := (
        SELECT string_agg(c.oid::regclass::text, ', ' ORDER BY c.oid)
        FROM pg_subscription s JOIN pg_database d ON d.oid = subdbid,
            pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        WHERE datname = current_database() AND 'way_back' = ANY (subpublications)
            AND relkind = 'r' AND relpersistence = 'p' AND nspname !~ '^pg_' AND nspname <> 'information_schema'
            AND NOT EXISTS (SELECT FROM pg_subscription_rel
                WHERE srsubid = s.oid AND srrelid = c.oid AND srsubstate IN ('s', 'r')));
BEGIN
    IF missing IS NOT NULL THEN
        RAISE object_not_in_prerequisite_state USING MESSAGE = 'the way back has not brought the rows of ' || missing,
            HINT = 'Run ALTER SUBSCRIPTION way_back REFRESH PUBLICATION, and wait for the copy. '
                'If Ledgerline has no such table, drop the subscription.';
    END IF;
END $$
