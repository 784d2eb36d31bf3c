"""A view's column is computed before a subquery whose WITH query reads it runs, even if a CASE there keeps it from the row. PostgreSQL
computes it only where it is read. An error, not a wrong answer."""
from rig import *

with Cluster(replicas=0) as cluster:
    sql = cluster.session()
    sql.must("create table line (amount int, qty int); insert into line values (10, 2), (5, 0)")
    sql.must("create view priced as select qty, amount / qty as price from line")
    answer = sql("select sum((with w as (select case when qty > 0 then price end) table w)) from priced")
verdict(answer != [(5,)], f"{answer}, where PostgreSQL gives 5")
