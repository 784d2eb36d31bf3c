"""docs/runbook.md, MetadataLost: "Do not restart the writer". "It needs four copies of a group, so bring storage nodes back."

Three storage nodes are down when the store is emptied. They are started on their sound disks, and exit because the store is empty. The writer
leaves it empty until they are back, so commits never resume. In the control two are down.
"""

from operator_rig import Fleet
from rig import args, until, verdict

with Fleet(databases=1, groups=2) as fleet:
    fleet.session().must("CREATE TABLE t (id int PRIMARY KEY)")
    away = ["store-a1", "store-a2", "store-b1"][: 2 if args.control else 3]
    fleet.stop("etcd", *away)
    fleet.wipe("etcd")
    fleet.start("etcd")

    def is_mended() -> bool:
        fleet.start(*away)  # as systemd would
        return fleet.status().get("health") == "healthy"

    if until(is_mended, 25, pause=1):
        verdict(fleet.session()("INSERT INTO t VALUES (1)") != "ok", "the store was put back")
    verdict(True, f"{fleet.problems()[:2]}; {away[0]} says: {fleet.log(away[0]).splitlines()[-1]}")
