#!/usr/bin/env python3
"""Says where the time went in each run on separate machines: machines_report.py FOLDER [RUN…].

FOLDER has a directory of results for each machine (see machines.py). A run is the reports named RUN.bench.json.
"""

import json
import re
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from statistics import fmean
from typing import Any

from machines_meter import PERIOD, WRITER_STAGES

NEVER_MS = 500.0


@dataclass
class Machine:
    host: str
    role: str
    cores: int
    rows: list[tuple[int, dict[str, int]]]

    @classmethod
    def read(cls, path: Path) -> "Machine":
        # The meter may have been writing the last line as the file was copied.
        header, *rows = (json.loads(line) for line in path.read_text().split("\n")[:-1])
        return cls(header["host"], header["role"], header["cores"], [(row[0], dict(zip(header["columns"], row[1:], strict=True))) for row in rows])

    def during(self, start: float, end: float) -> "Usage":
        rows = [row for time, row in self.rows if start + PERIOD <= time <= end]
        moved: Counter[str] = Counter()
        for row in rows:
            moved.update(row)
        role = self.role if self.role != "db" else "writer" if moved["engine_batches_total"] else "replica"
        return Usage(self.host, role, self.cores, max(len(rows), 1) * PERIOD, moved)


@dataclass
class Usage:
    host: str
    role: str
    cores: int
    seconds: int
    moved: Counter[str]

    def rate(self, column: str) -> float:
        return self.moved[column] / self.seconds

    def share(self, *columns: str) -> float:
        """Of all its cores' time, in percent."""
        return sum(map(self.rate, columns)) / self.cores / 10

    def own_share(self) -> float:
        return self.share("process_cpu_microseconds_total") / 1000

    def stage_ms(self, stage: str) -> float:
        total, count = (self.moved[f'commit_stage_seconds_{part}{{stage="{stage}"}}'] for part in ("sum", "count"))
        return total / max(count, 1) / 1000


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[round(share * (len(ordered) - 1))]


def table(headings: str, rows: Iterable[Iterable[object]]) -> None:
    print(f"\n| {headings} |\n" + "|---" * (headings.count("|") + 1) + "|")
    for row in rows:
        print("| " + " | ".join(f"{cell:,.{0 if cell >= 100 else 1}f}" if isinstance(cell, float) else str(cell) for cell in row) + " |")


def show_requests(reports: list[dict[str, Any]]) -> None:
    rows = []
    for kind in ("payments", "lookups", "lag"):
        if found := [report["overall"][kind] for report in reports if report["overall"][kind] and report["overall"][kind]["done"]]:
            # A machine that only looks up also pays a little, on one connection, in order to measure the lag.
            loaded = [it for it in found if 20 * it["done"] >= max(other["done"] for other in found)]
            worst = (max(it[figure] for it in loaded) for figure in ("p50_ms", "p99_ms", "longest_stall_ms"))
            rows.append([kind, sum(it["per_second"] for it in found), *worst, sum(it["refused"] + it["failed"] for it in found)])
    table("Requests, on the worst machine | A second, in all | p50, ms | p99 | Longest stall | Refused or failed", rows)


def show_machines(usages: list[Usage]) -> None:
    roles = defaultdict(list)
    for usage in usages:
        roles[usage.role].append(usage)

    def figures(it: Usage) -> list[float]:
        busy = it.share("user_ms", "system_ms")
        return [it.own_share(), busy - it.own_share(), it.share("stolen_ms"), it.share("idle_ms", "iowait_ms"), it.rate("disk_busy_ms") / 10,
                it.rate("packets_in") + it.rate("packets_out"), it.rate("sent_kb") / 1000]

    def row(name: str, some: list[Usage]) -> list[object]:
        return [name, *(fmean(column) for column in zip(*map(figures, some), strict=True))]

    rows = []
    for role, some in sorted(roles.items(), reverse=True):
        rows.append(row(f"{role}, mean of {len(some)}", some))
        if len(some) > 3:
            rows.append(row(f"{role}, busiest", [min(some, key=lambda it: it.share("idle_ms", "iowait_ms"))]))
    table("Machines, % of their cores | In the node | In anything else | Stolen | Idle | Disk busy | Packets a second | MB/s sent", rows)


