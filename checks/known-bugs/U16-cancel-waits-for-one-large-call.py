"""docs/sql.md says so, and 75bfca7 mended it by running such calls on another thread: a timeout waits for one pass over
one very large value. PostgreSQL waits too for many such functions. Linear, so at most a few seconds."""
from rig import *

with Cluster(replicas=0) as cluster:
    sql = cluster.session()
    sql.must("create table t (n int); insert into t values (240000000); set statement_timeout = '250ms'")
    started = time.monotonic()
    answer = sql("select quote_literal(repeat('aé', n / 3)) is null from t")
    late = time.monotonic() - started - 0.25
verdict(late > 0.3, f"{answer} came {late:.1f} s after the timeout")
