-- Each line that begins with "-- place:" is a statement with holes. A hole such as <k> is filled with each "-- probe:" in
-- turn, whose own @ then stands for k. A "-- routine:" is the body of a procedure and of a function of (a int, b int).
-- The places write cells in rising order, and most probes read the cell before, so they can tell when they are run.
CREATE TABLE cells (id int PRIMARY KEY, n int NOT NULL);
INSERT INTO cells SELECT i, i FROM generate_series(0, 20) i;
CREATE TABLE tallies (id int PRIMARY KEY, n int NOT NULL);
INSERT INTO tallies VALUES (1, 0);
CREATE SEQUENCE tickets;

-- place: INSERT INTO cells SELECT k, (<k> + $2) % 99 FROM generate_series($1::int, $1 + 2) k ON CONFLICT (id) DO UPDATE SET n = excluded.n
-- place: INSERT INTO cells SELECT k, $2 FROM generate_series($1::int, $1 + 2) k WHERE <k> % 2 = 0 ON CONFLICT (id) DO UPDATE SET n = excluded.n
-- place: INSERT INTO cells VALUES ($1, $2), ($1 + 1, <$1 + 1> % 99) ON CONFLICT (id) DO UPDATE SET n = excluded.n
-- place: INSERT INTO cells VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET n = (<cells.id> + excluded.n) % 99
-- place: UPDATE cells SET n = (<id> + $2) % 99 WHERE id = $1
-- place: UPDATE cells SET n = (<id> + $2) % 99 WHERE id IN ($1, $1 + 1)
-- place: UPDATE cells SET n = $2 WHERE id IN ($1, $1 + 1, $1 + 2) AND <id> % 2 = 0
-- place: UPDATE cells SET n = v FROM (SELECT k, (<k> + $2) % 99 v FROM generate_series($1::int, $1 + 2) k) s WHERE id = k
-- place: UPDATE cells SET n = $2 WHERE id = $1 RETURNING <id + 1>
-- place: DELETE FROM cells WHERE id IN ($1, $1 + 1) AND (<id> + $2) % 2 = 0
-- place: SELECT <$1::int + 1>, put($1, $2), <$1 + 1>
-- place: SELECT <id> + $2 FROM cells WHERE id IN ($1, $1 + 1)
-- routine: FOR r IN SELECT k, <k> v FROM generate_series(a, a + 11) k LOOP PERFORM put(r.k, r.v + b); END LOOP;
-- routine: FOR r IN SELECT k FROM generate_series(a, a + 11) k WHERE <k> % 2 = 0 LOOP PERFORM put(r.k, b); END LOOP;
-- routine: FOR k IN a .. a + 2 LOOP x := <k>; PERFORM put(k, x + b); END LOOP;
-- routine: ASSERT <a> >= 0; PERFORM put(a, b);
CREATE FUNCTION put(k int, v int) RETURNS int LANGUAGE sql AS
    'INSERT INTO cells VALUES (k, v % 99) ON CONFLICT (id) DO UPDATE SET n = excluded.n RETURNING n';

-- Reads, with the statement's snapshot or with a new one.
-- probe: coalesce((SELECT n FROM cells c WHERE c.id = 3), 0)
-- probe: stable_read(@ - 1)
-- probe: volatile_read(@ - 1)
-- probe: sql_read(@ - 1)
-- probe: hidden_read(@ - 1)
CREATE FUNCTION stable_read(k int) RETURNS int LANGUAGE plpgsql STABLE AS
    'BEGIN RETURN coalesce((SELECT n FROM cells WHERE id = k), 0); END';
CREATE FUNCTION volatile_read(k int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN stable_read(k); END';
CREATE FUNCTION sql_read(k int) RETURNS int LANGUAGE sql AS 'SELECT coalesce((SELECT n FROM cells WHERE id = k), 0)';
CREATE FUNCTION hidden_read(k int) RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN sql_read(k); END';

-- Effects.
-- probe: tally()
-- probe: nextval('tickets')::int
CREATE FUNCTION tally() RETURNS int LANGUAGE sql AS 'UPDATE tallies SET n = n + 1 WHERE id = 1 RETURNING n';

-- Settings.
-- probe: (extract(hour FROM to_timestamp(@))::int + extract(month FROM ('1/' || @ % 9 + 2 || '/2024')::date)::int)
-- probe: length(make_interval(0, 0, 0, @)::text)

-- Domains whose checks read a setting, or the session's random numbers.
-- probe: length(('two refunds ' || @)::memo)
-- probe: length(@::text::lucky)
-- probe: memo_variable(@)
-- probe: lucky_variable(@)
CREATE DOMAIN memo AS text CHECK (NOT to_tsvector(VALUE) @@ 'refunds'::tsquery);
CREATE DOMAIN lucky AS text CHECK (random() < 0.8);
CREATE FUNCTION memo_variable(k int) RETURNS int LANGUAGE plpgsql AS
    'DECLARE m memo := ''two refunds '' || k; BEGIN RETURN length(m); END';
CREATE FUNCTION lucky_variable(k int) RETURNS int LANGUAGE plpgsql AS
    'DECLARE l lucky := k; BEGIN RETURN length(l); END';

-- Each "-- beside:" is sent among those.
-- beside: SELECT n + $2 FROM cells WHERE id = $1 FOR UPDATE
-- beside: UPDATE cells SET n = $2 WHERE id = $1
-- beside: INSERT INTO cells VALUES ($1, $2) ON CONFLICT DO NOTHING
-- beside: DELETE FROM cells WHERE id = $1 AND n < $2
-- beside: INSERT INTO cells SELECT id + 1, $2 FROM cells WHERE id IN ($1, $1 + 1) FOR SHARE ON CONFLICT (id) DO UPDATE SET n = excluded.n
-- beside: SELECT lock_and_put($1, $2)
-- beside: SELECT put_and_lock($1, $2)
-- beside: SELECT ($1::int + $2::int + 1250)::oid::regclass
CREATE FUNCTION lock_and_put(k int, v int) RETURNS void LANGUAGE plpgsql AS
    'DECLARE r record; BEGIN SELECT n INTO r FROM cells WHERE id IN (k - 1, k) FOR UPDATE; UPDATE cells SET n = v WHERE id = k; END';
CREATE FUNCTION put_and_lock(k int, v int) RETURNS void LANGUAGE plpgsql AS
    'BEGIN UPDATE cells SET n = v WHERE id = k; PERFORM FROM cells WHERE id = k FOR UPDATE; END';

-- So is each "-- clock:", whose parameter is its connection's number. The times differ between nodes, and their order must not.
-- clock: UPDATE clocks.stamps SET at = clock_timestamp() WHERE id = $1 AND at < now()
-- clock: UPDATE clocks.stamps SET at = now() WHERE id = $1 AND at < now()
-- clock: SELECT at < statement_timestamp(), now() <= clock_timestamp() FROM clocks.stamps WHERE id = $1
CREATE SCHEMA clocks;
CREATE TABLE clocks.stamps (id int PRIMARY KEY, at timestamptz);
INSERT INTO clocks.stamps SELECT i, '2000-01-01' FROM generate_series(0, 9) i;

-- Lists the cells on which a transaction with an older snapshot could not rest a foreign key.
CREATE FUNCTION changed_keys() RETURNS SETOF int LANGUAGE plpgsql AS $$
BEGIN
    FOR k IN 0 .. 8 LOOP
        BEGIN
            PERFORM FROM cells WHERE id = k FOR KEY SHARE;
        EXCEPTION WHEN serialization_failure THEN
            RETURN NEXT k;
        END;
    END LOOP;
END $$;
