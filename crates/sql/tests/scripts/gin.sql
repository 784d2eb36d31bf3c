-- Definitions, as the catalogs show them.
CREATE TABLE t (id int PRIMARY KEY, doc jsonb, tags text[], n int, raw json, raws json[]);
CREATE INDEX ON t USING gin (doc jsonb_ops);
CREATE INDEX paths ON t USING GIN (doc pg_catalog.jsonb_path_ops) WITH (fastupdate = off, gin_pending_list_limit = 128);
CREATE INDEX CONCURRENTLY IF NOT EXISTS two ON t USING gin (tags array_ops, doc) WHERE n IS NULL;
SELECT indexdef FROM pg_indexes WHERE tablename = 't' AND indexname <> 'two' ORDER BY indexname;
SELECT relname, amname, opcname, opcdefault FROM pg_index JOIN pg_class c ON c.oid = indexrelid JOIN pg_am a ON a.oid = relam JOIN pg_opclass o ON o.oid = indclass[0] WHERE indrelid = 't'::regclass ORDER BY 1;
\d paths
SELECT pg_index_column_has_property('paths', 1, 'orderable'), pg_index_has_property('paths', 'index_scan'), pg_indexam_has_property(2742, 'can_unique'), pg_indexam_has_property(2742, 'can_multi_col');
CREATE TABLE copy (LIKE t INCLUDING INDEXES);
SELECT count(*) FROM pg_indexes WHERE tablename = 'copy' AND indexdef LIKE '%USING gin%';
-- What cannot be defined.
CREATE UNIQUE INDEX ON t USING gin (doc);
CREATE INDEX ON t USING gin (doc) INCLUDE (n);
CREATE INDEX ON t USING gin (doc DESC);
CREATE INDEX ON t USING gin (doc NULLS FIRST);
CREATE INDEX ON t USING gin (n);
CREATE INDEX ON t USING gin (raw);
CREATE INDEX ON t USING gin (raws);
CREATE INDEX ON t USING gin (tags jsonb_path_ops);
CREATE INDEX ON t USING gin (doc text_pattern_ops);
CREATE INDEX ON t USING gin (doc) WITH (fillfactor = 50);
CREATE INDEX ON t USING gin (doc) WITH (gin_pending_list_limit = 1);
CREATE INDEX ON t (doc) WITH (fastupdate = on);
ALTER TABLE t ADD UNIQUE USING INDEX paths;
ALTER TABLE t ALTER tags TYPE text;
-- Answers.
INSERT INTO t (id, doc, tags) VALUES (1, '{"a": 1, "b": {"c": [1, 2]}}', '{x,y}'), (2, '{"a": 1.0}', '{}'), (3, '["a", 1, {"b": null}]', '{y,NULL}'), (4, '"a"', '{{x,z},{z,z}}'), (5, '{}', NULL), (6, NULL, '{x}');
CREATE FUNCTION ids(condition text) RETURNS int[] LANGUAGE plpgsql AS $$ DECLARE result int[]; BEGIN EXECUTE 'SELECT array_agg(id ORDER BY id) FROM (SELECT id FROM t WHERE ' || condition || ' FOR SHARE) found' INTO result; RETURN result; END $$;
SELECT q, ids(format('doc @> %L', q)) FROM unnest(ARRAY['{"a": 1}', '{"b": {}}', '{"b": {"c": [2]}}', '{"b": {"c": 2}}', '"a"', '["a"]', '[{"b": null}]', '{}', '[]', NULL]) q;
SELECT q, ids(format('doc ?| %L', q)), ids(format('doc ?& %L', q)) FROM unnest(ARRAY['{a}', '{a,b}', '{c}', '{}', '{NULL}', '{a,NULL}']) q;
SELECT q, o, ids(format('n IS NULL AND tags %s %L', o, q)) FROM unnest(ARRAY['{x}', '{x,z}', '{}', '{y,NULL}']) WITH ORDINALITY a(q, i), unnest(ARRAY['@>', '<@', '&&', '=']) WITH ORDINALITY b(o, j) ORDER BY i, j;
-- Writes that read the index which they change.
UPDATE t SET tags = tags || '{z}' WHERE n IS NULL AND tags && '{y,z}' AND id <> 4;
INSERT INTO t (id, doc) VALUES (2, '{"z": 1}') ON CONFLICT (id) DO UPDATE SET doc = t.doc || excluded.doc, n = 1;
MERGE INTO t USING (VALUES ('{"a": 1}'::jsonb)) s(d) ON doc @> d WHEN MATCHED THEN UPDATE SET doc = doc - 'a';
SELECT ids($$doc ? 'a'$$), ids($$doc ? 'z'$$), ids($$n IS NULL AND tags <@ '{x,y,z}'$$);
-- Long values, and many terms.
INSERT INTO t (id, doc) SELECT 7, jsonb_object_agg(n, n) || jsonb_build_object(repeat('k', 5000), repeat('v', 5000)) FROM generate_series(1, 3000) n;
SELECT ids($$doc ? repeat('k', 5000)$$), ids($$doc ? repeat('k', 5001)$$), ids('doc @> (SELECT doc FROM t WHERE id = 7)');
-- Rewrites.
ALTER TABLE t ALTER tags TYPE jsonb USING to_jsonb(tags);
SELECT ids($$n IS NULL AND tags ? 'x'$$);
ALTER TABLE t DROP CONSTRAINT t_pkey;
REINDEX TABLE t;
VACUUM FULL t;
SELECT ids($$doc ? 'a'$$);
TRUNCATE t;
SELECT ids($$doc ? 'a'$$);
-- A partition's B-tree does not stand in for a GIN index.
CREATE TABLE p (id int, doc jsonb) PARTITION BY LIST (id);
CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1);
CREATE INDEX ordered ON p1 (doc);
CREATE INDEX ON p USING gin (doc);
CREATE TABLE p2 PARTITION OF p DEFAULT;
SELECT indexdef FROM pg_indexes WHERE tablename IN ('p', 'p1', 'p2') ORDER BY indexname;
-- A domain has the operator classes of its base type.
CREATE DOMAIN labels AS int[];
CREATE DOMAIN details AS jsonb CHECK (VALUE ? 'a');
CREATE DOMAIN lexemes AS tsvector;
CREATE TABLE of_domains (id int PRIMARY KEY, tags labels, doc details, body lexemes);
INSERT INTO of_domains VALUES (1, '{1}', '{"a": 1}', 'a b');
CREATE INDEX ON of_domains USING gin (tags, doc, body);
CREATE INDEX ON of_domains USING gin (doc jsonb_path_ops);
INSERT INTO of_domains VALUES (2, '{1,2}', '{"a": 2}', 'b c');
SELECT id FROM of_domains WHERE tags @> '{1}' ORDER BY id;
SELECT id FROM of_domains WHERE doc @> '{"a": 2}';
SELECT id FROM of_domains WHERE body @@ 'a';
