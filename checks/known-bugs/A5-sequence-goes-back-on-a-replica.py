"""The brief: replicas "never move backwards in a session". docs/sql.md: "A connection never moves backwards, across a failover too".

One session on a replica reads a sequence's last_value, the writer is switched over to a third node, and the same session then
reads a lower value. Nobody called setval. The control has no switchover.
"""
import time

from rig import Cluster, args, verdict

with Cluster(replicas=2, threads=2) as c:
    stays, successor = c.nodes("replica")
    c.session().must("CREATE SEQUENCE invoices; SELECT max(nextval('invoices')) FROM generate_series(1, 3000)")
    reader = c.session(stays)
    before = reader.must("SELECT last_value FROM invoices")[0][0]
    assert args.control or c.call("switchover", "--to", successor["name"]).returncode == 0
    time.sleep(2)
    after = reader.must("SELECT last_value FROM invoices")[0][0]
    verdict(after < before, f"one session read last_value {before}, and then {after}")
