-- When an inserted query's calls are made, beside the defaults.
create sequence s;
create table t (id int primary key, n int);
insert into t values (1, 7), (2, 7), (3, 8);
create function f() returns int language plpgsql as $$ begin return nextval('s'); end $$;
create function x() returns text language plpgsql as $$ begin return nextval('s'); end $$;
create function newest() returns int stable language plpgsql as $$ begin return lastval(); end $$;
create function calls() returns int language plpgsql as $$
declare made int := currval('s') - 100; begin perform setval('s', 100); return made; end $$;
select setval('s', 100);

-- A plain subquery's stable call goes in the table's order.
create table chain (id int default nextval('s'), previous smallint, label varchar(1));
create view latest as select newest() z;
insert into chain (previous) select * from (select newest()) q returning *; select calls();
insert into chain (previous) select z + 1 from t, (select z + 1 z from latest) q returning *; select calls();
insert into chain (previous) select z from (select newest() + id z from t) q where z > 0 returning *; select calls();
insert into chain (previous) select z from t, lateral (select newest() + t.id z) q returning *; select calls();
insert into chain (previous) select z from (select newest() z limit 1) q returning *; select calls();
insert into chain (previous) select z from (select newest() z from (select from t limit 2) p) q returning *; select calls();
insert into chain (previous) select z from (select newest() z) q limit 1 returning *; select calls();
insert into chain (previous) select z from t left join (select newest() z) q on false returning *; select calls();
with q as (select id, newest() + n z from t) insert into chain (previous) select z + id from q returning *; select calls();
with p as (select id, newest() z from t), q as (select z + id z from p where id > 1) insert into chain (previous) select z from q join t on id = 1 returning *; select calls();
with q as (select newest() + n z from t where id = 1) insert into chain (previous) select z from q returning *, (select z from q); select calls();
with q as materialized (select newest() z) insert into chain (previous) select z from q returning *; select calls();
with q as (select newest() z limit 1) insert into chain (previous) select z from q returning *; select calls();
with w as (insert into chain (previous) select * from (select newest()) q returning *) select * from w; select calls();
insert into chain select f(), newest() from t order by 1 returning *; select calls();

-- A query's value is converted in the table's order, after it has been computed.
insert into chain (previous) select 99999 + f(); select calls();
insert into chain (label, previous) select x(), 99999 + f(); select calls();
insert into chain (previous) values (99999 + f()), (0); select calls();
insert into chain (previous) select f() from t returning *; select calls();

-- A query's value is computed even if it is discarded.
create table u (id int generated always as identity, n int);
insert into u overriding user value select f(), f() from t returning *; select calls();
insert into u overriding user value values (f(), f()) returning *; select calls();
insert into u overriding user value values (0, f()), (0, f()) returning *; select calls();
