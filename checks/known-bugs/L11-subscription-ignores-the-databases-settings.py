"""Promised: ALTER DATABASE ... SET works as in PostgreSQL (docs/sql.md), and `import` copies the settings and moves in what
--check has passed (docs/replication.md).

Happens: a subscription's workers ignore the database's settings, and run in UTC. The database here is set to New York's time.
A column that only the subscriber has, with DEFAULT localtimestamp, is stored hours off, where PostgreSQL's subscriber has it
right. And a row that passes CHECK (at::date = day) for every client is refused, so the subscription, or an import, stops for good.

Control: the database's time zone is UTC.
"""

from functools import partial

from rig import Cluster, args, verdict
from streams_rig import is_copied, last_error, source, until

zone = "UTC" if args.control else "America/New_York"
with Cluster() as cluster, source() as postgres, source(port=args.port + 98) as reference:
    for server, name in (cluster, "ledgerline"), (postgres, "postgres"), (reference, "postgres"):
        server.session().must(f"ALTER DATABASE {name} SET timezone = '{zone}'")
        server.session().must("CREATE TABLE rides (id int PRIMARY KEY, at timestamptz, day date, CHECK (at::date = day))")
    here, there, other = cluster.session(), postgres.session(), reference.session()
    there.must("CREATE PUBLICATION p FOR TABLE rides; INSERT INTO rides VALUES (1, '2026-01-01 12:00', '2026-01-01')")
    for name, side in ("ours", here), ("theirs", other):
        side.must("ALTER TABLE rides ADD arrived timestamp DEFAULT localtimestamp")
        side.must(f"CREATE SUBSCRIPTION {name} CONNECTION '{postgres.dsn}' PUBLICATION p")
        assert until(partial(is_copied, side))
    there.must("INSERT INTO rides VALUES (2, '2026-01-01 22:00', '2026-01-01')")
    state = "SELECT count(*), round(extract(epoch FROM max(arrived) - localtimestamp) / 3600)::int FROM rides"
    until(lambda: here(state)[0][0] == other(state)[0][0] == 2, 8)
    verdict(
        here(state) != other(state),
        f"rows, and hours by which the default is off: PostgreSQL {other(state)}, Ledgerline {here(state)}; last_error {str(last_error(here))[:90]}",
    )
