-- W654: a key that one definition declares twice is made once, and has the first name given.
CREATE TABLE a (id int PRIMARY KEY, email text UNIQUE, CONSTRAINT a_email UNIQUE (email), CONSTRAINT a_id UNIQUE (id));
CREATE TABLE b (x int CONSTRAINT b_one UNIQUE, CONSTRAINT b_two UNIQUE (x), UNIQUE NULLS NOT DISTINCT (x));
CREATE TABLE c (x int, y int, UNIQUE (x) INCLUDE (y), UNIQUE (x), UNIQUE (x, y), UNIQUE (y, x));
ALTER TABLE b ADD z int UNIQUE CONSTRAINT b_z UNIQUE;
ALTER TABLE b ADD CONSTRAINT b_again UNIQUE (z);
SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid IN ('a'::regclass, 'b'::regclass, 'c'::regclass) ORDER BY 1;
ALTER TABLE a DROP CONSTRAINT a_email;
INSERT INTO a VALUES (1, 'same'), (2, 'same');
ALTER TABLE c DROP y;
INSERT INTO c VALUES (1), (1);
CREATE TABLE d (id int PRIMARY KEY, PRIMARY KEY (id));
