"""A cancel waits for some passes over one very large value. PostgreSQL waits too for many of them. The wait is compared
with the time of the whole pass, so the verdict does not depend on the machine's speed."""
import threading
import time

from rig import *

BLOCK = """do $$declare x text := repeat('aé', 60000000); begin
    perform pg_advisory_xact_lock(1); perform x::int is null; end$$"""

with Cluster(replicas=0) as cluster:
    worker, watcher = cluster.session(), cluster.session()
    [(pid,)] = worker.must("select pg_backend_pid()")

    def time_of_pass(cancels):
        thread = threading.Thread(target=worker, args=[BLOCK])
        thread.start()
        while thread.is_alive() and not watcher.must("select 1 from pg_locks where locktype = 'advisory'"):
            pass
        started = time.monotonic()
        if cancels:
            time.sleep(0.01)
            watcher.must(f"select pg_cancel_backend({pid})")
        thread.join()
        return time.monotonic() - started

    whole, cancelled = min(time_of_pass(False) for _ in range(3)), max(time_of_pass(True) for _ in range(3))
verdict(cancelled > whole / 3, f"the pass took {whole:.2f} s, and {cancelled:.2f} s when it was cancelled at its start")
