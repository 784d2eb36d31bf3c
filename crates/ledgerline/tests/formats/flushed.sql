-- The pinned volume's contents: every kind of object, and every type in a row and in a key.
-- After a change here, add to checks.txt and run `make pin-formats`.

CREATE ROLE auditors;
CREATE ROLE clerk LOGIN CREATEDB PASSWORD 'not-a-secret';
GRANT auditors TO clerk WITH ADMIN OPTION;
ALTER ROLE clerk SET statement_timeout = '7s';
ALTER DATABASE ledgerline SET lock_timeout = '9s';
CREATE SCHEMA books;
GRANT USAGE ON SCHEMA books TO auditors;
ALTER DEFAULT PRIVILEGES IN SCHEMA books GRANT SELECT ON TABLES TO auditors;
CREATE EXTENSION pgcrypto;

CREATE TYPE mood AS ENUM ('sad', 'glad');
ALTER TYPE mood ADD VALUE 'calm' BEFORE 'glad';
CREATE TYPE pair AS (number integer, word text);

CREATE TABLE every_type (
    id integer PRIMARY KEY, b boolean, i2 smallint, i8 bigint, n numeric, f4 real,
    f8 double precision, t text, v varchar(9), c char(4), y bytea, u uuid, d date, tm time,
    ts timestamp, tz timestamptz, iv interval, j json, jb jsonb, ip inet, m mood, o oid, nm name,
    ints integer[], words text[], moods mood[]
);
INSERT INTO every_type VALUES
    (1, true, -32768, 9223372036854775807, 12.50, 1.5, -2.25e100, 'żółw', 'short', 'ab', '\x00ff',
     'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', '2024-02-29', '23:59:59.5', '1999-12-31 01:02:03',
     '2024-06-01 12:00+02', '1 year 2 days 00:00:03', '{"a":  1}', '{"b": [1, null]}',
     '10.1.2.3/8', 'calm', 4000000000, 'named', '{{1,2},{3,NULL}}', '{x,"y z"}', '{glad,sad}'),
    (2, false, 0, -1, 123456789012345678901234567890.123, 'NaN', 'Infinity', '', '', '', '',
     '00000000-0000-0000-0000-000000000000', '-infinity', '00:00', 'infinity', '1900-01-01 00:00Z',
     '-5 minutes', 'null', '"s"', '::1', 'sad', 0, '', '[0:0]={7}', '{}', '{}');
INSERT INTO every_type (id) VALUES (3);
-- A duplicate is refused only if this build encodes its key to the same bytes.
CREATE UNIQUE INDEX every_key ON every_type
    (b, i2, i8, n, f4, f8, t, v, c, y, u, d, tm, ts, tz, iv, jb, ip, m, o, nm, ints, words, moods);
CREATE UNIQUE INDEX descending_key ON every_type (t DESC NULLS LAST, n DESC);

CREATE TABLE books.accounts (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    email text COLLATE "C" NOT NULL,
    code integer,
    nickname text,
    obsolete text,
    balance numeric(12, 2) DEFAULT 10 CHECK (balance >= 0),
    doubled numeric GENERATED ALWAYS AS (balance * 2) STORED
);
CREATE UNIQUE INDEX by_email ON books.accounts (lower(email)) INCLUDE (code);
CREATE UNIQUE INDEX by_code ON books.accounts (code) NULLS NOT DISTINCT;
CREATE UNIQUE INDEX by_nickname ON books.accounts (nickname) WHERE balance > 5;
CREATE INDEX by_balance ON books.accounts (balance);
INSERT INTO books.accounts (email, code, nickname, obsolete)
    VALUES ('Ann@example.com', 1, 'ann', 'x'), ('bob@example.com', NULL, NULL, 'y');
ALTER TABLE books.accounts DROP COLUMN obsolete, ADD COLUMN tier text DEFAULT 'basic';
COMMENT ON TABLE books.accounts IS 'who owes what';

CREATE TABLE books.entries (
    id serial PRIMARY KEY,
    account bigint REFERENCES books.accounts ON DELETE CASCADE,
    witness bigint REFERENCES books.accounts ON DELETE SET NULL DEFERRABLE INITIALLY DEFERRED
);
INSERT INTO books.entries (account, witness) VALUES (1, 2), (2, 1);

-- No primary key, so its rows have ids.
CREATE TABLE audit_log (note text);
CREATE FUNCTION note_entry() RETURNS trigger LANGUAGE plpgsql AS
    $$ BEGIN INSERT INTO audit_log VALUES (TG_ARGV[0] || NEW.account); RETURN NEW; END $$;
CREATE TRIGGER noted AFTER INSERT ON books.entries FOR EACH ROW WHEN (NEW.account = 1)
    EXECUTE FUNCTION note_entry('entry for ');
CREATE FUNCTION paired(n integer, w text DEFAULT 'w') RETURNS pair LANGUAGE sql IMMUTABLE STRICT
    AS 'SELECT n, w';
