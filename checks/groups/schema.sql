-- Accounts 0 to 3 take fees. `touched` is for statements that lock many accounts and move no money.
CREATE TABLE accounts (id int PRIMARY KEY, balance numeric(18, 2) NOT NULL, n bigint NOT NULL, touched int NOT NULL, note text);
CREATE TABLE payments (key uuid PRIMARY KEY, tag text NOT NULL UNIQUE, payer int NOT NULL REFERENCES accounts, attempt bigint NOT NULL);
CREATE INDEX ON payments (payer);
CREATE SEQUENCE entry_ids;
-- An entry has `n` and `balance` if its call read them, and `id` if it drew one under the account's lock.
CREATE TABLE entries (key uuid, account int, amount numeric(18, 2) NOT NULL, n bigint, balance numeric(18, 2), id bigint, PRIMARY KEY (key, account));
CREATE TABLE numbers (id bigint PRIMARY KEY, key uuid NOT NULL);
-- An id that was drawn under an account's lock, when that had `n` entries, by a transaction that left the account as it was.
CREATE TABLE fences (id bigint PRIMARY KEY, account int NOT NULL, n bigint NOT NULL);

CREATE FUNCTION add_blindly(k uuid, a int, x numeric) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
    UPDATE accounts SET balance = balance + x, n = n + 1 WHERE id = a;
    INSERT INTO entries VALUES (k, a, x);
END $$;
CREATE FUNCTION add_chained(k uuid, a int, x numeric) RETURNS void LANGUAGE plpgsql AS $$ DECLARE b numeric; m bigint; BEGIN
    UPDATE accounts SET balance = balance + x, n = n + 1 WHERE id = a RETURNING balance, n INTO b, m;
    INSERT INTO entries VALUES (k, a, x, m, b);
END $$;
CREATE FUNCTION add_numbered(k uuid, a int, x numeric) RETURNS void LANGUAGE plpgsql AS $$ DECLARE b numeric; m bigint; i bigint; BEGIN
    SELECT balance + x, n + 1 INTO b, m FROM accounts WHERE id = a FOR NO KEY UPDATE;
    UPDATE accounts SET balance = b, n = m WHERE id = a;
    i := nextval('entry_ids');
    INSERT INTO entries VALUES (k, a, x, m, b, i);
    INSERT INTO numbers VALUES (i, k);
END $$;

DO $$ DECLARE way text; BEGIN FOREACH way IN ARRAY ARRAY['blindly', 'chained', 'numbered'] LOOP EXECUTE format($f$
    CREATE FUNCTION pay_%1$s(k uuid, low int, high int, fee int, try bigint) RETURNS bool LANGUAGE plpgsql AS $b$ BEGIN
        INSERT INTO payments VALUES (k, md5(k::text), low, try) ON CONFLICT DO NOTHING;
        IF NOT FOUND THEN RETURN false; END IF;
        PERFORM add_%1$s(k, fee, 0.25);
        PERFORM add_%1$s(k, low, -1 - try %% 7);
        PERFORM add_%1$s(k, high, 0.75 + try %% 7);
        RETURN true;
    END $b$ $f$, way);
END LOOP; END $$;

CREATE TABLE parents (id int PRIMARY KEY, code int NOT NULL UNIQUE);
CREATE TABLE children (id bigint PRIMARY KEY, parent int REFERENCES parents ON DELETE CASCADE, code int REFERENCES parents (code) ON DELETE CASCADE);
CREATE INDEX ON children (parent);
CREATE INDEX ON children (code);

-- Every unit that is put on a counter is there still, or has been swept.
CREATE TABLE counters (id int PRIMARY KEY, n bigint NOT NULL);
CREATE INDEX ON counters (n);
CREATE TABLE added (id bigint PRIMARY KEY);
CREATE TABLE swept (id bigint PRIMARY KEY, n bigint NOT NULL);
CREATE FUNCTION count_one(c int, try bigint) RETURNS bool LANGUAGE plpgsql AS $$ DECLARE m bigint; BEGIN
    IF try % 5 = 0 THEN
        DELETE FROM counters WHERE id = c RETURNING n INTO m;
        INSERT INTO swept VALUES (try, coalesce(m, 0));
    END IF;
    INSERT INTO counters VALUES (c, 1) ON CONFLICT (id) DO UPDATE SET n = counters.n + 1;
    INSERT INTO added VALUES (try);
    RETURN true;
END $$;
