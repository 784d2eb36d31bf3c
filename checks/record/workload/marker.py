"""Notes moments and positions to restore to, and positions for min_lsn."""

from time import monotonic as now

from workload.client import Client


class Marker(Client):
    pause = 0.2

    def step(self) -> None:
        start = now()
        moment = self.query("SELECT clock_timestamp()::text FROM heads LIMIT 1")[0][0]
        lsn = self.query("SHOW ledgerline.lsn")[0][0]
        self.run.lsn.value = lsn.encode()
        self.put("mark", start=start, time=moment, lsn=lsn)
