-- Two random unique keys: a UUIDv4 that the server draws, and the client's idempotency key.
CREATE TABLE charges (
    id      uuid PRIMARY KEY DEFAULT gen_random_uuid(),
    request text NOT NULL,
    account bigint NOT NULL,
    amount  bigint NOT NULL,
    at      timestamptz NOT NULL DEFAULT now()
);
INSERT INTO charges (id, request, account, amount)
SELECT md5('id' || g)::uuid AS id, md5(g::text), g % (:rows / 100), g % 9000 FROM generate_series(1, :rows) g ORDER BY id;
CREATE UNIQUE INDEX ON charges (request);
CREATE INDEX ON charges (account, at);
CREATE VIEW charges_done AS SELECT count(*) FROM charges;
