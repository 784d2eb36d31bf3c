SET client_min_messages = warning;
-- The types' written forms.
SELECT $$b:3,1A,1 a 'it''s' 'x y':2c \\ b:99999 é$$::tsvector, ''::tsvector;
SELECT 'a:0'::tsvector;
SELECT 'a:1x'::tsvector;
SELECT $$'a$$::tsvector;
SELECT q::tsquery, numnode(q::tsquery), querytree(q::tsquery) FROM unnest(ARRAY['', 'a|b&!c', '(a|b)&c:*ba', '!(a<->b)', 'a<2>(b<->c)', '!!a', $$'it''s'<0>b$$]) q;
SELECT 'a b'::tsquery;
SELECT ':*'::tsquery;
SELECT 'a &'::tsquery;
SELECT '(a'::tsquery;
SELECT 'a)'::tsquery;
SELECT 'a <99999> b'::tsquery;
SELECT tsvectorsend('a:1A,2 b'), tsquerysend('a:*B <2> !b | c');
-- Configurations.
SELECT 'English'::regconfig, 'pg_catalog.simple'::regconfig::oid, cfgname FROM pg_ts_config WHERE oid = 'german'::regconfig;
SELECT 'klingon'::regconfig;
SET default_text_search_config = klingon;
PREPARE stems AS SELECT to_tsvector('The Payments'), get_current_ts_config(), current_setting('default_text_search_config');
SET default_text_search_config = simple;
EXECUTE stems;
SET default_text_search_config = english;
EXECUTE stems;
-- Tokens and lexemes.
SELECT to_tsvector('The riders were charged twice; it''s a double-charge of $12.50, -3 or 1e5 in v1.2.3 (1.2.3).');
SELECT to_tsvector('Mail jo.e@pay-ments.example.com, see https://example.com:80/a/b?c=1 or /usr/bin/x.txt ../y and/or foo_bar s3://bucket/key');
SELECT to_tsvector('<p class="x">Fish &amp; chips</p><script>var hidden</script><!-- no --> INV-2024-001 a1-b2 naïve-café up-to-date-3 2024-01-15');
SELECT to_tsvector('german', 'Die Zahlungen wurden überwiesen'), to_tsvector('french', 'les paiements refusés'), to_tsvector('spanish', 'los pagos rechazados'), to_tsvector('russian', 'и Платежи payments');
SELECT to_tsvector('{"b": "cats ran", "a": ["the", "dog\"s", 1]}'::json), to_tsvector('{"b": "cats ran", "a": ["dogs", 1]}'::jsonb);
SELECT jsonb_to_tsvector('{"keys": [1.5, true, "cats", null]}', '["key", "numeric"]'), jsonb_to_tsvector('simple', '{"keys": [1.5, true, "cats"]}', '"all"');
SELECT to_tsquery(q) FROM unnest(ARRAY['Cats & the', 'the', 'cats <-> the <-> dogs', '!the | rats:*A', $$'fat the cats':B$$, 'up-to-date', 'cat <-> (the <-> a | the) <-> dog']) q;
SELECT plainto_tsquery('The fat & rats:C'), phraseto_tsquery('The cats of the rats');
SELECT websearch_to_tsquery(q) FROM unnest(ARRAY['fat rats', '"sad cat" or "fat rat" -dog', 'or cat or', '""" )( dummy \\ query <->', 'cat -"the dogs ran', '-', 'a:b cat:*', '']) q;
-- Matching.
SELECT q, 'a:1A b:2 c:3,5 cd:4'::tsvector @@ q::tsquery, 'a b c'::tsvector @@ q::tsquery FROM unnest(ARRAY['', 'a & !d', 'a:B', 'a <-> b', 'a <2> c', 'b <-> a', 'c <-> c:*', '!a <-> b', '!d <-> b', '(a | b) <-> c', '(a <-> b) <-> (c <-> cd)', '!(a <-> c)', '!a <-> !b', '(a & b) <-> c']) q;
SELECT 'fat cats' @@ 'cat', 'fat cats'::text @@ to_tsquery('dog'), 'a'::tsquery @@ 'a'::tsvector;
-- Functions.
SELECT setweight('a:1 b:2 c', 'A') || 'a:1 d:2'::tsvector, setweight('a:1 b:2', 'b', '{b}'), strip('a:1'), length('a b'::tsvector);
SELECT ts_delete('a:1 b:2 c'::tsvector, 'a'), ts_delete('a b c'::tsvector, ARRAY['a', 'c']), ts_filter('a:1A,2 b:3', '{a}'), tsvector_to_array('b a'), array_to_tsvector('{b,a,b}');
SELECT * FROM unnest('a:1A,2 b'::tsvector);
SELECT 'a | b'::tsquery && 'c', 'a'::tsquery || '', !!'a & b'::tsquery, 'a'::tsquery <-> 'b', tsquery_phrase('a', 'b', 3), 'a & b'::tsquery @> 'a', 'b a'::tsvector = 'a b';
SELECT q, m, ts_rank(v, q::tsquery, m)::numeric(9, 5), ts_rank_cd(v, q::tsquery, m)::numeric(9, 5) FROM CAST('a:1,7A b:2B,9 c:4 ab:12' AS tsvector) v, (VALUES ('a', 0), ('a & b', 0), ('a | c', 1), ('a <-> b', 2), ('a:* & b', 4), ('a & z', 8), ('a & b & c', 48)) t(q, m);
SELECT ts_rank('{1,1,1,1}', 'a:1'::tsvector, 'a');
SELECT ts_rank('{1}', 'a:1'::tsvector, 'a'::tsquery);
SELECT ts_headline('The <i>rider</i> was charged twice for one ride, and asked the support team for a refund. After some days the second charge was refunded in full, with an apology.', to_tsquery('charge & refund'), o) FROM unnest(ARRAY['', 'MaxWords=6, MinWords=3', 'HighlightAll=true, StartSel="<em a=""b"">", StopSel=</em>', 'MaxFragments=2,MaxWords=5,MinWords=2']) o;
SELECT ts_headline('simple', 'one two three four', 'five', 'MinWords=2');
SELECT ts_headline('one', 'one'::tsquery, 'MinWords=50');
-- In tables.
CREATE TABLE notes (id int PRIMARY KEY, language regconfig DEFAULT 'english', title text, body varchar, kept tsvector, made tsvector GENERATED ALWAYS AS (setweight(to_tsvector(language, title), 'A') || to_tsvector('english', coalesce(body, ''))) STORED);
CREATE TRIGGER keep BEFORE INSERT OR UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION tsvector_update_trigger(kept, 'pg_catalog.english', title, body);
CREATE INDEX ON notes USING gin (made);
CREATE INDEX ON notes USING gin (to_tsvector('english', title));
CREATE INDEX ON notes USING gin (to_tsvector(title));
INSERT INTO notes (id, title, body) VALUES (1, 'Refunds of the', 'charged twice'), (2, 'Charges', NULL);
UPDATE notes SET body = 'refunded' WHERE id = 2;
SELECT * FROM notes WHERE made @@ plainto_tsquery('charging') ORDER BY ts_rank(made, 'charg') DESC;
UPDATE notes SET kept = NULL, title = title WHERE id = 1 RETURNING kept;
SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE tgname = 'keep';
SELECT '[' || ts_headline('english', t, 'cat & dog'::tsquery, 'MinWords=2, MaxWords=4') || ']' FROM unnest(ARRAY['dog dog of the big cat', 'dog x-ray of a cat', 'dog runs of the big cat', 'dog of running the big cat']) t;

-- Letters that later stemmers treat differently, other scripts' digits, and combining marks.
select to_tsvector('russian', 'счёт платёж отчёты') @@ plainto_tsquery('russian', 'счет');
select to_tsvector('french', 'aiguë ambiguïtés maïs'), to_tsvector('finnish', 'Fidži Fidžin');
select to_tsvector('arabic', 'فاتورة ١٢٣'), to_tsvector('simple', 'INV １２３ a-１ 1１ x१y');
select to_tsvector('simple', U&'a\0483b c\20D7d \0E01\0E48\0E32');
select to_tsvector('simple', U&'paid-\FE0Finvoice paid-\0301fee');
