"""docs/operate/regions.md: "A region that is forced to replace another ... skips beyond that one's margin too", so that no sequence
repeats a value of the lost commits "unless they drew more than" 10,000,000.

Production moves from west to east, and back. East is forced, and takes a payment. West is forced in turn, with both archives in reach.
Its ids begin below east's, and it soon hands out the id of east's lost payment.

The control leaves the first of the two moves out: the cluster begins in east.
"""
import time

from known_rig import Sites
from rig import args, until, verdict

TABLE = "CREATE TABLE payments (id bigserial PRIMARY KEY)"
PAY = "INSERT INTO payments DEFAULT VALUES RETURNING id"
with Sites() as (west, east):
    if args.control:
        east.create().session().must(TABLE)
        west.follow(east)
    else:
        west.create().session().must(TABLE)
        east.follow(west)
        east.run("promote", "--planned")
        west.run("rejoin", "--from", east.url)
    time.sleep(15)
    west.run("promote", "--planned")
    time.sleep(3)

    east.run("promote", "--force")
    [(lost,)] = east.session().must(PAY)
    assert until(lambda: west.region().get("role") == "stopped", 30)
    west.run("promote", "--force")
    session = west.session()
    [(first,)] = session.must(PAY)
    latest = first
    if 0 < lost - first < 5_000_000:
        session.must(f"SELECT count(nextval('payments_id_seq')) FROM generate_series(2, {lost - first})")
        [(latest,)] = session.must(PAY)
    verdict(first <= lost, f"east's lost payment has id {lost}; west begins at {first}, and {latest - first} values later pays with id {latest}")
