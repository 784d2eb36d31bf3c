"""The runbook's ZoneLost: "If the machines return, even with empty disks, do nothing." docs/promises.md: without a zone, "a replica takes over by itself".

Each zone has an etcd member, set up as in deploy/etcd.env. Zone c returns with empty disks. etcd refuses to start such a member, but `status`
says healthy and no alert's metric moves. Later the writer's zone is lost, and nobody takes over. In the control the member's disk survives.
It passes if a replica takes over, or if `status` does not call the cluster healthy meanwhile.
"""

import time

from operator_rig import Fleet, Payer, until
from rig import args, verdict

URL = {zone: f"http://127.0.0.1:{args.port + 90 + 2 * i}" for i, zone in enumerate("abc")}
PEER = {zone: f"http://127.0.0.1:{args.port + 91 + 2 * i}" for i, zone in enumerate("abc")}


class ThreeMembers(Fleet):
    def start_etcd(self) -> None:
        for zone in [zone for zone in "abc" if not self.running(f"etcd-{zone}")]:
            self.spawn(
                f"etcd-{zone}",
                [
                    "etcd",
                    f"--name={zone}",
                    f"--data-dir={self.data(f'etcd-{zone}')}",
                    f"--listen-client-urls={URL[zone]}",
                    f"--advertise-client-urls={URL[zone]}",
                    f"--listen-peer-urls={PEER[zone]}",
                    f"--initial-advertise-peer-urls={PEER[zone]}",
                    "--initial-cluster=" + ",".join(map("=".join, PEER.items())),
                ],
            )

    def zone(self, zone: str) -> list[str]:
        return [f"etcd-{zone}", *(name for name, node in self.nodes.items() if node["zone"] == zone)]


with ThreeMembers(databases=3, etcd=list(URL.values())) as fleet:
    payer = Payer(fleet)
    fleet.stop(*fleet.zone("c"))
    fleet.wipe("store-c1", "store-c2", *["etcd-c"] * (not args.control))
    time.sleep(3)
    fleet.start_all()
    fleet.healthy(30)
    time.sleep(10)
    status, member = fleet.status(), fleet.running("etcd-c")
    reachable = [fleet.metrics(name)["metadata_reachable"] for name in fleet.names("db")]
    assert fleet.call("switchover", "--to", "db-1").returncode == 0
    fleet.stop(*fleet.zone("a"))
    lost = time.monotonic() + 0.1
    resumed = until(lambda: payer.since(lost), 30)
    verdict(
        not resumed and not status["problems"],
        f"after zone c's return: {status['health']}, problems {status['problems']}, metadata_reachable {reachable}, its etcd member runs: {member}"
        f" (already bootstrapped: {'already been bootstrapped' in fleet.log('etcd-c')}); commits after the loss of zone a: {resumed}",
    )
