-- What one session can show of LISTEN and NOTIFY. psql prints the sender's PID, which the runner masks.
NOTIFY a, 'nobody listens';
LISTEN b;
LISTEN a;
LISTEN "A";
LISTEN b;
SELECT pg_listening_channels();
NOTIFY a;
NOTIFY A, 'folded';
NOTIFY "A", 'quoted';
SELECT pg_notify('a', NULL), pg_notify('A', 'é');
SELECT pg_notification_queue_usage() BETWEEN 0 AND 1;
-- Limits.
SELECT pg_notify(NULL, 'x');
SELECT pg_notify('', 'x');
SELECT pg_notify(repeat('c', 63), repeat('x', 7999));
SELECT pg_notify(repeat('c', 64), 'x');
SELECT pg_notify('c', repeat('x', 8000));
SELECT pg_notify('c', repeat('é', 4000));
LISTEN cccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccc3;
SELECT pg_notify(repeat('c', 62) || '3', 'longest');
UNLISTEN cccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccc3;
UNLISTEN never;
-- Duplicates and savepoints.
BEGIN READ ONLY;
NOTIFY a, '1';
NOTIFY b, '1';
NOTIFY a, '1';
SAVEPOINT s;
NOTIFY a, '1';
NOTIFY a, '2';
NOTIFY a, 'undone';
UNLISTEN *;
ROLLBACK TO s;
NOTIFY a, '3';
NOTIFY a, '2';
SAVEPOINT t;
NOTIFY a, '3';
NOTIFY a, '4';
RELEASE t;
SAVEPOINT u;
NOTIFY a, 'failed';
SELECT 1 / 0;
ROLLBACK TO u;
COMMIT;
BEGIN;
NOTIFY a, 'rolled back';
LISTEN z;
ROLLBACK;
BEGIN;
NOTIFY a, 'chained';
COMMIT AND CHAIN;
NOTIFY a, 'chained';
COMMIT;
-- The channels change at the commit.
BEGIN;
NOTIFY c, 'before its LISTEN';
NOTIFY b, 'before its UNLISTEN';
LISTEN c;
UNLISTEN b;
SELECT * FROM pg_listening_channels();
COMMIT;
SELECT * FROM pg_listening_channels();
-- Neither takes a snapshot.
BEGIN;
LISTEN a;
NOTIFY a, 'early';
SET TRANSACTION ISOLATION LEVEL SERIALIZABLE;
COMMIT;
-- Routines and triggers.
DO $$ BEGIN
    NOTIFY a, 'kept';
    BEGIN
        PERFORM pg_notify('a', 'caught');
        UNLISTEN a;
        RAISE 'x';
    EXCEPTION WHEN OTHERS THEN
        EXECUTE 'NOTIFY a, ''handler''';
    END;
    LISTEN d;
END $$;
DO $$ BEGIN
    NOTIFY d, 'twice'; COMMIT; NOTIFY d, 'twice'; COMMIT; NOTIFY d, 'no'; ROLLBACK; NOTIFY d, 'no'; RAISE 'x';
END $$;
CREATE FUNCTION in_sql() RETURNS void LANGUAGE sql AS $$ NOTIFY a, 'sql' $$;
SELECT in_sql();
CREATE FUNCTION stable() RETURNS void STABLE LANGUAGE plpgsql AS $$ BEGIN NOTIFY a; END $$;
SELECT stable();
CREATE TABLE t (id int PRIMARY KEY, parent int REFERENCES t DEFERRABLE INITIALLY DEFERRED);
CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql
    AS $$ BEGIN PERFORM pg_notify('a', TG_NAME || NEW.id); RETURN NEW; END $$;
CREATE TRIGGER before BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION announce();
CREATE CONSTRAINT TRIGGER deferred AFTER INSERT ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION announce();
INSERT INTO t VALUES (1), (2);
INSERT INTO t VALUES (2), (3) ON CONFLICT DO NOTHING;
INSERT INTO t VALUES (4, 99);
CREATE TABLE made AS SELECT pg_notify('a', 'ddl')::text;
EXPLAIN (COSTS OFF) SELECT pg_notify('a', 'explained') \g /dev/null
PREPARE p(text) AS SELECT pg_notify('a', $1);
EXECUTE p('prepared');
DISCARD ALL;
SELECT count(*) FROM pg_listening_channels();
NOTIFY a, 'discarded';
