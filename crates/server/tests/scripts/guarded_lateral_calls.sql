-- The conditions on a table are tested before a lateral function that may write is called for its row.
create table due (id int primary key, amount int);
insert into due values (1, 10), (2, 10), (3, 30);
create table paid (id int primary key);
insert into paid values (1), (2);
create table calls (id int);
create function pay(int) returns int language plpgsql as $$ begin insert into calls values ($1); return $1; end $$;
create function made() returns text language sql as $$
  with gone as (delete from calls returning id) select coalesce(string_agg(id::text, ' ' order by id), 'none') from gone $$;

select * from due, pay(due.id) where not exists (select from paid where paid.id = due.id);
select made();
select * from due, lateral (select pay(due.id)) p where not exists (select from paid where paid.id = due.id);
select made();
select * from due left join pay(due.id) on true where not exists (select from paid where paid.id = due.id);
select made();
select * from due, pay(due.id) where due.id + random() > 3;
select made();
select * from due join pay(due.id) on due.id + random() > 3;
select made();
select * from due, pay(due.id) p where not exists (select from paid where paid.id = p);
select made();
insert into paid select p from due, pay(due.id) p where not exists (select from paid where paid.id = due.id) returning id;
select made();
select count(*) from due, paid, pay(due.id) where due.id + random() > 3;
select made();
