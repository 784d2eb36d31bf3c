"""A snapshot holds back more than `snapshot_log_mb` if its replica skips the log, and each writer is a process that has just started."""
from rig import *

with Cluster(replicas=2, snapshot_log_mb=32, journal_mb=16, cache_mb=4) as cluster:
    cluster.session().must("create table t as select g id, ''::bytea v from generate_series(1, 2000) g")
    cluster.session().must("create table cold as select g id, md5(g::text) from generate_series(1, 300000) g")
    time.sleep(2)
    reader = cluster.nodes("replica")[0]
    snapshot = cluster.session(reader)
    snapshot.must("begin isolation level repeatable read; select from t limit 1")
    noise = " || ".join(f"sha512((random() + {part})::text::bytea)" for part in range(16))
    for turn in range(3):
        writer, other = cluster.nodes("writer")[0], next(node for node in cluster.nodes("replica") if node["name"] != reader["name"])
        sql = cluster.session(writer)
        cluster.signal(reader, signal.SIGSTOP)
        for _ in range(11):
            sql.must(f"update t set v = {noise}")
        for node in other, writer:
            cluster.signal(node)
            time.sleep(0.2)
        assert cluster.call("start", other["name"]).returncode == 0 and cluster.writable_within(30)
        cluster.signal(reader, signal.SIGCONT)
        assert cluster.call("start", writer["name"]).returncode == 0
        time.sleep(4)
    answer = snapshot("select (select sum(length(v)) from t), count(*) from cold")
    assert answer != "57P03", "the replica has not caught up"
verdict(isinstance(answer, list), f"after 66 MB of log, under a limit of 32 MB, the snapshot answers {answer}")
