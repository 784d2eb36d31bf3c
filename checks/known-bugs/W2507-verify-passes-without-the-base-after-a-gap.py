"""Promised (docs/cli.md): `backups --verify` "exits with 1 if an object is missing or damaged". This is what the fix of W1500 left.

Happens: the archive has two gaps, each closed by bases. Those that closed the first are deleted, so the whole window between the gaps is lost,
well within the retention. `--verify` still says that every object is there. The control deletes nothing.
"""

import glob
import os
import shutil
import time

from backups_rig import Scratch
from rig import args, verdict

with Scratch() as scratch:
    live, copy = scratch.site("live").create("--archive", scratch.url, "--snapshot-log-mb=8", groups=2), scratch.site("copy")
    sql = live.session()
    sql.must("CREATE TABLE t (id int PRIMARY KEY, pad text); INSERT INTO t SELECT g, '' FROM generate_series(1, 5000) g")

    def bases() -> set[str]:
        return set(glob.glob(f"{scratch.archive}/*/layers/*/*-ba-*"))

    def make_a_gap() -> set[str]:
        """Returns the bases that closed it."""
        assert live.archived(sql)
        earlier = bases()
        os.rename(scratch.archive, f"{scratch.dir}/away")
        for _ in range(60):
            sql.must("UPDATE t SET pad = repeat(md5(random()::text), 20)")
            time.sleep(0.3)  # Storage folds only log that is some seconds old.
        shutil.rmtree(scratch.archive, ignore_errors=True)
        os.rename(f"{scratch.dir}/away", scratch.archive)
        assert live.archived(sql, 60) and bases() - earlier, "no gap was made and closed"
        return bases() - earlier

    needed = make_a_gap()
    sql.must("INSERT INTO t VALUES (0, '')")
    lsn = sql.must("SHOW ledgerline.lsn")[0][0]
    make_a_gap()
    live.down()
    for path in () if args.control else needed:
        os.remove(path)
    verified, restored = live.call("backups", "--verify"), copy.restore(scratch.url, f"--to-lsn={lsn}", read_only=True)
verdict(restored.returncode and not verified.returncode, f"--verify exits with {verified.returncode}; the restore: {restored.said[:150]}")
