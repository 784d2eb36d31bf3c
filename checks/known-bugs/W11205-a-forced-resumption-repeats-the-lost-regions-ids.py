"""docs/operate/regions.md: after a promotion that can lose commits, each sequence skips, "so none repeats a value of the kept history,
nor one of the lost commits unless they drew more than that. Transaction ids skip as many." `promote --force` on a stopped region
whose successor is gone says "its sequences have skipped ahead".

Instead both regions skip the same 10,000,000 from the same place. So if the successor was promoted after a disaster, the resumed
region hands out the very ids of the successor's lost commits, and `pg_xact_status` calls a lost transaction `committed`.

The control makes the first move a planned one.
"""
import signal
import time

from region_rig import Region, Regions
from rig import Option, args, verdict

PAY = "INSERT INTO payments DEFAULT VALUES RETURNING id, pg_current_xact_id()::text"


def pay(region: Region) -> Option:
    session = region.session()
    return [session.must(PAY)[0] for _ in range(20)]


with Regions() as (west, east):
    west.create().session().must("CREATE TABLE payments (id bigserial PRIMARY KEY)")
    pay(west)
    east.follow(west)
    time.sleep(2)
    if args.control:
        east.run("promote", "--planned")
    else:
        west.send(signal.SIGKILL)
        east.run("promote")
        west.up()
    assert west.becomes("stopped")
    lost = pay(east)
    east.send(signal.SIGKILL)

    west.run("promote", "--force")
    fresh = pay(west)
    repeated = sorted({id for id, _ in lost} & {id for id, _ in fresh})
    outcome = west.session()("SELECT pg_xact_status(%s::xid8)", [lost[0][1]])
    verdict(repeated or outcome == [("committed",)],
            f"{len(repeated)} of 20 new ids are those of lost payments {repeated[:2]}; the first lost one is {outcome}")
