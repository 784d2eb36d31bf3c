"""docs/operations.md: HAProxy "closes a writer's connections after about a second of failed checks".

HAProxy is reloaded, as by `systemctl reload haproxy`, with the same file. Its old process keeps the open connections, and checks no node any more.
The writer then goes silent, and a replica takes over. The client's statement gets no answer, and its connection is not closed.
In the control there is no reload. It needs $CHECKOUT and haproxy.
"""
import signal
import threading
import time

from assumptions_rig import Proxied, until
from rig import Answer, args, verdict

with Proxied(databases=3) as fleet:
    fleet.start_proxy()
    client, writer = fleet.through(fleet.writes), fleet.writer()
    answers: list[tuple[Answer, float]] = []
    client.must("CREATE TABLE paid (id int)")
    if not args.control:
        fleet.children["haproxy"].send_signal(signal.SIGUSR2)
    time.sleep(5)
    fleet.children[writer].send_signal(signal.SIGSTOP)
    time.sleep(0.1)
    began = time.monotonic()
    threading.Thread(target=lambda: answers.append((client("INSERT INTO paid VALUES (1)"), round(time.monotonic() - began, 1))), daemon=True).start()
    time.sleep(8)
    fleet.through(fleet.writes).must("INSERT INTO paid VALUES (2)")
    until(lambda: answers, 62)
    assert fleet.running(writer), "the paused writer has died"
    verdict(not answers, f"a new connection commits on the new writer; the old connection got {answers or 'nothing in 70 s'}")
