"""Promised (docs/operations.md, "Disks and machines"): "The rules here protect the volume when disks or machines are copied all the same",
with four steps to run a copy beside the original. docs/promises.md: "A replica takes over by itself".

Happens: the four steps leave the copy with the original's cluster id and `archive`. It writes its own history to the original's archive,
so the archive vetoes the original's next failover, and a restore of the original's backup gives the copy's rows.
The control also takes `archive` out of the copy's file.
"""
import glob
import os
import re
import signal
import time

from backups_rig import Scratch, until
from rig import args, verdict

with Scratch() as scratch:
    live, copy, restored = scratch.site("live").create("--archive", scratch.url, replicas=1), scratch.site("copy"), scratch.site("restored")
    live.session().must("CREATE TABLE payments (id int PRIMARY KEY, made_on text); INSERT INTO payments VALUES (1, 'both')")
    live.down()
    live.copy_to(copy.dir)
    for secret in glob.glob(f"{copy.dir}/secrets/ca.*") + glob.glob(f"{copy.dir}/secrets/node.*"):
        os.remove(secret)
    if args.control:
        text = open(f"{copy.dir}/cluster.toml").read()
        open(f"{copy.dir}/cluster.toml", "w").write(re.sub(r"(?m)^archive.*\n", "", text))
    assert live.up().returncode == 0
    sql = live.session()
    sql.must("INSERT INTO payments VALUES (2, 'original')")
    assert live.archived(sql)
    # The copy is older than the archive, so `status` prints the command that opens it.
    if copy.up(timeout=6).returncode != 0 and (position := until(lambda: re.search(r"overrule-archive ([^\s`]+)", copy.call("status", "--json").stdout), 15)):
        copy.call("overrule-archive", position[1]), copy.up(timeout=20)
    if copy.status()["writable"]:
        copy.session().must("INSERT INTO payments VALUES (3, 'copy')")
    copy.down()

    sql.must("INSERT INTO payments VALUES (4, 'original')")
    assert live.archived(sql)
    os.kill(live.nodes("writer")[0]["pid"], signal.SIGKILL)
    time.sleep(1)
    writable = until(lambda: live.status()["writable"], 25)
    problems = [it for it in live.status()["problems"] if "archive" in str(it)]
    verdict(not writable, f"the original {'took commits again' if writable else 'has no writer 25 s'} after its writer was killed: {problems}")
