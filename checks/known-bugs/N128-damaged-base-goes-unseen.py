"""docs/promises.md: the archive "shows its gaps". `status --json` has `open_gap`, "true while that LSN cannot be restored".

Bytes of a base backup are overwritten in the store. Every restore now fails, while `status` stays healthy and no alert's metric moves.
The control leaves the base alone.
"""
import glob
import os
import time

from backups_rig import Scratch, until
from rig import args, verdict

with Scratch() as scratch:
    live, new = scratch.site("live"), scratch.site("new")
    live.create(groups=2)
    live.session().must("CREATE TABLE t AS SELECT g AS id, md5(g::text) AS pad FROM generate_series(1, 50000) g")
    for _ in range(12):  # so that storage folds the early log, and the archive must begin with a base
        live.session().must("UPDATE t SET pad = md5(random()::text) || md5(random()::text) || md5(random()::text)")
        time.sleep(1)
    live.down()
    assert live.up(f"--archive={scratch.url}").returncode == 0
    sql = live.session()
    sql.must("INSERT INTO t VALUES (0, '')")
    assert live.archived(sql, 60)
    bases = until(lambda: [path for path in glob.glob(f"{scratch.archive}/**/*-ba-*", recursive=True) if os.path.isfile(path)], 20)
    assert bases, "no base was written"
    if not args.control:
        with open(base := max(bases, key=os.path.getsize), "r+b") as file:
            file.seek(os.path.getsize(base) // 3)
            file.write(b"\xa5" * 64)
    for i in range(45):
        sql.must(f"INSERT INTO t VALUES ({-1 - i}, '')")
        time.sleep(1)
    status = live.status()
    restored = new.restore(scratch.url, timeout=40)
    unseen = status["health"] == "healthy" and not status["archive"]["open_gap"]
    verdict(restored.returncode != 0 and unseen, f"status: {status['health']}, {status['archive']}; restore: {restored.returncode} {restored.said[-200:]}")
