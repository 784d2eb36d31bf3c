"""docs/promises.md: a replica takes over when the writer dies. The runbook's MetadataUnreachable: "Restore two of etcd's three members".

etcd's machines hang for 30 s, and are reset. All three members come back, and take writes. But each node had dialled again during the hang, and
waits for ever in a TLS handshake, which has no timeout and no keepalive. So no node reaches etcd again, and when the writer dies nobody takes over.
In the control the members hang as long, but are killed with their machines alive, so that their connections are reset.
It runs in a network namespace of its own, and needs etcd and nft.
"""

import signal
import time

from assumptions_rig import MEMBERS, Zones, own_network, until
from rig import args, verdict

own_network()
with Zones(databases=3) as fleet:
    fleet.session().must("CREATE TABLE paid (id int)")
    for name in MEMBERS:
        fleet.children[name].send_signal(signal.SIGSTOP)
    time.sleep(30)
    assert all(map(fleet.running, MEMBERS)), "a paused member has died"
    (fleet.stop if args.control else fleet.power_off)(*MEMBERS)
    fleet.start_etcd()

    def cut_off() -> list[str]:
        return [name for name in fleet.names() if fleet.metrics(name).get("metadata_reachable") == 0]

    until(lambda: not cut_off(), 30)
    stuck = cut_off()
    fleet.stop(fleet.writer())
    taken_over = fleet.writable(30)
    well = [name for name in MEMBERS if "header" in fleet.ask(name, "kv/put", key=b"x", value=b"y")]
    verdict(
        bool(stuck) or not taken_over,
        f"etcd takes writes at {well}; nodes that do not reach it: {stuck}; a replica took over: {bool(taken_over)}; {fleet.problems()}",
    )
