"""Promised (docs/sql-limits.md): cancels and timeouts take effect within milliseconds. A query of 40 nested subqueries on one
row, which PostgreSQL answers in 10 ms, spins for days. Neither statement_timeout nor pg_terminate_backend ends it, and it keeps its
table's lock, so no DDL on that table succeeds until the node is killed. The control has min() alone, in place of min() + max()."""
import threading

from rig import Answer, Cluster, args, verdict

query = "select x from t"
for _ in range(40):
    query = f"select {'min(x)' if args.control else 'min(x) + max(x)'} x from t where x >= (select x from ({query}) s)"
with Cluster(replicas=0) as cluster:
    admin, s = cluster.session(), cluster.session()
    admin.must("create table t(x int primary key); insert into t values (0); create role reader; grant select on t to reader")
    pid = s.must("set role reader; set statement_timeout = '1s'; select pg_backend_pid()")[0][0]
    answers: list[Answer] = []
    running = threading.Thread(target=lambda: answers.append(s(query)), daemon=True)
    running.start()
    running.join(5)
    admin.must(f"select pg_terminate_backend({pid})")
    running.join(15)
    altered = admin("set lock_timeout = '3s'; alter table t add y int")
    answer = list(answers)
    if not answer:
        cluster.signal(cluster.nodes("writer")[0])
verdict(not answer, f"{answer or 'still running 20 s after its timeout and 15 s after pg_terminate_backend'}; ALTER TABLE: {altered}")
