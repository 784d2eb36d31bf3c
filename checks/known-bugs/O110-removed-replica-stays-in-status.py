"""docs/cli.md: `remove` "takes any node out for good".

A replica is removed while a slow client reads a large result from it. It takes a few seconds to stop, and registers again meanwhile.
So after it has been deleted from
the file, the cluster stays degraded, `status --wait` fails, and `dsn` still lists it. In the control the replica is idle.
"""

import time

from operator_rig import Fleet
from rig import args, verdict

with Fleet(databases=3) as fleet:
    if not args.control:
        reader = fleet.session("db-3")
        reader.link.pgconn.send_query(b"COPY (SELECT g, repeat('x', 1000) FROM generate_series(1, 100000) g) TO STDOUT")
    time.sleep(1)
    done = fleet.call("remove", "db-3")
    assert done.returncode == 0, done.said
    fleet.children["db-3"].wait(20)
    del fleet.nodes["db-3"]
    fleet.configure()
    waited = fleet.call("status", "--wait", 20)
    verdict(
        waited.returncode != 0,
        f"{done.said!r}; status --wait 20 exits with {waited.returncode}; {fleet.problems()}; hosts in dsn: {fleet.status()['dsn'].count('127.0.0.1')}",
    )
