"""docs/backups.md: to turn the archive on, "restart the storage nodes one at a time". docs/operations.md: with `status --wait` after each.

On nine storage nodes the first restarted node holds only some groups. The cluster is degraded until others have been restarted too, so the
wait never ends, and the archive's lag, which pages, keeps rising. The control restarts the node without the new line.
"""
import signal
import time

from operator_rig import Fleet, Payer
from rig import args, verdict

with Fleet(stores=9, groups=12) as fleet:
    Payer(fleet)
    if not args.control:
        fleet.settings["archive"] = f"file://{fleet.dir}/archive"
    fleet.configure()
    fleet.stop("store-a1", how=signal.SIGTERM)
    fleet.start("store-a1")
    time.sleep(10)  # as a real node may take to catch up, or a person to type
    waited = fleet.call("status", "--wait", 60)
    lag = fleet.metrics(fleet.writer())["archive_lag_milliseconds"]
    verdict(waited.returncode != 0, f"status --wait 60 exits with {waited.returncode}; archive_lag_milliseconds {lag:.0f}; {fleet.problems()}")
