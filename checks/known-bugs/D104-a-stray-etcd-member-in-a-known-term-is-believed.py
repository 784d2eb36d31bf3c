"""docs/design.md: we "use no etcd endpoint that is not one cluster with the others".

One member's folder is copied, and etcd later holds one election. That member is then started from the copy with --force-new-cluster, and so elects
itself into the term in which the nodes already trust it. After the other two have been slow for a moment, the nodes use it and stay with it.
When the writer dies nobody takes over, though the two real members are well.
In the control the copy is made after the election, so the stray member answers in a new term. It needs etcd.
"""

import signal
import time

from assumptions_rig import MEMBERS, Zones, until
from rig import Json, args, verdict

with Zones(databases=3) as fleet:
    stray, *real = MEMBERS

    def header(name: str) -> Json:
        return fleet.ask(name, "kv/range", key=b"x").get("header", {})

    fleet.session().must("CREATE TABLE paid (id int)")
    fleet.save("copy", stray)
    leader = fleet.ask(stray, "maintenance/status")["leader"]
    ids = {header(name)["member_id"]: name for name in MEMBERS}
    fleet.ask(ids[leader], "maintenance/transfer-leadership", targetID=next(it for it in ids if it != leader))
    time.sleep(2)
    if args.control:
        fleet.save("copy", stray)
    assert fleet.call("switchover").returncode == 0 and fleet.healthy(30)
    fleet.session().must("INSERT INTO paid VALUES (1)")
    time.sleep(6)

    fleet.stop(stray, how=signal.SIGTERM)
    fleet.put_back("copy", stray)
    # Its peer port is another, or it would tell the others that they are removed.
    fleet.start_member(stray, "--force-new-cluster", f"--listen-peer-urls=http://127.0.0.1:{args.port + 96}")
    before = until(lambda: header(stray), 20)
    for how in signal.SIGSTOP, signal.SIGCONT:
        for name in real:
            fleet.children[name].send_signal(how)
        time.sleep(6)
    old = [name for name in fleet.names("db") if fleet.metrics(name).get("old_metadata")]
    refusing = [name for name in fleet.names("db") if "is not used" in fleet.log(name)]
    problems = fleet.problems()
    fleet.stop(fleet.writer())
    taken_over = fleet.writable(30)
    writes = int(header(stray)["revision"]) - int(before["revision"])
    well = [name for name in real if "header" in fleet.ask(name, "kv/put", key=b"x", value=b"y")]
    assert well == real, "a real member has stopped"
    verdict(
        bool(old or writes) or not taken_over,
        f"the stray member, in term {before['raft_term']}, took {writes} writes; nodes that refuse it: {refusing}; nodes that report old metadata: {old}; "
        f"a replica took over: {bool(taken_over)}; real members that take writes: {well}; status said {problems}",
    )
