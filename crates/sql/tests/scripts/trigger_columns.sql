-- A BEFORE trigger finds generated columns null in NEW, whatever an earlier trigger put there.
create table log (n serial, entry text);
create function fired() returns text language sql as $$
    with gone as (delete from log returning *) select string_agg(entry, ', ' order by n) from gone $$;
create table g (a int, b int generated always as (a * 2) stored, c int);
create function show_b() returns trigger language plpgsql as $$
begin
    insert into log (entry) values (format('%s %L %L', tg_name, old.b, new.b));
    new.b := 99;
    return new;
end $$;
create trigger first before insert or update on g for each row execute function show_b();
create trigger second before update on g for each row execute function show_b();
create trigger third after update on g for each row execute function show_b();
insert into g values (1) returning *;
update g set a = 5 returning *;
update g set c = 5 returning *;
select fired();

-- Of a statement's several updates of one table, the first decides which BEFORE statement triggers
-- fire, and the last which AFTER ones.
create function note() returns trigger language plpgsql as 'begin insert into log (entry) values (tg_name); return null; end';
create table t (id int primary key, a int, b int, c int, parent int references t on update cascade);
insert into t values (1, 0, 0, 0, null), (2, 0, 0, 0, 1);
create trigger before_a before update of a on t execute function note();
create trigger before_b before update of b on t execute function note();
create trigger after_a after update of a on t execute function note();
create trigger after_b after update of b on t execute function note();
with w as (update t set a = 1 where id = 1) update t set b = 1 where id = 2;
select fired();
with w as (update t set a = 1 where id = 1) update t set c = 1 where id = 2;
select fired();
with w as (update t set c = 1 where id = 1) update t set a = 1 where id = 2;
select fired();
with w as (update t set a = 1 where id = 1 returning id) update t set b = 1 where id > (select id from w);
select fired();
with w as (update t set a = 1 where id = 1 returning id) update t set c = 1 where id > (select id from w);
select fired();
with v as (update t set a = 1 where id = 1), w as (update t set b = 1 where id = 2) select;
select fired();
with v as (update t set a = 1 where id = 1 returning id), w as (update t set b = 1 where id > (select id from v) returning id) select * from w;
select fired();
with v as (update t set a = 1 where id = 1 returning id), w as (update t set b = 1 where id = 2 returning id) select * from w union all select * from v;
select fired();
create trigger before_parent before update of parent on t execute function note();
create trigger after_parent after update of parent on t execute function note();
update t set id = 3, a = 2 where id = 1;
select fired();
update t set id = 1 where id = 3;
select fired();
