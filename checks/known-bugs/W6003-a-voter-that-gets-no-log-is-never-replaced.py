"""checks/PROMISES.md 41: "After the loss of a zone and a node, commits resume once repair has made a fourth copy".

Zone c is killed, and then large packets stop reaching store-a1, as with a wrong MTU. It still answers the writer, so it keeps its seats,
and commits stop although its zone has standbys. The control drops all of its packets.
"""
import time

from ledger_rig import Background
from recovery_rig import Networked
from rig import args, verdict

with Networked(databases=1, stores=9, threads=2, repair_grace_s=3) as cluster:
    payer = cluster.session()
    payer.must("CREATE TABLE payments AS SELECT md5(i::text) AS note FROM generate_series(1, 20000) i")
    cluster.kill("store-c1", "store-c2", "store-c3")
    time.sleep(6)
    payer.must("INSERT INTO payments VALUES ('without a zone')")
    cluster.rule(cluster.names(), ["store-a1"], "drop" if args.control else "ip length gt 1000 drop")
    answer = Background(payer, "UPDATE payments SET note = md5(note)", 45).answer
    verdict(answer != "ok", f"the commit's answer within 45 s: {answer}; {[it['what'] for it in cluster.status()['problems']]}")
