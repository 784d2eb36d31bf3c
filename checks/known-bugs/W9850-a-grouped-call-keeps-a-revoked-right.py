#!/usr/bin/env python3
"""A group equals its calls run alone, at its place in the order of commits (R28). But a grouped call can see the rows of a transaction that
revoked one of its rights, and then use that right. The control groups nothing."""
import threading
import time

from rig import Answer, Cluster, args, verdict

SECONDS, CALLERS = 20, 4

with Cluster(replicas=0) as cluster:
    owner = cluster.session()
    owner.must("""CREATE TABLE gate (id int PRIMARY KEY, is_open bool, n int); INSERT INTO gate VALUES (0, true, 0);
        CREATE TABLE entries (id int PRIMARY KEY, n int); INSERT INTO entries VALUES (0, 0);
        CREATE ROLE bob; GRANT ALL ON gate, entries TO bob;
        CREATE FUNCTION enter() RETURNS bool LANGUAGE plpgsql AS $$ DECLARE was_open bool; BEGIN
            UPDATE gate SET n = n + 1 WHERE id = 0 RETURNING is_open INTO was_open;
            FOR i IN 1..200 LOOP was_open := was_open AND i > 0; END LOOP;
            UPDATE entries SET n = n + 1 WHERE id = 0;
            RETURN was_open; END $$""")
    answers: list[Answer] = []
    end = time.monotonic() + SECONDS

    def call() -> None:
        session = cluster.session()
        session.must(f"SET ROLE bob; SET ledgerline.group_calls = {'off' if args.control else 'always'}")
        while time.monotonic() < end:
            answers.append(session("SELECT enter()"))

    callers = [threading.Thread(target=call) for _ in range(CALLERS)]
    for caller in callers:
        caller.start()
    while time.monotonic() < end:
        # The gate is shut exactly while the right is gone, so no call that succeeds can have found it shut.
        owner.must("REVOKE UPDATE ON entries FROM bob; UPDATE gate SET is_open = false")
        owner.must("GRANT UPDATE ON entries TO bob; UPDATE gate SET is_open = true")
        time.sleep(0.01)
    for caller in callers:
        caller.join()
verdict([(False,)] in answers, f"of {len(answers)} calls, {answers.count([(False,)])} found the gate shut and wrote, and {answers.count('42501')} were refused")
