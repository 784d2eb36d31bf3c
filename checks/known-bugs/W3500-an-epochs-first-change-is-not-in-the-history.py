"""docs/replication.md: slots outlive a failover, and a consumer may name the position that it has reached.

After a switchover, the new writer's first commit is one row. A consumer reads it, and starts a stream at the position of that row's message.
It is told that this "is not in this volume's history", though nothing was put back, and so it is at each retry.
In the control another commit comes first, so that the row is not in the first batch of its epoch.
"""

import glob
import os

from operator_rig import Fleet
from rig import args, finish, until, verdict

programs = os.environ.get("PGBIN") or max(glob.glob("/usr/lib/postgresql/*/bin"))
with Fleet(groups=4) as fleet:
    sql = fleet.session()
    sql.must("CREATE TABLE t (id int PRIMARY KEY)")
    sql.must("SELECT pg_create_logical_replication_slot('s', 'test_decoding')")
    assert fleet.call("switchover").returncode == 0
    sql = fleet.session()
    if args.control:
        sql.must("INSERT INTO t VALUES (0)")
    for key in 1, 2:
        sql.must(f"INSERT INTO t VALUES ({key})")
    messages = sql.must("SELECT lsn::text, data FROM pg_logical_slot_peek_changes('s', NULL, NULL)")
    start = next(position for position, data in messages if data.endswith("[integer]:1"))
    command = [f"{programs}/pg_recvlogical", "-d", fleet.status()["dsn"], "--slot=s", "--start", "--no-loop", "--file=-"]
    command += [f"--startpos={start}", f"--endpos={messages[-1][0]}"]
    said: list[str] = []

    def goes_on() -> bool:
        said.append(finish(command, 20).said)
        return "[integer]:2" in said[-1]

    went_on = until(goes_on, 5)
    assert went_on or "starting point" in said[-1], said[-1]
    verdict(not went_on, f"try {len(said)} from {start}: {said[-1][-160:]}")
