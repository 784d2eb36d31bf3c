"""Promised (docs/operations.md): any database node serves the console, "A new address needs nothing", and moving or removing
a storage node restarts nothing else. Three storage nodes get new addresses in the file, one at a time, and a replica is removed
by the documented steps. `status` is healthy and commits go on, but the console shows all four as down, and the cluster as
unavailable, until its own node restarts. In the control the nodes restart at their old addresses, and the replica stays."""

import json
import signal
import urllib.request
from pathlib import Path
from typing import Any

from operator_rig import Fleet, until
from rig import args, verdict


def console(fleet: Fleet) -> dict[str, Any]:
    token = Path(fleet.dir, "secrets/console-token").read_text().strip()
    request = urllib.request.Request(f"http://127.0.0.1:{fleet.nodes['db-1']['port'] + 1}/api/status", headers={"Authorization": f"Bearer {token}"})
    return dict(json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=10)))


with Fleet(databases=3) as fleet:
    for name in "store-a1", "store-a2", "store-b1":
        fleet.stop(name, how=signal.SIGTERM)
        if not args.control:
            fleet.nodes[name]["port"] = next(fleet.ports)
        fleet.configure()
        fleet.start(name)
        assert fleet.healthy(60), fleet.problems()
    if not args.control:
        assert fleet.call("remove", "db-3").returncode == 0
        del fleet.nodes["db-3"]
        fleet.configure()
    assert fleet.healthy(60), fleet.problems()
    fleet.session().must("CREATE TABLE t (id int)")
    agrees = until(lambda: console(fleet)["health"] == "healthy", 20, 1)
    shown = console(fleet)
verdict(not agrees, f"status is healthy; the console says {shown['health']}, with {[node['name'] for node in shown['nodes'] if not node['up']]} down")
