-- A subquery's output that may write is computed for the rows that pass, whether or not it is read.
create table due (id int primary key, amount int);
insert into due values (1, 10), (2, 10), (3, 30);
create table paid (id int primary key);
insert into paid values (1), (2);
create table calls (id int);
create function pay(int) returns int language plpgsql as $$ begin insert into calls values ($1); return $1; end $$;
create function made() returns text language sql as $$
  with gone as (delete from calls returning id) select coalesce(string_agg(id::text, ' ' order by id), 'none') from gone $$;

select * from (select id, (select count(*) from paid where paid.id = due.id) n, pay(id) from due) d where n = 0;
select made();
select note from (select (select pay(1)) receipt, 'done' note) p;
select made();
select count(*) from (select array(select pay(id) from due)) p;
select made();
with p as (select pay(1) id) select count(*) from (select (select id from p)) unread;
select made();