CREATE FUNCTION log_size() RETURNS bigint LANGUAGE sql SECURITY DEFINER SET search_path = public
    RETURN (SELECT count(*) FROM audit_log);
CREATE PROCEDURE triple(INOUT n integer) LANGUAGE plpgsql AS $$ BEGIN n := n * 3; END $$;

CREATE VIEW books.rich WITH (security_barrier) AS SELECT id, email FROM books.accounts WHERE balance >= 10;
CREATE MATERIALIZED VIEW frozen AS SELECT count(*) AS accounts FROM books.accounts;
CREATE SEQUENCE tickets START 1000 INCREMENT -5 MINVALUE 0 MAXVALUE 1000 CYCLE;
SELECT nextval('tickets');

-- A tree of two levels, a value larger than a page, and freed pages.
CREATE TABLE many (id integer PRIMARY KEY, word text);
INSERT INTO many SELECT n, 'row ' || n FROM generate_series(1, 1200) n;
CREATE TABLE large (id integer PRIMARY KEY, body text);
INSERT INTO large VALUES (1, repeat('0123456789', 2500));
CREATE TABLE dropped AS SELECT * FROM many;
DROP TABLE dropped;
-- One change of each kind to cells that exist.
UPDATE many SET word = upper(word) WHERE id % 100 = 1;
UPDATE many SET word = word || ' grown' WHERE id % 100 = 2;
DELETE FROM many WHERE id % 100 = 3;

-- Each kind of partition. A row stays where its bound or its hash value put it.
CREATE TABLE parted (day date, id integer, PRIMARY KEY (day, id)) PARTITION BY RANGE (day);
CREATE TABLE parted_old PARTITION OF parted FOR VALUES FROM (MINVALUE) TO ('2027-01-01') PARTITION BY LIST (id);
CREATE TABLE parted_listed PARTITION OF parted_old FOR VALUES IN (1, 2, NULL);
CREATE TABLE parted_new PARTITION OF parted DEFAULT PARTITION BY HASH (id);
CREATE TABLE parted_0 PARTITION OF parted_new FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE parted_1 PARTITION OF parted_new FOR VALUES WITH (MODULUS 2, REMAINDER 1);
INSERT INTO parted VALUES ('2026-12-31', 1), ('2027-01-01', 2), ('2027-01-01', 3);

-- This fills the first stripe, so that the rest lies in the next.
CREATE TABLE filler AS SELECT n, repeat('x', 1000) AS body FROM generate_series(1, 2000) n;

-- More databases, one of them copied from a template. The same name means another table in each.
CREATE ROLE guest LOGIN CONNECTION LIMIT 3 VALID UNTIL '2020-01-01 00:00Z';
CREATE ROLE feed REPLICATION;
CREATE DATABASE pattern IS_TEMPLATE true;
\connect pattern
CREATE TABLE outbox (id integer PRIMARY KEY, note text);
CREATE TABLE many (word text);
INSERT INTO many VALUES ('from the template');
\connect ledgerline
ALTER DATABASE pattern ALLOW_CONNECTIONS false;
CREATE DATABASE branch TEMPLATE pattern CONNECTION LIMIT 20;
ALTER DATABASE branch SET lock_timeout = '11s';
ALTER ROLE guest IN DATABASE branch SET lock_timeout = '12s';

-- Domains, composite columns whose type has changed since, and bit strings, each in a key.
CREATE DOMAIN cents AS bigint DEFAULT 7 NOT NULL CHECK (VALUE >= 0);
CREATE TYPE place AS (city text, obsolete integer);
CREATE UNLOGGED TABLE trips (fare cents UNIQUE, tips cents[], origin place, flags bit(4) UNIQUE, mask varbit UNIQUE);
INSERT INTO trips VALUES (100, '{1,2}', ('Oslo', 1), B'1010', B'110000001');
ALTER TYPE place DROP ATTRIBUTE obsolete, ADD ATTRIBUTE zip text;
CREATE TABLE pairs (both_parts pair PRIMARY KEY);
INSERT INTO pairs VALUES ('(1,one)');

-- Each class of GIN index. Stored lexemes are found only if this build stems words alike.
CREATE TABLE notes (
    id integer PRIMARY KEY, facts jsonb, paths jsonb, tags text[], body text, wanted tsquery, config regconfig,
    lexemes tsvector GENERATED ALWAYS AS (setweight(to_tsvector('english', body), 'A')) STORED
);
CREATE INDEX ON notes USING gin (facts, tags);
CREATE INDEX ON notes USING gin (paths jsonb_path_ops);
CREATE INDEX ON notes USING gin (lexemes);
INSERT INTO notes VALUES
    (1, '{"order": 1.50, "by": ["ann"]}', '{"a": {"b": true}}', '{late,NULL}', 'Refunded payments', 'pay:* <-> !x', 'english'),
    (2, '{}', '[]', '{}', 'A quiet ride', 'ride', 'simple');

