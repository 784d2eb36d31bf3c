-- An aggregate's input that may write is computed once for each row, however many grouping sets there are.
create table due (id int primary key, amount int);
insert into due values (1, 10), (2, 10), (3, 30);
create table paid (id int primary key);
insert into paid values (1), (2);
create table calls (id int);
create function pay(int) returns int language plpgsql as $$ begin insert into calls values ($1); return $1; end $$;
create function made() returns text language sql as $$
  with gone as (delete from calls returning id) select coalesce(string_agg(id::text, ' ' order by id), 'none') from gone $$;

select amount, sum(pay(id)) from due group by rollup (amount) order by 1;
select made();
select amount, sum(pay(id)) filter (where id > 1), count(*) filter (where pay(id + 10) > 11) from due group by rollup (amount) order by 1;
select made();
select amount, sum(pay(id)) from due where id = 9 group by rollup (amount);
select made();
