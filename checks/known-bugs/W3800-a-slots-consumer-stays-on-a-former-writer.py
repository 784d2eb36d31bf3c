"""docs/replication.md: slots "outlive a failover". docs/sql.md, Retrying: a former writer gives `57P01` or `25006`, and the client connects again.

A consumer polls its slot by SQL, on a connection that asked for the writer. After a switchover each call gets `0A000`, which no client retries,
and the connection stays open, so a pool keeps it. In the control the poll begins with a write, which gets `25006` and ends the connection.
"""

import time
from collections import Counter

from rig import Cluster, args, verdict

POLL = "DELETE FROM t WHERE id < 0; " * args.control + "SELECT data FROM pg_logical_slot_peek_changes('s', NULL, NULL)"
with Cluster(groups=2) as cluster:
    consumer = cluster.session()
    consumer.must("CREATE TABLE t (id int PRIMARY KEY)")
    consumer.must("SELECT pg_create_logical_replication_slot('s', 'test_decoding')")
    consumer.must(POLL)
    assert cluster.call("switchover").returncode == 0 and cluster.writable_within(30)
    cluster.session().must("INSERT INTO t VALUES (1)")
    errors: Counter[str] = Counter()
    while isinstance(answer := consumer(POLL), str) and errors.total() < 25:
        errors[answer] += 1
        if consumer.link.closed or answer in ("57P01", "25006"):
            consumer = cluster.session()
        time.sleep(0.2)
    verdict(isinstance(answer, str), f"errors {dict(errors)}, and at last {answer}")
