-- Updates and upserts of cold rows.
CREATE TABLE balances (id bigint PRIMARY KEY, balance bigint NOT NULL, changes bigint NOT NULL DEFAULT 0);
CREATE TABLE daily (account bigint, day int, changes bigint NOT NULL, PRIMARY KEY (account, day));
INSERT INTO balances SELECT g, g * 7919 % 1000003 FROM generate_series(1, 4 * :rows::bigint) g;
INSERT INTO daily SELECT g / 20, g % 20, 1 FROM generate_series(0, :rows - 1) g;
CREATE VIEW balances_done AS SELECT (SELECT sum(changes) FROM balances) + (SELECT sum(changes) FROM daily);
