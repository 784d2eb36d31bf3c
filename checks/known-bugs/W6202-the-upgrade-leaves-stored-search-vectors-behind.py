"""Promised: what users stored opens whole after an upgrade.

A generated `tsvector` keeps the lexemes of 0.2.0, so a search misses its row. The control makes the volume with this release.
It needs $LEDGERLINE_0_2_0.
"""
import os

from rig import Cluster, args, until, verdict

SEARCH = "SELECT count(*) FROM notes WHERE words @@ to_tsquery('russian', 'счёт')"

cluster = Cluster(replicas=0)
cluster.binary = args.binary if args.control else os.environ["LEDGERLINE_0_2_0"]
with cluster:
    cluster.session().must("""CREATE TABLE notes (body text, words tsvector GENERATED ALWAYS AS (to_tsvector('russian', body)) STORED);
        INSERT INTO notes VALUES ('счёт')""")
    assert cluster.session()(SEARCH) == [(1,)]
    cluster.run("down")
    cluster.binary = args.binary
    cluster.run("up", "--detach")
    is_found = until(lambda: cluster.session()(SEARCH) == [(1,)], 20)
    verdict(not is_found, f"after the upgrade the search gives {cluster.session()(SEARCH)}, and verify exits with {cluster.tool('verify').returncode}")
