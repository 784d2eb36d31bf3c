"""A writer whose own link has a long delay refuses every login, and a sound replica never takes over.

Promised (docs/design.md, Recovery): a leader that cannot commit says so through storage, and a replica that would end the stall takes over.
What happens: packets reach db-1 850 ms late. It never holds a lease, so no client can connect and status says "unavailable".
Storage still hears it, so db-2, whose links to storage and to the metadata store are sound, leaves it in place.
The control drops those packets, and db-2 takes over in seconds. It needs root.
"""
import time

import psycopg

from links_rig import Distant
from rig import args, until, verdict

with Distant() as cluster:
    cluster.session().must("CREATE TABLE paid (id serial PRIMARY KEY)")
    if args.control:
        cluster.rule(cluster.names(), ["db-1"], "drop")
    else:
        cluster.delay(cluster.names(), ["db-1"], 850)
    time.sleep(5)  # beyond the lease, and the count of storage's silent rounds
    errors = [""]

    def pay() -> bool:
        try:
            return cluster.session()("INSERT INTO paid DEFAULT VALUES") == "ok"
        except psycopg.Error as error:
            errors.append(" ".join(str(error).split()))
            return False

    paid = until(pay, 40)
    health, writer = cluster.status()["health"], cluster.writer()
verdict(not paid, f"a new client {'committed' if paid else 'could not commit in 40 s'}; the writer is {writer}, status: {health}; {errors[-1][-400:]}")
