"""What scripts/faults.py strikes and measures with: a cluster, its network, its etcd, and payments."""

import json
import math
import os
import re
import shutil
import signal
import ssl
import subprocess
import sys
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmark_rig import LocalCluster, output

WARMUP = 5
PATIENCE = 600
BALLAST_ROWS = 100_000
BALLAST_ROW = " || ".join(f"sha512((g * 16 + {part})::text::bytea)" for part in range(14))
LOOPBACK = "127.0.0.1"


def until(what, condition):
    deadline = time.time() + PATIENCE
    while not (found := condition()):
        if time.time() > deadline:
            sys.exit(f"gave up waiting until {what}")
        time.sleep(0.25)
    return found


def sleep_until(moment):
    time.sleep(max(0, moment - time.time()))


def metric_at(url, name):
    # Beyond loopback a node speaks HTTPS, under its cluster's own authority.
    direct, trusting = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=ssl._create_unverified_context())
    page = urllib.request.build_opener(direct, trusting).open(url + "metrics").read().decode()
    return float(page.split(f"\n{name} ")[1].split()[0])


def metric(nodes, name):
    """Summed over the nodes."""
    return sum(metric_at(node["http"], f"ledgerline_{name}") for node in nodes)


class Switch:
    """Gives each database node a network namespace, and a cable to a bridge on which all else listens.

    This process must be in a namespace of its own. Pulling a cable loses packets without a word.
    """

    ADDRESS = "198.18.0.1"

    def __init__(self):
        self.holders = {}
        self.ip("link set lo up", "link add name hub address 02:00:00:00:00:01 type bridge", f"address add {self.ADDRESS}/24 dev hub", "link set hub up")

    def ip(self, *commands, inside=None):
        subprocess.run([*self.enter(inside), "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)

    def enter(self, name):
        return ["nsenter", f"--net=/proc/{self.holders[name].pid}/ns/net"] if name in self.holders else []

    def attach(self, name):
        """Returns the node's address. Its namespace lasts as long as this process."""
        holder = self.holders[name] = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        holder.stdout.readline()
        address = f"198.18.0.{len(self.holders) + 1}"
        self.ip(f"link add name {name} type veth peer name eth0 netns {holder.pid}", f"link set {name} master hub up")
        self.ip("link set lo up", f"address add {address}/24 dev eth0", "link set eth0 up", inside=name)
        return address

    def unplug(self, nodes):
        self.ip(*(f"link set {node['name']} nomaster" for node in nodes))

    def plug(self, nodes):
        self.ip(*(f"link set {node['name']} master hub" for node in nodes))


class Etcd:
    """Three members with etcd's own default timeouts."""

    def __init__(self, address, port, folder):
        self.urls = [f"http://{address}:{port + member}" for member in range(3)]
        self.peers = [f"http://{LOOPBACK}:{port + 3 + member}" for member in range(3)]
        self.folder, self.processes = folder, {}
        for member in range(3):
            self.start(member)

    def start(self, member):
        url, peer, everyone = self.urls[member], self.peers[member], ",".join(f"m{at}={it}" for at, it in enumerate(self.peers))
        self.processes[member] = subprocess.Popen(
            f"etcd --name m{member} --data-dir {self.folder}/etcd-{member} --initial-cluster {everyone} --listen-client-urls {url} "
            f"--advertise-client-urls {url} --listen-peer-urls {peer} --initial-advertise-peer-urls {peer}".split(), stderr=subprocess.DEVNULL)

    def leader(self):
        return max(range(3), key=lambda member: metric_at(self.urls[member] + "/", "etcd_server_is_leader"))

    def kill(self, member):
        self.processes[member].kill()
        self.processes.pop(member).wait()

    def mend(self):
        for member in {0, 1, 2} - self.processes.keys():
            self.start(member)


class Cluster(LocalCluster):
    def __init__(self, args, folder, switch, etcd):
        super().__init__(args, folder)
        self.switch, self.etcd, self.started = switch, etcd, time.time()
        if etcd:
            self.up += ["--etcd", ",".join(etcd.urls), "--insecure"]

    def start(self):
        dsn = super().start()
        return self.move_to_switch() if self.switch else dsn

    def move_to_switch(self):
        nodes, file = self.status()["nodes"], Path(self.folder, "cluster.toml")
        self.stop()
        settings, *entries = file.read_text().split("[[node]]")
        for at, entry in enumerate(entries):
            database = re.search(r'^name = "(db-\d+)"', entry, re.M)
            entries[at] = entry.replace(LOOPBACK, self.switch.attach(database[1]) if database else Switch.ADDRESS)
        file.write_text("[[node]]".join([settings, *entries]))
        self.revive(nodes)
        self.until_healthy()
        return self.status()["dsn"]

    def run(self, *command):
        return output(self.binary, *command, "--dir", self.folder)

    def sql(self, text, dsn=None):
        return output("psql", dsn or self.dsn, "-XAtqc", "SET client_min_messages = warning", "-c", text).strip()

    def nodes(self, role, zone=None):
        return [node for node in self.status()["nodes"] if node["role"] == role and zone in (None, node["zone"])]

    def until_healthy(self):
        until("the cluster is healthy", lambda: (it := self.status())["health"] == "healthy" and not it["repair"])

    def volume_mb(self):
        return metric(self.nodes("storage"), "storage_layer_file_bytes") / 6 / 1e6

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
            list(pool.map(lambda node: self.sql(scan, node["dsn"]), self.nodes("writer") + self.nodes("replica")))

    def signal(self, nodes, number):
        """Each may have been started again since `status` gave its process."""
        for node in nodes:
            os.kill(int(Path(self.folder, "run", node["name"] + ".pid").read_text().split()[0]), number)

    def revive(self, nodes):
        """All at once, as machines that regain power would."""
        enter = self.switch.enter if self.switch else lambda _: []
        starts = [subprocess.Popen([*enter(node["name"]), self.binary, "start", node["name"], "--dir", self.folder], stdout=subprocess.DEVNULL) for node in nodes]
        if any([start.wait() for start in starts]):
            sys.exit("a node did not start")

    def lose_disks(self, nodes):
        for node in nodes:
            shutil.rmtree(node["data_dir"])


class Payments:
    """Load for as long as its `with` block. The overall figures leave out the warm-up before the block."""

    def __init__(self, cluster, args, watch_replicas=True):
        self.start = int(time.time()) + 3
        self.begins, self.marks = self.start + WARMUP, []
        options = f"--start-at {self.start} --warmup {WARMUP} --seconds 3600 --clients {args.clients} --pipeline {args.pipeline}"
        options += f" --rate {args.rate}" if args.rate else ""
        options += f" --lag --lookup-rate {args.lookups} --lookup-clients 30" if watch_replicas else ""
        command = [cluster.binary, "bench", "--dir", cluster.folder, *f"--quiet --json - --histograms --check payments {options}".split()]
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
