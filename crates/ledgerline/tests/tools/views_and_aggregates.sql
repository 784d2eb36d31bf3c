-- Views that take writes, an append-only table, polymorphic functions and aggregates.
CREATE TABLE entries (id int PRIMARY KEY, amount numeric, tags jsonb);
CREATE RULE no_update AS ON UPDATE TO entries DO INSTEAD NOTHING;
CREATE RULE no_delete AS ON DELETE TO entries DO INSTEAD NOTHING;
ALTER TABLE entries DISABLE RULE no_update;
COMMENT ON RULE no_delete ON entries IS 'Entries are kept.';

CREATE VIEW credits AS SELECT id, amount FROM entries WHERE amount > 0 WITH CHECK OPTION;
CREATE VIEW small WITH (security_barrier) AS SELECT * FROM credits WHERE amount < 10 WITH LOCAL CHECK OPTION;
ALTER VIEW credits ALTER amount SET DEFAULT 1;

CREATE FUNCTION take_first(anyelement, anyelement) RETURNS anyelement LANGUAGE sql IMMUTABLE STRICT AS 'SELECT $1';
CREATE FUNCTION size(VARIADIC anycompatiblearray) RETURNS int LANGUAGE sql AS 'SELECT cardinality($1)';
CREATE FUNCTION next(int) RETURNS int LANGUAGE sql AS 'SELECT $1 + 1';
CREATE AGGREGATE first(anyelement) (sfunc = take_first, stype = anyelement, combinefunc = take_first, parallel = safe);
CREATE AGGREGATE merged(tags jsonb) (sfunc = jsonb_concat, stype = jsonb, initcond = '{}', finalfunc = jsonb_strip_nulls,
    finalfunc_modify = shareable, sspace = 64);
CREATE AGGREGATE tally(*) (sfunc = next, stype = int, initcond = '0');
COMMENT ON AGGREGATE tally(*) IS 'Counts rows.';
REVOKE ALL ON FUNCTION merged FROM PUBLIC;

CREATE VIEW summary AS SELECT first(id ORDER BY id) AS id, merged(tags ORDER BY id), tally(*) FROM entries;
CREATE FUNCTION add_entry() RETURNS trigger LANGUAGE plpgsql AS
    'BEGIN INSERT INTO entries VALUES (new.id, 0, new.merged); RETURN new; END';
CREATE TRIGGER add INSTEAD OF INSERT ON summary FOR EACH ROW EXECUTE FUNCTION add_entry();
INSERT INTO summary VALUES (1, '{"a": 1}');
INSERT INTO small VALUES (2);
