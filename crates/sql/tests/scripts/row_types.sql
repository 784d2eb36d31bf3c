-- A view depends on the fields that it takes from a function's rows.
create table m (a int, b text, c text, d int);
insert into m values (1, 'public', 'secret', 4);
create function f() returns setof m language sql as 'select * from m';
create view by_name as select b from f();
create view by_field as select (f()).a;
alter table m drop column b;
alter table m alter b type int using 0;
alter table m drop column a;
alter table m rename c to e;
alter table m drop column d;
table by_name;
table by_field;
drop view by_field;
create view by_star as select * from f();
alter table m drop column e;
alter table m add later int default 7;
table by_star;
alter table m drop column e cascade;
table by_star;
table by_name;

-- A whole row in a view has the columns that its table has now.
create table w (a int);
insert into w values (1);
create function first(w) returns int language sql as 'select 1';
create view bare as select to_json(w), first(w) from w;
create view named as select x.a, to_json(x) from (values (1), (2)) v (n) left join w x on x.a = n;
alter table w add b int default 4;
table bare;
table named;
alter table w rename a to z;
alter table w add n int default 5;
table bare;
table named;
create view starred as select to_json(w.*) from w;
alter table w add c int default 6;
alter table w rename to renamed;
table bare;
table named;
table starred;

-- So has a whole row in a check.
create table t (a int, b int);
create function ok(t) returns bool language sql immutable as 'select $1.a > 0';
alter table t add check (ok(t.*));
alter table t add constraint bare check (t is not null);
insert into t values (1, 1);
insert into t values (0, 1);
alter table t rename to u;
alter table u drop b;
alter table u add c int default 1;
insert into u values (0);
insert into u values (2);
update u set c = null;
select conname from pg_constraint where conrelid = 'u'::regclass order by 1;

-- Calls that cannot be evaluated where they stand.
select (select max(min(x))) from (values (1)) t (x);
select (select max(min(x) + y) from (values (2)) u (y)) from (values (1)) t (x);
create table s (a int[], j jsonb);
update s set a[count(*)] = 1;
update s set a[1:generate_series(1, 2)] = '{1}';
update s set j[row_number() over ()::int] = '1';
