"""docs/runbook.md, MetadataUnreachable: "The volume can grow by ledgerline_headroom_bytes, and then statements that grow it fail".

With the store down, a load gets 53000 though it fits in the pages that a TRUNCATE freed. The control leaves the store up.
"""

import time

from rig import Cluster, args, verdict

LOAD = "INSERT INTO wide SELECT i, repeat(md5(i::text), 30) FROM generate_series(1, {}) i"

with Cluster(groups=2, group_mb=2, replicas=0, cache_mb=1024, journal_mb=256) as cluster:
    session = cluster.session()
    for statement in "CREATE TABLE wide (id int PRIMARY KEY, x text)", LOAD.format(30000), "TRUNCATE wide":
        session.must(statement)
    time.sleep(4)
    if not args.control:
        cluster.signal(cluster.nodes("meta")[0])
    time.sleep(7)
    answer = session(LOAD.format(28000))
verdict(answer != "ok", f"a smaller load into the emptied table: {answer}")
