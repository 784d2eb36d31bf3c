"""Promised: duplicate keys are refused and each index equals its table, also during a rolling upgrade in which release 0.3.0 is the writer again.

Happens: every machine has tzdata 2025b. A unique index on a local day has no row yet on which those rules differ from the built-in ones, so a new writer
finds it sound, and then takes such a row. The node of 0.3.0 misses that row as a replica, and after a failback stores it again.

Control: the machines have the built-in rules. LEDGERLINE_0_3_0 names the old program.
"""
import os

from assumptions_rig import folder, install_tzdata
from operator_upgrade_rig import MixedFleet
from rig import args, until, verdict

DAY = "(at AT TIME ZONE 'America/Vancouver')::date"
BONUS = "INSERT INTO bonuses (rider, at) VALUES (7, '2027-01-10 07:30+00')"


def fail_over(fleet: MixedFleet, dying: str, to: str) -> None:
    fleet.stop(dying)
    assert until(lambda: fleet.writer() == to, 30), fleet.problems()
    fleet.start(dying)
    assert fleet.healthy_within(60), fleet.problems()


with folder() as work:
    os.environ.update(install_tzdata(work / "zones", "2026f" if args.control else "2025b"))
    with MixedFleet(os.environ["LEDGERLINE_0_3_0"]) as fleet:
        fleet.session().must(f"CREATE TABLE bonuses (id serial PRIMARY KEY, rider int, at timestamptz); CREATE UNIQUE INDEX ON bonuses (rider, ({DAY}))")
        fleet.upgrade_storage()
        old = fleet.writer()
        [new] = [name for name in fleet.names("db") if name != old]
        fleet.restart(new, args.binary)
        assert fleet.healthy_within(60), fleet.problems()

        fail_over(fleet, old, new)
        if (first := fleet.session()(BONUS)) != "ok":
            verdict(False, f"the new writer holds the row up with {first}")
        [(found,)] = fleet.session(old).must(f"SELECT count(*) FROM bonuses WHERE rider = 7 AND {DAY} = (SELECT {DAY} FROM bonuses)")
        fail_over(fleet, new, old)
        again = fleet.session()(BONUS)
        verdict((found, again) != (1, "23505"), f"the old node finds {found} of 1 rows, and the same bonus again gets {again}")
