-- Keys that begin with a tenant, and a text key that begins with the time, as a ULID or a UUIDv7 does.
-- The indexes are built after the load, as pg_restore builds them.
CREATE TABLE events (tenant int NOT NULL, id bigserial, ulid text NOT NULL, number bigint NOT NULL, kind text NOT NULL);
CREATE FUNCTION ulid(at timestamptz) RETURNS text LANGUAGE sql
AS $$ SELECT lpad(to_hex((extract(epoch FROM at) * 1000)::bigint), 12, '0') || left(md5(random()::text), 14) $$;
INSERT INTO events (tenant, ulid, number, kind)
SELECT g % (:rows / 200), ulid(timestamptz '2020-01-01' + g * interval '1 s'), g, 'signed in' FROM generate_series(1, :rows) g;
ALTER TABLE events ADD PRIMARY KEY (tenant, id);
CREATE UNIQUE INDEX ON events (ulid);
CREATE UNIQUE INDEX ON events (tenant, number);
CREATE SEQUENCE event_numbers START 1000000000000;
CREATE VIEW events_done AS SELECT count(*) FROM events;
