"""docs/promises.md: restarting a node costs only time.

The certificate that `certs` makes by default ends after 365 days, and nothing renews it. A node whose clock is a day past that does not start.
In the control its clock is a day short.
"""
import os
import subprocess

from operator_rig import Fleet
from rig import args, until, verdict

with Fleet(databases=1) as fleet:
    clock = f"{fleet.dir}/bad_clock.so"
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", clock, f"{os.environ['CHECKOUT']}/scripts/bad_clock.c", "-ldl"], check=True)
    fleet.stop("db-1")
    fleet.spawn("db-1", [args.binary, "node", "db-1", "--config", fleet.file], LD_PRELOAD=clock, CLOCK_SHIFT=str((364 if args.control else 366) * 86400))
    until(lambda: not fleet.running("db-1") or fleet.status().get("writable"), 30)
    verdict(not fleet.status().get("writable"), fleet.log("db-1").splitlines()[-1])
