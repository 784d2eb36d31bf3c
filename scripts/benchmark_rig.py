"""What scripts/benchmark.py measures, and with what: a Ledgerline cluster or the PostgreSQL peer,
the counters of their processes, and the eviction of their files from the kernel's cache."""

import mmap
import os
import random
import re
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext
from pathlib import Path

from benchmark_front import writer_held_to
from benchmark_threads import thread_counters
from cluster_rig import ROOT, LocalCluster, metrics, output

STAGES = "execution batching planning page_wait shipping quorum storage_queue storage_fsync counting waking reply".split()
TICKS = os.sysconf("SC_CLK_TCK")

# The variables of check-scattered.sql, for each kind of key that needs it.
SCATTERED_KEYS = {"servers": (10**18, 10**12), "random": (4_194_301, 1)}


def check_options(args):
    """Options for psql that check the ledger. The last is the script."""
    folder = ROOT / "workloads/farepath"
    if not args.rides or args.full_check:
        return ["-f", folder / "check.sql"]
    if args.keys == "rising":
        return ["-f", folder / "check-recent.sql"]
    modulus, span = SCATTERED_KEYS[args.keys]
    return ["-v", f"modulus={modulus}", "-v", f"span={span}", "-f", folder / "check-scattered.sql"]


class Target:
    """A database under test. `cache_mb` is None while it is not running."""

    def __init__(self, args, folder):
        self.args, self.folder, self.cache_mb, self.dsn = args, Path(folder), None, None
        self.evicting = threading.Event()
        threading.Thread(target=self.evict_each_second, daemon=True).start()

    def run_with(self, cache_mb, cold):
        """Runs with caches of this size. If `cold`, the data files are kept out of the kernel's cache."""
        if cache_mb != self.cache_mb:
            if self.cache_mb:
                self.stop()
            self.dsn, self.cache_mb = self.start_with(cache_mb), cache_mb
        if cold:
            self.evict()
            self.evicting.set()
        else:
            self.evicting.clear()

    def evict_each_second(self):
        while self.evicting.wait():
            began = time.time()
            self.evict()
            time.sleep(max(0, began + 1 - time.time()))

    def evict(self):
        self.evict_files(self.data_files())

    @staticmethod
    def evict_files(paths):
        for path in paths:
            try:
                with open(path, "rb", buffering=0) as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            except FileNotFoundError:
                pass  # A merge has just removed it.


