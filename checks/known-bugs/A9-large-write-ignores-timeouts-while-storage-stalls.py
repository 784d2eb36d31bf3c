"""docs/sql-limits.md: "Cancels and timeouts take effect within milliseconds".
docs/sql-differences.md: a cancel or a timeout in a wait for storage ends the connection.

Three storage nodes pause, so commits stall. A small insert ends at its statement_timeout of 1.5 s. A large update, a large value, a load
and a concurrent index build ignore theirs until storage returns. The control runs only the small insert.
"""

import signal
import threading
import time

from rig import Answer, Cluster, args, verdict

STATEMENTS = {"small insert": "INSERT INTO notes VALUES ('a')"} | (
    {}
    if args.control
    else {
        "large update": "UPDATE fares SET cents = cents + 1",
        "large value": "INSERT INTO notes SELECT string_agg(md5(g::text), '') FROM generate_series(1, 200000) g",
        "load": "BEGIN; CREATE TABLE copied AS SELECT g, md5(g::text) FROM generate_series(1, 100000) g",
        "index build": "CREATE INDEX CONCURRENTLY ON zones (id)",
    }
)
with Cluster(replicas=0, threads=4) as c:
    operator = c.session()
    took: dict[str, tuple[Answer, float]] = {}
    operator.must(
        "CREATE TABLE notes (body text); CREATE TABLE zones (id int); CREATE TABLE fares (id int PRIMARY KEY, cents int);"
        "INSERT INTO fares SELECT generate_series(1, 200000), 0"
    )
    sessions = {name: c.session(options="-c statement_timeout=1500") for name in STATEMENTS}

    def run(name: str) -> None:
        start = time.monotonic()
        took[name] = sessions[name](STATEMENTS[name]), round(time.monotonic() - start, 1)

    away, threads = c.nodes("storage")[:3], [threading.Thread(target=run, args=[name]) for name in STATEMENTS]
    for node in away:
        c.signal(node, signal.SIGSTOP)
    for thread in threads:
        thread.start()
        time.sleep(0.3)
    time.sleep(13)
    for node in away:
        c.signal(node, signal.SIGCONT)
    for thread in threads:
        thread.join()
    verdict(any(seconds > 8 for _, seconds in took.values()), f"errors and seconds: {took}")
