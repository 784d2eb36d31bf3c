-- EXECUTE … INTO runs its statement to the end, and counts all the rows.
CREATE TABLE account (id int PRIMARY KEY, settled bool DEFAULT false);
INSERT INTO account VALUES (1), (2), (3);
CREATE FUNCTION settle(int) RETURNS int LANGUAGE sql AS 'UPDATE account SET settled = true WHERE id = $1 RETURNING id';
CREATE FUNCTION dynamic(statement text, OUT first int, OUT count int) LANGUAGE plpgsql AS $$ BEGIN
    EXECUTE statement INTO first;
    GET DIAGNOSTICS count = ROW_COUNT;
END $$;
SELECT * FROM dynamic('SELECT settle(id) FROM generate_series(1, 3) AS id');
SELECT count(*) FROM account WHERE settled;
SELECT * FROM dynamic('UPDATE account SET settled = false RETURNING 0');
SELECT * FROM dynamic('SELECT generate_series(1, 10000)');
SELECT * FROM dynamic('SELECT 1 WHERE false');
SELECT * FROM dynamic('SELECT 1 / (3 - id) FROM generate_series(1, 3) AS id');
-- A result that does not fit is the caller's error, and no handler of the function's sees it.
CREATE FUNCTION too_large() RETURNS smallint LANGUAGE plpgsql AS $$ BEGIN
    RETURN 100000;
EXCEPTION WHEN OTHERS THEN RETURN -1;
END $$;
SELECT too_large();
CREATE FUNCTION too_wide() RETURNS account LANGUAGE plpgsql AS $$ BEGIN
    RETURN ROW(1, true, 3);
EXCEPTION WHEN OTHERS THEN RETURN NULL;
END $$;
SELECT too_wide();
-- The modifiers in a column definition list hold for its values.
CREATE TABLE price (amount numeric(10, 2));
CREATE FUNCTION priced() RETURNS record LANGUAGE sql AS 'SELECT 1, 1.2345';
INSERT INTO price SELECT amount FROM priced() AS given (id int, amount numeric(10, 2)) RETURNING *;
-- A handler does catch the return of something that is no row at all.
CREATE FUNCTION no_row() RETURNS price LANGUAGE plpgsql AS $$
BEGIN
    RETURN 1;
EXCEPTION WHEN datatype_mismatch THEN
    RETURN ROW(2::numeric(10, 2));
END $$;
SELECT no_row();
CREATE FUNCTION no_record() RETURNS record LANGUAGE plpgsql AS $$
BEGIN
    RETURN 1;
EXCEPTION WHEN datatype_mismatch THEN
    RETURN ROW(2);
END $$;
SELECT no_record();