class Ledgerline(LocalCluster, Target):
    command, stop = LocalCluster.run, LocalCluster.down

    def __init__(self, args, folder):
        LocalCluster.__init__(self, args.binary, folder)
        Target.__init__(self, args, folder)
        self.shape = ["--port", args.port, "--replicas", args.replicas, "--storage-nodes", args.storage_nodes, *args.up.split()]

    def start_with(self, cache_mb):
        with writer_held_to(self.args.writer_cores, self) if self.args.writer_cores else nullcontext():
            self.up("--cache-mb", cache_mb, *([] if (self.folder / "cluster.toml").exists() else self.shape))
        return self.status()["dsn"]

    def writer(self):
        return self.members("writer")[0]

    def writer_metric(self, name):
        return metrics(self.writer())[name]

    def data_mb(self):
        """The writer that loaded the data has every page, unless it has run out of room."""
        if self.writer_metric("cache_misses_total") > 100 or self.writer_metric("cache_unpacks_total"):
            raise SystemExit("the data's size is known only while the first writer has all of it cached")
        return int(self.writer_metric("cache_bytes")) >> 20

    def data_files(self):
        return list(self.folder.glob("data/*/*-layers-*"))

    def nodes(self):
        return [node for node in self.status()["nodes"] if node["pid"] and node["role"] != "meta"]

    def counters(self, node):
        found = metrics(node)
        return process_counters([node["pid"]]) + thread_counters(node["pid"]) + Counter(
            misses=found["cache_misses_total"], hedges=found["page_read_hedges_total"],
            unpacks=found["cache_unpacks_total"], log_bytes=found["engine_log_bytes_total"],
            probes=found["engine_probes_total"], filtered=found['storage_probes_total{by="filter"}'],
            unfiltered=found["storage_unfiltered_probes_total"], false_positives=found["storage_false_positives_total"],
            pages=found["storage_read_seconds_count"], blocks=found["storage_blocks_read_total"],
            page_seconds=found["storage_read_seconds_sum"], miss_seconds=found["page_read_seconds_sum"],
            page_disk_reads=found['storage_disk_reads_total{for="pages"}'],
            messages=found["net_sent_messages_total"], inner_misses=found["cache_inner_page_misses_total"],
            waits=found["engine_storage_wait_seconds_count"], wait_seconds=found["engine_storage_wait_seconds_sum"],
            fresh_waits=found["engine_freshness_wait_seconds_count"], fresh_seconds=found["engine_freshness_wait_seconds_sum"],
            filters_made=found["storage_filters_made_ahead_total"], probe_seconds=found["probe_seconds_sum"],
            **{name: value for name, value in found.items() if name.startswith(("storage_written_bytes_total{", "storage_merged_bytes_total{"))},
            groups=found["call_groups_total"], grouped=found["grouped_calls_total"], turn_seconds=found["engine_group_turn_seconds_sum"],
            
            commits=found["engine_commits_total"], journal_mb=found["storage_journal_used_bytes"] / 2**20,
            storage_fsync_seconds_sum=found["storage_fsync_seconds_sum"], storage_fsync_seconds_count=found["storage_fsync_seconds_count"],
            layers=found["storage_layers"], segments=found["storage_segments"],
            **{name: value for name, value in found.items() if name.startswith("commit_stage_seconds")})

    def settle(self, limit):
        """Waits until storage has finished the flushes and merges that a load left it, or for `limit` seconds."""
        stores = [node for node in self.nodes() if node["role"] == "storage"]
        deadline, before = time.time() + limit, 0
        while time.time() < deadline:
            written = sum(metrics(node)["storage_written_bytes_total"] for node in stores)
            if written - before < 1 << 20:
                return
            before = written
            time.sleep(2)


class Peer(Target):
    def start_with(self, cache_mb):
        # Short of memory, each standby gets what one of our replicas gets.
        standby_mb = cache_mb if cache_mb < 1024 else cache_mb // 4
        sizes = dict(os.environ, CACHE_MB=str(cache_mb), STANDBY_CACHE_MB=str(standby_mb))
        return output(ROOT / "scripts/peer.sh", "up", self.folder, self.args.port, env=sizes).strip()

    def stop(self):
        subprocess.run([ROOT / "scripts/peer.sh", "down", self.folder])

    def data_files(self):
        return list(self.folder.glob("*/base/*/*"))

    def nodes(self):
        return [dict(name=file.parent.name, role="writer" if file.parent.name == "primary" else "standby", pid=int(file.read_text().split()[0]))
                for file in self.folder.glob("*/postmaster.pid")]

    def counters(self, node):
        children = subprocess.run(["pgrep", "-P", str(node["pid"])], text=True, stdout=subprocess.PIPE).stdout.split()
        found = process_counters([node["pid"], *children])
        if node["role"] == "writer":
            found["misses"] = int(output("psql", self.dsn, "-XAtc", "SELECT sum(blks_read) FROM pg_stat_database"))
        return found

    def settle(self, limit):
        """Sets the hint bits and gathers statistics now, so that autovacuum does not do it during a run."""
        output("psql", self.dsn, "-Xq", "-c", "VACUUM ANALYZE", "-c", "CHECKPOINT")


def describe_stages(counts):
    """A table of a commit's stages, from what `commit_stage_seconds` counted in some period on any nodes."""
    lines = [f"  {'stage':<14}{'mean':>7}{'p50':>7}{'p99':>7}  ms; a quantile is its bucket's upper bound"]
    for stage in STAGES:
        total, seconds = (counts[f'commit_stage_seconds_{part}{{stage="{stage}"}}'] for part in ("count", "sum"))
        buckets = [(float(re.search(r'le="([^"]+)"', name)[1]), count) for name, count in counts.items()
                   if f'stage="{stage}"' in name and "_bucket" in name]
        if total:
            p50, p99 = (min(bound for bound, count in buckets if count >= share * total) for share in (0.5, 0.99))
            lines.append(f"  {stage:<14}{seconds / total * 1e3:7.2f}{p50 * 1e3:7.2f}{p99 * 1e3:7.2f}")
    return "\n".join(lines)


