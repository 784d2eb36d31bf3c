"""Nobody takes over from a dead writer while storage's answers take over 0.6 s, though all six copies answer.

Promised (docs/promises.md): a replica takes over by itself when the writer is killed, and recovery waits only for lack of copies.
What happens: packets from two zones' storage reach the database nodes 650 ms late. None is lost, and the writer commits.
Once it is killed, neither the replica nor the restarted writer ever claims, and status says that recovery waits for 3 of 6 copies.
The control has a delay of 200 ms. It needs root.
"""
from links_rig import Distant
from rig import args, until, verdict

with Distant() as cluster:
    session = cluster.session()
    session.must("CREATE TABLE paid (id int PRIMARY KEY)")
    epoch = cluster.status()["epoch"]
    cluster.delay(cluster.zone("b") + cluster.zone("c"), cluster.names("db"), 200 if args.control else 650)
    session.must("INSERT INTO paid VALUES (1)")
    cluster.kill("db-1")
    cluster.start("db-1")
    writer = until(lambda: cluster.status()["epoch"] > epoch and cluster.writer(), 40)
    problems = [it["what"] for it in cluster.status()["problems"]]
verdict(not writer, f"{writer or 'nobody'} took over within 40 s; status: {problems[:1]}")
