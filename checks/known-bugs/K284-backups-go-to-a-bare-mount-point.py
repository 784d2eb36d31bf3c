"""Promised: with a directory for an archive "every storage machine must see the same directory", and nodes do not "mistake the bare
mount point for an empty archive" (docs/operate/backup.md, which says to mount it before the cluster is created).

Happens: the share is not yet mounted when the cluster is created. Nothing warns, `status` is healthy and `backups` says that all is
restorable, but the share stays empty, so after the machines are lost there is nothing to restore. A link stands for the mount.

Control: it is mounted first.
"""
import shutil
import time

from known_rig import Sites
from rig import args, verdict

with Sites() as (live, restored):
    if not args.control:
        live.lose_archive()
        live.mount.mkdir()
    client = live.create().session()
    client.must("CREATE TABLE payments (id int PRIMARY KEY); INSERT INTO payments VALUES (1)")
    time.sleep(10)
    status, listed = live.status(), live.tool("backups", "--verify")
    live.kill()
    if not args.control:
        shutil.rmtree(live.mount)
    done = restored.make("restore", live)
    verdict(status["health"] == "healthy" and done.returncode,
            f"status was {status['health']} with {status['problems']}, backups --verify exited with {listed.returncode}, "
            f"and a restore from the share exits with {done.returncode}: {done.stdout.splitlines()[0]}")
