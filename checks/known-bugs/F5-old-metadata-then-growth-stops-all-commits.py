"""With an old copy of the metadata store, a volume that outgrows its groups stops every commit, with no error.

Promised (checks/PROMISES.md, 57): old metadata "is refused, and stops no commit". docs/sql-differences.md: once the volume is out of
headroom, INSERT gets 53000, so that other commits can go on.
What happens: the insert is ordered and waits without end, and so does a DELETE of one row behind it.
The control leaves the store down in place of putting the old copy back: the insert gets 53000, and the DELETE commits.
"""
import shutil
import threading
import time
from collections.abc import Callable

from rig import Cluster, args, verdict


def within(seconds: float, work: Callable[[], object]) -> object:
    answer = []
    thread = threading.Thread(target=lambda: answer.append(work()), daemon=True)
    thread.start()
    thread.join(seconds)
    return answer[0] if answer else "no answer"


with Cluster(groups=2, group_mb=4) as cluster:
    def stop_store() -> str:
        store = cluster.nodes("meta")[0]
        cluster.signal(store)
        time.sleep(0.5)
        return store["data_dir"]

    folder, copy = stop_store(), f"{cluster.dir}/old-meta"
    shutil.copytree(folder, copy)
    cluster.call("start", "meta")
    time.sleep(2)
    assert cluster.call("switchover").returncode == 0
    loader, other = cluster.session(), cluster.session()
    loader.must("CREATE TABLE wide (id bigserial PRIMARY KEY, x text); CREATE TABLE small (id int PRIMARY KEY); INSERT INTO small VALUES (1)")
    stop_store()
    if not args.control:
        shutil.rmtree(folder)
        shutil.copytree(copy, folder)
        cluster.call("start", "meta")
    time.sleep(7)
    for count in range(200):  # noqa: B007 (the verdict names it)
        inserted = within(15, lambda: loader("INSERT INTO wide (x) SELECT repeat(md5(i::text), 8) FROM generate_series(1, 2000) i"))
        if inserted != "ok":
            break
    deleted = within(10, lambda: other("DELETE FROM small"))
verdict("no answer" in (inserted, deleted), f"insert {count + 1}: {inserted}; then a DELETE of one row: {deleted}")
