"""Promised (gateway.md, 138): a replica's links end after 2 s of "silence", and a session's waiting bytes hold up "that session's sender, and no other".

The way from a replica to the gateway carries 10 Mbit/s. Sixteen readers each fetch 300 kB at once. The replica's heartbeats queue behind those
rows, and only a heartbeat counts as a sign of life. So after 2 s the gateway ends the link, though bytes have been arriving all the time.
Every reader fails, and a bystander loses its open transaction.

In the control the same readers fetch the same rows over the same cable, one after another.
"""
import collections
import threading

from gateway_rig import Cable, Gateway, sql_addresses
from rig import Cluster, args, verdict

FETCH = "SELECT repeat('x', 1000) FROM generate_series(1, 300)"

with Cluster(no_tls=True) as cluster:
    cluster.session().must("CREATE ROLE app LOGIN PASSWORD 'secret'")
    writer, replica = sql_addresses(cluster)
    cable = Cable(replica)
    with Gateway([writer, cable.address], "--threads", 1) as gateway:
        bystander, *readers = (gateway.session("app", "secret", reads=True) for _ in range(17))
        for reader in readers:
            reader.must(FETCH)
        assert bystander.must("BEGIN; SELECT pg_is_in_recovery()") == [(True,)]
        cable.bytes_a_second, before = 1_250_000, cable.delivered
        answers: list[object] = []
        threads = [threading.Thread(target=lambda reader=reader: answers.append(reader(FETCH))) for reader in readers]
        for thread in threads:
            thread.start()
            if args.control:
                thread.join()
        for thread in threads:
            thread.join()
        failed, commit = collections.Counter(answer for answer in answers if isinstance(answer, str)), bystander("COMMIT")
    verdict(failed or commit != "ok",
            f"{(cable.delivered - before) // 1000} kB arrived; readers that failed: {dict(failed)}; the bystander's COMMIT gave {commit}")