def show_writer(writer: Usage) -> None:
    table(" | ".join(WRITER_STAGES), [map(writer.stage_ms, WRITER_STAGES)])
    batches = max(writer.moved["engine_batches_total"], 1)
    read_ms = writer.moved["page_read_seconds_sum"] / max(writer.moved["page_read_seconds_count"], 1) / 1000
    table("Writer | Batches a second | Messages a batch | Replies a batch | Misses a second | Probes a second | A page read, ms",
          [[writer.host, writer.rate("engine_batches_total"), writer.moved["shipping_messages_total"] / batches,
            writer.moved["shipping_replies_total"] / batches, writer.rate("cache_misses_total"), writer.rate("engine_probes_total"), read_ms]])


def traced_batches(folder: Path, start: float, end: float) -> list[dict[str, float]]:
    """For each batch that the writer traced, the milliseconds after which each node had acknowledged it."""
    batches = []
    for log in folder.glob("*/node.log"):
        for stamp, nodes in re.findall(r"(\d{4}-\S+Z).*acknowledged after (.*)", log.read_text(errors="replace")):
            if start + 1 <= datetime.fromisoformat(stamp).timestamp() <= end:
                batches.append({node: NEVER_MS if took == "never" else int(took) / 1000 for node, took in re.findall(r"(\S+)=(\w+)", nodes)})
    return batches


def show_acknowledgments(batches: list[dict[str, float]], storage: dict[str, Usage]) -> None:
    shares = (0.0, 0.5, 0.9, 1.0)
    table(f"{len(batches)} batches, ms | Machines reached | First had answered | Half | 90% | Last",
          [[name, quantile(map(len, batches), 0.5), *(quantile((quantile(batch.values(), share) for batch in batches), among) for share in shares)]
           for name, among in (("Median batch", 0.5), ("Worst tenth", 0.9))])
    waits = defaultdict(list)
    for batch in batches:
        for node, took in batch.items():
            waits[node].append(took)
    ranked = sorted((node for node in waits if node in storage), key=lambda node: fmean(waits[node]))
    last_tenth = len(ranked) * 9 // 10
    parts = {"Faster half": ranked[:len(ranked) // 2], "Up to 90%": ranked[len(ranked) // 2:last_tenth], "Last tenth": ranked[last_tenth:], "Last": ranked[-1:]}

    def figures(it: Usage) -> list[float]:
        return [fmean(waits[it.host]), it.stage_ms("storage_queue"), it.stage_ms("storage_fsync"), it.share("user_ms", "system_ms"), it.share("stolen_ms"),
                it.rate("storage_slices_total"), it.rate("storage_relayed_total"), it.rate("storage_read_seconds_count")]

    table("Storage machines by their wait | Wait, ms | Queue | Fsync | Busy, % | Stolen, % | Slices a second | Relayed | Reads",
          ([name, *(fmean(column) for column in zip(*(figures(storage[node]) for node in nodes), strict=True))] for name, nodes in parts.items() if nodes))


def main() -> None:
    folder = Path(sys.argv[1])
    machines = [Machine.read(path) for path in folder.glob("*/meter.jsonl")]
    runs = defaultdict(list)
    for path in folder.glob("*/*.bench.json"):
        runs[path.name.removesuffix(".bench.json")].append(json.loads(path.read_text()))
    for name, reports in sorted(runs.items(), key=lambda run: run[1][0]["started_unix"]):
        if sys.argv[2:] and name not in sys.argv[2:]:
            continue
        settings = reports[0]["settings"]
        start = max(report["started_unix"] for report in reports) + settings["warmup"]
        end = min(report["started_unix"] for report in reports) + settings["warmup"] + settings["seconds"]
        print(f"\n## {name}")
        if (spread := settings["seconds"] - (end - start)) > 1:
            print(f"\nThe machines began up to {spread:.0f} s apart, so their rates do not add up. Give them longer to log in.")
        show_requests(reports)
        usages = [machine.during(start, end) for machine in machines]
        show_machines(usages)
        for writer in (usage for usage in usages if usage.role == "writer"):
            show_writer(writer)
        if batches := traced_batches(folder, start, end):
            show_acknowledgments(batches, {usage.host: usage for usage in usages if usage.role == "storage"})


if __name__ == "__main__":
    main()
