"""Promised: duplicate keys are refused and each index equals its table (promise 27), and "Commits go on throughout" a rolling upgrade, in which release
0.3.0 may stay a while and be the writer again (docs/operate/upgrade.md, docs/internals/formats.md).

Happens: every machine has tzdata 2025b, so the cluster of 0.3.0 is consistent. One database node is upgraded, and a failover makes it the writer. It at once
rebuilds an index under its built-in rules. The node of 0.3.0 goes on using that index under the machine's rules: as a replica it misses the row, and after a
second failover it stores the very same bonus again. When the upgrade has ended, the index cannot be rebuilt, and the table refuses inserts.

Control: the upgraded node does not lead until the other is upgraded too. LEDGERLINE_0_3_0 names the old program.
"""
import os
import time

from assumptions_rig import folder, install_tzdata
from operator_upgrade_rig import MixedFleet
from rig import args, until, verdict

DAY = "(at AT TIME ZONE 'America/Vancouver')::date"
BONUS = "INSERT INTO bonuses (rider, at) VALUES ({}, '2027-01-10 07:30+00')"

with folder() as work:
    os.environ.update(install_tzdata(work / "zones", "2025b"))
    with MixedFleet(os.environ["LEDGERLINE_0_3_0"]) as fleet:
        sql = fleet.session()
        sql.must(f"CREATE TABLE bonuses (id serial PRIMARY KEY, rider int, at timestamptz); CREATE UNIQUE INDEX ON bonuses (rider, ({DAY}))")
        sql.must(BONUS.format(7))
        fleet.upgrade_storage()
        old = fleet.writer()
        [new] = [name for name in fleet.names("db") if name != old]
        fleet.restart(new, args.binary)
        assert fleet.healthy_within(60), fleet.problems()

        def fail_over(dying: str, to: str) -> None:
            if not args.control:
                fleet.stop(dying)
                assert until(lambda: fleet.writer() == to, 30), fleet.problems()
                fleet.start(dying)
                assert fleet.healthy_within(60), fleet.problems()

        fail_over(old, new)
        fleet.session().must(BONUS.format(8))
        time.sleep(1)
        [(found,)] = fleet.session(old).must(f"SELECT count(*) FROM bonuses WHERE rider = 7 AND {DAY} = (SELECT {DAY} FROM bonuses WHERE id = 1)")
        fail_over(new, old)
        again = fleet.session()(BONUS.format(7))
        fleet.restart(old, args.binary)
        assert fleet.healthy_within(60), fleet.problems()
        later = fleet.session()(BONUS.format(9))
        verdict((found, again, later) != (1, "23505", "ok"), f"the old node finds {found} of 1 rows; the same bonus again gets {again}; "
                f"after the upgrade a new rider's gets {later}, and `status` says {fleet.status()['health']}")
