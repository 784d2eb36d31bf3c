-- Each line that begins with "-- call:" is a statement that clients send, with random parameters.
CREATE TABLE accounts (
    id      bigint PRIMARY KEY,
    code    text UNIQUE,
    balance numeric(12, 2) NOT NULL CHECK (balance >= 0),
    doubled numeric GENERATED ALWAYS AS (balance * 2) STORED,
    version int NOT NULL DEFAULT 0
);
INSERT INTO accounts (id, code, balance) SELECT i, 'k' || i, 300 FROM generate_series(0, 12) i;
CREATE TABLE transfers (
    id      bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    request text NOT NULL UNIQUE,
    source  bigint REFERENCES accounts,
    target  text REFERENCES accounts (code),
    amount  numeric(12, 2),
    by_whom text DEFAULT current_user
);
CREATE INDEX ON transfers (source, amount DESC);
CREATE INDEX ON transfers (lower(target)) WHERE amount > 5;
CREATE TABLE postings (id serial PRIMARY KEY, transfer bigint REFERENCES transfers, account bigint, balance numeric);
CREATE TABLE totals (account int, day int, total bigint, note text, PRIMARY KEY (account, day));
CREATE TABLE tags (id int PRIMARY KEY, name text UNIQUE, score int);
CREATE UNIQUE INDEX ON tags (score) WHERE score > 10;
CREATE INDEX ON tags (score);
CREATE TABLE history (account int, note text);
CREATE TABLE secrets (id int PRIMARY KEY, uses int);
CREATE TABLE events (account int, id int, amount int, PRIMARY KEY (account, id)) PARTITION BY HASH (account);
CREATE TABLE events_0 PARTITION OF events FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE events_1 PARTITION OF events FOR VALUES WITH (MODULUS 2, REMAINDER 1);
CREATE INDEX ON events (amount);
CREATE TABLE cards (id int PRIMARY KEY, spent int, changes int DEFAULT 0);
CREATE ROLE teller LOGIN;
GRANT ALL ON ALL TABLES IN SCHEMA public TO teller;
GRANT ALL ON ALL SEQUENCES IN SCHEMA public TO teller;
REVOKE ALL ON secrets FROM teller;

-- call: SELECT transfer($1 || $2::text, $3, $4, $5)
CREATE FUNCTION transfer(p_request text, p_source bigint, p_target text, p_amount numeric)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    made  bigint;
    payer accounts%ROWTYPE;
    payee record;
BEGIN
    SELECT id INTO made FROM transfers WHERE request = p_request;
    IF FOUND THEN
        RETURN -made;
    END IF;
    SELECT * INTO payee FROM accounts WHERE code = p_target;
    PERFORM FROM accounts WHERE id IN (p_source, payee.id) ORDER BY id FOR NO KEY UPDATE;
    SELECT * INTO STRICT payer FROM accounts WHERE id = p_source;
    IF payer.balance < p_amount THEN
        RAISE EXCEPTION 'insufficient funds';
    END IF;
    BEGIN
        INSERT INTO transfers (request, source, target, amount) VALUES (p_request, p_source, p_target, p_amount)
        RETURNING id INTO made;
    EXCEPTION WHEN foreign_key_violation THEN
        RETURN NULL;
    END;
    PERFORM post(made, p_source, -p_amount);
    PERFORM post(made, payee.id, p_amount);
    RETURN made;
END $$;

CREATE FUNCTION post(p_transfer bigint, p_account bigint, p_amount numeric) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    rest numeric(12, 1);
BEGIN
    UPDATE accounts SET balance = balance + p_amount, version = version + 1 WHERE id = p_account
    RETURNING balance INTO rest;
    INSERT INTO postings (transfer, account, balance) VALUES (p_transfer, p_account, rest);
END $$;

-- call: CALL spread($1, $2, $3, NULL)
CREATE PROCEDURE spread(p_day int, p_accounts int[], p_amounts int[], INOUT legs int) LANGUAGE plpgsql AS $$
DECLARE
    net record;
    one int;
BEGIN
    IF (SELECT sum(amount) FROM unnest(p_amounts) amount) > 32 THEN
        RAISE EXCEPTION 'too much';
    END IF;
    INSERT INTO events SELECT a, p_day + n::int, m FROM unnest(p_accounts, p_amounts) WITH ORDINALITY leg (a, m, n)
    ON CONFLICT DO NOTHING;
    GET DIAGNOSTICS legs = ROW_COUNT;
    FOR net IN SELECT a, sum(m) m FROM unnest(p_accounts, p_amounts) leg (a, m) GROUP BY a ORDER BY a DESC LOOP
        INSERT INTO totals VALUES (net.a, p_day % 2, net.m)
        ON CONFLICT (account, day) DO UPDATE SET total = totals.total + excluded.total;
        EXIT WHEN net.m > 12;
    END LOOP;
    legs := legs + 100 * FOUND::int + 1000 * coalesce(net.a, 0);
    FOREACH one IN ARRAY p_accounts LOOP
        UPDATE accounts SET balance = balance - 1 WHERE id = one AND balance > 290;
        legs := legs + 10 * FOUND::int;
    END LOOP;
    FOR i IN REVERSE p_day .. 11 LOOP
        INSERT INTO history VALUES (i, 'late');
    END LOOP;
END $$;

