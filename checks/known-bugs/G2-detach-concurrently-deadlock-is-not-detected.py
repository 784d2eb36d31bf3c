"""A deadlock with DETACH PARTITION CONCURRENTLY is never detected.

Promised (checks/PROMISES.md, 33): "Deadlocks are detected."
What happens: a migration holds a session's advisory lock and detaches a partition, which waits for an open writer. That writer asks
for the advisory lock. Both wait for ever. PostgreSQL fails one with 40P01 after a second.
The control builds an index concurrently in place of the detach, and the deadlock is found.
"""
import threading
import time

from rig import Answer, Cluster, Postgres, Server, args, verdict

DDL = "CREATE INDEX CONCURRENTLY ON p1 (v)" if args.control else "ALTER TABLE p DETACH PARTITION p1 CONCURRENTLY"


def play(server: Server) -> list[Answer]:
    writer, migration, answers = server.session(), server.session(), []
    writer.must("""CREATE TABLE p (id int PRIMARY KEY, v int) PARTITION BY RANGE (id);
        CREATE TABLE p1 PARTITION OF p FOR VALUES FROM (0) TO (10); CREATE TABLE p2 PARTITION OF p FOR VALUES FROM (10) TO (20)""")
    migration.must("SELECT pg_advisory_lock(1)")
    writer.must("SET statement_timeout = '15s'; BEGIN; INSERT INTO p VALUES (11, 1)")
    thread = threading.Thread(target=lambda: answers.extend([migration(DDL), migration("SELECT pg_advisory_unlock(1)")][:1]))
    thread.start()
    time.sleep(0.5)
    answers.append(writer("SELECT 1 FROM pg_advisory_xact_lock(1)"))
    writer("ROLLBACK")
    thread.join()
    return answers


with Postgres() as postgres:
    expected = play(postgres)
with Cluster() as cluster:
    got = play(cluster)
verdict("57014" in got, f"got {got} (57014 is the statement_timeout of 15 s); PostgreSQL: {expected}")
