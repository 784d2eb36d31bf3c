"""Promised: PostgreSQL 15's answer or 0A000 (docs/sql.md).

A variation selector or a combining mark just after a hyphen becomes the start of the next word, so a search for that word misses it.
The control has a space for the hyphen.
"""
from rig import Cluster, args, verdict

TEXT = "paid" + (" " if args.control else "-") + "\ufe0finvoice"
with Cluster(replicas=0, groups=2) as cluster:
    [(vector, found)] = cluster.session().must("SELECT v::text, v @@ 'invoice' FROM to_tsvector('simple', %s::text) v", [TEXT])
verdict(not found, f"the vector is {vector!a}")
