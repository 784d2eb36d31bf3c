-- W641: if GROUP BY has a set-returning call, the others are expanded before the sort too.
create table t (id int primary key);
insert into t values (1), (2);
select distinct on (id) id, generate_series(1, 1), generate_series(5, 6) * 0 from t group by 1, 2 order by 1;
select id, generate_series(1, 1), generate_series(5, 6) * 0 from t group by 1, 2 order by 1 desc limit 3;
-- Otherwise they come after it.
select distinct on (id) id, generate_series(5, 6) from t group by 1 order by 1;
