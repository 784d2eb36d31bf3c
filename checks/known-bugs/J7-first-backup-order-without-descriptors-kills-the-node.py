"""A fault costs only time, and a crash is a breach of that (docs/promises.md, P6). Elsewhere a storage node that cannot open a file
refuses writes, and carries on.

A storage node that has not archived yet is out of file descriptors for a few seconds, just when the archiving node dies and
the duty passes to it. It panics, and its process ends. The control leaves the limit alone.
"""
import glob
import resource
import shutil
import tempfile
import time

from rig import Cluster, Json, args, verdict
from storage_rig import within

folder = tempfile.mkdtemp(prefix="archive-")
try:
    with Cluster(groups=1, archive=f"file://{folder}") as cluster:
        sql = cluster.session()
        sql.must("create table t (id int)")

        def commit_for(seconds: int) -> None:
            for _ in range(seconds * 5):
                sql("insert into t values (1)")
                time.sleep(0.2)

        def archives(node: Json) -> bool:
            return any(open(it).read() == "objects\n" for it in glob.glob(f"/proc/{node['pid']}/task/*/comm"))

        commit_for(3)
        nodes = cluster.nodes("storage")
        first = next(filter(archives, nodes), nodes[0])
        others = [node for node in nodes if node is not first]
        limit = resource.prlimit(first["pid"], resource.RLIMIT_NOFILE)
        for node in [] if args.control else others:
            resource.prlimit(node["pid"], resource.RLIMIT_NOFILE, (3, limit[1]))
        cluster.signal(first)
        sql.must("insert into t values (2)")

        def panics() -> dict[str, str]:
            return {node["name"]: log[log.index("panicked") :][:230] for node in others if "panicked" in (log := cluster.log(node))}

        within(15, panics)
        time.sleep(1)
        dead = [node["name"] for node in cluster.nodes("storage") if not node["pid"] and node["name"] != first["name"]]
        verdict(bool(dead), f"killed {first['name']}; also dead: {dead}; {list(panics().values())[:1]}")
finally:
    shutil.rmtree(folder, ignore_errors=True)
