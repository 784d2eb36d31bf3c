CREATE TABLE wallets (id int PRIMARY KEY, cents bigint NOT NULL CHECK (cents >= 0));
CREATE TABLE transfers (id bigint PRIMARY KEY);
INSERT INTO wallets VALUES (1, 1000000), (2, 0);
