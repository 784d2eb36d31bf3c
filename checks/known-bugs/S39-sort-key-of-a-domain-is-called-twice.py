"""Promised (docs/types.md): domains work as in PostgreSQL 15; CHANGELOG.md: "Volatile keys that differ only in spelling are computed once".
If a function that writes returns a domain, and is both a sort key and part of an output, it runs twice for each row. So three rows draw
six numbers, and the stored numbers are not those that were sorted by. The control's function returns the base type."""
from rig import Answer, args
from types_rig import Database, compare


def numbered(db: Database) -> Answer:
    s = db.session()
    s.must(f"""create domain number as bigint; create table counter(n bigint); insert into counter values (0);
        create function draw() returns {'bigint' if args.control else 'number'} language sql as 'update counter set n = n + 1 returning n';
        create table bill(id int primary key); insert into bill values (1), (2), (3); create table invoice(n bigint)""")
    done = s("insert into invoice select draw() + 1000 from bill order by draw()")
    return s("select array_agg(n order by n), (table counter) from invoice") if done == "ok" else done


compare(numbered)
