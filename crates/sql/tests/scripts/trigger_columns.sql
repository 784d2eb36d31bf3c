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

-- `new` takes any whole row of its table's types.
create type grade as enum ('low', 'high');
create table wholes (id int, gone int, price numeric(5, 2), code char(3), name varchar(9), tags text[], g grade, at timestamp(0));
alter table wholes drop gone;
insert into wholes values (0, 'NaN', 'a', 'first', '{x}', 'low', '2020-01-01');
create table twins as select * from wholes;
create function take_whole() returns trigger language plpgsql as $$
declare held record; twin twins;
begin
  case new.id
    when 1 then new := old;
    when 2 then select * into new from wholes;
    when 3 then new := jsonb_populate_record(new, '{"price": 1.555, "code": "b"}');
    when 4 then new := row(new.id, 2.555::numeric(5, 2), new.code, new.name, array['y'], 'high'::grade, new.at);
    when 5 then select * into held from twins; new := held;
    when 6 then select * into twin from twins; new := twin;
    when 7 then execute 'select ($1).*' into new using new;
    when 8 then new := row(new.id, 1.555, 'c', null, null, 'low', null)::wholes;
    when 9 then for new in select * from twins loop end loop;
    when 10 then select * into new from wholes where false;
    when 11 then old := new; new := row(old.*);
    when 12 then select (json_populate_record(new, '{"name": "json"}')).* into new;
    else new := null;
  end case;
  return new;
end $$;
create trigger take_whole before update on wholes for each row execute function take_whole();
update wholes set id = 1 returning *;
update wholes set id = 2 returning *;
update wholes set id = 3 returning *;
update wholes set id = 4 returning *;
update wholes set id = 5 returning *;
update wholes set id = 6 returning *;
update wholes set id = 7 returning *;
update wholes set id = 8 returning *;
update wholes set id = 9 returning *;
update wholes set id = 10 returning *;
update wholes set id = 11 returning *;
update wholes set id = 12 returning *;
update wholes set id = 13 returning *;
