"""Promised: one client's large transaction does not stop the others. Kin of N7.

A very long value in a table that the transaction has made is left to the applier, and every other commit waits behind it.
The case fails if a small commit waits over half a second, and ten times as long as any did before.
"""
import threading
from rig import *

with Cluster(replicas=0, no_tls=True, journal_mb=256) as cluster:
    sql, other, answers = cluster.session(), cluster.session(), []
    sql.must("CREATE TABLE small AS SELECT 0 AS n")

    def longest_commit(goes_on):
        longest = 0
        while goes_on():
            began = time.monotonic()
            other.must("UPDATE small SET n = n + 1")
            longest = max(longest, time.monotonic() - began)
            time.sleep(0.005)
        return longest

    end = time.monotonic() + 3
    before = longest_commit(lambda: time.monotonic() < end)
    load = "CREATE TABLE big AS SELECT g, repeat(md5(g::text), 6000000) AS body FROM generate_series(1, 2) g"
    loading = threading.Thread(target=lambda: answers.append(sql(load)), daemon=True)
    loading.start()
    during = longest_commit(loading.is_alive)
assert answers == ["ok"], answers
verdict(during > max(0.5, 10 * before), f"a small commit waited {before:.3f} s before, and {during:.3f} s beside two values of 192 MB")
