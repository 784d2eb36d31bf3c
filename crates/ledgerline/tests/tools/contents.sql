-- All that `shop.sql` holds, and then proof that its rules are in force.
SELECT * FROM customers ORDER BY id;
SELECT * FROM invoices ORDER BY id;
SELECT * FROM "Invoice Lines" ORDER BY 1, 2;
SELECT * FROM audit.changes ORDER BY 1;
SELECT * FROM owed ORDER BY 1;
SELECT * FROM most_owed;
SELECT sequencename, last_value FROM pg_sequences ORDER BY 1;
BEGIN;
UPDATE invoices SET status = 'void' WHERE id = 1;
SELECT count(*) FROM audit.changes;
DELETE FROM customers WHERE id = 2;
SELECT count(*) FROM invoices;
COMMIT;
