"""Promised (docs/operations.md): "You can go back until the last node runs the new one, and should use no new feature until then."

Happens: the first writer of this release rebuilds the indexes on mended functions, while other nodes still run 0.2.0. Those compute the old
keys. So an old replica's search misses rows, and so does every node after going back, when a unique index also admits a duplicate.
In the control the writer restarts on 0.2.0. It needs $LEDGERLINE_0_2_0.
"""

import os
import signal

from operator_rig import Fleet
from rig import args, until, verdict

OLD = os.environ["LEDGERLINE_0_2_0"]
SEARCH = "SELECT count(*) FROM notes WHERE to_tsvector('russian', body) @@ to_tsquery('russian', 'счёт')"

with Fleet(databases=2, groups=2, binary=OLD) as fleet:

    def restart(name: str, binary: str) -> None:
        fleet.stop(name, how=signal.SIGTERM)
        fleet.start(name, binary=binary)
        assert fleet.healthy(60)

    fleet.session().must("""CREATE TABLE notes (id int PRIMARY KEY, body text); CREATE INDEX ON notes USING gin (to_tsvector('russian', body));
        INSERT INTO notes SELECT n, CASE WHEN n <= 5 THEN 'счёт' ELSE 'other' END FROM generate_series(1, 5000) n; ANALYZE notes;
        CREATE FUNCTION due(day int) RETURNS timestamptz IMMUTABLE LANGUAGE sql AS $$ SELECT make_timestamptz(2020, 1, day, 0, 0, 0, '+0100') $$;
        CREATE TABLE bookings (day int); CREATE UNIQUE INDEX ON bookings (due(day)); INSERT INTO bookings VALUES (1)""")
    upgraded, other = sorted(fleet.names("db"), key=lambda name: name == fleet.writer())
    restart(upgraded, OLD if args.control else args.binary)
    assert fleet.call("switchover", "--to", upgraded).returncode == 0
    assert fleet.healthy(60)
    until(lambda: fleet.session(other)(SEARCH) != [(5,)], 5)
    on_replica = fleet.session(other).must(SEARCH)[0][0]
    restart(upgraded, OLD)
    afterwards, duplicate = fleet.session().must(SEARCH)[0][0], fleet.session()("INSERT INTO bookings VALUES (1)")
verdict(
    (on_replica, afterwards, duplicate) != (5, 5, "23505"),
    f"of 5 rows, the old replica found {on_replica}; after going back the writer found {afterwards}, and a duplicate got {duplicate}",
)
