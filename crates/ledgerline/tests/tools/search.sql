-- GIN indexes of each kind, and text search wherever a schema can store it.
CREATE TYPE mood AS ENUM ('calm', 'cross');
CREATE TABLE notes (
    id bigserial PRIMARY KEY, title varchar(100), body text, language regconfig NOT NULL DEFAULT 'english',
    details jsonb DEFAULT '{}', moods mood[], alert tsquery DEFAULT 'a & !b', kept tsvector,
    made tsvector GENERATED ALWAYS AS (
        setweight(to_tsvector('english', coalesce(title, '')), 'A') || to_tsvector(language, coalesce(body, ''))) STORED);
CREATE INDEX by_text ON notes USING gin (to_tsvector('english', body));
CREATE INDEX by_two ON notes USING gin (details jsonb_path_ops, moods) WITH (fastupdate = off) WHERE id > 0;
CREATE INDEX by_field ON notes USING gin ((details -> 'tags'));
CREATE INDEX by_vector ON notes USING gin (made);
CREATE TRIGGER keep BEFORE INSERT OR UPDATE ON notes
    FOR EACH ROW EXECUTE FUNCTION tsvector_update_trigger_column(kept, language, title, body);
CREATE VIEW refunds AS SELECT id, ts_rank(made, to_tsquery('english', 'refunds')) FROM notes WHERE made @@ 'refund';
INSERT INTO notes (title, body, moods) VALUES ('Refunds', 'It''s a \ double charge', '{cross}');
CREATE MATERIALIZED VIEW vectors AS SELECT id, made FROM notes;
CREATE INDEX ON vectors USING gin (made);
CREATE TABLE events (id int, tags text[]) PARTITION BY RANGE (id);
CREATE TABLE events_rest PARTITION OF events DEFAULT;
CREATE INDEX ON events USING gin (tags);
