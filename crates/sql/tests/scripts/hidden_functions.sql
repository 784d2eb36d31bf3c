-- Of the functions that take a call's arguments alike, the first in the search path is called.
CREATE SCHEMA one;
CREATE SCHEMA two;
CREATE FUNCTION one.upper(VARIADIC text[]) RETURNS text LANGUAGE sql AS $$ SELECT 'mine' $$;
CREATE FUNCTION one.lower(text, text) RETURNS text LANGUAGE sql AS $$ SELECT 'mine' $$;
CREATE FUNCTION one.reverse(text, int DEFAULT 1) RETURNS text LANGUAGE sql AS $$ SELECT 'mine' $$;
CREATE FUNCTION one.g(a int, b int DEFAULT 1) RETURNS text LANGUAGE sql AS $$ SELECT 'one' $$;
CREATE FUNCTION two.g(a int) RETURNS text LANGUAGE sql AS $$ SELECT 'two' $$;
CREATE FUNCTION one.h(VARIADIC int[]) RETURNS text LANGUAGE sql AS $$ SELECT 'one' $$;
CREATE FUNCTION two.h(int) RETURNS text LANGUAGE sql AS $$ SELECT 'two' $$;
SET search_path = one, two, pg_catalog;
SELECT upper('a'::text), pg_catalog.upper('a'), lower('A'), reverse('ab'), g(1), g(a => 1), h(1);
SET search_path = two, one;
SELECT upper('a'::text), one.upper('a'), lower('A'), reverse('ab'), g(1), g(1, 2), h(1), h(1, 2);
-- In one schema, neither comes first.
CREATE FUNCTION two.g(a int, b text DEFAULT '') RETURNS text LANGUAGE sql AS $$ SELECT 'two again' $$;
SELECT g(1);
-- One that cannot take the call hides nothing, though its types are the same.
CREATE FUNCTION one.m(x int, z int) RETURNS text LANGUAGE sql AS $$ SELECT 'one' $$;
CREATE FUNCTION two.m(y int, z int DEFAULT 0) RETURNS text LANGUAGE sql AS $$ SELECT 'two' $$;
CREATE FUNCTION one.m(y bigint) RETURNS text LANGUAGE sql AS $$ SELECT 'wider' $$;
CREATE PROCEDURE one.p(x int, INOUT said text) LANGUAGE sql AS $$ SELECT 'one' $$;
CREATE PROCEDURE two.p(y int, INOUT said text) LANGUAGE sql AS $$ SELECT 'two' $$;
SET search_path = one, two;
SELECT m(1), m(1, 2), m(y => 1, z => 2), m(x => 1, z => 2), m('1', '2');
CALL p(1, NULL);
CALL p(y => 1, said => NULL);
CREATE VIEW calls AS SELECT m(1) AS a, m(1, 2) AS b, m(y => 1, z => 2) AS c;
SET search_path = two, one;
SELECT * FROM calls;
ALTER FUNCTION two.m RENAME TO renamed;
SELECT * FROM calls;
