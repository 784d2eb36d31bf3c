"""Promised: when a client closes its connection, "its statement ends within about 2 s" (docs/sql-differences.md).

A client has locked account 2, and its batch of 3,000 statements, or its COPY, waits for another's lock. It closes its
connection. Its session stays, with its locks, for as long as that wait lasts, because over 64 kB of its input are unread.
The control sends 30 statements or rows.
"""
import time

from clients_rig import Run, Sync, Wire, message
from rig import Cluster, args, verdict

count = 30 if args.control else 3000
with Cluster() as cluster:
    payer, holder = cluster.session(), cluster.session()
    payer.must("CREATE TABLE account (id int PRIMARY KEY, note text); INSERT INTO account VALUES (1), (2), (3); SET lock_timeout = '10s'")
    holder.must("BEGIN; UPDATE account SET note = 'held' WHERE id = 1; INSERT INTO account VALUES (100)")
    answers = {}
    for form, account in ("batch", 2), ("COPY", 3):
        client = Wire(cluster.dsn)
        assert client(f"BEGIN; UPDATE account SET note = 'gone' WHERE id = {account}")[-1] == "Z T"
        if form == "batch":
            client.send(Run("UPDATE account SET note = $1 WHERE id = 1", "x") * count + Sync)
        else:
            client("COPY account FROM STDIN", until="G")
            client.send(b"".join(message(b"d", f"{100 + n}\t{'x' * 50}\n".encode()) for n in range(count)))
        time.sleep(0.3)
        client.close()
        answers[form] = payer(f"UPDATE account SET note = 'paid' WHERE id = {account}")
verdict(any(answer != "ok" for answer in answers.values()), f"an update of the closed client's row, which may wait 10 s: {answers}")
