-- Serial keys, a foreign key to a cold parent, and two secondary indexes that grew with the table.
CREATE TABLE customers (id bigserial PRIMARY KEY, name text NOT NULL, country text NOT NULL);
CREATE TABLE orders (
    id       bigserial PRIMARY KEY,
    customer bigint NOT NULL REFERENCES customers,
    status   text NOT NULL DEFAULT 'placed',
    total    numeric(12, 2) NOT NULL,
    at       timestamptz NOT NULL DEFAULT now()
);
CREATE INDEX ON orders (customer, at);
CREATE INDEX ON orders (status, at);
INSERT INTO customers (name, country) SELECT md5(g::text), 'NL' FROM generate_series(1, :rows / 20) g;
SELECT format($$INSERT INTO orders (customer, total, at)
                SELECT 1 + g * 7919 %% (%s / 20), g %% 9000 / 100.0, timestamptz '2026-01-01' + g * interval '1 s'
                FROM generate_series(%s::bigint, %s) g$$, :rows, first, first + 99999)
FROM generate_series(1, :rows, 100000) first
\gexec
CREATE VIEW orders_done AS SELECT count(*) FROM orders;
