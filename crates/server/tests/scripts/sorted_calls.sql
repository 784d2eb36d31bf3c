-- Which calls are made before a sort or beside a set, and how often.
create sequence s;
create table t (id int primary key, n int);
insert into t values (1, 7), (2, 7), (3, 8);
create function f() returns int language plpgsql as $$ begin return nextval('s'); end $$;
create function x() returns text language plpgsql as $$ begin return nextval('s'); end $$;
create function newest() returns int stable language plpgsql as $$ begin return lastval(); end $$;
create function calls() returns int language plpgsql as $$
declare made int := currval('s') - 100; begin perform setval('s', 100); return made; end $$;
select setval('s', 100);

-- An output reads a volatile key that it is written with.
select f(), f() from t order by 1; select calls();
select f(), f() from t order by 2, 1; select calls();
select f() + 1, x() from t order by f() desc; select calls();
select f() + 1, f() * 2 from t order by f(), f() + 1; select calls();
select x(), upper(x() collate "C") from t order by 1; select calls();
select f(), f() from t order by 1 limit 1 offset 1; select calls();
select f(), f() from t order by id; select calls();
select distinct f(), f() from t order by 1; select calls();
select distinct on (1) f(), f() from t; select calls();
select distinct on (1) f(), f() from t order by 1; select calls();
select distinct on (id) id, f() from t; select calls();
select count(a) from (select distinct on (n) n, f() a from t) q; select calls();
select distinct on (n) n, f() from t order by n; select calls();
select (select f() + id), (select f() + id) from t order by 1; select calls();

-- A stable output is computed with the keys, unless there is a limit.
select newest(), f(), newest() from t order by 2 desc; select calls();
select f(), newest() from t order by 1 limit 2; select calls();
select f(), newest() from t order by 1 offset 1; select calls();
select f(), (select newest()) from t order by 1; select calls();
select f(), newest(), currval('s') from t order by 1; select calls();
select f(), (select newest()), rank() over (order by (select newest())) from t order by 2, 1; select calls();

-- Locked rows.
select (select newest()), n + 1 from t order by 1, 2, f() for update; select calls();
select f() from t order by 1 desc for update; select calls();
select n + f(), x() from t order by 1 limit 3 for share; select calls();
select f(), f() + 1 from t order by 1 for key share; select calls();
select f() + 1 from t order by f() for no key update skip locked; select calls();
select id from t order by f() desc limit 1 for update; select calls();
select * from (select id, f() r from t order by 2 for update) q where r > 101; select calls();
select * from (select id, f() r from t order by 2) q for update; select calls();
select a.id, f() from t a join t b using (id) where id = 2 order by 2 for update of b; select calls();

-- Sets.
select f(), generate_series(1, generate_series(1, 2)) + 1; select calls();
select f(), generate_series(1, 2) from t order by 2, id; select calls();
select f(), f(), generate_series(1, 2) from t order by 1; select calls();
select f(), generate_series(1, 2) + 1 from t order by 2, 1; select calls();
select generate_series(1, 2) + f() from t order by 1 desc; select calls();

-- A subquery runs once if only an unread output has an outer column.
select (select f() from (select t.id) u limit 1) from t; select calls();
select (select f() from (select t.id limit 1) u) from t; select calls();
select (select f() from (select t.id, 1 k order by 2) u) from t; select calls();
select (select f() from (select t.id order by 1) u) from t; select calls();
select (select f() + count(*) from (select t.id) u) from t; select calls();
select (select f() + max(u.id) from (select t.id) u) from t; select calls();
select (select f() + rank() over () from (select t.id) u) from t; select calls();
select (select f() + rank() over (order by u.id) from (select t.id) u) from t; select calls();
select (select f() from (values (t.id)) u) from t; select calls();
select (select f() + a from (values (t.id, 1)) u (a, b)) from t; select calls();
select (select f() from (values (t.id), (0)) u limit 1) from t; select calls();
select (with u as (select t.id, 1 k) select f() + u.id from u) from t; select calls();
select (with u as materialized (select t.id) select f() from u) from t; select calls();
select (select f() from (select t.id union all select 0) u limit 1) from t; select calls();
select (select f() from (select t.id union select 0) u limit 1) from t; select calls();
select (select f() + g from (select t.id, generate_series(1, 1) g) u) from t; select calls();
select (select f() from (select t.id) u limit t.id) from t; select calls();

-- A plain subquery's null spares a call.
select z + f() from (select null::int z) q; select calls();
select z + f() from t, (select * from (select null::int z) p) q; select calls();
select z + f() from (select null::int z limit 1) q; select calls();
select z + f() from t left join (select null::int z) q on true; select calls();
