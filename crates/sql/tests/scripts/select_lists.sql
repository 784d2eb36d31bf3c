-- Sets are expanded after ORDER BY and DISTINCT ON, unless those need them or there is no ORDER BY.
create table t (a int, b int);
insert into t values (2, 1), (1, 2), (1, 3);
select distinct on (a) a, generate_series(1, 3) from (values (1)) t (a) order by a;
select distinct on (a) a, b, generate_series(1, b) from t order by a, b desc;
select distinct on (a) a, generate_series(2, b) from t order by a desc, b limit 5;
select distinct on (a) a, generate_series(1, 3) g from t order by a, g desc;
select distinct on (a) a, generate_series(1, 1), generate_series(1, 2) from t order by a, 2;
select count(*) from (select distinct on (a) a, generate_series(1, 3) from t) x;
select distinct a, generate_series(1, 2) from t order by a, 2;
select b, generate_series(1, 2) from t order by b desc offset 1 limit 3;
select b, generate_series(1, 2) from t order by b fetch first 1 row with ties;
select a, generate_series(1, count(*)), row_number() over (order by a) from t group by a order by a desc;

-- A grouping set can have a column under one of its names and not under another.
select x as a, x as b from (values (1)) t (x) group by a, rollup (b) order by 2;
select x as a, x as b from (values (1)) t (x) group by grouping sets (1, 2) order by 1, 2;
select x as a, x as b, x + 0, grouping(x) from (values (1)) t (x) group by b, rollup (a) order by 1;
select x as a, x as b from (values (1)) t (x) group by x, rollup (b) order by 2;
select x as a, x as b from (values (1)) t (x) group by rollup (a) order by 1;
select a as p, a as q, count(*) from t group by p, q order by q;

-- GROUPING belongs to the query whose columns it reads.
select (select grouping(x)) from (values (1)) t (x) group by rollup (x) order by 1;
select a, (select (select grouping(a, b) + y) from (values (10)) v (y)) from t group by rollup (a, b) order by 1, 2;
select a from t group by rollup (a) having exists (select where grouping(a) = 1);
select (select grouping(b)) from t group by a;
select a from t where (select grouping(a)) = 0 group by a;
select a from t where grouping(a) = 0 group by a;
select sum((select grouping(a))) from t group by a;
select (select grouping(a, y) from (values (1)) v (y) group by y) from t group by a;
