"""Promised (docs/types.md): domains work as in PostgreSQL 15; docs/sql.md: the manual's answer, or 0A000.
A column of a domain over text makes tsvector_update_trigger fail every write with 42804, and so does a domain over integer as a
subscript of jsonb. An aggregate over a domain, with a strict step over its base type, gets 42P13. The control uses the base types."""
from rig import Answer, args
from types_rig import Database, compare

TEXT, NUMBER = ("text", "int") if args.control else ("title", "place")


def search_trigger(db: Database) -> Answer:
    s = db.session()
    s.must(f"""create domain title as text; create table t(name {TEXT}, words tsvector); create trigger g before insert on t
        for each row execute function tsvector_update_trigger(words, 'pg_catalog.english', name)""")
    return s("insert into t values ('cats') returning words::text")


def jsonb_subscript(db: Database) -> Answer:
    s = db.session()
    s.must(f"create domain place as int; create table t(j jsonb, i {NUMBER}); insert into t values ('[1, 2]', 1)")
    return s("update t set j[i] = '5' returning j[i]::text")


def aggregate(db: Database) -> Answer:
    return db.session()(f"create domain place as int; create aggregate total({NUMBER})(sfunc = int4pl, stype = int); select total(1::{NUMBER})")


compare(search_trigger, jsonb_subscript, aggregate)
