"""checks/PROMISES.md, 90: a snapshot lasts, and "On a replica it outlives failovers". docs/design.md, R10: a late replica refuses only "new snapshots".

A REPEATABLE READ report on a replica runs statement after statement, as pg_dump does. The writer is paused, and another node takes
over. A statement of the report gets 57P03, which aborts it. In the control the report is silent during the failover, and goes on after it.
"""
import signal
import time

from rig import Cluster, args, verdict

with Cluster(replicas=2, threads=2) as c:
    c.session().must("CREATE TABLE fares AS SELECT generate_series(1, 1000) AS id")
    writer, reports = c.nodes("writer")[0], {node["name"]: c.session(node) for node in c.nodes("replica")}
    answers = {name: report.must("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT count(*) FROM fares") for name, report in reports.items()}

    def go_on() -> None:
        answers.update({name: report("SELECT count(*) FROM fares") for name, report in reports.items() if answers[name] == [(1000,)]})
    c.signal(writer, signal.SIGSTOP)
    end = time.monotonic() + 5
    while time.monotonic() < end:
        if not args.control:
            go_on()
        time.sleep(0.02)
    assert c.writable_within(30), "no new writer"
    c.signal(writer, signal.SIGCONT)
    time.sleep(2)
    go_on()
    verdict(any(answer != [(1000,)] for answer in answers.values()), f"the reports got {answers}")
