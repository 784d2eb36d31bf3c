-- A write in WITH writes a row when one is asked of it, and the rest after the main statement.
create table a (id int primary key, n int default 0);
create table b (id int primary key, n bigint);
create sequence s;
create function rows_in_a() returns bigint language sql as 'select count(*) from a';
with w as (insert into a select generate_series(1, 3) returning id) select id, rows_in_a() from w;
with w as (insert into a values (4), (5), (6) returning id) select id, rows_in_a() from w limit 1;
with w as (delete from a where id > 3 returning id) select rows_in_a() from (select from w limit 0) x right join (select) y on true;
select rows_in_a();
with w as (update a set n = nextval('s') returning *) insert into b select n, nextval('s') from w returning *;
with w as (insert into a values (1), (7), (2), (8) on conflict do nothing returning id) select id, rows_in_a() from w;
with w as (delete from a where id > 3 returning id) select id, rows_in_a() from w union all select id, rows_in_a() from w;

-- The main statement can meet a key that the write has yet to remove.
with w as (delete from a returning id) insert into a select id + 1 from w;
with w as (delete from a returning id) insert into a select id - 1 from w returning id;

-- Of two writes to one row, the first counts, even if it runs for a subquery of the second.
with w as (update a set n = 1 where id = 1 returning n) update a set n = (select n + 10 from w) where id = 1;
with w as (update a set n = 2 where id = 1 returning n) update a set n = 20 where id = 1 and exists (select from w);
with w as (update a set n = 3 where id = 1 returning n) delete from a where id = 1 and exists (select from w);
with w as (delete from a where id = 0 returning id) update a set n = n + 1 + (select id from w) where id < 2;
with w as (update a set n = 5 where id = 2 returning n) update a set n = case when n < 0 then (select n from w) else 50 end where id = 2;
with w as (update a set n = n + 100 where id = 1 returning n) insert into a values (1) on conflict (id) do update set n = (select -n from w);
select * from a order by id;

-- Triggers fire in the order of the rows written, whichever write they are of.
truncate a, b;
create table log (n serial, entry text);
create function note() returns trigger language plpgsql as $$
begin insert into log (entry) values (concat_ws(' ', tg_when, tg_table_name, new.id)); return new; end $$;
create function fired() returns text language sql as $$
    with gone as (delete from log returning *) select string_agg(entry, ', ' order by n) from gone $$;
do $$
declare name text; moment text; level text;
begin
    foreach name in array '{a,b}'::text[] loop foreach moment in array '{before,after}'::text[] loop foreach level in array '{row,statement}'::text[] loop
        execute format('create trigger %s_%s %1$s insert on %3$s for each %2$s execute function note()', moment, level, name);
    end loop; end loop; end loop;
end $$;
alter table b add foreign key (id) references a;
with w as (insert into a values (1), (2) returning id) insert into b select id from w;
select fired();
with w as (insert into a values (3), (4) returning id) insert into b select id from w limit 1;
select fired();
with v as (insert into a values (5), (6) returning id), w as (insert into b select id from v) select;
select fired();
with w as (insert into a values (7) returning id) insert into b values (7) returning (select id from w);
select fired();
with w as (insert into a values (8) returning id) insert into b select id + 1 from w;
select count(*) from a;

-- More rows than a batch or the memory holds.
set work_mem = '64kB';
create table large (id int primary key, pad text);
with w as (insert into large select g, repeat('x', 100) from generate_series(1, 5000) g returning *)
select (select count(*) from (select from w limit 2000) x), (select sum(id) from w);
with w as (delete from large returning id) select id from w limit 1;
select count(*) from large;
