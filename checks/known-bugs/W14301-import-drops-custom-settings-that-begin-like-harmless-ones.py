"""Promised: "Each setting that a new session of the source gets is stored for the new database, unless it cannot change an
answer" (docs/operate/migrate.md, promise 208). Release 0.3.0 carried these.

Happens: the patterns `max_*`, `log_*`, `temp_*`, `maintenance_*`, `effective_*`, `track_*` and so on match an application's own
settings too. `max_fare.cents` in the source's file is neither carried nor named, so the source's check no longer caps a fare.

Control: the setting is named `fare.max_cents`.
"""
import time

from connectors_rig import Move, last, server
from rig import Cluster, args, verdict

NAME = "fare.max_cents" if args.control else "max_fare.cents"
with Cluster(replicas=0) as cluster, server() as postgres:
    (postgres.dir / "postgresql.auto.conf").write_text(f"{NAME} = 5000\n")
    postgres.session().must("SELECT pg_reload_conf()")
    time.sleep(1)
    move = Move(cluster, postgres)
    move.source().must(f"CREATE FUNCTION capped(cents int) RETURNS int LANGUAGE sql AS $$ SELECT least(cents, current_setting('{NAME}', true)::int) $$")
    theirs = move.source().must("SELECT capped(90000)")
    said = move.must() + move.must("--finish")
    ours = move.ledgerline()("SELECT capped(90000)")
    verdict(ours != theirs and NAME not in said, f"the source answers {theirs}, and Ledgerline {ours}: {last(said, 1)}")
