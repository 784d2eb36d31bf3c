-- W641: if GROUP BY has a set-returning call, the others are expanded before the sort too.
create table t (id int primary key);
insert into t values (1), (2);
select distinct on (id) id, generate_series(1, 1), generate_series(5, 6) * 0 from t group by 1, 2 order by 1;
select id, generate_series(1, 1), generate_series(5, 6) * 0 from t group by 1, 2 order by 1 desc limit 3;
-- Otherwise they come after it.
select distinct on (id) id, generate_series(5, 6) from t group by 1 order by 1;
-- Keys that differ only by COLLATE are different keys.
create table collated as select 'a'::text as a, 'v'::varchar(5) as v, array['x'] as list;
select a collate "C", a from collated group by grouping sets ((a collate "C"), (a)) order by 1, 2;
select a collate "C", a collate "POSIX", grouping(a collate "C"), grouping(a collate "POSIX") from collated group by cube (a collate "C", a collate "POSIX") order by 3, 4;
select upper(a collate "C"), upper(a) from collated group by grouping sets ((upper(a)), (a)) order by 1, 2;
select v collate "C", v, list collate "C", list from collated group by rollup (v, v collate "C", list collate "C", list) order by grouping(v, v collate "C", list collate "C", list);
select a collate "C", count(*), max(a collate "C") from collated group by rollup (a) order by a collate "C";
select a from collated group by grouping sets ((a collate "C"), (a)) having a collate "C" is null;
select (select a collate "C") from collated group by grouping sets ((a collate "C"), (a)) order by 1;
create view collated_sets as select a collate "C" as c, a, v collate "C" as v from collated group by grouping sets ((a collate "C"), (a), (v));
select * from collated_sets order by 1, 2;
select attname, attcollation, atttypmod from pg_attribute where attrelid = 'collated_sets'::regclass order by attnum;
