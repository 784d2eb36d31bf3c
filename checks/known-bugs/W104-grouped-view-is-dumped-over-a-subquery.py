"""After ADD COLUMN, a view with `c.*` and `GROUP BY c.id` is shown over a subquery. PostgreSQL knows no primary key of a
subquery, so it refuses that view in a dump."""
from rig import *

with Cluster(replicas=0) as cluster:
    sql = cluster.session()
    sql.must("create table c (id int primary key, name text); create view v as select c.*, count(*) from c group by c.id")
    sql.must("alter table c add note text")
    [(shown,)] = sql.must("select pg_get_viewdef('v')")
verdict(shown.upper().count("SELECT") > 1, shown)
