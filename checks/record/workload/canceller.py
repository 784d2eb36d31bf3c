"""Cancels and terminates transfers, and owners' commits."""

from workload.client import Client


class Canceller(Client):
    pause = 0.15

    def step(self) -> None:
        self.query(
            f"SELECT pg_{self.r.choice(['cancel'] * 4 + ['terminate'])}_backend(pid) FROM (SELECT pid FROM pg_stat_activity WHERE state = 'active' AND "
            f"(application_name ~ '^(transfer|burst)' OR application_name LIKE 'owner%' AND query = 'COMMIT') ORDER BY random() LIMIT 1) s"
        )
