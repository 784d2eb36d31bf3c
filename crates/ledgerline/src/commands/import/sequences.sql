-- What the source needs to move its sequences past the rows that the way back has brought.
-- It cannot do that as they arrive, since its subscriber's transactions are read-only like all others.

-- A sequence is logged ahead of its value, and a crash would put it there. This logs the value itself.
DO $$ BEGIN PERFORM setval(seqrelid, pg_sequence_last_value(seqrelid)) FROM ledgerline_way_back.columns(); END $$;

-- Until the first insert, a sequence that shows another value has been set by an operator, and is left alone.
-- One that shows none may be newer than the move, or have been restarted by a TRUNCATE of the way back.
-- State is kept in no table, as the source may publish all its tables to a server that lacks these.
CREATE MATERIALIZED VIEW ledgerline_way_back.left_at AS
    SELECT seqrelid, pg_sequence_last_value(seqrelid) AS latest
    FROM ledgerline_way_back.columns() GROUP BY seqrelid;

CREATE FUNCTION ledgerline_way_back.set_sequences() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    moved xid := (SELECT xmin FROM pg_namespace WHERE nspname = 'ledgerline_way_back');
    s record;
    c record;
    is_same bool;
    drawn bigint;
    renewed numeric[];
BEGIN
    FOR s IN SELECT * FROM pg_sequence LEFT JOIN ledgerline_way_back.left_at USING (seqrelid) JOIN (
        SELECT seqrelid, array_agg(leaf) AS leaves, array_agg(attname) AS names, array_agg(atttypid) AS types
        FROM ledgerline_way_back.columns() WHERE has_rows GROUP BY seqrelid) AS uses USING (seqrelid)
    LOOP
        CONTINUE WHEN pg_sequence_last_value(s.seqrelid) IS DISTINCT FROM s.latest
            AND pg_sequence_last_value(s.seqrelid) IS NOT NULL
            AND pg_sequence_last_value('ledgerline_way_back.written') IS NULL;
        s.latest := pg_sequence_last_value(s.seqrelid);
        renewed := '{}';
        FOR c IN SELECT *, leaf::regclass::text AS name
            FROM unnest(s.leaves, s.names, s.types) AS u (leaf, attname, atttypid)
        LOOP
            -- A view or a type that had just taken its place would run its owner's code as a superuser.
            EXECUTE format('LOCK %s IN ACCESS SHARE MODE', c.name);
            EXECUTE format('SELECT pg_typeof((NULL::%s).%I)::oid = $1', c.name, c.attname)
                INTO is_same USING c.atttypid;
            IF NOT is_same OR c.name::regclass <> c.leaf THEN
                RAISE serialization_failure;
            END IF;
            LOOP
                -- Only a newer row counts, and only with a value that the sequence could have given.
                EXECUTE format(
                    'SELECT %1$I FROM %2$s WHERE %1$I BETWEEN $1 AND $2 AND age(xmin) <= age($3)
                         AND coalesce((%1$I::numeric - $4) %% $5, 0) = 0
                         AND %1$I::numeric NOT IN (SELECT value FROM ledgerline_way_back.strays WHERE seqrelid = $6)
                     ORDER BY 1 %3$s LIMIT 1',
                    c.attname, c.name, CASE WHEN s.seqincrement > 0 THEN 'DESC' END)
                INTO drawn USING
                    CASE WHEN s.seqincrement > 0 THEN coalesce(s.latest, s.seqmin) ELSE s.seqmin END,
                    CASE WHEN s.seqincrement > 0 THEN s.seqmax ELSE coalesce(s.latest, s.seqmax) END,
                    moved, s.latest, s.seqincrement, s.seqrelid;
                EXIT WHEN drawn IS NULL OR s.latest IS NOT NULL;
                -- One that was restarted shows no value, wherever it stands, until it is drawn from.
                s.latest := nextval(s.seqrelid);
            END LOOP;
            s.latest := coalesce(setval(s.seqrelid, drawn), s.latest);
            EXECUTE format(
                'SELECT $1 || ARRAY(SELECT value FROM ledgerline_way_back.strays WHERE seqrelid = $2 AND EXISTS (
                     SELECT FROM %2$s AS t WHERE age(t.xmin) <= age($3)
                         AND t.%1$I = CASE WHEN strays.value BETWEEN $4 AND $5 THEN strays.value::bigint END))',
                c.attname, c.name)
            INTO renewed USING renewed, s.seqrelid, moved, s.seqmin, s.seqmax;
        END LOOP;
        -- Strays' values were drawn again as far as newer rows have half of the sequence's next values.
        SELECT value INTO drawn FROM (
            SELECT value, steps, dense_rank() OVER (ORDER BY steps) AS taken FROM unnest(renewed) AS value,
                LATERAL (SELECT (value - coalesce(s.latest, s.seqstart)) / s.seqincrement) AS ahead (steps)
            WHERE steps >= 1 AND steps = trunc(steps)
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
