"""Promised (docs/replication.md): `import` moves in the database of `--from`, with its schema. This is W1206's mistake in another command.

Happens: the shell has PGHOSTADDR set for another server, such as staging, which has the same port. `import` reads the rows from `--from`, but its
pg_dump obeys the variable. Both steps succeed, and Ledgerline has staging's function, and lacks a unique key. The control leaves the variable unset.
"""

import os

from rig import Cluster, args, verdict
from streams_rig import run_import, source

SCHEMA = "CREATE TABLE fares (id int PRIMARY KEY, ride int {}); CREATE FUNCTION fee() RETURNS int RETURN {}"
ASKED = "SELECT fee() FROM fares", "INSERT INTO fares VALUES (2, 7)"

with Cluster(replicas=0) as cluster, source() as live, source(listen_addresses="127.0.0.2") as staging:
    live.session().must(SCHEMA.format("UNIQUE", 20) + "; INSERT INTO fares VALUES (1, 7)")
    staging.session(host="127.0.0.2").must(SCHEMA.format("", 0))
    wanted = list(map(live.session(), ASKED))
    if not args.control:
        os.environ["PGHOSTADDR"] = "127.0.0.2"
    for flags in [], ["--finish"]:
        code, said = run_import(cluster, live, *flags)
        if code != 0:
            assert not args.control, said
            verdict(False, f"refused: {said}")
    os.environ.pop("PGHOSTADDR", None)
    got = list(map(cluster.session(), ASKED))
verdict(got != wanted, f"import and --finish succeeded; the source gave {wanted}, and Ledgerline gives {got}")
