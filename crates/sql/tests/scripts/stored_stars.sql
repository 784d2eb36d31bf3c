-- ROW(new.*) stands for the columns that there were when it was stored.
CREATE TABLE t (id int PRIMARY KEY, a int, CHECK (ROW(t.*) IS NOT NULL));
CREATE TABLE log (id int);
INSERT INTO t VALUES (1, 1);
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (new.id); RETURN new; END';
CREATE TRIGGER watch AFTER UPDATE ON t FOR EACH ROW WHEN (ROW(old.*) IS DISTINCT FROM ROW(new.*)) EXECUTE FUNCTION note();
ALTER TABLE t ADD b int;
UPDATE t SET b = 2;
SELECT count(*) FROM log;
ALTER TABLE t RENAME a TO "A";
UPDATE t SET "A" = 2, b = NULL;
SELECT count(*) FROM log;
UPDATE t SET "A" = NULL;
ALTER TABLE t DROP "A";
ALTER TABLE t DROP b;
-- A whole row has whatever columns there are.
CREATE OR REPLACE TRIGGER watch AFTER UPDATE ON t FOR EACH ROW WHEN (old.* IS DISTINCT FROM new.*) EXECUTE FUNCTION note();
ALTER TABLE t ADD c int;
UPDATE t SET c = 2;
SELECT count(*) FROM log;
-- A scalar subquery has the name of its star's column in a bound body too.
create table lone_fee as select 7 as cents;
create function receipt() returns jsonb begin atomic select to_jsonb(s) from (select (select * from lone_fee)) s; end;
create function receipt_cents() returns bigint return (select cents from (select (select (select * from lone_fee))::bigint) s);
create function last_by_fee() returns int begin atomic select (select * from (select -n as n) i) from generate_series(1, 3) n order by n limit 1; end;
create function raised_fee() returns jsonb begin atomic
  with raised as (update lone_fee set cents = 8 returning (select * from lone_fee)) select to_jsonb(raised) from raised;
end;
select receipt(), receipt_cents(), last_by_fee();
select raised_fee();
