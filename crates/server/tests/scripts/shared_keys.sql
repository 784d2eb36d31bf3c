-- A volatile key that has a string or a subquery is computed once for all that are written like it.
create sequence s;
create table t (id int primary key, n int);
insert into t values (1, 7), (2, 7), (3, 8);
create function f() returns int language plpgsql as $$ begin return nextval('s'); end $$;
create function x() returns text language plpgsql as $$ begin return nextval('s'); end $$;
create function newest() returns int stable language plpgsql as $$ begin return lastval(); end $$;
create function calls() returns int language plpgsql as $$
declare made int := currval('s') - 100; begin perform setval('s', 100); return made; end $$;
select setval('s', 100);

-- Windows.
select rank() over w, count(*) over w from t window w as (order by md5(x())) order by 1; select calls();
select x(), rank() over (order by x()) from t order by id; select calls();
select x() || '!', max(x()) over (order by x()) from t order by id; select calls();
select x()::text, rank() over (order by x()), rank() over (partition by public.x()) from t order by id; select calls();
select rank() over w, rank() over (w rows 1 preceding) from t window w as (order by x() collate "C") order by 1; select calls();
select x() collate "C", rank() over (order by x()) from t order by id; select calls();
select x() collate "C", rank() over (order by x() collate "C") from t order by id; select calls();
select (array[x()])[1], rank() over (order by (array[x()])[1]) from t order by id; select calls();
select rank() over w, count(*) over w from t window w as (order by (select f() + id)) order by 1; select calls();
select rank() over w, count(*) over w from t window w as (order by (select f())); select calls();
select (select f()), rank() over (order by (select f())) from t; select calls();
select (select f() + id), rank() over (order by (select f() + id)) from t order by id; select calls();
select (select f()) + 1, rank() over (order by (select f())) from t; select calls();
select (select f()), (select f()), rank() over (order by (select f())) from t; select calls();
select rank() over (order by (select f())) from t group by (select f()); select calls();
select x(), rank() over (order by x()), count(*) from t group by n order by n; select calls();
create view ranked as select x() a, rank() over (order by x()) r from t;
select * from ranked order by r; select calls();

-- Sorts and groups.
select (select f()) from t order by (select f()); select calls();
select (select f() as f) from t order by (select f()); select calls();
select (select f()) from t order by (select f()), (select f()) desc; select calls();
select (select f()) + 1 from t order by (select f()); select calls();
select (select f()) + id from t order by (select f()) + id; select calls();
select distinct (select f()) from t order by (select f()); select calls();
select distinct on ((select f())) (select f()) from t; select calls();
select distinct on ((select f())) id from t order by (select f()), id; select calls();
select (select f()), count(*) from t group by (select f()); select calls();
select count(*) from t group by (select f()), (select f()) order by (select f()); select calls();
select (select f()), count(*) from t group by rollup ((select f())) order by 1; select calls();
select x() from t order by x()::text; select calls();
