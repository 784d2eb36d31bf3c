create table t (id int primary key, g text, n int, tags jsonb);
insert into t values (1, 'a', null, '{"a": 1, "b": 2}'), (2, 'a', 3, '{"a": 3}'), (3, 'b', 3, null), (4, 'b', 5, '{"c": 1}'), (5, 'c', null, null);
create aggregate merged(jsonb) (sfunc = jsonb_concat, stype = jsonb, initcond = '{}');
create aggregate product(numeric) (sfunc = numeric_mul, stype = numeric, initcond = 1, combinefunc = numeric_mul, parallel = safe);
create aggregate plus(int) (sfunc = int4pl, stype = int);
select g, merged(tags order by id), merged(tags order by id desc), product(n), plus(n), count(*) from t group by g order by g;
select merged(tags), product(n), plus(n) from t where false;
select plus(distinct n), plus(n) filter (where id > 2), product(id) from t having plus(id) = 15;
select g, plus(id) from t group by rollup (g) order by 1;
select (select plus(t.id)) from t;
select id, (select product(u.id) from t u where u.id <= t.id) from t order by 1;
-- Polymorphic ones.
create function keep(anyelement, anyelement) returns anyelement language sql immutable strict as 'select $1';
create aggregate first(anyelement) (sfunc = keep, stype = anyelement);
create aggregate gather(anycompatible) (sfunc = array_append, stype = anycompatiblearray, initcond = '{}');
create function middle(anycompatiblearray) returns anycompatible language sql as 'select $1[(cardinality($1) + 1) / 2]';
create aggregate median(anycompatible) (sfunc = array_append, stype = anycompatiblearray, finalfunc = middle);
select first(n order by id), first(g order by id desc), first(t order by id), gather(n order by id), median(g order by g) from t;
select g, first(id), gather(id) from (select * from t order by g, id desc) s group by g order by g;
select gather(g) from t where false;
create function add_text(text, anyelement) returns text language sql as $$select concat($1, $2)$$;
create function typed(text, anyelement) returns text language sql as $$select concat($1, pg_typeof($2), $2)$$;
create aggregate described(anyelement) (sfunc = add_text, stype = text, finalfunc = typed, finalfunc_extra);
select described(n order by id) from t;
-- Several arguments, none, and a variadic list.
create type sums as (total numeric, weight numeric);
create function weigh(s sums, v numeric, w numeric) returns sums language plpgsql strict as $$begin s.total := s.total + v * w; s.weight := s.weight + w; return s; end$$;
create function ratio(s sums) returns numeric language sql as 'select round(s.total / s.weight, 2)';
create aggregate weighted(v numeric, w numeric) (sfunc = weigh, stype = sums, finalfunc = ratio, initcond = '(0,0)');
select weighted(n, id) from t;
select weighted(n, id) from t where false;
create function bump(int) returns int language sql as 'select $1 + 1';
create aggregate tally(*) (sfunc = bump, stype = int, initcond = '0');
select tally(*), tally(*) filter (where n > 3) from t;
select tally(*) from t;
select tally(*) over () from t limit 1;
select tally() from t;
create aggregate all_of(variadic int[]) (sfunc = array_cat, stype = int[]);
select all_of(id, n order by n, id) from t;
-- Windows.
select id, plus(n) over (order by id), gather(id) over (order by id rows between 1 preceding and 1 following exclude current row),
  first(n) over (partition by g order by id), product(id) filter (where id <> 2) over (order by g), sum(id) over (order by id) from t order by id;
-- Inputs that spill, and a window of many batches.
set work_mem = '64kB';
select i % 2, plus(i), first(i order by i desc) from generate_series(1, 6000) i group by 1 order by 1;
select sum(s) from (select plus(i) over (order by i) s from generate_series(1, 3000) i) w;
-- Subqueries that differ only in their aggregates, and a user's own `max`.
select (select plus(id) from t), (select first(id order by id) from t);
create aggregate max(int) (sfunc = int4pl, stype = int);
select public.max(id), pg_catalog.max(id) from t;
select public.max(id) from t;
drop aggregate public.max(int);
-- Definitions.
select id from t where plus(n) > 0;
select plus(plus(n)) from t;
create aggregate bad(int) (stype = int);
create aggregate bad(int) (sfunc = int4pl);
create aggregate bad(int) (sfunc = nothing, stype = int);
create aggregate bad(int) (sfunc = int8pl, stype = bigint, initcond = 0);
create aggregate bad(int) (sfunc = int4pl, stype = int, initcond = 'x');
create aggregate bad(int) (sfunc = keep, stype = anyelement);
create aggregate bad(anyelement) (sfunc = int4pl, stype = anyelement);
create aggregate bad(numeric, numeric) (sfunc = weigh, stype = sums);
create aggregate plus(int) (sfunc = int4pl, stype = int);
create or replace function plus(int) returns int language sql as 'select 1';
create view v as select g, first(id order by id), plus(id) from t group by g;
create or replace aggregate plus(int) (sfunc = int4pl, stype = int, initcond = 100);
alter aggregate first(anyelement) rename to earliest;
alter function keep rename to kept;
select * from v order by g;
comment on aggregate tally(*) is 'counts';
\da
select aggfnoid, aggtransfn, aggfinalfn, aggtranstype::regtype, agginitval from pg_aggregate where aggfnoid::oid >= 16384 order by aggfnoid::text;
alter function plus(int) strict;
drop function plus(int);
drop aggregate bump(int);
drop aggregate plus(int);
drop function kept;
drop type sums;
drop aggregate tally(*);
drop function bump;
create role guest;
revoke execute on function weigh, plus(int) from public;
set role guest;
select weighted(1, 2);
select plus(1);
reset role;
alter aggregate weighted(numeric, numeric) owner to guest;
select weighted(1, 2);
