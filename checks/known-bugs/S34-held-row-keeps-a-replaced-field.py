"""Promised (docs/sql-differences.md): a routine that uses a row that it held "after ... one was added while another was dropped or
gave up its name" gets 40001; docs/types.md: one that alters the type itself gets 42804.
A migration replaces a composite type's last field by a new one of the same name: euros become cents. A routine that had read a
table's row before then stores it, and the dropped field's value lands in the new field: 12.34 in a numeric(12, 0) of cents.
PostgreSQL stores a null. In the control the new field keeps a name of its own."""
import threading
import time

from rig import Answer, args
from types_rig import Database, compare

SETUP = """create type price as (currency text, amount numeric(10, 2)); create table bill(id int, total price);
    insert into bill values (1, '(EUR,12.34)')"""
MIGRATION = """alter type price add attribute cents numeric(12, 0); update bill set total.cents = (total).amount * 100;
    alter type price drop attribute amount""" + ("" if args.control else "; alter type price rename attribute cents to amount")
ROUTINE = "do $$ declare r bill; begin select * into r from bill; {}; insert into bill values (2, r.total); end $$"
ROWS = "select id, total::text from bill order by id"


def beside_a_migration(db: Database) -> Answer:
    s, worker, done = db.session(), db.session(), []
    s.must(SETUP + "; select pg_advisory_lock(1)")
    thread = threading.Thread(target=lambda: done.append(worker(ROUTINE.format("commit; perform pg_advisory_xact_lock(1)"))))
    thread.start()
    while thread.is_alive() and not s.must("select 1 from pg_locks where locktype = 'advisory' and not granted"):
        time.sleep(0.05)
    s.must(MIGRATION)
    s.must("select pg_advisory_unlock(1)")
    thread.join()
    return s(ROWS) if done == ["ok"] else done[0]


def in_the_migration(db: Database) -> Answer:
    s = db.session()
    s.must(SETUP)
    done = s(ROUTINE.format(MIGRATION))
    return s(ROWS) if done == "ok" else done


compare(beside_a_migration, in_the_migration, allowed=("0A000", "40001", "42804"))
