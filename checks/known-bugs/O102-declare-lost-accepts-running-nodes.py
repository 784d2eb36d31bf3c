"""docs/cli.md: `declare-lost` "refuses a running node, and cannot be undone."

It refuses only a node that answers within 0.8 s. Here a storage node of a local cluster is paused. `status` gives its pid, and says
"running but not answering". The command condemns it all the same, and the node throws its disk away when it wakes. The control pauses nothing.
"""

import signal
import time

from rig import Cluster, args, verdict

with Cluster() as cluster:
    cluster.session().must("CREATE TABLE t AS SELECT generate_series(1, 1000) AS id")
    node = cluster.nodes("storage")[0]
    if not args.control:
        cluster.signal(node, signal.SIGSTOP)
    said = [problem["what"] for problem in cluster.status()["problems"]]
    done = cluster.call("declare-lost", node["name"])
    cluster.signal(node, signal.SIGCONT)
    time.sleep(4)
    erased = "starting as a new, empty node" in cluster.log(node)
    verdict(
        done.returncode == 0, f"status: {said}; declare-lost: {done.returncode} {(done.stdout + done.stderr).strip()!r}; the node gave its disk up: {erased}"
    )
