-- An array is found by the name that pg_type gives it.
CREATE TYPE cur AS ENUM ('EUR');
CREATE DOMAIN cents AS int;
CREATE TABLE wallet (id serial PRIMARY KEY, accepts _cur);
SELECT to_regtype('_cur'), to_regtype('public._cents'), to_regtype('_wallet'), to_regtype('__cur');
CREATE VIEW euro AS SELECT '{EUR}'::_cur AS a, _cur '{EUR}' AS b;
CREATE TYPE _cur AS ENUM ('other');
SELECT typname, oid::regtype, to_regtype(typname) = oid FROM pg_type WHERE typname LIKE '%cur' ORDER BY length(typname);
SELECT *, pg_typeof(a) FROM euro;
ALTER TYPE cur RENAME TO currency;
SELECT *, pg_typeof(b) FROM euro;
-- Each kind of object has its own privileges.
CREATE ROLE guest;
GRANT SELECT ON wallet TO guest;
SELECT has_sequence_privilege('wallet', 'select');
SELECT has_sequence_privilege('wallet_pkey'::regclass, 'select');
SELECT has_sequence_privilege('wallet_id_seq', 'insert');
SELECT has_sequence_privilege('wallet_id_seq', 'usage'), has_sequence_privilege(1, 'usage');
SELECT has_table_privilege('wallet_pkey', 'select'), has_table_privilege('guest', 'wallet_pkey', 'select');
SELECT has_table_privilege('wallet', 'execute');
SELECT has_table_privilege('wallet_id_seq', 'usage');
SELECT has_schema_privilege('public', 'select');
SELECT has_database_privilege(current_database(), 'usage');
SELECT has_database_privilege(current_database(), 'temp, temporary with grant option');
-- A transaction's locks are found by its id.
BEGIN;
LOCK wallet;
SELECT pg_current_xact_id() IS NOT NULL;
SELECT l.mode, own.mode, own.locktype FROM pg_locks l JOIN pg_locks own USING (virtualtransaction) WHERE l.relation = 'wallet'::regclass AND own.transactionid = pg_current_xact_id()::xid;
SELECT backend_xid = pg_current_xact_id()::xid FROM pg_stat_activity WHERE pid = pg_backend_pid();
COMMIT;
SELECT count(*) FROM pg_locks WHERE locktype = 'transactionid' AND pid = pg_backend_pid();
