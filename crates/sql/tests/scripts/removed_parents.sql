-- W655: a child is checked before the action for a parent that a later part of its statement removes.
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE entries (id int PRIMARY KEY, account int REFERENCES accounts ON DELETE CASCADE ON UPDATE SET NULL);
INSERT INTO accounts VALUES (1), (2), (3);
WITH closing AS (INSERT INTO entries VALUES (1, 1) RETURNING account) DELETE FROM accounts WHERE id IN (SELECT account FROM closing);
WITH closing AS (INSERT INTO entries VALUES (2, 2) RETURNING account) UPDATE accounts SET id = 20 WHERE id IN (SELECT account FROM closing);
SELECT * FROM accounts ORDER BY id;

-- The other way round, the action comes first.
WITH closed AS (DELETE FROM accounts WHERE id = 3 RETURNING id) INSERT INTO entries SELECT 3, id FROM closed;
WITH opened AS (INSERT INTO accounts VALUES (4) RETURNING id) INSERT INTO entries SELECT 4, id FROM opened;
WITH moved AS (UPDATE entries SET account = 1 RETURNING id) DELETE FROM accounts WHERE id IN (SELECT id FROM moved);
WITH stray AS (INSERT INTO entries VALUES (5, 5)) SELECT 1;
SELECT * FROM entries ORDER BY id;

-- The parent may be removed by another key's action.
CREATE TABLE notes (entry int REFERENCES entries ON DELETE CASCADE);
WITH closed AS (DELETE FROM accounts WHERE id = 1 RETURNING id) INSERT INTO notes SELECT 4 FROM closed;
SELECT * FROM entries ORDER BY id;

-- W659: a child that an action moves to a new key is checked before another action takes it.
CREATE TABLE books (id int PRIMARY KEY);
CREATE TABLE pages (id int PRIMARY KEY, book int REFERENCES books ON DELETE CASCADE);
CREATE TABLE lines (page int REFERENCES pages ON DELETE CASCADE ON UPDATE CASCADE);
INSERT INTO books VALUES (1), (2);
INSERT INTO pages VALUES (1, 1), (2, 2);
INSERT INTO lines VALUES (1), (2);
WITH gone AS (DELETE FROM books WHERE id = 1) UPDATE pages SET id = 11 WHERE id = 1;
WITH gone AS (DELETE FROM books WHERE id = 1) UPDATE pages SET id = 12 WHERE id = 2;
SELECT * FROM lines;
