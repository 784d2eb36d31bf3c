"""Promised (114, migrate.md): `C` is "sure to give the same answers", and any other change of text's rules is refused until it is accepted.

A source in `SQL_ASCII`, which `initdb` chooses under the locale `C`, or in `LATIN1` moves without a word. But `left`, `length` and `md5` count and hash
the encoding's bytes. A payment whose key is `md5(reference)` is refused as a duplicate by the source, and is booked a second time after the move.

In the control the source is in UTF8.
"""
from connectors_rig import Move, server
from rig import Cluster, args, verdict

PAY = "INSERT INTO payments VALUES (md5('Müller, ride 7'), 100) ON CONFLICT DO NOTHING"

with Cluster(replicas=0) as cluster, server() as postgres:
    move = Move(cluster, postgres, theirs=f"TEMPLATE template0 LOCALE 'C' ENCODING '{'UTF8' if args.control else 'LATIN1'}'")
    there = move.source(client_encoding="UTF8")
    there.must("CREATE TABLE payments (key text PRIMARY KEY, cents int)")
    for _ in range(2):
        there.must(PAY)
    before = there.must("SELECT count(*) FROM payments")[0][0]
    code, said = move.run("--check")
    if code:
        verdict(False, f"the import was refused: {said}")
    move.must()
    move.must("--finish")
    here = move.ledgerline()
    here.must(PAY)
    after = here.must("SELECT count(*) FROM payments")[0][0]
    verdict(after != before, f"the payment was there {before} time after two tries on the source, and is there {after} times after a third on Ledgerline")