def process_counters(pids):
    """CPU seconds and bytes read from and written to disk, with those of children that have ended."""
    found = Counter()
    for pid in pids:
        try:
            stat = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
            io = dict(line.split(": ") for line in Path(f"/proc/{pid}/io").read_text().splitlines())
        except OSError:
            continue
        found.update(cpu=sum(map(int, stat[11:15])) / TICKS, read=int(io["read_bytes"]), written=int(io["write_bytes"]))
        found["resident_mb"] = max(found["resident_mb"], int(stat[21]) * mmap.PAGESIZE >> 20)
    return found


def machine_counters(folder):
    """Processor seconds spent working and withheld by a virtual machine's host, and the work of the folder's disk."""
    user, nice, system, _, _, irq, softirq, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    device = os.stat(folder).st_dev
    disks = (line.split() for line in Path("/proc/diskstats").read_text().splitlines())
    found = Counter(busy=(user + nice + system + irq + softirq) / TICKS, stolen=stolen / TICKS)
    for disk in disks:
        if (int(disk[0]), int(disk[1])) == (os.major(device), os.minor(device)):
            reads, _, sectors_read, read_ms, _, _, sectors_written = map(int, disk[3:10])
            found.update(disk_reads=reads, disk_read_seconds=read_ms / 1e3, disk_read_bytes=sectors_read * 512, disk_written_bytes=sectors_written * 512)
    return found


class Meter:
    """Counts what the target uses, from its making until `stop`."""

    GAUGES = ("resident_mb", "layers", "segments", "journal_mb")

    def __init__(self, target, nodes):
        self.target, self.nodes = target, nodes
        self.began, self.before = time.time(), self.sample()

    def sample(self):
        found = {"machine": machine_counters(self.target.folder)}
        for node in self.nodes:
            try:
                found[node["name"]] = self.target.counters(node)
            except OSError:
                pass  # The scenario has killed it.
        return found

    def stop(self):
        """For each role, and for the machine: each counter's rate a second, and each gauge's highest final value."""
        seconds, after = time.time() - self.began, self.sample()
        roles = {node["name"]: node["role"] for node in self.nodes}
        costs = {}
        for name in after.keys() & self.before.keys():
            total = costs.setdefault(roles.get(name, name), Counter())
            for key, value in after[name].items():
                total[key] = max(total[key], value) if key in self.GAUGES else total[key] + (value - self.before[name][key]) / seconds
        return costs


def measure(target, command, begins, seconds):
    """Runs a load, and returns its output and what the cluster used from `begins` for `seconds`."""
    nodes = target.nodes()
    load = subprocess.Popen([str(word) for word in command], text=True, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    time.sleep(max(0, begins - time.time()))
    meter = Meter(target, nodes)
    time.sleep(max(0, meter.began + seconds - time.time()))
    costs = meter.stop()
    text, remarks = load.communicate()
    if load.returncode:
        sys.exit(f"the load failed:\n{remarks[-2000:]}{text[-500:]}")
    return text, costs


def read_at_random(paths, seconds):
    files = []
    for path in paths:
        try:
            file = os.open(path, os.O_RDONLY | os.O_DIRECT)
        except FileNotFoundError:
            continue  # A merge has just removed it.
        files.append((file, max(1, os.fstat(file).st_size // 8192)))
    buffer, deadline, reads = mmap.mmap(-1, 8192), time.time() + seconds, 0
    while time.time() < deadline:
        file, blocks = random.choice(files)
        # A removed file is cut short as it is freed, and a read past its end does not reach the disk.
        reads += os.preadv(file, [buffer], random.randrange(blocks) * 8192) > 0
    return reads


def disk_reads_per_second(target, readers=128, seconds=3):
    """The disk's own rate of random 8 KB reads, on the target's largest files and around the kernel's cache."""
    paths = sorted(target.data_files(), key=os.path.getsize)[-64:]
    with ProcessPoolExecutor(readers) as pool:
        return sum(pool.map(read_at_random, [paths] * readers, [seconds] * readers)) / seconds
