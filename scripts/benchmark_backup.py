"""The scenarios of scripts/benchmark.py for continuous backup: what it costs commits, and how fast it restores.

The archive is a folder beside the cluster, and so shares its disk, unless --archive names another.
"""

import json
import mmap
import os
import re
import shutil
import subprocess
import sys
import threading
import time
from argparse import Namespace
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

from benchmark_rig import Ledgerline, check_options, process_counters
from cluster_rig import LocalCluster, metrics, output

LAG_EVERY = 0.1

Measured = TypeVar("Measured")


def archive_url(args: Namespace, target: Ledgerline) -> str:
    return args.archive or f"file://{target.folder.with_name('archive')}"


def restart(args: Namespace, target: Ledgerline, archived: bool) -> None:
    """Restarts the cluster with or without its archive, so that both kinds of run begin alike."""
    target.stop()
    if archived and not volume(args, target)["windows"]:
        # A directory that only the cluster's file names is not taken for the archive, since it may be a bare mount point.
        target.up("--archive", archive_url(args, target))
        target.stop()
    file = target.folder / "cluster.toml"
    setting = f'archive = "{archive_url(args, target)}"\n' * archived
    file.write_text(setting + re.sub(r"^archive = .*\n", "", file.read_text(), flags=re.M))
    target.cache_mb = None
    target.run_with(args.cache_mb, args.cold)


def volume(args: Namespace, target: Ledgerline) -> dict[str, Any]:
    listed = subprocess.run([args.binary, "backups", "--json", "--from", archive_url(args, target)], capture_output=True, text=True)
    return json.loads(listed.stdout)["volumes"][0] if listed.returncode == 0 else dict(windows=[])


def until_archived(args: Namespace, target: Ledgerline) -> float:
    """Waits until all that has been committed can be restored, and returns how long that took."""
    def numbers(lsn: str) -> list[int]:
        return [int(part) for part in lsn.split("/")]

    began, wanted = time.time(), numbers(output("psql", target.dsn, "-XAtc", "SHOW ledgerline.lsn"))
    while not any(numbers(window["last"]["lsn"]) >= wanted for window in volume(args, target)["windows"]):
        time.sleep(1)
    return time.time() - began


def run_archive(args: Namespace, target: Ledgerline, name: str, steady: Callable[[str], float]) -> str:
    """archive@RATE: `steady` without an archive, with one, and without again, since a ledger ages as it runs.

    `steady` runs the load, prints its line, and returns its p99."""
    restart(args, target, archived=False)
    before = steady("without")
    restart(args, target, archived=True)
    first_seconds = until_archived(args, target)
    first_bytes = volume(args, target)["stored_bytes"]
    restart(args, target, archived=True)
    until_archived(args, target)

    def stored(counter: str) -> float:
        return sum(metrics(node)[counter] for node in target.nodes() if node["role"] == "storage")

    def watch() -> None:
        while not done.wait(LAG_EVERY):
            lags.append(metrics(writer)["archive_lag_milliseconds"] / 1000)

    lags: list[float] = []
    writer, done, began = target.writer(), threading.Event(), time.time()
    with ThreadPoolExecutor() as pool:
        watching = pool.submit(watch)
        try:
            during = steady("with")
        finally:
            done.set()
        watching.result()
    written, puts = (stored(counter) / (time.time() - began) for counter in ("archive_written_bytes_total", 'archive_requests_total{kind="put"}'))
    until_archived(args, target)
    restart(args, target, archived=False)
    after = steady("without again")
    lags.sort()
    return (f"p99 {during:.1f} with it, {2 * during / (before + after) - 1:+.0%} on the mean of {before:.1f} and {after:.1f} without; "
            f"lag p50 {lags[len(lags) // 2]:.1f} s, at most {lags[-1]:.1f} s; {written / 1e6:.1f} MB and {puts:.0f} puts a second; "
            f"the first backup, of {first_bytes / 1e9:.2f} GB, took {first_seconds:.0f} s")


def disk_writes_per_second(folder: Path, writers: int = 8, megabytes: int = 256) -> float:
    """The disk's own rate of large synced writes, around the kernel's cache."""
    def write(number: int) -> Path:
        path, buffer = folder / f"scratch-{number}", mmap.mmap(-1, 1 << 20)
        buffer.write(os.urandom(1 << 20))
        file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
        for _ in range(megabytes):
            os.write(file, buffer)
        os.fsync(file)
        os.close(file)
        return path

    began = time.time()
    with ThreadPoolExecutor(writers) as pool:
        paths = list(pool.map(write, range(writers)))
    seconds = time.time() - began
    for path in paths:
        path.unlink()
    return (writers * megabytes << 20) / seconds


def run_restore(args: Namespace, target: Ledgerline) -> str:
    """Stops the cluster, and times a read-only node, `backups --verify` and a whole restore, each from a cold archive."""
    if not volume(args, target)["windows"]:
        restart(args, target, archived=True)
    if "archive = " in (target.folder / "cluster.toml").read_text():
        until_archived(args, target)
    url, archived = archive_url(args, target), volume(args, target)["stored_bytes"]
    target.evicting.clear()
    target.stop()
    target.cache_mb = None
    copy = LocalCluster(args.binary, target.folder.with_name("restored"))

    def timed(*command: object) -> float:
        os.sync()
        target.evict_files(path for path in target.folder.with_name("archive").rglob("*") if path.is_file())
        began = time.time()
        output(*command)
        return time.time() - began

    def restored(options: list[object], measure: Callable[[dict[str, Any]], Measured]) -> tuple[float, Measured]:
        try:
            seconds = timed(args.binary, "restore", "--from", url, "--dir", copy.dir, "--port", args.port, *options)
            return seconds, measure(copy.status())
        finally:
            copy.down()
            shutil.rmtree(copy.dir, ignore_errors=True)

    def look_up(status: dict[str, Any]) -> tuple[float, str]:
        began = time.time()
        newest = output("psql", status["dsn"], "-XAtc", "SELECT id FROM payments ORDER BY id DESC LIMIT 1")
        return time.time() - began, newest

    def weigh(status: dict[str, Any]) -> tuple[Counter[str], int]:
        used = process_counters(node["pid"] for node in status["nodes"] if node["role"] == "storage")
        layers = sum(path.stat().st_size for kind in ("layers", "parity") for path in copy.dir.glob(f"data/*/*-{kind}-*"))
        check = output("psql", status["dsn"], "-XAt", *check_options(args)).strip()
        if not check.endswith("|0|0|0") or look_up(status)[1] != newest:
            sys.exit(f"the restored ledger is wrong: {check}")
        return used, layers

    opening, (first_query, newest) = restored(["--read-only"], look_up)
    verifying = timed(args.binary, "backups", "--verify", "--from", url)
    disk = disk_writes_per_second(target.folder.parent)
    seconds, (used, layers) = restored(["--storage-nodes", args.storage_nodes, "--cache-mb", args.load_cache_mb], weigh)
    return (f"{layers / 1e9:.2f} GB for six copies in {seconds:.1f} s, {layers / seconds / 1e6:.0f} MB/s, which is "
            f"{layers / seconds / disk:.0%} of the disk's {disk / 1e6:.0f} MB/s; storage took {used['cpu'] / layers * 1e9:.1f} s of CPU a GB "
            f"and at most {used['resident_mb']} MB a node; the archive has {archived / 1e9:.2f} GB, verified in {verifying:.1f} s; "
            f"read-only opened in {opening:.1f} s, and its first query took {first_query:.2f} s")
