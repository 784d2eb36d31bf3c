-- Every view of information_schema, over shop.sql and these, as each kind of role sees it.
CREATE ROLE staff;
CREATE ROLE reader IN ROLE staff;
CREATE ROLE writer;
CREATE ROLE keeper NOINHERIT;
CREATE ROLE stranger;
GRANT writer TO keeper WITH ADMIN OPTION;
GRANT SELECT ON customers, owed TO staff;
GRANT DELETE ON invoices TO writer;
GRANT UPDATE ON "Invoice Lines", invoices TO keeper;
GRANT REFERENCES ON customers TO keeper;
GRANT SELECT ON tuned TO PUBLIC;
GRANT EXECUTE ON FUNCTION cents TO staff, keeper;
GRANT CREATE ON SCHEMA public TO keeper;
CREATE TYPE span AS (days interval day to second(2), hours interval hour, n numeric(5, 2), who name, code varchar(4)[] COLLATE "C");
CREATE FUNCTION price(int) RETURNS int IMMUTABLE RETURN $1;
CREATE TABLE checked (a int, b time(3), c status[], CONSTRAINT priced CHECK (price(a) > 0));
ALTER TABLE checked ADD CONSTRAINT later CHECK (a < 9) NOT VALID;
CREATE FUNCTION split(whole int[], OUT head int, VARIADIC rest text[]) LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION listed(n int DEFAULT 3) RETURNS TABLE (a int, b status[]) LANGUAGE plpgsql STABLE SECURITY DEFINER AS 'BEGIN END';
CREATE PROCEDURE settle(INOUT n int, text) LANGUAGE sql AS 'SELECT n';
CREATE FUNCTION twice(int) RETURNS int RETURN price(price($1));
CREATE FUNCTION paid(who int) RETURNS numeric BEGIN ATOMIC SELECT 1 FROM owed WHERE cents > 0; SELECT sum(total) FROM invoices WHERE customer = who; END;
CREATE FUNCTION next_ticket() RETURNS bigint RETURN nextval('ticket');
CREATE FUNCTION a_name_that_is_so_long_that_an_oid_after_it_would_not_fit_in_63() RETURNS int RETURN 1;
SET ROLE keeper;
CREATE TYPE mood AS ENUM ('calm');
CREATE TABLE kept (id serial PRIMARY KEY, customer int REFERENCES customers, mood mood, n int NOT NULL CHECK (n > 0));
CREATE VIEW own AS SELECT id, cents(n) FROM kept;
CREATE TRIGGER moved BEFORE UPDATE OF n, mood ON kept EXECUTE FUNCTION nothing_more();
RESET ROLE;
CREATE VIEW others AS SELECT mood FROM kept;

-- Prints a view's rows about users' objects, less what differs between any two servers: oids, and what
-- docs/reference/sql-edge-cases.md lists of the text of views, and of the extensions' functions.
CREATE FUNCTION audit.shown(view name) RETURNS SETOF text LANGUAGE plpgsql AS $$
BEGIN
    RETURN QUERY EXECUTE format($query$
        SELECT regexp_replace(regexp_replace(line, '\d+_\d{4,}_(\d+_not_null)', '\1'), '_[0-9]{5,}"', '_OID"', 'g')
        FROM information_schema.%I it, LATERAL (SELECT (to_jsonb(it) - $1)::text) AS text(line)
        WHERE line ~ '"(public|audit)"|"role_name":' AND line !~ '"(specific|object|routine)_schema": "crypto"'
        ORDER BY 1
    $query$, view) USING CASE view
        WHEN 'views' THEN '{view_definition}'
        ELSE '{}'
    END::text[];
END $$;
GRANT USAGE ON SCHEMA audit TO PUBLIC;
CREATE TEMPORARY TABLE names AS
SELECT relname FROM pg_class WHERE relnamespace = 'information_schema'::regnamespace AND relname !~ '^(_pg|sql)_' AND relacl IS NOT NULL;
GRANT SELECT ON names TO PUBLIC;
PREPARE everything AS SELECT relname, audit.shown(relname) FROM (SELECT relname FROM names ORDER BY 1) AS sorted;

SELECT table_name, string_agg(column_name || ' ' || udt_name, ', ' ORDER BY ordinal_position) FROM information_schema.columns
WHERE table_schema = 'information_schema' AND table_name !~ '^(_pg|sql)_' GROUP BY 1 ORDER BY 1;
EXECUTE everything;
SET ROLE reader;
EXECUTE everything;
SET ROLE writer;
EXECUTE everything;
SET ROLE keeper;
EXECUTE everything;
SET ROLE stranger;
EXECUTE everything;
RESET ROLE;

SELECT * FROM information_schema.information_schema_catalog_name;
SELECT * FROM information_schema.collations JOIN information_schema.collation_character_set_applicability
USING (collation_catalog, collation_schema, collation_name) WHERE collation_name = 'C';
SELECT character_set_name, character_repertoire, form_of_use FROM information_schema.character_sets;
SELECT DISTINCT routine_schema, routine_type, external_language FROM information_schema.routines WHERE routine_name = 'initcap';

SELECT 'a'::information_schema.sql_identifier, 1::information_schema.character_data;

-- The functions from which clients build such views of their own.
SET search_path = public, information_schema;
SELECT attname, _pg_truetypid(a.*, t.*) = atttypid, _pg_truetypmod(a, t), _pg_char_max_length(atttypid, atttypmod),
       _pg_char_octet_length(atttypid, atttypmod), _pg_numeric_precision(atttypid, atttypmod),
       _pg_numeric_precision_radix(atttypid, atttypmod), _pg_numeric_scale(atttypid, atttypmod),
       _pg_datetime_precision(atttypid, atttypmod), _pg_interval_type(atttypid, atttypmod)
FROM pg_attribute a JOIN pg_type t ON t.oid = atttypid
WHERE attrelid IN ('customers'::regclass, 'invoices'::regclass, 'span'::regclass) AND attnum > 0 ORDER BY 1, 2, 3;
SELECT n, _pg_index_position('invoices_recent'::regclass, n::int2) FROM generate_series(1, 11) n;
SELECT conname, (_pg_expandarray(conkey)).* FROM pg_constraint WHERE conrelid = '"Invoice Lines"'::regclass ORDER BY 1, 3;
SELECT *, pg_typeof(x) FROM _pg_expandarray('[3:4]={a,NULL}'::text[]);
SELECT _pg_expandarray(ARRAY['paid'::status]), _pg_expandarray('{{1,2},{3,4}}'::int[]), _pg_expandarray('{}'::date[]);
SELECT _pg_expandarray(NULL::int[]);
