"""After ADD COLUMN, a view that groups by a primary key is shown over a subquery if it has an alias on a join, or an inner star over
two columns of one name. PostgreSQL knows no primary key of a subquery, so it refuses that view in a dump."""
from rig import *

with Cluster(replicas=0) as cluster:
    sql = cluster.session()
    sql.must("create table c (id int primary key, name text); create table o (id int primary key); create table p (k int)")
    sql.must("create view aliased as select name, count(*) from (c cross join p) as j group by id")
    sql.must("create view starred as select count(*) from (select * from c, o group by c.id, o.id) as k")
    sql.must("alter table c add note text")
    shown = sql.must("select definition from pg_views where schemaname = 'public' and definition ~ 'FROM (public[.])?c[)]'")
verdict(shown != [], shown)
