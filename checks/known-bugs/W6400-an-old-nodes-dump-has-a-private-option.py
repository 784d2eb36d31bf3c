"""Promised (checks/PROMISES.md, 24 and 97): `pg_dump` works, and a cluster moves to the next release a node at a time.

Halfway through an upgrade, the new writer detaches a partition whose columns are in another order than its parent's. A replica of 0.2.0 then
dumps the table `WITH (detached_from=…)`, which no server takes. The control's partition has its parent's order.
"""
import os
import subprocess

from rig import Cluster, args, finish, until, verdict

with Cluster(groups=1) as cluster:
    replica = cluster.nodes("replica")[0]
    cluster.signal(replica)
    start = [os.environ["LEDGERLINE_0_2_0"], "start", replica["name"], "--dir", cluster.dir]
    assert until(lambda: subprocess.run(start, capture_output=True).returncode == 0, 30)
    writer = cluster.session()
    writer.must(f"""CREATE TABLE events (day int, note text) PARTITION BY LIST (day);
        CREATE TABLE monday ({"day int, note text" if args.control else "note text, day int"});
        ALTER TABLE events ATTACH PARTITION monday FOR VALUES IN (1); ALTER TABLE events DETACH PARTITION monday""")
    dump = until(lambda: finish(["pg_dump", "--schema-only", "--table=monday", replica["dsn"]], 60).stdout, 60)
    definition = dump[dump.index("CREATE TABLE"):].split(";")[0]
    writer.must("DROP TABLE monday")
    restored = writer(definition)
verdict(restored != "ok", f"{' '.join(definition.split())} gets {restored}")
