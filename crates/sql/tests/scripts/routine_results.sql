-- What a routine leaves to its caller: its result, its cursors and its settings.
create table t (a int);
create function selects() returns void language sql as 'select 1';
create function inserts() returns void language sql as 'insert into t values (1)';
create function empty() returns void language sql as '';
create function sleeps() returns void language sql as 'select pg_sleep(0)';
create function sleeps_twice() returns void language sql as 'select pg_sleep(0); select pg_sleep(0)';
create function wraps() returns void language sql as 'select inserts()';
create function interpreted() returns void language plpgsql as 'begin end';
select selects() is null, inserts() is null, empty() is null, sleeps() is null, sleeps_twice() is null, wraps() is null, interpreted() is null;
select count(*) from t;

create type pair as (a int, b int);
create procedure gives_row(inout c pair) language sql as 'select row(1, 2)';
create procedure gives_pair(out c pair) language sql as 'select (3, 4)::pair';
create procedure gives_number(inout n int) language sql as 'select n + 1';
call gives_row(null);
call gives_pair(null);
call gives_number(1);
do $$ declare p pair; begin call gives_row(p); assert p.b = 2; end $$;

-- RETURN QUERY wants the modifiers of the row type, and does not apply them.
create table price (amount numeric(5, 1), name varchar(3));
insert into price values (1.5, 'abc');
create function prices(query text) returns setof price language plpgsql as 'begin return query execute query; end';
select * from prices('select * from price');
select * from prices('select 1.25::numeric(5, 1), name from price union all select * from price');
select * from prices('select coalesce(amount, amount), case when true then name else name end from price');
select * from prices('with p as (update price set amount = 2 returning *) select * from p');
select * from prices('update price set amount = 3 returning *');
select * from prices('select amount, name from price group by 1, 2');
select * from prices('select (p).* from (select price p from price) x');
select * from prices($$select * from prices('table price')$$);
select * from prices('select 1.25, name from price');
select * from prices('select amount + 1, name from price');
select * from prices('select amount, name::varchar(9) from price');
select * from prices('select nullif(amount, 0), greatest(name, name) from price');
select * from prices('select (select amount from price), (array[name])[1] from price');
select * from prices('select null::numeric(5, 1), cast(null as varchar(3))');
select * from prices('select distinct amount, name collate "C" from price order by 1');
select * from prices('values (1::numeric(5, 1), $$a$$::varchar(3))');
select * from prices('select * from price a full join price b using (amount, name)');
select * from prices('select amount, name from price group by rollup (1, 2) order by 1, 2');
select * from prices($$select * from jsonb_populate_record(null::price, '{"amount": 1.25}')$$);
select * from prices($$select (jsonb_populate_record(null::price, '{"amount": 1.25}')).*$$);
select * from prices($$select * from unnest(array['(1.25,a)'::price])$$);
select * from prices('select (row(1.25, name)::price).* from price');
create view price_list as select * from price;
select * from prices('table price_list');
create function from_variables() returns setof price language plpgsql as $$
declare a price.amount%type := 1.25; n varchar(3) := 'v'; p price := row(2.25, 'p'); r record;
begin
    select * into r from price;
    return query select a, n;
    return query select p.amount, p.name;
    return query select p.*;
    return query select r.amount, r.name;
end $$;
select * from from_variables();
-- A field that is known to have a modifier always fits it.
create function unrounded() returns price language plpgsql as $$ begin return '(4.25,r)'::price; end $$;
create function unrounded_sql() returns price language sql as $$ select 5.25, 's' $$;
create function unrounded_row() returns price language sql as $$ select row(5.75, 's')::price $$;
do $$
declare r record; p price;
begin
    truncate price;
    r := row(6.25, 'x'::varchar);
    p := r;
    insert into price values (p.amount, p.name), ((unrounded()).*), ((unrounded_sql()).*), ((unrounded_row()).*);
    p.amount := 7.25;
    insert into price values (p.amount, p.name);
end $$;
select * from price order by 1;
create function loose() returns table (amount numeric(5, 1), name varchar(3)) language plpgsql as $$ begin return query select 1.25, 'abcd'::varchar; end $$;
select * from loose();

-- A cursor that has a name and is left open becomes the session's.
do $$ declare r refcursor := 'c'; begin open r for select 1; end $$;
fetch c;
create function leaves_open(name text) returns int language plpgsql as $$
declare r refcursor := name; n int;
begin open r for select generate_series(1, 4); fetch r into n; return n; end $$;
begin;
select leaves_open('c');
fetch c;
fetch absolute 3 c;
fetch all c;
savepoint s;
select leaves_open('c');
rollback to s;
select leaves_open('undone');
rollback to s;
do $$ begin perform leaves_open('caught'); raise 'no'; exception when raise_exception then end $$;
do $$ declare r refcursor default 'closed'; begin open r for select 1; close r; end $$;
select name from pg_cursors;
commit;
select leaves_open(null), leaves_open(null);
do $$ begin perform leaves_open('c'); commit; perform leaves_open('c'); end $$;
do $$ declare r refcursor := 'c'; s refcursor := 'c'; begin open r for select 1; open s for select 2; end $$;

-- A plain SET outlasts a function that has a SET clause for the same name.
create function runs(statements text) returns void language plpgsql set lock_timeout = '1s' as 'begin execute statements; end';
set lock_timeout = '5s';
begin;
set local lock_timeout = '7s';
select runs('set local lock_timeout = 2000');
show lock_timeout;
select runs('do $$ begin set lock_timeout = 2000; raise $m$no$m$; exception when others then end $$');
show lock_timeout;
select runs('set lock_timeout = 5000');
show lock_timeout;
select runs('set lock_timeout = 3000; set local lock_timeout = 4000');
show lock_timeout;
commit;
show lock_timeout;
begin;
select runs('select runs($$set lock_timeout = 6000$$)');
show lock_timeout;
reset lock_timeout;
set local lock_timeout = '7s';
select runs('reset all');
show lock_timeout;
rollback;
show lock_timeout;
create role guest;
create function as_guest(statements text) returns void language plpgsql set role = guest as 'begin execute statements; end';
begin;
select as_guest('set local role guest');
select current_user = 'guest';
select as_guest('set role guest');
select current_user = 'guest';
commit;
select current_user = 'guest';
reset role;
