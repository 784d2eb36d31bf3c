"""After `down` and `up`, a sequence skips the values that the writer had logged ahead. PostgreSQL does so only after a crash."""
from rig import *

with Cluster(replicas=0) as cluster:
    cluster.session().must("create sequence s maxvalue 30; select nextval('s')")
    assert cluster.call("down").returncode == 0
    started = cluster.call("up", "--detach")
    assert started.returncode == 0, started.stderr
    answer = cluster.session()("select nextval('s')")
verdict(answer != [(2,)], f"{answer}, where PostgreSQL gives 2")
