-- Routing, nested and default partitions, and a partition whose columns are in another order.
create table r (id int, gone int, k text, n int default 7 check (n >= 0), primary key (id, k)) partition by range (id);
alter table r drop gone;
create table r1 partition of r for values from (minvalue) to (10);
create table r2 (x int, n int constraint r_n_check check (n >= 0), k text not null, id int not null);
alter table r2 drop x;
insert into r2 values (1, 'old', 25);
alter table r attach partition r2 for values from (10) to (20);
update r2 set id = 15;
alter table r attach partition r2 for values from (10) to (20);
create table r3 partition of r for values from (20) to (30) partition by list (k);
create table r3a partition of r3 (n default 9) for values in ('a', 'b');
insert into r values (21, 'c');
insert into r values (99, 'c');
create table r3d partition of r3 default;
create table rd partition of r default;
create index on r (n);
insert into r select i, chr(97 + i % 3), i from generate_series(1, 40, 4) i returning tableoid::regclass, *;
insert into r3a (id, k) values (22, 'a') returning *;
insert into r3a values (5, 'a');
insert into r3 values (5, 'a');
copy r from stdin;
2	z	2
12	z	12
\.
select tableoid::regclass, count(*) from r group by 1 order by 1;
select * from r order by n desc limit 4;
select n, id from r where n between 5 and 25 order by n, id;
select min(id), max(id), max(n) from r;
select id from r where id in (1, 13, 37, null) or id = 22 order by id;
select id from r where id >= 9 and id < 20 order by id for update;
select id from r where (id, k) > (21, 'a') order by id, k;
select v, r.n, r.tableoid::regclass from (values (1), (13), (14)) s (v) left join r on id = v order by v;
select count(*) from only r;
delete from only r where id = 1 and k = 'b';
-- Bounds.
create table bad partition of r for values from (5) to (11);
create table bad partition of r for values from (50) to (50);
create table bad partition of r for values from (30) to (40);
create table bad partition of r for values in (1);
create table bad partition of r default;
create unique index on r (n);
-- Rows that move.
update r set id = id + 10 where id < 20 and id <> 12 returning tableoid::regclass, *;
update r set id = 3 where id = 37 and k = 'b' returning tableoid::regclass, *;
update r2 set id = 1 where id = 13;
update r3 set id = 1;
update r3 set k = 'q' where id = 22 returning tableoid::regclass, *;
insert into r values (13, 'b', 1), (14, 'b', 1) on conflict (id, k) do update set n = r.n + 100 returning *;
insert into r values (13, 'b', 1) on conflict (id, k) do update set id = 1;
insert into r values (13, 'b', 1) on conflict do nothing;
merge into r using (values (1), (13), (16), (17)) s (v) on id = v when matched and v = 17 then delete
  when matched then update set id = id + 50 when not matched then insert values (v, 'm');
select tableoid::regclass, * from r order by id, k;
-- Triggers.
create function tell() returns trigger language plpgsql as $$
begin insert into told values (format('%s %s %s %s %s', tg_when, tg_op, tg_table_name, old, new));
if tg_op = 'INSERT' and tg_level = 'ROW' then new.n = new.n + 1; end if; return coalesce(new, old); end $$;
create table told (what text, at serial);
create trigger b before insert or update or delete on r for each row execute function tell();
create trigger a after insert or update or delete on r for each row execute function tell();
create trigger s after update on r execute function tell();
update r set id = 18 where id = 5 returning *;
update r set n = 0 where id = 18 returning *;
select what from told order by at;
drop trigger a on r2;
drop trigger a on r;
drop trigger b on r;
select count(*) from pg_trigger where tgname in ('a', 'b');
-- Foreign keys, in both directions.
create table c (id int, k text, foreign key (id, k) references r on update cascade) partition by hash (id);
create table c0 partition of c for values with (modulus 2, remainder 0);
create table c1 partition of c for values with (modulus 4, remainder 1);
create table bad partition of c for values with (modulus 3, remainder 1);
create table bad partition of c for values with (modulus 4, remainder 2);
create table c3 partition of c for values with (modulus 4, remainder 3);
insert into c select id, k from r where id in (18, 22);
insert into c values (19, 'none');
update r set id = 7 where id = 18;
select tableoid::regclass, * from c order by id;
delete from r1 where id = 7;
truncate r1;
drop table r1;
alter table r detach partition r1;
alter table r detach partition r2;
select * from r2 order by id;
drop table c;
-- Changes that recurse.
alter table r add z int default 4, alter n type bigint, alter n set not null;
alter table r rename n to m;
alter table r add check (z < 4);
alter table r add constraint small check (z < 5);
alter table r1 drop constraint small;
alter table r1 add y int;
alter table r1 drop z;
alter table r1 alter m drop not null;
alter table r drop k;
alter table only r add y int;
drop index r1_n_idx;
select * from r3d order by id;
alter table r drop z;
update r set m = m + 1 where id = 22 returning *;
select * from r3a order by id for update;
drop table rd;
alter table r detach partition r1 concurrently;
insert into r1 values (10, 'a', 1);
select * from pg_partition_tree('r');
select relid from pg_partition_ancestors('r3a');
select pg_get_partition_constraintdef('r3a'::regclass), pg_get_partkeydef('r3'::regclass), pg_partition_root('r3a');
-- Only the rights on the named table count.
create role guest;
grant select, insert, truncate on r to guest;
set role guest;
insert into r values (28, 'a', 1);
select count(*) from r3a;
truncate r;
reset role;
select count(*) from r3a;
drop table r;
select to_regclass('r3a'), to_regclass('r1');
-- Keys of several parts, and of expressions.
create table m (a int, b text) partition by range (a, lower(b));
create table m1 partition of m for values from (1, 'm') to (3, minvalue);
create table m2 partition of m for values from (3, minvalue) to (3, maxvalue);
create table md partition of m default;
insert into m values (1, 'A'), (1, 'M'), (2, null), (2, 'a'), (3, ''), (4, 'a') returning tableoid::regclass;
select * from m where a = 2 order by b;
select * from m where a = 1 and lower(b) >= 'b';
-- Every type is hashed as PostgreSQL hashes it.
create function spread(ty text, value text) returns text language plpgsql as $$
declare result text; begin
execute format('create table h (i int, v %s, w int) partition by hash (v, w)', ty);
for i in 0..6 loop execute format('create table h%s partition of h for values with (modulus 7, remainder %1$s)', i); end loop;
execute format('insert into h select i, (%s)::%s, nullif(i %% 3, 0) from generate_series(-9, 9) i', value, ty);
execute 'select string_agg(right(tableoid::regclass::text, 1), '''' order by i) from h' into result;
drop table h; return result; end $$;
select ty, spread(ty, value) from (values ('int2', 'i'), ('int8', 'i * 3000000000'), ('bool', 'i > 0'), ('oid', 'i'),
  ('float4', 'i / 3.0'), ('float8', 'i / 3.0'), ('numeric', 'i * 10.0 ^ i'), ('text', 'md5(i::text)'), ('char(5)', 'i'),
  ('name', 'i'), ('bytea', 'i::text'), ('uuid', 'md5(i::text)'), ('date', 'date ''2000-01-01'' + i'),
  ('time', 'time ''12:00'' + i * interval ''1 min'''), ('timestamptz', 'to_timestamp(i * 1e8)')) s (ty, value);
