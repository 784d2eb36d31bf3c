-- A condition guards those after it, though it has a call or a subquery.
CREATE TABLE payment (id int PRIMARY KEY, method text, ref text, seen bool);
INSERT INTO payment VALUES (1, 'cheque', '7'), (2, 'card', 'x9'), (3, NULL, 'zz');
CREATE TABLE method (id int PRIMARY KEY, name text);
INSERT INTO method VALUES (1, 'cheque');
CREATE FUNCTION is_number(t text) RETURNS bool IMMUTABLE LANGUAGE sql AS $$ SELECT t ~ '^[0-9]+$' $$;
CREATE FUNCTION is_cheque(t text) RETURNS bool LANGUAGE sql AS $$ SELECT t = 'cheque' $$;
SET app.method = 'cheque';
SELECT id FROM payment WHERE method = (SELECT name FROM method WHERE id = 1) AND ref::int > 5;
SELECT id FROM payment WHERE method = current_setting('app.method') AND ref::int > 5;
SELECT id FROM payment WHERE method = current_user AND ref::int > 5;
SELECT id FROM payment WHERE is_number(ref) AND ref::int > 5;
SELECT id FROM payment WHERE is_cheque(method) AND ref::int > 5;
SELECT id FROM payment WHERE is_number(ref) AND ref::int > 5 FOR UPDATE;
SELECT id FROM (SELECT *, is_number(ref) AS ok FROM payment) p WHERE ok AND ref::int > 5;
SELECT id FROM payment GROUP BY id HAVING is_number(max(ref)) AND max(ref)::int > 5;
UPDATE payment SET seen = true WHERE is_number(ref) AND ref::int > 5 RETURNING id;
UPDATE payment SET seen = true WHERE id = 2 AND is_number(ref) AND ref::int > 5 RETURNING id;
INSERT INTO payment AS p VALUES (2) ON CONFLICT (id) DO UPDATE SET seen = true WHERE is_number(p.ref) AND p.ref::int > 5;
MERGE INTO payment p USING method ON true WHEN MATCHED AND is_number(ref) AND ref::int > 5 THEN UPDATE SET seen = false;
-- A row that passes the guard still fails.
SELECT id FROM payment WHERE NOT is_number(ref) AND ref::int > 5;
SELECT id FROM payment WHERE NOT is_cheque(method) AND ref::int > 5;
SELECT id FROM (SELECT *, is_number(ref) AS ok FROM payment) p WHERE NOT ok AND ref::int > 5;
-- A cheap condition spares a row an earlier call.
CREATE FUNCTION is_large(t text) RETURNS bool STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN t::int > 5; END $$;
SELECT id FROM payment WHERE is_large(ref) AND ref ~ '^[0-9]+$';
-- A dropped row has no effect.
SELECT id FROM payment WHERE is_cheque(method) AND pg_try_advisory_lock(id);
SELECT objid FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid();
CREATE SEQUENCE calls;
SELECT id FROM payment WHERE is_cheque(method) AND nextval('calls') > 0;
SELECT currval('calls');
-- A key's value is guarded too.
CREATE TABLE cheque (id int PRIMARY KEY, bank text UNIQUE, copy int);
INSERT INTO cheque VALUES (7, 'north', 7);
CREATE FUNCTION bank_of(k text) RETURNS text LANGUAGE sql AS $$ SELECT bank FROM cheque WHERE k ~ '^[0-9]+$' AND id = k::int $$;
SELECT bank_of(ref) FROM payment ORDER BY id;
PREPARE find(text) AS SELECT bank FROM cheque WHERE $1 ~ '^[0-9]+$' AND id = $1::int;
EXECUTE find('x9');
EXECUTE find('7');
PREPARE later(text) AS SELECT bank FROM cheque WHERE is_number($1) AND id >= $1::int;
EXECUTE later('x9');
EXECUTE later('7');
PREPARE either(text) AS SELECT id FROM cheque WHERE $1 ~ '^[0-9]+$' AND id = $1::int OR bank = $1;
EXECUTE either('north');
PREPARE several(text) AS SELECT bank FROM cheque WHERE $1 LIKE '{%' AND id = ANY ($1::int[]);
EXECUTE several('x9');
PREPARE change(text) AS UPDATE cheque SET copy = id WHERE $1 ~ '^[0-9]+$' AND id = $1::int;
EXECUTE change('x9');
EXECUTE change('7');
SELECT (SELECT bank FROM cheque c WHERE p.method = 'cheque' AND c.id = p.ref::int) FROM payment p ORDER BY id;
SELECT (SELECT bank FROM cheque c WHERE p.method = 'cheque' AND c.copy = p.ref::int) FROM payment p ORDER BY id;
CREATE TABLE parts (id int) PARTITION BY LIST (id);
CREATE TABLE part PARTITION OF parts FOR VALUES IN (7);
INSERT INTO parts VALUES (7);
SELECT (SELECT c.id FROM parts c WHERE p.method = 'cheque' AND c.id = p.ref::int) FROM payment p ORDER BY p.id;
-- A volatile call guards an equality of one table's columns.
create table slip (id int primary key, method text, ref text);
insert into slip values (1, 'cheque', '7'), (2, 'card', 'x9'), (3, 'cheque', '7');
create function by_cheque(method text) returns bool language sql as $$ select method = 'cheque' $$;
select id from slip where by_cheque(method) and id + 6 = ref::int;
select a.id, b.id from slip a, slip b where by_cheque(a.method) and a.id + 6 = a.ref::int and b.id = a.id + 1;
update slip set ref = '8' where by_cheque(method) and id + 6 = ref::int returning id;
