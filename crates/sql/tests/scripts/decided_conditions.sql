-- A constant that decides an AND or an OR spares the calls before it.
create table due (id int primary key, amount int);
insert into due values (1, 10), (2, 10), (3, 30);
create table paid (id int primary key);
insert into paid values (1), (2);
create table calls (id int);
create function pay(int) returns int language plpgsql as $$ begin insert into calls values ($1); return $1; end $$;
create function made() returns text language sql as $$
  with gone as (delete from calls returning id) select coalesce(string_agg(id::text, ' ' order by id), 'none') from gone $$;

select pay(1) > 0 or true, pay(2) > 0 and false;
select made();
select pay(1) > 0 or false, pay(2) > 0 and true, pay(3) > 0 and null;
select made();
select id from due where pay(id) > 0 or true order by id;
select made();
