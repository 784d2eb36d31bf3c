"""Promised (docs/operations.md, "Disks and machines"): "The rules here protect the volume when disks or machines are copied all the same",
with four steps to run a copy beside the original. docs/replication.md: a subscription applies each of the source's transactions exactly once.

Happens: the copy runs the original's subscription, and moves its slot. The source's commits go to the copy alone, and the original's
subscription then stops for good. There is no archive here. The control does not start the copy.
"""
import glob
import os
import time

from backups_rig import Scratch, Site, until
from rig import Postgres, args, verdict

with Postgres(wal_level="logical") as source, Scratch() as scratch:
    live, copy, there = scratch.site("live").create(), scratch.site("copy"), source.session()
    def rows(site: Site) -> int:
        return site.session().must("SELECT count(*) FROM payments")[0][0]
    there.must("CREATE TABLE payments (id int PRIMARY KEY); INSERT INTO payments VALUES (1); CREATE PUBLICATION every FOR ALL TABLES")
    live.session().must("CREATE TABLE payments (id int PRIMARY KEY)")
    live.session().must(f"CREATE SUBSCRIPTION feed CONNECTION '{source.dsn}' PUBLICATION every")
    assert until(lambda: rows(live) == 1, 20)
    time.sleep(2)
    live.down()
    live.copy_to(copy.dir)
    for secret in glob.glob(f"{copy.dir}/secrets/ca.*") + glob.glob(f"{copy.dir}/secrets/node.*"):
        os.remove(secret)
    there.must("INSERT INTO payments SELECT generate_series(2, 100)")
    end = there.must("SELECT pg_current_wal_lsn()::text")[0][0]
    if not args.control:
        copy.up(timeout=20)
        until(lambda: there.must(f"SELECT confirmed_flush_lsn >= '{end}' FROM pg_replication_slots WHERE slot_name = 'feed'")[0][0], 15)
        copy.down()
    assert live.up().returncode == 0
    until(lambda: rows(live) == 100, 15)
    verdict(rows(live) != 100, f"the original has {rows(live)} of the source's 100 rows; {live.session()('SELECT last_error FROM pg_stat_subscription_stats')}")
