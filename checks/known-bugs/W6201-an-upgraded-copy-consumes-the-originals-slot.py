"""Promised (docs/operations.md, "If you must run a copy of the disks"): "Such a copy's subscriptions stop, as a restored volume's do."

Happens: the upgrade is rehearsed on a copy of 0.2.0's disks, with new keys and other addresses. Its subscription runs, and consumes the
slot, so the original never gets that row. In the control the original is upgraded before it is copied. It needs $LEDGERLINE_0_2_0.
"""

import glob
import os
import re
import time
from pathlib import Path

from backups_rig import Scratch
from rig import Postgres, args, until, verdict

with Postgres(wal_level="logical") as postgres, Scratch() as scratch:
    source, original, copy = postgres.session(), scratch.site("original"), scratch.site("copy")
    source.must("CREATE TABLE charges (id int PRIMARY KEY); INSERT INTO charges VALUES (1); CREATE PUBLICATION feed FOR TABLE charges")
    original.binary = args.binary if args.control else os.environ["LEDGERLINE_0_2_0"]
    sql = original.create().session()
    sql.must("CREATE TABLE charges (id int PRIMARY KEY)")
    sql.must(f"CREATE SUBSCRIPTION feed CONNECTION '{postgres.dsn}' PUBLICATION feed")
    assert until(lambda: sql("SELECT srsubstate FROM pg_subscription_rel") == [("r",)], 30)
    original.down()

    original.copy_to(copy.dir)
    for key in glob.glob(f"{copy.dir}/secrets/ca.*") + glob.glob(f"{copy.dir}/secrets/node.*"):
        os.remove(key)
    file = Path(copy.dir, "cluster.toml")
    file.write_text(re.sub(r"(?<=127\.0\.0\.1:)\d+", lambda port: str(int(port[0]) + copy.port - original.port), file.read_text()))
    assert (started := copy.call("up", "--detach")).returncode == 0, started.said
    source.must("INSERT INTO charges VALUES (2)")
    if until(lambda: (2,) in copy.session().must("TABLE charges"), 8):
        time.sleep(3)
    in_copy = copy.session().must("TABLE charges")
    copy.down()

    assert original.up().returncode == 0
    source.must("INSERT INTO charges VALUES (3)")
    until(lambda: (3,) in original.session().must("TABLE charges"), 15)
    in_original = original.session().must("TABLE charges")
    error = original.session().must("SELECT split_part(last_error, chr(10), 1) FROM pg_stat_subscription_stats")[0][0]
verdict(len(in_original) < 3, f"the copy has {in_copy}, and the original {in_original} of 3 rows, with the error {error}")
