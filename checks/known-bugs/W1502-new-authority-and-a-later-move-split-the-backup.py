"""Promised (docs/backups.md): only a volume that has lost commits, a torn one, a copy, or one with an emptied bucket begins a new timeline.

Happens: the authority is changed as docs/security.md says, with no restart. Later the metadata is rebuilt under another prefix. The archive
still has the first authority, so the cluster passes for a copy of itself. `restore` then needs `--volume`, and the old timeline never expires.
Nothing is lost. The control keeps the authority.
"""

import os
import shutil
from pathlib import Path

from backups_rig import Scratch, run
from operator_rig import Fleet
from rig import args, until, verdict

with Scratch() as scratch, Fleet(groups=2, archive=scratch.url) as fleet:
    old, new = Path(fleet.dir, "secrets"), Path(fleet.dir, "new")

    def reloads() -> list[int]:
        return [fleet.log(name).count("reloaded certificates") for name in fleet.names()]

    if not args.control:
        run("certs", "--out", new)
        (new / "both").write_text((old / "ca.pem").read_text() + (new / "ca.pem").read_text())
        for step in {"both": "ca.pem"}, {"node.pem": "node.pem", "node.key": "node.key"}, {"ca.pem": "ca.pem"}:
            before = reloads()
            for source, target in step.items():
                shutil.copy(new / source, old / target)
            assert until(lambda: all(a < b for a, b in zip(before, reloads(), strict=True)), 30)  # noqa: B023
    assert fleet.call("switchover").returncode == 0 and fleet.writable(30)
    sql = fleet.session()
    sql.must("CREATE TABLE payments (id int)")
    assert fleet.archived(sql)
    fleet.shut_down()
    fleet.settings["etcd_prefix"] = "/moved/"
    fleet.configure()
    fleet.start("etcd")
    assert fleet.rebuild().returncode == 0
    fleet.start_all()
    assert fleet.writable(60)
    sql = fleet.session()
    sql.must("INSERT INTO payments VALUES (1)")
    assert fleet.archived(sql)
    timelines = os.listdir(f"{scratch.archive}/volumes")
    verdict(len(timelines) > 1, f"the archive has {timelines}")
