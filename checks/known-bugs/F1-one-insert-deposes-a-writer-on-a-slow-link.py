"""Promised (36): one client's statement neither stops the others nor deposes the writer.

One INSERT of 25 MB makes a writer on a link of 30 Mbit/s lose its role, while another client pays. The control has the same link, and 1% of the rows.
It needs root.
"""
from record_rig import Crowd, Net
from rig import Session, args, verdict

ROWS = 500 if args.control else 50_000
NOISE = "SELECT string_agg(md5(random()::text || n || part), '') FROM generate_series(1, 16) part"

with Net(storage_nodes=6, replicas=1) as net:
    crowd, client = Crowd(net.dsn, clients=1, depth=1, width=512), Session(net.dsn)
    client.must("CREATE TABLE notes (id bigserial PRIMARY KEY, body text)")
    terms = net.terms()
    net.narrow(net.writer(), "30mbit")
    answer = client(f"INSERT INTO notes (body) SELECT ({NOISE}) FROM generate_series(1, {ROWS}) n")
    crowd.stop.set()
    verdict(answer != "ok" or net.terms() > terms, f"the insert gave {answer}, and the writer changed {net.terms() - terms} times")
