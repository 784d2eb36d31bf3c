"""A WITH query's column is computed for rows that join nothing, if a condition of the join reads it. PostgreSQL computes it
only for rows whose keys match. An error, not a wrong answer."""
from rig import *

with Cluster(replicas=0) as cluster:
    sql = cluster.session()
    sql.must("create table item (id int primary key, qty int); insert into item select n, n % 100 from generate_series(1, 1000) n")
    sql.must("create table sale (id int primary key, item int); insert into sale select n, 1 + n % 50 from generate_series(1, 1000) n")
    answer = sql("with p as (select id, id / qty as price from item) select count(*) from sale join p on p.id = item and price <= sale.id")
verdict(answer != [(1000,)], f"{answer}, where PostgreSQL counts 1000")
