"""Promised (39, 53, 107): a replica takes over when the writer is cut off or badly linked, and `status` is truthful about `writable`
and `health`.

Instead, if large packets from storage to the writer are lost, as after a wrong MTU, the writer gets acknowledgments but no pages. Every
payment on a row that is not cached waits 15 s and fails with 58030, for as long as the fault lasts. No replica takes over, though both
read all pages, and `status` says that the cluster is healthy and writable. In the control the small packets are lost too, and a
replica takes over within seconds. Needs root.
"""
import os
import random
import threading
import time

from record_rig import Net, now
from rig import Option, Session, args, until, verdict

WATCHED, ROWS = int(os.environ.get("WATCHED", 40)), 100_000
answers: list[Option] = []


def pay(dsn: str) -> None:
    session = None
    while True:
        try:
            session = session or Session(dsn)
        except Exception:
            time.sleep(0.1)
            continue
        answer = session(f"UPDATE wallets SET cents = cents + 1 WHERE id = {random.randint(1, ROWS)}")
        answers.append((now(), answer))
        session = session if answer in ("ok", "58030") else None
        time.sleep(0.02)


with Net(cache_mb=4) as net:
    Session(net.dsn).must("CREATE TABLE wallets (id int PRIMARY KEY, cents int, memo text);"
                          f"INSERT INTO wallets SELECT i, 0, repeat(md5(i::text), 12) FROM generate_series(1, {ROWS}) i")
    for _ in range(8):
        threading.Thread(target=pay, args=[net.dsn], daemon=True).start()
    time.sleep(5)
    terms = net.terms()
    began = net.cut(net.names("storage"), [net.writer()], one_way=True, how="drop_all" if args.control else "drop_large")
    since = lambda: [answer for at, answer in answers if at > began + 1]  # noqa: E731
    resumed = until(lambda: since().count("ok") > 300, WATCHED)
    status = net.status()
    verdict(not resumed, f"in {now() - began:.0f} s: {since().count('ok')} commits, {since().count('58030')} times 58030, {net.terms() - terms} failovers; "
            f"`status` says {status['health']}, writable={status['writable']}, problems={str(status['problems'])[:120]}")
