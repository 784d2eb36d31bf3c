"""Promised (docs/backups.md): when `archive` is changed, `status --wait` lets the rolling restart go on.

For a deleted archive the runbook says to set a new URL. `status --wait` then fails after the first node, for the lag of the
old archive, which only more restarts can end.
Control: the old archive is still there.
"""
import os
import signal
import tempfile

from operator_rig import Fleet, Payer
from rig import args, until, verdict

with tempfile.TemporaryDirectory() as folder, Fleet(archive=f"file://{folder}/old") as fleet:
    Payer(fleet)
    assert fleet.archived(fleet.session())
    if not args.control:
        os.rename(f"{folder}/old", f"{folder}/gone")
        assert until(lambda: "lacks this volume" in str(fleet.problems()), 60), fleet.problems()
    fleet.settings["archive"] = f"file://{folder}/new"
    fleet.configure()
    fleet.stop("store-a1", how=signal.SIGTERM)
    fleet.start("store-a1")
    waited = fleet.call("status", "--wait", 30)
    verdict(waited.returncode != 0, waited.said[:300])
