"""Listed in docs/sql.md: the type of a foreign key's parent column cannot be changed while the child has deferred checks (55006).
PostgreSQL allows it. A refusal, not a wrong answer. Found by the schedule generator, and not mended in 75bfca7 either."""
from rig import *

with Cluster(replicas=0) as cluster:
    sql = cluster.session()
    sql.must("create table p (id int primary key); insert into p values (1); create table c (p int references p initially deferred)")
    sql.must("begin; insert into c values (1)")
    answer = sql("alter table p alter id type numeric")
verdict(answer == "55006", f"ALTER TABLE gave {answer}")
