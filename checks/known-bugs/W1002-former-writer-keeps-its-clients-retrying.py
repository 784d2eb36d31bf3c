"""docs/runbook.md, MetadataUnreachable: "Commits and reads go on", and a writer that alone lacks the
store hands over. docs/sql.md, Retrying: a former writer gives 25006 or 57P01, which mean "Connect
again", while a write that got 57P03 is only tried again.

A writer that has handed over because it cannot reach the store cannot find its successor either.
Its sessions stay open, and every write gets 57P03 for as long as the fault lasts. So a client or a
pool that follows the table commits nothing, beside a healthy writer.
The control hands over by `switchover`, with no cut.
"""

import time
from collections import Counter

from recovery_rig import Networked, until
from rig import args, verdict

with Networked() as c:
    client = c.session()
    client.must("CREATE TABLE paid (id int)")
    if args.control:
        c.call("switchover")
    else:
        c.cut(["db-1"], ["meta"])
    assert until(lambda: c.writer() == "db-2", 40), "no hand-over"
    assert until(lambda: c.status()["writable"], 20), "the successor did not open"
    c.session().must("INSERT INTO paid VALUES (0)")
    answers: Counter[str] = Counter()
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline and set(answers) <= {"57P03", "40001"}:
        answers[str(client("INSERT INTO paid VALUES (1)"))] += 1
        time.sleep(0.2)
    verdict(
        set(answers) <= {"57P03", "40001"},
        f"while db-2 took commits, the old connection's retries got {dict(answers)}",
    )
