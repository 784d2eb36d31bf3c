"""docs/design.md, R22: recovery "asks every node, and believes that there is no archive only if all say so".

The folders are put back, and the metadata is rebuilt from them. Four machines that lack the archive's mount start first, and two that have it
follow. Those are counted for the cut but not asked, so the volume opens without an archived commit. In the control they start first. Needs root.
"""

from collections.abc import Sequence

from operator_rig import Fleet
from rig import args, until, verdict

bare: list[str] = []


class Machines(Fleet):
    def spawn(self, name: str, command: Sequence[str], **env: str) -> None:
        hide = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs tmpfs "$0" && exec "$@"', f"{self.dir}/archive"]
        super().spawn(name, [*(hide if name in bare else []), *command], **env)


with Machines(databases=1, groups=2, archive="file://$DIR/archive") as fleet:
    stores = fleet.names("storage")
    fleet.session().must("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
    fleet.shut_down()
    fleet.save("copy", *stores)
    fleet.start_all()
    assert fleet.writable(60)
    sql = fleet.session()
    sql.must("INSERT INTO t VALUES (2)")
    assert fleet.archived(sql)
    bare += stores[:4]
    for _ in range(3):  # the leader's next look at the registrations can come in time
        fleet.stop(*fleet.children)
        fleet.put_back("copy", *stores)
        fleet.reboot(*fleet.names())
        fleet.wipe("etcd")
        fleet.start("etcd")
        assert fleet.rebuild().returncode == 0
        fleet.start("db-1", *(stores[2:] if args.control else bare))
        assert not fleet.writable(5)
        fleet.start(*stores)
        assert until(lambda: (status := fleet.status()).get("writable") or "overrule-archive" in str(status), 60), fleet.problems()
        if fleet.status()["writable"]:
            verdict(True, f"the volume opened unasked, with {fleet.session()('TABLE t')} of 2 archived rows")
    verdict(False, "the volume stays closed")
