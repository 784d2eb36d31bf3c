"""What scripts/faults.py measures with: a filled cluster, its metrics, and payments. The testbed does the breaking."""

import json
import math
import signal
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import cluster_rig
from cluster_rig import Testbed, output, series, sleep_until

WARMUP = 5
PATIENCE = 600
BALLAST_ROWS = 100_000
BALLAST_ROW = " || ".join(f"sha512((g * 16 + {part})::text::bytea)" for part in range(14))


def until(what, condition):
    return cluster_rig.until(condition, PATIENCE, pause=0.25) or sys.exit(f"gave up waiting until {what}")


def metric(nodes, name):
    """Summed over the nodes."""
    return sum(series(node["http"])[name] for node in nodes)


class Cluster(Testbed):
    def __init__(self, args, folder, switched):
        self.started = time.time()
        up = ["--replicas", args.replicas, "--storage-nodes", args.storage_nodes, "--cache-mb", args.cache_mb, *args.up.split()]
        super().__init__(args.binary, folder, args.port, up, ["--faulty-disks", *["--switch"] * switched, *["--etcd"] * args.etcd])

    def sql(self, text, dsn=None):
        return output("psql", dsn or self.dsn, "-XAtqc", "SET client_min_messages = warning", "-c", text).strip()

    def until_healthy(self):
        until("the cluster is healthy", lambda: (it := self.status())["health"] == "healthy" and not it["repair"])

    def volume_mb(self):
        return metric(self.members("storage"), "storage_layer_file_bytes") / 6 / 1e6

    def fill(self, riders, volume_mb):
        """Farepath's riders, and then rows that do not compress, until a copy of the volume is that large."""
        self.run("bench", "--quiet", "--riders", riders, "--seconds", 0)
        self.sql("CREATE TABLE IF NOT EXISTS ballast (id bigint PRIMARY KEY, weight bytea)")
        while self.volume_mb() < volume_mb:
            last = int(self.sql("SELECT id FROM ballast ORDER BY id DESC LIMIT 1") or 0)
            self.sql(f"INSERT INTO ballast SELECT g, {BALLAST_ROW} FROM generate_series({last} + 1::bigint, {last + BALLAST_ROWS}) g")

    def warm(self):
        """As in a cluster that has run for a while, every database node has the pages that payments change."""
        self.until_healthy()
        with ThreadPoolExecutor() as pool:
            scan = "SELECT sum(balance) FROM accounts; SELECT count(*) FROM entries"
            list(pool.map(lambda node: self.sql(scan, node["dsn"]), self.members("writer") + self.members("replica")))


class Payments:
    """Load for as long as its `with` block. The overall figures leave out the warm-up before the block."""

    def __init__(self, cluster, args, watch_replicas=True):
        self.start = int(time.time()) + 3
        self.begins, self.marks = self.start + WARMUP, []
        options = f"--start-at {self.start} --warmup {WARMUP} --seconds 3600 --clients {args.clients} --pipeline {args.pipeline}"
        options += f" --rate {args.rate}" if args.rate else ""
        options += f" --lag --lookup-rate {args.lookups} --lookup-clients 30" if watch_replicas else ""
        command = cluster.command_line("bench", *f"--quiet --json - --histograms --check payments {options}".split())
        self.process = subprocess.Popen(command, text=True, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        sleep_until(self.begins)

    def __enter__(self):
        return self

    def __exit__(self, failure, *_):
        self.process.send_signal(signal.SIGKILL if failure else signal.SIGINT)
        text, remarks = self.process.communicate()
        if failure:
            return
        if self.process.returncode:
            sys.exit(f"the load failed:\n{remarks[-2000:]}")
        self.report = json.loads(text) | {"marks": self.marks}

    def mark(self, name):
        self.marks.append((name, round(time.time() - self.start, 2)))
        return self.marks[-1][1]

    def mark_next_second(self, name):
        """So that the timeline's seconds count from the fault."""
        sleep_until(math.ceil(time.time()))
        return round(self.mark(name))

    def seconds(self, first=WARMUP, last=None, kind="payments"):
        return [second[kind] for second in self.report["timeline"][first:last]]

    def stall(self, first=WARMUP, last=None):
        return max(second["longest_stall_ms"] for second in self.seconds(first, last)) / 1e3

    def during(self, name, seconds):
        """Lets that many whole seconds pass, and returns the first and the one after the last."""
        first = self.mark_next_second(name)
        sleep_until(self.start + first + seconds - 0.1)
        return first, first + seconds

    def percentile(self, share, windows, kind="payments"):
        """Of all the waits that ended in these windows, in milliseconds."""
        counts = Counter()
        for second in (second for window in windows for second in self.seconds(*window, kind)):
            counts.update(dict(second.get("histogram", [])))
        left = share * counts.total()
        for micros in sorted(counts):
            if (left := left - counts[micros]) <= 0:
                return micros / 1e3
        return math.inf

    def summary(self, windows):
        def each(kind):
            return [second for window in windows for second in self.seconds(*window, kind)]

        done = [it["done"] for it in each("payments")]
        return (f"{sum(done) / len(done):.0f}/s, least {min(done)}; stall {max(self.stall(*it) for it in windows) * 1e3:.0f} ms; "
                f"lag at most {max(it['max_ms'] for it in each('lag')):.0f} ms; {sum(it['refused'] for it in each('lookups'))} look-ups refused")
