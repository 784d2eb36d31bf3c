"""Promised (docs/operate/backup.md): "Once the new archive is in use, `status --wait` passes only when it can be restored."

Happens: a rolling restart changes `archive` to a folder that cannot be written. The wait passes after the restart that brings it into use,
as it judges what the writer said of the old one. The control asks 3 s later. It depends on timing, so it has several tries.
"""

import os
import signal
import tempfile
import time

from operator_rig import Fleet
from rig import args, until, verdict

with tempfile.TemporaryDirectory(prefix="case-") as scratch, Fleet(databases=1, groups=2, archive=(good := f"file://{scratch}/archive")) as fleet:

    def restart(name: str) -> bool:
        fleet.stop(name, how=signal.SIGTERM)
        fleet.start(name)
        time.sleep(3 if args.control else 0)
        return fleet.tool("status", "--wait", 5).returncode == 0

    def set_archive(url: str) -> None:
        fleet.settings["archive"] = url
        fleet.configure()

    os.mkdir(bad := f"{scratch}/bad")
    open(f"{bad}/volumes", "w").close()
    for _ in range(1 if args.control else 4):
        set_archive(f"file://{bad}")
        restarted = []
        for name in fleet.names("storage"):
            restarted.append(name)
            if not restart(name):
                break
            time.sleep(2.3)
            if "archive" in str(fleet.problems()):
                assert until(lambda: bad in str(fleet.problems()), 30), fleet.problems()
                verdict(True, f"the wait passed after {restarted}; with no more restarts: {fleet.problems()[0]['what']}")
        set_archive(good)
        for name in restarted:
            restart(name)
        assert fleet.healthy_within(30)
    verdict(False, "each wait failed once the new archive was in use")
