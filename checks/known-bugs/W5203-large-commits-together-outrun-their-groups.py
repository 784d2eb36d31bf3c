"""A large commit waits for its groups before it is ordered, so that it holds no other up while the store is down (U59).

Several that each fit are all ordered, and a DELETE of one row then waits too. The control commits them one after another.
"""

import threading
import time

from rig import Answer, Cluster, Session, args, until, verdict


def begin(session: Session, sql: str) -> list[Answer]:
    answers: list[Answer] = []
    threading.Thread(target=lambda: answers.append(session(sql)), daemon=True).start()
    return answers


with Cluster(groups=2, group_mb=2, replicas=0, cache_mb=1024, journal_mb=256) as cluster:
    other, loaders = cluster.session(), [cluster.session() for _ in range(4)]
    other.must("CREATE TABLE small AS SELECT 1")
    for at, loader in enumerate(loaders):
        loader.must(f"CREATE TABLE t{at} (id int PRIMARY KEY, x text)")
        loader.must(f"BEGIN; INSERT INTO t{at} SELECT i, repeat(md5(i::text), 30) FROM generate_series(1, 9000) i")
    time.sleep(2)
    cluster.signal(cluster.nodes("meta")[0])
    time.sleep(7)
    commits = []
    for loader in loaders:
        commits.append(begin(loader, "COMMIT"))
        if args.control:
            time.sleep(2)
    until(lambda: all(commits), 10)
    deleted = begin(other, "DELETE FROM small")
    verdict(until(lambda: deleted, 10) != ["ok"], f"the commits' answers: {commits}; the DELETE's: {deleted}")
