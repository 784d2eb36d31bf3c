"""Promised (docs/operations.md): in an upgrade "Commits go on".

Happens: just after the upgrade, one DELETE of an account locks `entries` to check its foreign key, and then waits for the rebuild of a unique index there.
The rebuild waits for that lock. So for 30 s nobody can write `entries`, or a table whose rebuild comes later, and the DELETE then gets 40001.
The control has no DELETE. It needs $LEDGERLINE_0_2_0.
"""
import os
import time
from concurrent.futures import ThreadPoolExecutor

from backups_rig import Scratch
from rig import args, verdict

with Scratch() as scratch, ThreadPoolExecutor() as pool:
    live = scratch.site("live")
    live.binary = os.environ["LEDGERLINE_0_2_0"]
    live.create().session().must("""CREATE FUNCTION due(n int) RETURNS timestamptz IMMUTABLE LANGUAGE plpgsql
            AS $$ BEGIN RETURN make_timestamptz(2020, 1, 1, 0, 0, 0, '+0100') + n * interval '1 second'; END $$;
        -- Its rebuild comes first, and gives the clients time to begin.
        CREATE TABLE slots (n int); CREATE UNIQUE INDEX ON slots (due(n)); INSERT INTO slots SELECT generate_series(1, 200000);
        CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1), (2);
        CREATE TABLE entries (account int REFERENCES accounts, n int); CREATE UNIQUE INDEX ON entries (due(n)); INSERT INTO entries VALUES (1, 1)""")
    live.down()
    live.binary = args.binary
    assert live.up().returncode == 0
    closer, payer, began = live.session(), live.session(), time.monotonic()
    deleted = pool.submit(closer, "SELECT" if args.control else "DELETE FROM accounts WHERE id = 2")
    paid = payer("INSERT INTO entries VALUES (1, 2)")
    seconds = time.monotonic() - began
    closed = deleted.result()
verdict(seconds > 25, f"an entry got {paid} after {seconds:.1f} s, and the other client got {closed}")
