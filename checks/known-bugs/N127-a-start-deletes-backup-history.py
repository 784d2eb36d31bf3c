"""The brief: never lose data that cannot be replaced.

A wrong DELETE is noticed, and the cluster is stopped at once. It stays off for longer than `archive_retention`, and the moment before
the DELETE can still be restored. It is started, with no question asked, and that moment is gone. The control has a longer retention.
It takes up to 1100 s, as the first base and the first collection come on fixed timers.
"""
import os
import time

from backups_rig import Scratch, until
from rig import args, verdict

with Scratch() as scratch:
    live, past = scratch.site("live"), scratch.site("past")
    live.create(f"--archive={scratch.url}", f"--archive-retention={'1d' if args.control else '200s'}", groups=1)
    sql = live.session()
    sql.must("CREATE TABLE t AS SELECT generate_series(1, 1000) AS id")
    lsn = sql.must("SHOW ledgerline.lsn")[0][0]
    sql.must("DELETE FROM t")
    # Enough log for a new base.
    sql.must("CREATE TABLE filler AS SELECT g, (SELECT string_agg(md5(g || '-' || h), '') FROM generate_series(1, 30) h) FROM generate_series(1, 45000) g")
    assert live.archived(sql)
    def bases() -> list[str]:
        return [name for _, _, names in os.walk(scratch.archive) for name in names if "-ba-" in name]
    assert until(bases, 300, 1), "no base was written"
    time.sleep(3)

    def rows() -> object:
        done = past.restore(scratch.url, f"--to-lsn={lsn}", read_only=True)
        found = past.session().must("SELECT count(*) FROM t")[0][0] if done.returncode == 0 else done.said
        past.delete()
        return found

    live.down()
    time.sleep(205)
    before = rows()
    assert before == 1000, before
    started = live.up()
    began = time.monotonic()
    if started.returncode:
        verdict(False, f"up refuses: {started.said}")
    sql = live.session()
    until(lambda: sql.must("INSERT INTO t VALUES (0)") and rows() != 1000, 420, 5)
    after = rows()
    verdict(after != 1000, f"rows at {lsn} while stopped: {before}; {time.monotonic() - began:.0f} s after the start: {after}; {len(bases())} bases")