-- Row security, and privileges on columns that a grantee has passed on.
CREATE TABLE cards (id integer PRIMARY KEY, holder name, number text);
INSERT INTO cards VALUES (1, 'clerk', 'hidden'), (2, 'guest', 'hidden'), (30, 'clerk', 'hidden');
ALTER TABLE cards ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY own ON cards TO auditors USING (holder = current_user) WITH CHECK (id > 0);
CREATE POLICY low ON cards AS RESTRICTIVE FOR SELECT USING (id < 10);
GRANT SELECT (id, holder), INSERT ON cards TO clerk WITH GRANT OPTION;
ALTER ROLE feed BYPASSRLS;
SET ROLE clerk;
GRANT SELECT (id) ON cards TO feed;
RESET ROLE;

-- Views that are written through, a rule, and aggregates.
CREATE TABLE postings (id integer PRIMARY KEY);
CREATE RULE append_only AS ON DELETE TO postings DO INSTEAD NOTHING;
CREATE VIEW small_postings AS SELECT * FROM postings WHERE id < 10 WITH CHECK OPTION;
CREATE VIEW posting_total AS SELECT sum(id) AS total FROM postings;
CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS
    $$ BEGIN INSERT INTO postings VALUES (NEW.total); RETURN NEW; END $$;
CREATE TRIGGER posted INSTEAD OF INSERT ON posting_total FOR EACH ROW EXECUTE FUNCTION post();
CREATE FUNCTION latter(anyelement, anyelement) RETURNS anyelement LANGUAGE sql AS 'SELECT $2';
CREATE AGGREGATE last(anyelement) (SFUNC = latter, STYPE = anyelement);
CREATE FUNCTION times(integer, integer) RETURNS integer LANGUAGE sql RETURN $1 * $2;
CREATE AGGREGATE product(integer) (SFUNC = times, STYPE = integer, INITCOND = '-1', FINALFUNC = abs, COMBINEFUNC = times);

-- Each kind of publication and of replica identity, and a slot of each plugin.
CREATE TABLE outbox (id integer PRIMARY KEY, note text);
INSERT INTO outbox VALUES (1, 'copied');
CREATE TABLE fees (id integer PRIMARY KEY, code text NOT NULL UNIQUE, total bigint CHECK (total >= 0));
ALTER TABLE fees ALTER COLUMN total SET (commutative = true);
ALTER TABLE fees REPLICA IDENTITY USING INDEX fees_code_key;
ALTER TABLE audit_log REPLICA IDENTITY FULL;
ALTER TABLE large REPLICA IDENTITY NOTHING;
CREATE PUBLICATION of_outbox FOR TABLE outbox;
CREATE PUBLICATION of_books FOR TABLES IN SCHEMA books;
CREATE PUBLICATION of_inserts FOR ALL TABLES WITH (publish = 'insert');
SELECT pg_create_logical_replication_slot('to_branch', 'pgoutput');
SELECT pg_create_logical_replication_slot('unread', 'test_decoding');
INSERT INTO fees VALUES (1, 'ride', 10);

-- A transaction that has asked for its id.
CREATE TABLE receipts (id xid8 PRIMARY KEY, place pg_lsn UNIQUE, seen pg_snapshot);
INSERT INTO receipts VALUES (pg_current_xact_id(), '1/A', '10:20:15');

-- A subscription to another database of this volume. It is disabled before the volume is packed.
\connect branch
CREATE PROCEDURE await_row(wanted integer) LANGUAGE plpgsql AS $$ BEGIN
    WHILE NOT EXISTS (SELECT FROM outbox WHERE id = wanted) LOOP PERFORM pg_sleep(0.02); COMMIT; END LOOP;
END $$;
CREATE SUBSCRIPTION to_branch CONNECTION :'source' PUBLICATION of_outbox WITH (create_slot = false);
CALL await_row(1);
ALTER SUBSCRIPTION to_branch DISABLE;

-- A real locale, trigrams, a JSON path, and a publication of some columns through a partitioned table.
CREATE DATABASE spoken TEMPLATE template0 LOCALE 'en_US.UTF-8';
\connect spoken
CREATE EXTENSION pg_trgm;
CREATE TABLE names (name text PRIMARY KEY, facts jsonb CHECK (jsonb_path_exists(facts, '$.age ? (@ > 0)')));
CREATE UNIQUE INDEX names_in_any_case ON names (lower(name));
CREATE INDEX names_by_trigram ON names USING gin (name gin_trgm_ops);
INSERT INTO names SELECT unnest(ARRAY['Zoe', 'Émile', 'Dean', 'alice']), '{"age": 30}';
CREATE TABLE initials (name text PRIMARY KEY, secret text) PARTITION BY RANGE (name);
CREATE TABLE early PARTITION OF initials FOR VALUES FROM (MINVALUE) TO ('m');
CREATE TABLE late PARTITION OF initials FOR VALUES FROM ('m') TO (MAXVALUE);
CREATE PUBLICATION of_initials FOR TABLE initials (name) WITH (publish_via_partition_root);
