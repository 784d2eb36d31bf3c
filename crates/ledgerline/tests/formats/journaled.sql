-- These changes are only in the journals when the volume is packed.

CREATE TABLE recent (id integer PRIMARY KEY);
INSERT INTO recent VALUES (1), (2), (3);
INSERT INTO audit_log VALUES ('first');
UPDATE many SET word = upper(word) WHERE id % 100 = 4;
UPDATE many SET word = word || ' grown' WHERE id % 100 = 5;
DELETE FROM many WHERE id % 100 = 6;
UPDATE fees SET total = total + 5 WHERE id = 1;

INSERT INTO outbox VALUES (2, 'streamed');
\connect branch
ALTER SUBSCRIPTION to_branch ENABLE;
CALL await_row(2);
ALTER SUBSCRIPTION to_branch DISABLE;
\connect ledgerline
DO $$ BEGIN
    WHILE EXISTS (SELECT FROM pg_replication_slots WHERE active) LOOP PERFORM pg_sleep(0.02); END LOOP;
END $$;
INSERT INTO outbox VALUES (3, 'waiting');
