-- Turns Farepath's ledger into one as most applications keep it: payments can be listed by rider and by driver, every
-- reference is a foreign key, and each entry shows its account's balance after it. pay_ride keeps its arguments.
CREATE INDEX ON payments (rider, paid_at);
CREATE INDEX ON payments (driver, paid_at);
ALTER TABLE payments ADD FOREIGN KEY (rider) REFERENCES accounts, ADD FOREIGN KEY (driver) REFERENCES accounts;
ALTER TABLE entries ADD FOREIGN KEY (account) REFERENCES accounts, ADD FOREIGN KEY (payment) REFERENCES payments;
ALTER TABLE entries ADD COLUMN balance bigint;

CREATE OR REPLACE FUNCTION pay_ride(p_id bigint, p_rider bigint, p_driver bigint, p_city bigint, p_fare bigint)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    fee        bigint := p_fare / 5;
    rider_has  bigint;
    driver_has bigint;
    city_has   bigint;
BEGIN
    INSERT INTO payments (id, rider, driver, fare) VALUES (p_id, p_rider, p_driver, p_fare)
    ON CONFLICT DO NOTHING;
    IF NOT FOUND THEN
        RETURN false;
    END IF;

    UPDATE accounts SET balance = balance - p_fare WHERE id = p_rider RETURNING balance INTO rider_has;
    UPDATE accounts SET balance = balance + p_fare - fee WHERE id = p_driver RETURNING balance INTO driver_has;
    UPDATE accounts SET balance = balance + fee WHERE id = p_city RETURNING balance INTO city_has;
    INSERT INTO entries (account, payment, amount, balance)
    VALUES (p_rider, p_id, -p_fare, rider_has), (p_driver, p_id, p_fare - fee, driver_has), (p_city, p_id, fee, city_has);
    RETURN true;
END $$;
