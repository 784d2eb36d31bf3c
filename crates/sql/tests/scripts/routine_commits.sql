-- Each transaction of a procedure has its own time.
CREATE TABLE stamp (at timestamptz DEFAULT now());
DO $$ BEGIN
    INSERT INTO stamp DEFAULT VALUES;
    PERFORM pg_sleep(0.002);
    COMMIT;
    INSERT INTO stamp DEFAULT VALUES;
    COMMIT;
    PERFORM pg_sleep(0.002);
    ROLLBACK;
    INSERT INTO stamp DEFAULT VALUES;
    ASSERT now() > statement_timestamp();
END $$;
SELECT count(DISTINCT at) FROM stamp;
-- It may choose its isolation level before its first query.
DO $$ BEGIN
    COMMIT;
    SET TRANSACTION ISOLATION LEVEL REPEATABLE READ;
    ASSERT current_setting('transaction_isolation') = 'repeatable read';
END $$;
-- SET ROLE, LOCK and SET CONSTRAINTS are no queries.
BEGIN;
SET LOCAL ROLE pg_write_all_data;
LOCK stamp;
SET CONSTRAINTS ALL IMMEDIATE;
SET TRANSACTION ISOLATION LEVEL SERIALIZABLE;
COMMIT;
-- The first query after a routine's COMMIT fixes the modes of its transaction.
DO $$ BEGIN COMMIT; PERFORM FROM stamp; SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; END $$;
DO $$ BEGIN COMMIT; DELETE FROM stamp; SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; END $$;
DO $$ BEGIN COMMIT; SET TRANSACTION READ ONLY; PERFORM 1; SET TRANSACTION READ WRITE; END $$;
-- So does an expression that reads no table.
DO $$ DECLARE n int; BEGIN COMMIT; n := 1; SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; END $$;
