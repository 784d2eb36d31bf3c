-- What indexes can do, and values in their binary forms.
CREATE TABLE t (a int PRIMARY KEY, b text, c int, d int);
CREATE INDEX i ON t (b DESC, (c + 1) NULLS FIRST, c DESC NULLS LAST) INCLUDE (d);
CREATE VIEW properties AS SELECT unnest('{asc,DESC,nulls_first,nulls_last,orderable,distance_orderable,returnable,search_array,search_nulls,clusterable,index_scan,bitmap_scan,backward_scan,can_order,can_unique,can_multi_col,can_exclude,can_include,bogus}'::text[]) AS name;
SELECT name, pg_indexam_has_property(403, name), pg_indexam_has_property(2, name), pg_index_has_property('i', name), pg_index_has_property('t', name) FROM properties;
SELECT name, array_agg(pg_index_column_has_property('i', n, name) ORDER BY n) FROM properties, generate_series(-1, 5) n GROUP BY 1 ORDER BY 1;
SELECT pg_index_column_has_property('t_pkey', 1, 'asc'), pg_index_column_has_property('t', 1, 'asc');
CREATE TYPE mood AS ENUM ('calm');
SELECT int2send(-2::int2), int4send(1), int8send(1), oidsend(4000000000), charsend('a'), boolsend(true), float4send(1.5), float8send(1.5);
SELECT textsend('é'), varcharsend('a'), bpcharsend('a '::char(3)), namesend('n'), byteasend('\x00ff'), numeric_send(-12345.678);
SELECT date_send('2000-01-02'), time_send('00:00:01'), timestamp_send('2000-01-01'), timestamptz_send('2000-01-01 01:00+00'), interval_send('1 month 2 days 3 s');
SELECT json_send('{"a":  1}'), jsonb_send('{"a":  1}'), uuid_send(md5('')::uuid), inet_send('10.0.0.1/8'), regtypesend('int4'), regclasssend('pg_class');
SELECT array_send(ARRAY[1, NULL]::int2[]), array_send('{}'::text[]), array_send(NULL::int[]), enum_send('calm'::mood), record_send(ROW(1, 'a'::text));
SELECT int2vectorsend('1 2'), oidvectorsend('1 2');
CREATE INDEX ON t (md5(int4send(c)));
-- A record that only looks like a row of pg_attribute must not give a value of the wrong type.
SELECT information_schema._pg_truetypmod(x, x) + 1 FROM (SELECT 'a'::text AS atttypmod) x;
SELECT information_schema._pg_truetypid(x, x) FROM (SELECT ARRAY[1] AS atttypid) x;
SELECT information_schema._pg_truetypid(a, t), information_schema._pg_truetypmod(a, t) FROM pg_attribute a JOIN pg_type t ON t.oid = atttypid WHERE attrelid = 't'::regclass AND attname = 'b';
SELECT name, default_version, comment FROM pg_available_extensions() WHERE name = 'plpgsql';
\dX
SELECT pg_ts_config_is_visible(0) IS NULL;
