-- A ledger with random ids, whose padded rows fill some hundreds of leaves.
CREATE FUNCTION scramble(n int) RETURNS bigint LANGUAGE sql IMMUTABLE AS 'SELECT (n + 2) * 2654435761 % 4294967291';
CREATE TABLE accounts (id int PRIMARY KEY, balance bigint);
CREATE TABLE cards (id int PRIMARY KEY, account int);
CREATE TABLE payments (id bigint PRIMARY KEY, amount int, note text);
CREATE TABLE entries (account int, payment bigint, amount int, note text, PRIMARY KEY (account, payment));
INSERT INTO accounts SELECT i, 0 FROM generate_series(0, 9) i;
INSERT INTO cards SELECT i, 9 - i FROM generate_series(1, 8) i;
INSERT INTO payments SELECT scramble(i), 1, repeat('p', 200) FROM generate_series(0, 5999) i ORDER BY 1;
INSERT INTO entries SELECT account, id, 1, note FROM generate_series(0, 1) account, payments ORDER BY 1, 2;
INSERT INTO entries SELECT 8, id, 1, note FROM payments ORDER BY 2;
-- This leaves room in every leaf.
UPDATE payments SET note = left(note, 100);
UPDATE entries SET note = left(note, 100);

CREATE FUNCTION pay(p_id bigint, p_account int) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO payments VALUES (p_id, 5, 'new') ON CONFLICT DO NOTHING;
    IF NOT FOUND THEN
        RETURN false;
    END IF;
    INSERT INTO entries VALUES (p_account, p_id, -5, ''), (0, p_id, 5, '');
    UPDATE accounts SET balance = balance - 5 WHERE id = p_account;
    UPDATE accounts SET balance = balance + 5 WHERE id = 0;
    RETURN true;
END $$;

CREATE FUNCTION pay_by_card(p_id bigint, p_card int) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    payer int;
BEGIN
    SELECT account INTO payer FROM cards WHERE id = p_card;
    RETURN pay(p_id, payer);
END $$;

CREATE FUNCTION refund(p_id bigint, p_account int) RETURNS int LANGUAGE plpgsql AS $$
DECLARE
    paid int;
BEGIN
    DELETE FROM payments WHERE id = p_id RETURNING amount INTO paid;
    DELETE FROM entries WHERE account = 0 AND payment = p_id;
    UPDATE accounts SET balance = balance + paid WHERE id = p_account AND paid IS NOT NULL;
    RETURN paid;
END $$;
