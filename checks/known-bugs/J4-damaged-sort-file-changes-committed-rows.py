"""A temporary file "that cannot be used fails its statement with 58030" (docs/sql-limits.md),
and "a fault costs time, never a right answer" (docs/promises.md, P6).

One bit flips in a sort's temporary file on the writer's disk while ALTER TABLE ... ADD PRIMARY KEY runs. The statement succeeds,
and a row that was committed before now has another value, on all six copies. `verify` finds nothing.
The control writes the same byte back unchanged. An error that leaves the rows as they were is fine.
"""
import contextlib
import os
import threading

from rig import Cluster, args, verdict

ROWS = "select md5(g::text) as id, 'pay 1000 cents' as note from generate_series(1, 1000000) g"


def damage(pid: int, done: threading.Event, hits: list[int]) -> None:
    while not done.is_set():
        for number in os.listdir(f"/proc/{pid}/fd"):
            path = f"/proc/{pid}/fd/{number}"
            with contextlib.suppress(OSError):
                if os.readlink(path).endswith("(deleted)") and os.stat(path).st_size > 60_000:
                    with open(path, "r+b", buffering=0) as file:
                        if (at := file.read(60_000).find(b"pay 1000", 30_000)) > 0:
                            os.pwrite(file.fileno(), b"1" if args.control else b"9", at + 4)
                            return hits.append(at)


with Cluster(groups=2) as cluster:
    sql = cluster.session()
    sql.must(f"create table t as {ROWS}")
    done = threading.Event()
    hits: list[int] = []
    disk = threading.Thread(target=damage, args=(cluster.nodes("writer")[0]["pid"], done, hits), daemon=True)
    disk.start()
    answer = sql("alter table t add primary key (id)")
    done.set()
    disk.join()
    assert hits, "no temporary file was met"
    changed = sql.must("select * from t where note <> 'pay 1000 cents'")
    count = sql.must("select count(*) from t")[0][0]
    verified = cluster.call("verify").stdout.strip()[:60]
    verdict(bool(changed) or count != 1_000_000, f"ALTER TABLE: {answer}; {count} rows; changed: {changed}; verify: {verified}")
