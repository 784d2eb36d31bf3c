"""Promised (docs/cli.md): `backups --verify` "exits with 1 if an object is missing or damaged". docs/promises.md: "The archive keeps its
retention ... and shows its gaps". docs/backups.md warns of lifecycle rules by age, and says to run `--verify` on a schedule.

Happens: the oldest object, which is the one that such a rule takes, is deleted. All moments before the group's next base can no longer be restored,
though they are seconds old and the retention is a week. `--verify` says "every object is there, and sound", shows no gap, and exits with 0.
The control deletes nothing.
"""

import glob
import os

from backups_rig import Scratch, run, until
from rig import args, verdict

with Scratch() as scratch:
    live, copy = scratch.site("live").create("--archive", scratch.url, groups=1), scratch.site("copy")
    sql = live.session()
    sql.must("CREATE EXTENSION pgcrypto; CREATE TABLE payments AS SELECT 1 AS id")
    lsn = sql.must("SHOW ledgerline.lsn")[0][0]
    sql.must("CREATE TABLE receipts AS SELECT gen_random_bytes(1000) FROM generate_series(1, 19000)")

    def layers(kind: str) -> list[str]:
        return sorted(glob.glob(f"{scratch.archive}/*/layers/*/*-{kind}-*"))

    for _ in range(4):  # Each restart stands for 160 s of running: the log is merged, and then a base is written.
        live.down(), live.up()
        if until(lambda: layers("ba"), 4):
            break
    assert not live.down().stderr and layers("ba")
    if not args.control:
        os.remove(layers("01")[0])
    verified, restored = run("backups", "--from", scratch.url, "--verify"), copy.restore(scratch.url, "--to-lsn", lsn, read_only=True)
    verdict(
        restored.returncode != 0 and verified.returncode == 0,
        f"--verify exits with {verified.returncode} ({verified.stdout.splitlines()[-1].strip()}); "
        f"a restore to {lsn} with {restored.returncode} {restored.said}",
    )
