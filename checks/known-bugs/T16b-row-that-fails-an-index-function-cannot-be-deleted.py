"""Listed in docs/sql.md: after a concurrent build has failed in a user's function, the row at fault cannot be deleted until
the index is dropped. PostgreSQL allows it. A refusal, not a wrong answer."""
from rig import *

with Cluster(replicas=0) as cluster:
    sql = cluster.session()
    sql.must("create table t (v text); insert into t values ('x')")
    sql.must("create function f(v text) returns int immutable language plpgsql as 'begin return v::int; end'")
    assert sql("create index concurrently on t (f(v))") == "22P02"
    answer = sql("delete from t")
verdict(answer != "ok", f"DELETE gave {answer}")
