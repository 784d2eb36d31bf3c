-- A schema with one of everything, for the tools that describe and dump one.
CREATE ROLE clerk LOGIN;
CREATE SCHEMA audit;
COMMENT ON SCHEMA audit IS 'Who did what';
CREATE TYPE status AS ENUM ('open', 'paid', 'void');
CREATE SEQUENCE ticket START 1000 INCREMENT 10;

CREATE FUNCTION cents(amount numeric, scale integer DEFAULT 100) RETURNS bigint
LANGUAGE sql IMMUTABLE STRICT AS $$ SELECT (amount * scale)::bigint $$;

CREATE TABLE customers (
    id      serial PRIMARY KEY,
    email   varchar(80) NOT NULL UNIQUE,
    name    text NOT NULL DEFAULT 'unknown',
    country char(2),
    tags    text[],
    profile jsonb,
    photo   bytea,
    token   uuid,
    born    date,
    active  boolean NOT NULL DEFAULT true
);
COMMENT ON TABLE customers IS 'People who pay';
COMMENT ON COLUMN customers.email IS 'Their login';
CREATE INDEX customers_lower_name ON customers (lower(name));

CREATE TABLE invoices (
    id       bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    customer integer NOT NULL REFERENCES customers ON DELETE CASCADE,
    ticket   bigint NOT NULL DEFAULT nextval('ticket'),
    status   status NOT NULL DEFAULT 'open',
    items    integer NOT NULL CHECK (items > 0),
    pairs    integer GENERATED ALWAYS AS (items / 2) STORED,
    total    numeric(12, 2) NOT NULL,
    rate     double precision,
    term     interval,
    issued   timestamptz NOT NULL DEFAULT now()
);
CREATE INDEX invoices_recent ON invoices (customer, issued DESC);
CREATE UNIQUE INDEX invoices_large ON invoices (ticket) WHERE items > 5;

CREATE TABLE "Invoice Lines" (
    invoice bigint REFERENCES invoices DEFERRABLE INITIALLY DEFERRED,
    "order" smallint,
    note    text,
    PRIMARY KEY (invoice, "order")
);

CREATE TABLE audit.changes (invoice bigint, status status);
CREATE FUNCTION audit.record() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO audit.changes VALUES (NEW.id, NEW.status);
    RETURN NEW;
END $$;
CREATE TRIGGER recorded AFTER INSERT OR UPDATE OF status ON invoices
FOR EACH ROW EXECUTE FUNCTION audit.record();

CREATE VIEW owed AS
SELECT c.email, sum(cents(i.total)) AS cents
FROM customers c JOIN invoices i ON i.customer = c.id
WHERE i.status IN ('open', 'void') GROUP BY c.email;
CREATE VIEW most_owed WITH (security_barrier, security_invoker = on) AS SELECT * FROM owed ORDER BY cents DESC, email LIMIT 3;
-- A dump must leave this until the primary key is there.
CREATE VIEW invoiced AS
SELECT c.id, c.email, count(*) FROM customers c JOIN invoices i ON i.customer = c.id GROUP BY c.id;

CREATE TABLE tuned (id int PRIMARY KEY WITH (fillfactor = 80), a int) WITH (fillfactor = 60);
CREATE INDEX ON tuned (a) WITH (fillfactor = 70);
CREATE FUNCTION few() RETURNS SETOF int LANGUAGE sql COST 5 ROWS 2 PARALLEL SAFE AS 'VALUES (1), (2)';

CREATE TYPE crypto_key AS (id int, origin inet);
CREATE FUNCTION newest_key() RETURNS crypto_key LANGUAGE sql AS $$SELECT 1, inet '10.0.0.1'$$;
CREATE SCHEMA crypto;
CREATE EXTENSION pgcrypto WITH SCHEMA crypto;
CREATE FUNCTION fingerprint(email text) RETURNS bytea IMMUTABLE RETURN crypto.digest(email, 'sha1');
CREATE FUNCTION invoiced() RETURNS bigint STABLE BEGIN ATOMIC SELECT count(*) FROM invoices; END;
CREATE FUNCTION nothing_more() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
CREATE CONSTRAINT TRIGGER at_commit AFTER UPDATE ON invoices DEFERRABLE INITIALLY DEFERRED
    FOR EACH ROW EXECUTE FUNCTION nothing_more();
CREATE TRIGGER emptied AFTER TRUNCATE ON invoices EXECUTE FUNCTION nothing_more();
ALTER TABLE invoices ALTER total SET STATISTICS 500;

GRANT SELECT, INSERT ON customers, invoices TO clerk;
GRANT USAGE ON SEQUENCE ticket TO clerk;
REVOKE EXECUTE ON FUNCTION cents FROM PUBLIC;

INSERT INTO customers (email, name, country, tags, profile, photo, token, born)
SELECT g || '@example.com', E'Zoë\t"' || g || E'"\n\\', 'de', ARRAY['a b', NULL, g::text],
       jsonb_build_object('n', g, 'list', jsonb_build_array(1.50, NULL)), decode(md5(g::text), 'hex'),
       md5(g::text)::uuid, DATE '1990-01-01' + g
FROM generate_series(1, 200) g;
INSERT INTO customers (email) VALUES ('');
INSERT INTO invoices (customer, status, items, total, rate, term, issued)
SELECT 1 + g % 200, (ARRAY['open', 'paid', 'void'])[1 + g % 3]::status, 1 + g % 9, g * 1.07, 1.0::float8 / g,
       g * INTERVAL '1 day 90 minutes', TIMESTAMPTZ '2026-01-01 00:00:00.25+00' + g * INTERVAL '1 hour'
FROM generate_series(1, 3000) g;
INSERT INTO "Invoice Lines" SELECT g, n, repeat('x', n * g) FROM generate_series(1, 50) g, generate_series(0, 400, 200) n;

CREATE MATERIALIZED VIEW billed AS SELECT status, sum(total) AS total FROM invoices GROUP BY status;
CREATE UNIQUE INDEX ON billed (status);
