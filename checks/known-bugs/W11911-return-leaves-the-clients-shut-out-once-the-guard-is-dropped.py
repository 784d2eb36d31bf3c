"""Promised: to dump some tables of a closed source, "drop that schema first", and "opening the source grants [CONNECT] again"
(docs/operate/migrate.md).

Happens: the schema `ledgerline_closed` holds the only note of who could connect. Once it is dropped, `--return` closes Ledgerline
and says "Send the clients to it", but grants nothing, so the application can write to neither side.

Control: the schema is left.
It needs $PG18BIN.
"""
import psycopg

from connectors_rig import Move, last, server
from rig import Cluster, args, verdict

with Cluster(replicas=0) as cluster, server(18) as postgres:
    move = Move(cluster, postgres, managed=True)
    move.source().must("CREATE ROLE app LOGIN; CREATE TABLE payments (id int PRIMARY KEY); GRANT ALL ON payments TO app")
    move.must()
    move.finish_with_way_back()
    if not args.control:
        move.source().must("BEGIN READ WRITE; DROP SCHEMA ledgerline_closed CASCADE; COMMIT")
    code, said = move.run("--return")
    if "CONNECT" in said:
        verdict(False, f"--return tells: {last(said)}")
    assert code == 0, said
    try:
        answer = move.source(user="app")("INSERT INTO payments VALUES (1)")
    except psycopg.OperationalError as error:
        answer = " ".join(str(error).split())[-85:]
    verdict(answer != "ok", f"{last(said, 1)} The application gets: {answer}")