-- call: SELECT * FROM classify($1, $2)
CREATE FUNCTION classify(p_id int, p_name text, OUT kind varchar(3), OUT score bigint) LANGUAGE plpgsql STRICT AS $$
BEGIN
    CASE p_id % 3
        WHEN 0 THEN kind := p_name;
        WHEN 1 THEN kind := p_id;
        ELSE ASSERT p_id < 11;
    END CASE;
    IF p_id > 10 OR NOT EXISTS (SELECT FROM tags WHERE name = p_name) THEN
        score := coalesce((SELECT t.score FROM tags t WHERE id = p_id), fee(p_id));
    END IF;
END $$;
CREATE FUNCTION fee(amount int) RETURNS bigint LANGUAGE sql IMMUTABLE AS 'SELECT 100 / amount';

-- call: SELECT use_secret($1)
CREATE FUNCTION use_secret(p_id int) RETURNS text LANGUAGE sql SECURITY DEFINER SET search_path = public AS $$
    INSERT INTO secrets VALUES (p_id, 1) ON CONFLICT (id) DO UPDATE SET uses = secrets.uses + 1 WHERE secrets.uses < 3;
    SELECT current_user || uses FROM secrets WHERE id = p_id;
$$;

-- call: SELECT peek($1)
CREATE FUNCTION peek(p_id int) RETURNS int LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF p_id < 3 THEN
        RETURN (SELECT uses FROM secrets WHERE id = p_id);
    END IF;
    RETURN p_id;
END $$;

-- call: INSERT INTO cards VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET spent = cards.spent + excluded.spent RETURNING *
-- call: DELETE FROM cards WHERE id = $1 RETURNING spent
CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF NEW.spent = OLD.spent THEN
        RETURN NULL;
    END IF;
    NEW.changes := OLD.changes + 1;
    RETURN NEW;
END $$;
CREATE TRIGGER touch BEFORE UPDATE ON cards FOR EACH ROW EXECUTE FUNCTION touch();
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO history VALUES (coalesce(NEW.id, OLD.id), TG_OP || to_jsonb(OLD));
    RETURN NULL;
END $$;
CREATE TRIGGER audit AFTER UPDATE OR DELETE ON cards FOR EACH ROW WHEN (OLD.spent > 3) EXECUTE FUNCTION audit();

-- call: INSERT INTO tags VALUES ($1, $2, $3) ON CONFLICT DO NOTHING
-- call: INSERT INTO tags VALUES ($1, $2, $3) ON CONFLICT (name) DO UPDATE SET score = excluded.score RETURNING id
-- call: UPDATE tags SET score = score + $2 - 6, name = name WHERE name = $1 RETURNING *
-- call: UPDATE tags SET id = greatest(id, $2 - 10) WHERE id = $1
-- call: DELETE FROM tags WHERE id = ANY ($1) AND score < 9
-- call: SELECT name, score FROM tags WHERE name = $1 LIMIT $2
-- call: INSERT INTO totals VALUES ($1, 5, 1), ($2, 5, 2) ON CONFLICT (account, day) DO UPDATE SET total = excluded.total
-- call: INSERT INTO totals VALUES ($1, $2, fee($2), $3::timestamptz::text) ON CONFLICT DO NOTHING RETURNING note, $3
-- call: UPDATE events SET amount = amount + 1 WHERE account = $1 AND id = $2
-- call: DELETE FROM events WHERE account = $1 AND id = $2
-- call: SELECT amount FROM events WHERE account = $1 AND id = $2 FOR SHARE
-- call: UPDATE transfers SET source = $2, amount = amount + 1 WHERE id = $1
-- call: SELECT t.amount, a.balance FROM transfers t LEFT JOIN accounts a ON a.id = t.source WHERE t.id = $1
-- call: UPDATE accounts a SET version = t.amount FROM transfers t WHERE t.id = $1 AND a.id = t.source RETURNING t.request
-- call: SELECT (SELECT 'tags'::regclass::oid WHERE $1 < 3)::regclass::text
-- call: SELECT post(NULL, $1, fee($2))

-- call: SELECT halve($1::numeric / 2, $2)
CREATE DOMAIN small AS numeric(4, 1) CHECK (VALUE < 6);
CREATE FUNCTION halve(a small, b numeric) RETURNS small LANGUAGE plpgsql AS $$
DECLARE
    half small := b / 2;
BEGIN
    half := 1;
    RETURN a + half;
END $$;

-- This often fails once it has drawn two ids, which must both be given back.
-- call: INSERT INTO postings (account, balance) VALUES ($1, 1), ($1, 10 / ($2 % 2)) RETURNING id

-- call: UPDATE tags SET name = $2 WHERE id = $1
-- call: SELECT * FROM withdraw($1, $2)
-- call: SELECT withdraw($1, $2)
CREATE FUNCTION withdraw(p_account bigint, p_amount numeric) RETURNS TABLE (status text, rest numeric)
LANGUAGE plpgsql AS $$
BEGIN
    RETURN QUERY UPDATE accounts SET balance = balance - p_amount WHERE id = p_account AND balance > 280
    RETURNING 'paid'::text, balance::numeric;
    IF NOT FOUND THEN
        status := 'declined';
        RETURN NEXT;
    END IF;
END $$;

-- call: SELECT id, name FROM tags_of($1)
CREATE FUNCTION tags_of(ids int[]) RETURNS SETOF tags LANGUAGE sql STABLE STRICT AS 'SELECT * FROM tags WHERE id = ANY (ids)';
