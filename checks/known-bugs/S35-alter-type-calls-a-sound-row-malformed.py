"""Promised (docs/types.md): composite types work as in PostgreSQL 15; if a default lists all fields, "drop that first".
Once a table has been given a composite column by ADD COLUMN ... DEFAULT, adding or dropping a field of that type fails with
XX001, "a stored row is malformed", even after the default is dropped. The control fills the column by an UPDATE."""
from collections.abc import Callable

from rig import args
from types_rig import Database, compare


def case(name: str, change: str) -> Callable[[Database], object]:
    def steps(db: Database) -> object:
        s = db.session()
        s.must("create type price as (amount int, currency text); create table t(id int primary key); insert into t values (1)")
        s.must("alter table t add p price; update t set p = '(0,EUR)'" if args.control else "alter table t add p price default '(0,EUR)'")
        s.must("alter table t alter p drop default")
        return s(f"alter type price {change}"), s("select p::text from t")
    steps.__name__ = name
    return steps


compare(case("adding", "add attribute note text"), case("dropping", "drop attribute amount"), allowed=())
