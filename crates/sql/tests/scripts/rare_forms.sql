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
-- An output's argument may stand in parentheses.
DO $$ DECLARE n int := 1; BEGIN CALL bump(1, (n)); CALL bump(1, total => ((n))); ASSERT n = 3; END $$;
DO $$ DECLARE n int := 1; BEGIN CALL bump(1, (n) + 1); END $$;
-- The subject of a CASE statement is an expression like any other, and must have one value.
DO $$ BEGIN CASE generate_series(1, 2) WHEN 1 THEN NULL; END CASE; END $$;
DO $$ BEGIN CASE generate_series(1, 0) WHEN 1 THEN ASSERT false; ELSE NULL; END CASE; END $$;
DO $$ BEGIN CASE count(*) FROM rate WHEN 0 THEN NULL; END CASE; CASE 'a' WHEN 'a' THEN NULL; END CASE; END $$;
-- Of jsonb, a number selects from an array and a text from an object, whatever the variable's type.
CREATE FUNCTION subscripts() RETURNS text LANGUAGE plpgsql AS $$
DECLARE by_number jsonb; by_text jsonb; r record;
BEGIN
    by_number[1] := '1';
    by_text['1'] := '1';
    SELECT NULL::jsonb AS j, '{1}'::int[] AS a INTO r;
    r.j['01'] := '1';
    r.j[lower('K')][abs(0)] := to_jsonb(2);
    r.a['2'] := 2;
    r.a[2.6] := 3;
    RETURN concat_ws(' ', by_number, by_text, r.j, r.a);
END $$;
SELECT subscripts();
DO $$ DECLARE j jsonb; BEGIN j[1.0] := '1'; END $$;
DO $$ DECLARE j jsonb; BEGIN j[NULL] := '1'; END $$;
-- A cursor's arguments are a query, even if there is only one.
DO $$ DECLARE c CURSOR (a date) FOR SELECT a; BEGIN OPEN c('2024-01-01'); ASSERT found; END $$;
DO $$ DECLARE c CURSOR (r rate) FOR SELECT r.starts; d date; BEGIN OPEN c(ROW('2024-01-01', NULL)); FETCH c INTO d; ASSERT d = '2024-01-01'; END $$;
-- A constant may be an input, but no output.
DO $$ DECLARE n CONSTANT int := 1; BEGIN CALL bump(1, n); END $$;
DO $$ DECLARE k CONSTANT int := 2; n int := 1; BEGIN CALL bump(k, n); ASSERT n = 3; IF false THEN CALL bump(1, k); END IF; END $$;
