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
