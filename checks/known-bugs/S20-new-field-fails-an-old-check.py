"""Promised (docs/types.md): composite types work as in PostgreSQL 15, but for what is listed.
ALTER TYPE ... ADD ATTRIBUTE fails with 23514 if a column of the type has CHECK (p IS NOT NULL). The control has no check."""
from features_rig import compare
from rig import Answer, Server, args


def add(server: Server) -> Answer:
    s = server.session()
    s.must(f"create type c as (x int); create table t(p c {'' if args.control else 'check (p is not null)'}); insert into t values (row(1))")
    return s("alter type c add attribute y int")


compare(add)
