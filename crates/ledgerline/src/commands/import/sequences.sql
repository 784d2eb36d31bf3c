-- What the source needs to move its sequences past the rows that the way back has brought.
-- It cannot do that as they arrive, since its subscriber's transactions are read-only like all others.
--
-- A sequence moves only forward, past every value that it would meet in a row that is newer than the move.
-- A value may be a reserved one, if it was a stray or lies beyond where an operator has set the sequence.
-- Such a value counts only if newer rows have half of the sequence's values up to it.

-- Its `last_value`. Reading that by the sequence's name could run a view that had taken its place.
CREATE FUNCTION ledgerline_way_back.place_of(seqrelid oid) RETURNS bigint
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    SELECT coalesce(pg_sequence_last_value(seqrelid), setval(seqrelid, nextval(seqrelid), false))
$$;

-- A sequence is logged ahead of its value, and a crash would put it there. This logs the value itself.
DO $$ BEGIN PERFORM setval(seqrelid, pg_sequence_last_value(seqrelid)) FROM ledgerline_way_back.columns(); END $$;

-- State is kept in no table, as the source may publish all its tables to a server that lacks these.
CREATE MATERIALIZED VIEW ledgerline_way_back.left_at AS
    SELECT seqrelid, ledgerline_way_back.place_of(seqrelid) AS left_place,
        pg_sequence_last_value(seqrelid) IS NOT NULL AS was_called
    FROM ledgerline_way_back.columns() GROUP BY seqrelid;

-- The values of a column's newer rows that a sequence would give from `upcoming` on: all, or the farthest that is no stray.
CREATE FUNCTION ledgerline_way_back.values_ahead(
    s pg_sequence, upcoming numeric, leaf regclass, attname name, atttypid oid, moved xid, wants_all bool)
RETURNS SETOF bigint LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    name text := leaf;
    rises bool := s.seqincrement > 0;
    is_same bool;
BEGIN
    IF upcoming NOT BETWEEN s.seqmin AND s.seqmax THEN
        RETURN;
    END IF;
    -- A view or a type that had just taken its place would run its owner's code as a superuser.
    EXECUTE format('LOCK %s IN ACCESS SHARE MODE', name);
    EXECUTE format('SELECT pg_typeof((NULL::%s).%I)::oid = $1', name, attname) INTO is_same USING atttypid;
    IF NOT is_same OR name::regclass <> leaf THEN
        RAISE serialization_failure;
    END IF;
    RETURN QUERY EXECUTE format(
        'SELECT t.%1$I::bigint FROM %2$s AS t
         WHERE t.%1$I BETWEEN $1 AND $2 AND age(t.xmin) <= age($3) AND (t.%1$I::numeric - $4) %% $5 = 0 '
        || CASE WHEN wants_all THEN '' ELSE
            'AND t.%1$I::numeric NOT IN (SELECT value FROM ledgerline_way_back.strays WHERE seqrelid = $6)
             ORDER BY t.%1$I %3$s LIMIT 1' END,
        attname, name, CASE WHEN rises THEN 'DESC' END)
    USING CASE WHEN rises THEN upcoming::bigint ELSE s.seqmin END, CASE WHEN rises THEN s.seqmax ELSE upcoming::bigint END,
        moved, upcoming, s.seqincrement, s.seqrelid;
END $$;

CREATE FUNCTION ledgerline_way_back.set_sequences() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    moved xid := (SELECT xmin FROM pg_namespace WHERE nspname = 'ledgerline_way_back');
    s record;
    place bigint;
    is_called bool;
    is_set bool;
    upcoming numeric;
    drawn bigint;
BEGIN
    FOR s IN SELECT *, q AS whole FROM pg_sequence q LEFT JOIN ledgerline_way_back.left_at USING (seqrelid) JOIN (
        SELECT seqrelid, bool_or(NOT relispartition AND age(a.xmin) <= age(moved)) AS is_migrated,
            array_agg(leaf) FILTER (WHERE has_rows) AS leaves, array_agg(c.attname) FILTER (WHERE has_rows) AS names,
            array_agg(c.atttypid) FILTER (WHERE has_rows) AS types
        FROM ledgerline_way_back.columns() c JOIN pg_class t ON t.oid = leaf
        JOIN pg_attribute a ON attrelid = leaf AND a.attname = c.attname GROUP BY seqrelid) AS uses USING (seqrelid)
    LOOP
        place := ledgerline_way_back.place_of(s.seqrelid);
        is_called := pg_sequence_last_value(s.seqrelid) IS NOT NULL;
        upcoming := place::numeric + CASE WHEN is_called THEN s.seqincrement ELSE 0 END;
        -- An operator has set one that has moved, unless a TRUNCATE, a migration or an insert can have moved it.
        is_set := coalesce((place, is_called) <> (s.left_place, s.was_called), false)
            AND (is_called OR place <> s.seqstart) AND NOT s.is_migrated
            AND pg_sequence_last_value('ledgerline_way_back.written') IS NULL;
        IF NOT is_set THEN
            SELECT value INTO drawn FROM unnest(s.leaves, s.names, s.types) AS c (leaf, attname, atttypid),
                ledgerline_way_back.values_ahead(s.whole, upcoming, leaf, attname, atttypid, moved, false) AS value
            ORDER BY value::numeric * s.seqincrement DESC LIMIT 1;
            upcoming := coalesce(setval(s.seqrelid, drawn)::numeric + s.seqincrement, upcoming);
            CONTINUE WHEN NOT EXISTS (SELECT FROM ledgerline_way_back.strays WHERE seqrelid = s.seqrelid);
        END IF;
        SELECT value INTO drawn FROM (
            SELECT value, steps, dense_rank() OVER (ORDER BY steps) AS taken
            FROM unnest(s.leaves, s.names, s.types) AS c (leaf, attname, atttypid),
                ledgerline_way_back.values_ahead(s.whole, upcoming, leaf, attname, atttypid, moved, true) AS value,
                LATERAL (SELECT (value - upcoming) / s.seqincrement + 1) AS ahead (steps)
        ) AS newer WHERE steps <= 2 * taken ORDER BY steps DESC LIMIT 1;
        PERFORM setval(s.seqrelid, drawn);
    END LOOP;
END $$;

-- The statement that opens the source calls that. If it is opened in another way, its first insert does.
CREATE SEQUENCE ledgerline_way_back.written;

CREATE FUNCTION ledgerline_way_back.before_insert() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF pg_sequence_last_value('ledgerline_way_back.written') IS NOT NULL THEN
        RETURN NULL;
    END IF;
    PERFORM pg_advisory_xact_lock(hashtextextended('ledgerline_way_back', 0));
    IF pg_sequence_last_value('ledgerline_way_back.written') IS NULL THEN
        PERFORM ledgerline_way_back.set_sequences();
        PERFORM nextval('ledgerline_way_back.written');
    END IF;
    RETURN NULL;
END $$;

DO $$
DECLARE
    name regclass;
BEGIN
    FOR name IN SELECT DISTINCT leaf FROM ledgerline_way_back.columns() LOOP
        EXECUTE format('CREATE TRIGGER ledgerline_way_back BEFORE INSERT ON %s
            EXECUTE FUNCTION ledgerline_way_back.before_insert()', name);
    END LOOP;
END $$;
