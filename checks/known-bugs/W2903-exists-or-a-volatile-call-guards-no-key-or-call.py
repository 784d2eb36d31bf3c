"""Promised (docs/sql.md, Conditions): "A row is dropped at its first top-level condition that is false or null."

A first condition that is an EXISTS does not guard a join's condition. One that calls a volatile function, which is the default,
guards neither a join's key nor a stable function. Each statement fails with 22P02, and PostgreSQL
answers. The control's guards are plain comparisons.
"""
from planner_rig import compare
from rig import args

exists, call = ["method = 'cheque'"] * 2 if args.control else ["exists (select from method where name = method)", "is_cheque(method)"]
compare(
    """create table payment(id int primary key, method text, ref text); insert into payment values (1, 'cheque', '7'), (2, 'card', 'x9');
    create table cheque(id int primary key, copy int); insert into cheque values (7, 7);
    create table method(name text); insert into method values ('cheque');
    create function is_cheque(t text) returns bool language sql as $$select t = 'cheque'$$;
    create function is_large(t text) returns bool stable language plpgsql as $$begin return t::int > 5; end$$""",
    f"select p.id from payment p, cheque c where {exists} and c.copy = ref::int",
    f"select p.id from payment p, cheque c where {call} and c.id = ref::int",
    f"select id from payment where {call} and is_large(ref)",
)
