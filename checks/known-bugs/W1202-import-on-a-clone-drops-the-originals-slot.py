"""Promised (docs/backups.md): a restored volume "cannot disturb the old cluster", and (docs/replication.md) its subscriptions stop.
A cluster is cloned during an import, and goes on. `import` is run on the clone. It fails, and says to use `--abort`, but has by then
enabled the subscription unasked, and so claimed the original's slot. `--abort` on the clone then drops that slot and its
publication at the original's next switchover, and the original's import stops for good.
The control leaves out the failed `import`: `--abort` is then refused, as the slot is the original's."""

import os
import subprocess

from backups_rig import Scratch
from rig import args, verdict
from streams_rig import last_error, outcome, run_import, source, start_import, until

with Scratch() as scratch, source() as postgres:
    there, url = postgres.session(), f"file://{scratch.archive}"
    os.makedirs(scratch.archive, exist_ok=True)
    original, clone = scratch.site("original"), scratch.site("clone")
    original.create(f"--archive={url}", replicas=1)
    there.must("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
    assert run_import(original, postgres)[0] == 0
    assert original.archived(original.session()) and clone.restore(url).returncode == 0
    there.must("INSERT INTO t VALUES (2)")
    assert until(lambda: original.session()("SELECT count(*) FROM t") == [(2,)])

    if not args.control:
        print("import on the clone:", run_import(clone, postgres))
    abort: subprocess.Popen[str] = start_import(clone, postgres, "--abort")
    until(lambda: abort.poll() is not None or there.must("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'ReplicationSlotDrop'"))
    assert original.call("switchover").returncode == 0
    code, _ = outcome(abort, 20)

    there.must("INSERT INTO t VALUES (3)")
    here = original.session()
    follows = until(lambda: here("SELECT count(*) FROM t") == [(3,)], 15)
    slots, error = len(there.must("SELECT 1 FROM pg_replication_slots")), last_error(here)
verdict(not follows, f"--abort on the clone exits with {code}; the source has {slots} slots; the original follows: {follows} ({error})")
