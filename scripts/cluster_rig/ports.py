"""How one run divides its loopback ports, so that runs which are 100 ports apart never meet."""


class Ports:
    """The 100 ports from `first` up. `ledgerline up --port FIRST` takes its ports from the same end as `nodes`."""

    def __init__(self, first: int) -> None:
        self.first = first
        # A node has three ports in a row: for other nodes, for HTTP and for SQL.
        self.nodes = iter(range(first, first + 90, 3))
        self.etcd_url, self.etcd_peer_url = (f"http://127.0.0.1:{first + offset}" for offset in (90, 91))
        self.proxy_writes, self.proxy_reads = first + 96, first + 97
        self.postgres = first + 99
