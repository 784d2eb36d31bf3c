"""The runbook's CommitsStalled: for "new copies cannot vote", start a named node, or run `declare-lost` for one whose disk is gone.

Zone c is away. A failing store-a1 is being removed, and dies while etcd is slow to record its last move. `remove` says that it is removed, and
deletes its registration, though the move still needs it as a witness. Commits stop, `status` names it, and `declare-lost` knows no such node.
The control runs `drain` in place of `remove`.
"""
import signal
import threading
import time

from operator_rig import Fleet, until
from rig import Answer, args, verdict

with Fleet(databases=1, groups=1) as fleet:
    said: list[str] = []
    fleet.session().must("CREATE TABLE paid (id bigint PRIMARY KEY, pad text); INSERT INTO paid SELECT g, "
                         "(SELECT string_agg(md5(g || '-' || h), '') FROM generate_series(1, 30) h) FROM generate_series(1, 30000) g")
    fleet.stop("store-c1", "store-c2")
    fleet.describe("store-a3")
    fleet.configure()
    fleet.start("store-a3")
    time.sleep(8)
    command = threading.Thread(target=lambda: said.append(fleet.call("drain" if args.control else "remove", "store-a1", timeout=20).said))
    command.start()
    assert until(lambda: "new segments" in fleet.log("db-1"), 20, 0.002)
    fleet.children["etcd"].send_signal(signal.SIGSTOP)
    time.sleep(3)
    fleet.stop("store-a1")
    fleet.children["etcd"].send_signal(signal.SIGCONT)
    command.join()
    time.sleep(4)
    problem, declared = fleet.problems()[0]["what"], fleet.call("declare-lost", "store-a1")
    answers: list[Answer | bool] = []
    threading.Thread(target=lambda: answers.append(fleet.writable(25) and fleet.session()("INSERT INTO paid VALUES (0)")), daemon=True).start()
    until(lambda: answers, 30)
    verdict(answers != ["ok"], f"{said[0]!r}; status: {problem!r}; declare-lost: {declared.said!r}; a commit succeeds: {answers == ['ok']}")
