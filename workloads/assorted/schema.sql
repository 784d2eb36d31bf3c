-- Other ways to keep a ledger than Farepath's, to show that no gain is peculiar to that one.
-- Runs unchanged on Ledgerline and on PostgreSQL: scripts/benchmark.py [--peer] assorted@SCRIPT

-- Wallets: text and uuid keys, decimal amounts, foreign keys, jsonb and triggers.
CREATE TABLE wallets (
    id      text PRIMARY KEY,
    balance numeric(18, 2) NOT NULL CHECK (balance >= 0),
    version bigint NOT NULL DEFAULT 0,
    updated timestamptz
);
CREATE TYPE status AS ENUM ('pending', 'posted', 'failed');
CREATE TABLE transfers (
    id      uuid PRIMARY KEY DEFAULT gen_random_uuid(),
    request text NOT NULL UNIQUE,
    source  text NOT NULL REFERENCES wallets,
    target  text NOT NULL REFERENCES wallets,
    amount  numeric(18, 2) NOT NULL,
    status  status NOT NULL,
    details jsonb,
    at      timestamptz NOT NULL DEFAULT now()
);
CREATE INDEX ON transfers (source, at);
CREATE INDEX ON transfers (target, at);
CREATE INDEX ON transfers (at) WHERE status = 'pending';
CREATE TABLE postings (
    id       bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    transfer uuid NOT NULL REFERENCES transfers,
    wallet   text NOT NULL REFERENCES wallets,
    amount   numeric(18, 2) NOT NULL,
    balance  numeric(18, 2)
);
CREATE INDEX ON postings (wallet, id);
CREATE TABLE outbox (id bigserial PRIMARY KEY, payload jsonb);
INSERT INTO wallets SELECT 'w_' || i, 1000000 FROM generate_series(1, 200000) i;

CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.updated := now();
    NEW.version := OLD.version + 1;
    RETURN NEW;
END $$;
CREATE TRIGGER touch BEFORE UPDATE ON wallets FOR EACH ROW EXECUTE FUNCTION touch();

CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO outbox (payload) VALUES (to_jsonb(NEW));
    RETURN NULL;
END $$;
CREATE TRIGGER announce AFTER INSERT ON transfers FOR EACH ROW EXECUTE FUNCTION announce();

CREATE FUNCTION transfer(p_request text, p_source text, p_target text, p_amount numeric)
RETURNS uuid LANGUAGE plpgsql AS $$
DECLARE
    made  uuid;
    payer wallets%ROWTYPE;
    rest  numeric;
BEGIN
    SELECT id INTO made FROM transfers WHERE request = p_request;
    IF FOUND THEN
        RETURN made;
    END IF;
    PERFORM FROM wallets WHERE id IN (p_source, p_target) ORDER BY id FOR NO KEY UPDATE;
    SELECT * INTO STRICT payer FROM wallets WHERE id = p_source;
    IF payer.balance < p_amount THEN
        RAISE EXCEPTION 'insufficient funds';
    END IF;
    BEGIN
        INSERT INTO transfers (request, source, target, amount, status, details)
        VALUES (p_request, p_source, p_target, p_amount, 'posted',
                jsonb_build_object('fee', round(p_amount * 0.029 + 0.30, 2), 'channel', 'app'))
        RETURNING id INTO made;
    EXCEPTION WHEN unique_violation THEN
        RETURN NULL;
    END;
    UPDATE wallets SET balance = balance - p_amount WHERE id = p_source RETURNING balance INTO rest;
    INSERT INTO postings (transfer, wallet, amount, balance) VALUES (made, p_source, -p_amount, rest);
    UPDATE wallets SET balance = balance + p_amount WHERE id = p_target RETURNING balance INTO rest;
    INSERT INTO postings (transfer, wallet, amount, balance) VALUES (made, p_target, p_amount, rest);
    RETURN made;
END $$;

-- Books: a transaction has any number of legs.
CREATE TABLE books (id bigint PRIMARY KEY, balance bigint NOT NULL);
CREATE TABLE vouchers (id bigserial PRIMARY KEY, request bigint UNIQUE NOT NULL, at timestamptz DEFAULT now());
CREATE TABLE legs (
    voucher bigint REFERENCES vouchers,
    number  int,
    book    bigint REFERENCES books,
    amount  bigint,
    PRIMARY KEY (voucher, number)
);
CREATE INDEX ON legs (book, voucher);
CREATE TABLE totals (book bigint, day date, total bigint, PRIMARY KEY (book, day));
CREATE TABLE refunds (book bigint, request bigint, amount bigint, PRIMARY KEY (book, request));
INSERT INTO books SELECT i, 1000000000 FROM generate_series(1, 1000000) i;

CREATE PROCEDURE post(p_request bigint, p_books bigint[], p_amounts bigint[]) LANGUAGE plpgsql AS $$
DECLARE
    made bigint;
    net  record;
BEGIN
    INSERT INTO vouchers (request) VALUES (p_request) ON CONFLICT (request) DO NOTHING RETURNING id INTO made;
    IF made IS NULL THEN
        RETURN;
    ELSIF (SELECT sum(amount) FROM unnest(p_amounts) amount) <> 0 THEN
        RAISE EXCEPTION 'the legs do not balance';
    END IF;
    INSERT INTO legs SELECT made, n, b, a FROM unnest(p_books, p_amounts) WITH ORDINALITY leg (b, a, n);
    FOR net IN SELECT b, sum(a) a FROM unnest(p_books, p_amounts) leg (b, a) GROUP BY b ORDER BY b DESC LOOP
        UPDATE books SET balance = balance + net.a WHERE id = net.b AND balance + net.a >= 0;
        IF NOT FOUND THEN
            RAISE EXCEPTION 'insufficient funds';
        END IF;
    END LOOP;
    INSERT INTO totals VALUES (p_books[3], current_date, p_amounts[3])
    ON CONFLICT (book, day) DO UPDATE SET total = totals.total + excluded.total;
END $$;

CREATE FUNCTION move(p_from bigint, p_to bigint, p_amount bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT balance FROM books WHERE id = p_from) >= p_amount THEN
        UPDATE books SET balance = balance - p_amount WHERE id = p_from;
        UPDATE books SET balance = balance + p_amount WHERE id = p_to;
    END IF;
END $$;
