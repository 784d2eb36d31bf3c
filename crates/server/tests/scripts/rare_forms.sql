-- A parameter keeps the type that the first bound of BETWEEN gives it. A literal is read for each.
CREATE TABLE rate (starts date, ends timestamp);
INSERT INTO rate VALUES ('2024-01-01', '2024-02-01 09:00');
PREPARE on_day AS SELECT count(*) FROM rate WHERE $1 BETWEEN starts AND ends;
EXECUTE on_day('2024-02-01 10:00');
SELECT count(*) FROM rate WHERE '2024-02-01 08:00' BETWEEN starts AND ends;
SELECT count(*) FROM rate WHERE '2024-02-01 10:00' BETWEEN starts AND ends;
SELECT count(*) FROM rate WHERE '2024-02-01 11:00' BETWEEN starts AND ends;
-- An output's argument may be named.
CREATE PROCEDURE bump(step int, INOUT total int) LANGUAGE plpgsql AS 'BEGIN total := total + step; END';
DO $$ DECLARE n int := 1; m int := 2; BEGIN CALL bump(total => n, step => m); CALL bump(1, total := n); ASSERT (n, m) = (4, 2); END $$;
-- The subject of a CASE statement does not keep its table in use.
DO $$ BEGIN CASE (SELECT count(*) FROM rate) WHEN 1 THEN TRUNCATE rate; END CASE; ASSERT NOT found; END $$;
