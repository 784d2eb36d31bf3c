-- No part of a query runs ahead of its consumer where a lock or a function could tell.
create table jobs (id int primary key, state text default 'new');
insert into jobs select generate_series(1, 1000);
create sequence s;
create view held as select count(*) from pg_locks where locktype = 'advisory' and pid = pg_backend_pid();
-- Gives the number of values drawn since it was last called.
create function drawn() returns bigint language plpgsql as $$
declare n bigint := nextval('s') - 1;
begin perform setval('s', 1, false); return n; end $$;

-- A WITH query runs only as far as it is read.
with x as (select id, pg_try_advisory_lock(id) ok from jobs) select id from x where ok limit 1;
select * from held;
select pg_advisory_unlock_all();
with recursive walk as (
    select id, pg_try_advisory_lock(id) ok from (select min(id) id from jobs) first
    union all
    select id, pg_try_advisory_lock(id) from (select (select min(id) from jobs where id > walk.id) id from walk) next where id is not null
) select id from walk where ok limit 2;
select * from held;
select pg_advisory_unlock_all();
with x as (select nextval('s') n from jobs) (select n from x limit 2) union all (select n from x limit 3) union all (select n from x limit 1);
select drawn();
with x as (select nextval('s') n from jobs) select exists (select from x), (select n from x offset 4 limit 1);
select drawn();
with x as (select nextval('s') n from jobs) select 1 where false and exists (select from x);
select drawn();
with recursive r (n) as materialized (select 1 union all select n + 1 from r) select n from r limit 3;
with x as materialized (select 1 / (5 - id) from jobs) select * from x limit 4;
-- One that reads an outer row runs again for the next, even if that has the same values.
select (with x as (select nextval('s') + a n) select n from x) from (values (0), (0)) t (a);
select n from (values (0), (0)) t (a), lateral (with x as (select nextval('s') + a n) select n from x) l;
select drawn();
-- Its readers overtake each other after it has spilled.
set work_mem = '64kB';
with x as (select nextval('s') n, repeat('x', 200) pad from generate_series(1, 4000))
select count(*), sum(n), sum((select max(n) from (select n from x limit a.n + 70) y)) from x a where n % 100 = 0;
select drawn();
reset work_mem;

-- The operators between a call and a LIMIT do not read ahead.
select distinct on (id) id, n from (select id, nextval('s') n from jobs order by id) x order by id limit 2;
select drawn() < 5;
select id, count(n) from (select id, nextval('s') n from (select id from jobs order by id) j) x group by id order by id limit 0;
select drawn();
select row_number() over (), n from (select nextval('s') n from jobs) x limit 2;
select drawn() < 5;
select generate_series(1, 3), n from (select nextval('s') n from jobs) x limit 4;
select drawn();
select n from (select nextval('s') n from jobs) x where n % 3 = 0 limit 2;
select drawn();
select n from (select nextval('s') n from jobs) x, lateral generate_series(1, 2 + 0 * n) limit 3;
select drawn();
select n, nextval('s') from (select nextval('s') n from jobs where id < 4) x;
select drawn();
select currval('s') from jobs where id < 4 and nextval('s') > 0;
select drawn();
select current_setting('my.id') from jobs where id < 4 and set_config('my.id', id::text, true) <> '';

-- A SQL function in a select list runs as far as it is read. One in FROM, or in PL/pgSQL, runs to its end.
create function draws(n int) returns setof bigint language sql strict as $$ select nextval('s') from generate_series(1, n) $$;
create function pairs() returns table (n bigint, zone text) language sql security definer set timezone = 'Asia/Tokyo'
    as $$ select nextval('s'); select nextval('s'), current_setting('timezone') from generate_series(1, 3) $$;
create function draws_all() returns setof bigint language plpgsql as 'begin return query select draws(5); end';
select draws(100) limit 2;
select drawn();
select * from draws(100) limit 2;
select drawn();
select draws_all() limit 2;
select drawn();
select g, draws(g), draws(2), draws(null) from generate_series(0, 3) g;
select drawn();
select pairs(), current_setting('timezone');
select drawn();

-- A function in a write sees the rows that the statement has written so far.
create table spend (id int primary key, amount int);
create function total() returns bigint language plpgsql as 'begin return (select coalesce(sum(amount), 0) from spend); end';
insert into spend select g, 10 from generate_series(1, 10) g where total() < 30;
select total();
insert into spend select g, total() from generate_series(4, 6) g returning amount, total();
update spend set amount = amount + 100 where total() < 400;
select * from spend order by id;
truncate spend;
insert into spend select g, 100 from generate_series(1, 6) g;
delete from spend where total() > 300;
select * from spend order by id;
truncate spend;
merge into spend using (select g, total() t from generate_series(1, 4) g) x on id = g when not matched then insert values (g, t + 1);
select * from spend order by id;
truncate spend;
with x as (select g, total() t from generate_series(1, 4) g) insert into spend select g, t + 1 from x returning *;
create table drawn_twice (a bigint, b bigint default nextval('s'));
insert into drawn_twice select nextval('s') from generate_series(1, 3) returning *;
select drawn();
create function add_total() returns trigger language plpgsql as 'begin new.amount := new.amount + total(); return new; end';
create trigger add_total before insert on spend for each row execute function add_total();
truncate spend;
insert into spend select g, total() + 1 from generate_series(1, 4) g returning *;

-- A cursor runs when it is fetched from, and no further than that.
create table t (a int);
create function n() returns bigint language sql as 'select count(*) from t';
begin;
declare plain cursor for select n() from generate_series(1, 3);
declare scrolls scroll cursor for select n() from generate_series(1, 3);
declare kept cursor with hold for select n() from generate_series(1, 3);
declare kept_forward no scroll cursor with hold for select n() from generate_series(1, 3);
insert into t values (1);
fetch plain;
fetch scrolls;
fetch kept;
fetch kept_forward;
insert into t values (2);
fetch all plain;
fetch last scrolls;
commit;
insert into t values (3);
fetch all kept;
fetch all kept_forward;
close all;
begin;
declare c cursor for select nextval('s') from jobs;
select drawn();
move 3 c;
fetch 2 c;
select drawn();
declare fails cursor for select 1 / (id - 1) from jobs;
fetch fails;
rollback;
begin;
insert into t values (4);
declare fails cursor with hold for select 1 / (id - 1) from jobs;
commit;
select count(*) from t;
select count(*) from pg_cursors;
begin;
declare one cursor for select * from jobs where id = 1 for update;
declare many cursor for select * from jobs where id between 2 and 5 order by id for update;
update jobs set state = 'done' where id in (1, 2);
fetch all one;
fetch many;
update jobs set state = 'done' where id = 4;
fetch all many;
rollback;
-- It still reads the snapshot of its declaration.
begin;
declare c cursor for select * from t order by a;
delete from t;
savepoint p;
fetch c;
rollback to p;
fetch all c;
rollback;

-- PL/pgSQL's cursors read one row at a time, and so do its loops unless they are inside a transaction.
create procedure loop_until(last int) language plpgsql as $$
declare r record;
begin
    for r in select id, nextval('s') from jobs loop exit when r.id = last; end loop;
end $$;
call loop_until(3);
select drawn();
begin;
call loop_until(3);
select drawn();
call loop_until(11);
select drawn();
do $$
declare c cursor for select id, nextval('s') from jobs; r record;
begin
    open c;
    raise notice '%', drawn();
    fetch c into r;
    fetch c into r;
    perform set_config('my.fetched', drawn()::text, true);
    close c;
    for j in c loop exit when j.id = 3; end loop;
end $$;
select current_setting('my.fetched'), drawn();
commit;
