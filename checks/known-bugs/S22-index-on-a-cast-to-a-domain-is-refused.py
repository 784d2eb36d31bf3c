"""Promised (docs/types.md): domains work as in PostgreSQL 15.
A unique index gets 42P17 if its expression converts to a domain whose check is not immutable. The control's check is."""
from features_rig import compare
from rig import Answer, Server, args


def index(server: Server) -> Answer:
    s, limit = server.session(), "'2100-01-01'" if args.control else "current_date"
    s.must(f"create domain past as date check (value <= {limit}); create table t(k int, a past)")
    return s("create unique index on t(k, coalesce(a, '2000-01-01'::past))")


compare(index)
