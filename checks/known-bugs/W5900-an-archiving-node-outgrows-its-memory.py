"""docs/operate/backup.md: a node that archives "needs 0.6 GB more memory" than the others.

Under steady updates of a table of 10 MB, it grows by much more than that. The control has no archive. It takes up to 600 s.
"""
import random
import tempfile
import time
from pathlib import Path

from rig import Cluster, Json, args, verdict

PROMISED_MB, SECONDS, ROWS = 600, 450, 10_000


def resident_mb(node: Json) -> int:
    return int(Path(f"/proc/{node['pid']}/statm").read_text().split()[1]) * 4096 // 10**6


with tempfile.TemporaryDirectory() as folder:
    archive = {} if args.control else dict(archive=f"file://{folder}", archive_retention="1m")
    with Cluster(storage_nodes=9, replicas=0, groups=400, journal_mb=16, storage_cache_mb=16, threads=2, **archive) as cluster:
        sql, nodes, start = cluster.session(), cluster.members("storage"), time.monotonic()
        sql.must("CREATE EXTENSION pgcrypto; CREATE TABLE t (id int PRIMARY KEY, body bytea)")
        sql.must(f"INSERT INTO t SELECT g, gen_random_bytes(1000) FROM generate_series(1, {ROWS}) g")
        for tick in range(SECONDS * 10):
            time.sleep(max(0, start + tick / 10 - time.monotonic()))
            sql.must("UPDATE t SET body = gen_random_bytes(1000) WHERE id = ANY(%s)", [random.sample(range(1, ROWS + 1), 110)])
            sizes = sorted(map(resident_mb, nodes))
            if tick % 300 == 0:
                print(tick // 10, sizes, flush=True)
        # Two nodes archive, so the third largest is the largest of the others.
        more = sizes[-1] - sizes[-3]
verdict(more > PROMISED_MB, f"after {time.monotonic() - start:.0f} s the storage nodes had {sizes} MB")
