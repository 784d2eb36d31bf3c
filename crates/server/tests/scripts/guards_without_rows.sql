-- A condition that reads no row is tested once, before a function that may write is called.
create table due (id int primary key, amount int);
insert into due values (1, 10), (2, 10), (3, 30);
create table paid (id int primary key);
insert into paid values (1), (2);
create table calls (id int);
create function pay(int) returns int language plpgsql as $$ begin insert into calls values ($1); return $1; end $$;
create function made() returns text language sql as $$
  with gone as (delete from calls returning id) select coalesce(string_agg(id::text, ' ' order by id), 'none') from gone $$;

with p as (select pay(1) id) insert into paid select id + 10 from p where not exists (select from paid where id = 1);
select made();
with p as (select pay(3) id) insert into paid select id from p where not exists (select from paid where id = 3) returning id;
select made();
with p as (select pay(1)) select * from p where false;
select made();
with p as (select pay(1)) select * from p join due on not exists (select from paid);
select made();
select * from (values (pay(1)), (pay(2))) v where current_user = 'nobody';
select made();
select sum(pay(id)) from due having (select false);
select made();
select * from due where pay(id) > 0 and not exists (select from paid);
select made();
select pay(id) from due where exists (select from paid) order by id desc limit 2;
select made();
update due set amount = 0 where id = 9 and (select pay(9) > 0);
select made();
update due set amount = 0 where id = 1 and (select pay(1) > 0) returning *;
select made();
with p as (select pay(1)) select * from due where id = 9 and exists (select from p);
select made();
select id from due where (select pay(1)) = 1 and null;
select made();
select due.id, p.id from due left join (select a.id from paid a, paid b, pay(b.id) where a.id = b.id) p on p.id = due.id + 9 and 1 / (due.id - 1) > 0 where due.id = 1;
