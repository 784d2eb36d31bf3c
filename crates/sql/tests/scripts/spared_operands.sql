-- An operand that may write is not computed once the answer is known without it.
create table due (id int primary key, amount int);
insert into due values (1, 10), (2, 10), (3, 30);
create table paid (id int primary key);
insert into paid values (1), (2);
create table calls (id int);
create function pay(int) returns int language plpgsql as $$ begin insert into calls values ($1); return $1; end $$;
create function made() returns text language sql as $$
  with gone as (delete from calls returning id) select coalesce(string_agg(id::text, ' ' order by id), 'none') from gone $$;

select (pay(1), pay(2)) is null, (pay(null), pay(3), pay(4)) is null;
select made();
select (pay(5), pay(null), pay(6)) is not null, (pay(7), pay(8)) is not null;
select made();
select (pay(null), row(null, null)) is null, (pay(1), row(null, null)) is not null;
select made();
select id from due where pay(id) in (select id from paid where id > 9);
select made();
select pay(1) not in (select id from paid where id > 9), (select pay(2)) > any (select id from paid where id > 9);
select made();
select pay(1) in (select null::int), pay(2) in (select id from paid);
select made();
