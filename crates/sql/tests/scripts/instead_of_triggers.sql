create table a (id int primary key, name text);
create table b (id int primary key, amount int);
create table log (n serial primary key, line text);
create view ab as select id, name, amount, id as again from a join b using (id);
create function write_ab() returns trigger language plpgsql as $$
begin
  if new.name = 'skip' then return null; end if;
  delete from a where id = old.id;
  delete from b where id = old.id;
  if tg_op = 'DELETE' then old.name := 'ignored'; return old; end if;
  new.name := upper(new.name);
  insert into a values (new.id, new.name);
  insert into b values (new.id, new.amount);
  return new;
end$$;
create function note() returns trigger language plpgsql as $$
begin
  insert into log (line) values (concat_ws(' ', tg_name, tg_when, tg_level, tg_op, tg_table_name, old, new));
  return coalesce(new, old);
end$$;
insert into ab values (1, 'x', 1);
create trigger w instead of insert or update or delete on ab for each row execute function write_ab();
create trigger x instead of insert or update or delete on ab for each row execute function note();
create trigger s1 before insert or update of name on ab execute function note();
create trigger s2 after delete on ab for each statement when (true) execute function note();
alter view ab alter amount set default 5;
insert into ab values (1, 'x', 1), (2, 'skip', 2), (3, 'z', default) returning *;
\echo :ROW_COUNT
insert into ab select id + 10, name, amount from ab order by id;
insert into ab values (4, 'c') on conflict do nothing;
insert into ab values (4, 'c') on conflict (id) do nothing;
update ab set amount = amount + 1, again = 0 where id = 1 returning *;
update ab set name = 'skip';
\echo :ROW_COUNT
update ab v set name = s.name from (values (3, 'three')) s(id, name) where s.id = v.id returning v.name, s.name;
with gone as (delete from ab where id in (select max(id) from a) returning *) select * from gone;
delete from ab where false;
-- A simple view over one that has triggers.
create view rich as select id, name, amount from ab where amount > 1 and name <> 'NO' with check option;
insert into rich values (5, 'five') returning *;
insert into rich values (6, 'no', 6);
update rich set amount = 0 where id = 5;
delete from rich where id in (11, 5) returning *;
select line from log order by n;
select * from ab order by id;
-- Events without a trigger go to the table, and fire none of the view's statement triggers.
truncate log;
create view plain as select * from a;
create trigger i instead of delete on plain for each row execute function note();
create trigger s before update or delete on plain execute function note();
update plain set name = 'direct' where id = 1;
delete from plain where id = 1;
create view totals as select name, count(*) from a group by name;
create trigger i instead of update on totals for each row execute function note();
update totals set count = count + 1 where name = 'direct';
select line from log order by n;
-- Computed columns are returned as the trigger leaves them.
create view computed as select id, id as b, 5 as c, id + 1 as d from a;
create trigger i instead of update on computed for each row execute function note();
update computed set b = 7, d = 100 where id = 1 returning id, b, c, case when id > 0 then d end, coalesce(null, d), (select d);
-- Definitions.
create trigger bad instead of insert on a for each row execute function note();
create trigger bad before insert on ab for each row execute function note();
create trigger bad before truncate on ab execute function note();
create trigger bad instead of insert on ab execute function note();
create trigger bad instead of insert on ab for each row when (true) execute function note();
create trigger bad instead of update of id on ab for each row execute function note();
create or replace view ab as select id, name, amount, id as again, 1 as one from a join b using (id);
alter trigger x on ab rename to first;
comment on trigger first on ab is 'logs';
drop trigger s1 on ab;
\d ab
select tgname, tgtype, obj_description(oid, 'pg_trigger') from pg_trigger where tgrelid = 'ab'::regclass order by 1;
select table_name, is_updatable, is_trigger_updatable, is_trigger_deletable, is_trigger_insertable_into from information_schema.views where table_schema = 'public' order by 1;
drop function note;
drop function note cascade;
insert into ab values (7, 'seven') returning *;
create role guest;
grant update on ab to guest;
set role guest;
update ab set name = 'skip';
update ab set name = 'skip' where id = 1;
update ab set name = 'mine';
delete from ab;
