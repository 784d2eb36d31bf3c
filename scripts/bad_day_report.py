"""Judges a bad day from its machines' results."""

import argparse
import json
import re
import sys
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from bad_day_plan import FAULT_INTERVALS, INTERVALS, ZONE_IS_LOST, Day
from machines_meter import WRITER_STAGES
from machines_report import Machine, table

KINDS = ("payments", "lookups", "lag")
STALL_TARGET_MS, LAG_TARGET_MS = 2000, 1000
# A machine that acts later than this has not played the day that was planned.
LATE_SECONDS = 1
TIMES_THE_FLOOR = 1.5

Json = dict[str, Any]


@dataclass
class Results:
    day: Day
    events: list[Json]
    # The reports of the clients behind gateways, and of the one that measures the lag, by their hosts.
    loads: dict[str, Json]
    lags: dict[str, Json]
    # The floor's p99 in each interval after the warm-up, by the host that it went through.
    floors: dict[str, list[float]]

    @classmethod
    def read(cls, folder: Path) -> "Results":
        events = [json.loads(line) for path in folder.glob("*/events.jsonl") for line in path.read_text().split("\n")[:-1]]
        loads, lags = ({path.parent.name: json.loads(path.read_text()) for path in folder.glob(f"*/{name}.day.json")} for name in ("load", "lag"))
        floors = {path.stem.removeprefix("floor-"): [float(p99) for p99 in re.findall(r"span .* p99 (\S+)", path.read_text())]
                  for path in folder.glob("*/floor-*.log")}
        return cls(Day.read(next(folder.glob("*/day.json")).parent), sorted(events, key=lambda event: event["second"]), loads, lags, floors)

    def noted(self, what: str) -> list[Json]:
        return [event for event in self.events if event["what"] == what]

    def reports(self, kind: str) -> list[Json]:
        return list((self.lags if kind == "lag" else self.loads).values())

    def figures(self, kind: str, name: str, first: int, last: int) -> list[float]:
        """One figure of each machine's each second in this span."""
        return [second[kind][name] for report in self.reports(kind) for second in report["timeline"][first:last]]

    def percentile(self, kind: str, interval: int, share: float) -> float:
        """Of all machines' waits that ended in this interval, in milliseconds. It is infinite if none did."""
        counts: Counter[int] = Counter()
        for report in self.reports(kind):
            counts.update(dict(report["waits"][kind][interval]))
        left = share * counts.total()
        for micros in sorted(counts):
            if (left := left - counts[micros]) <= 0:
                return micros / 1e3
        return float("inf")

    def status_at(self, second: float) -> Json:
        """The last that was noted by then and had an answer."""
        return next((it for it in reversed(self.noted("status")) if it["second"] <= second and "epoch" in it), {})


def show_intervals(results: Results, target_ms: float) -> list[str]:
    day, rows, missed = results.day, [], []
    faults = {interval + 1: fault for fault, interval in FAULT_INTERVALS.items()}
    for number in range(1, INTERVALS + 1):
        span = number * day.interval, (number + 1) * day.interval
        before, after = map(results.status_at, span)
        failover = before.get("epoch") != after.get("epoch")
        p50, p99 = (results.percentile("payments", number, share) for share in (0.5, 0.99))
        floor = next((spans[number - 1] for host in after.get("writers", []) if (spans := results.floors.get(host))), None)
        if p99 > max(target_ms, TIMES_THE_FLOOR * (floor or 0)) and not failover:
            missed.append(p99)
        paid, looked = (sum(results.figures(kind, "done", *span)) / day.interval for kind in ("payments", "lookups"))
        refused = [round(sum(results.figures(kind, "refused", *span))) for kind in ("payments", "lookups")]
        standbys, archive = after.get("standbys") or {}, after.get("archive") or {}
        rows.append([number, paid, p50, p99, floor or "", max(results.figures("payments", "longest_stall_ms", *span), default=0.0), looked,
                     results.percentile("lookups", number, 0.99), "{}; {}".format(*refused), results.percentile("lag", number, 1.0),
                     " ".join(f"{count}×{copies}" for copies, count in after.get("copies", {}).items()),
                     f"{standbys.get('ready')}/{standbys.get('total')}", archive.get("lag_ms"),
                     faults.get(number, "") + " (failover)" * failover])
    table(f"Interval of {day.interval} s | Payments a second | p50, ms | p99 | The floor's | Longest stall | Look-ups a second | p99 | "
          "Refused payments; look-ups | Most lag | Groups × copies | Standbys ready | Archive's lag | Event", rows)
    return [f"the p99 missed its target in {len(missed)} intervals without a failover, and at worst {max(missed):,.0f} ms"] if missed else []


def phases(day: Day) -> list[tuple[str, int, int]]:
    """Each lasts from its fault to the next. It starts a second early, as the machines' clocks differ a little."""
    starts = [day.interval, *(day.second_of(fault) - 1 for fault in FAULT_INTERVALS)]
    return list(zip(["No fault", *FAULT_INTERVALS], starts, [*starts[1:], day.seconds], strict=True))


def show_faults(results: Results) -> list[str]:
    rows, misses = [], []
    for name, first, last in phases(results.day):
        stalls = [max(results.figures("payments", "longest_stall_ms", second, second + 1), default=0.0) for second in range(first, last)]
        stall, lag = max(stalls), max(results.figures("lag", "max_ms", first, last), default=float("inf"))
        slow = sum(max(results.figures("payments", "p99_ms", second, second + 1), default=0.0) > 100 for second in range(first, last))
        rows.append([name, stall, stalls.index(stall), max(results.figures("payments", "max_ms", first, last), default=0.0), slow,
                     max(results.figures("lookups", "max_ms", first, last), default=0.0), lag])
        if stall > STALL_TARGET_MS:
            misses.append(f"{name}: commits stopped for {stall / 1e3:.1f} s")
        if lag > LAG_TARGET_MS:
            misses.append(f"{name}: a replica took {lag / 1e3:.1f} s to show a payment")
    table("Until the next fault | Commits stopped, ms | In which second | Longest payment, ms | Seconds with a p99 over 100 ms | Longest look-up, ms | "
          "Most lag, ms", rows)
    return misses


def show_writers(results: Results, folder: Path) -> None:
    at, rows = results.noted("begin")[0]["at"], []
    meters = [Machine.read(path) for path in folder.glob("*/meter.jsonl")]
    for name, first, last in phases(results.day):
        writer = max((meter.during(at + first, at + last) for meter in meters), key=lambda usage: usage.moved["engine_batches_total"])
        rows.append([name, writer.host, writer.rate("process_cpu_microseconds_total") / 1e6, writer.rate("engine_batches_total"),
                     writer.rate("cache_misses_total"), writer.rate("engine_probes_total"), *map(writer.stage_ms, WRITER_STAGES)])
    table("Mean stages, ms | Writer | Cores | Batches a second | Misses | Probes | " + " | ".join(WRITER_STAGES), rows)


def check_ledger(results: Results) -> list[str]:
    rows = []
    failures = [f"`bench` ended with {it['code']} on {it['host']}; see its {it['name']}.log" for it in results.noted("bench") if it["code"]]
    failures += [f"{host} has not checked its payments" for host in results.day.gateways if host not in results.loads]
    failures += ["the lag and the ledger's totals are missing"] * (not results.lags)
    for host, report in [*sorted(results.loads.items()), *results.lags.items()]:
        ledger = report["ledger"]
        unbalanced = {name: value for name, value in (ledger["totals"] or {}).items() if name != "payments" and value}
        rows.append([host, *(ledger[name] for name in ("acknowledged", "found", "unknown", "contents_agree")), ledger["totals"] or ""])
        if ledger["found"] != ledger["acknowledged"] or not ledger["contents_agree"] or unbalanced:
            failures.append(f"the ledger differs from what {host} was told")
        if report["failure"] or not ledger["acknowledged"]:
            failures.append(f"{host}: {report['failure'] or 'no payment was acknowledged'}")
    table("Payments of | Acknowledged | Found | Of unknown outcome | Contents agree | Totals", rows)
    return failures


def check_timeline(results: Results) -> list[str]:
    """A day whose faults did not all happen, on time and to the right machines, must not pass for a good one."""
    day, failures = results.day, []
    starts = {it["at"] for it in results.noted("begin")}
    if len(starts) > 1:
        failures.append(f"the machines were given different times: {sorted(starts)}")
    failures += [f"{host}'s load began late" for host, report in results.loads.items() if report["started_unix"] > min(starts) + LATE_SECONDS]
    for fault in FAULT_INTERVALS:
        punctual = {it["host"] for it in results.noted(fault) if it["second"] <= day.second_of(fault) + LATE_SECONDS}
        if absent := sorted(set(day.victims(fault)) - punctual):
            failures.append(f"{fault}: not on time on {', '.join(absent)}")
    if not set(results.status_at(day.second_of(ZONE_IS_LOST)).get("writers", [])) & set(day.victims(ZONE_IS_LOST)):
        failures.append("the writer was not in the zone that was lost")
    if absent := sorted({*day.etcd, *day.db, *day.storage, *day.gateways} - {it["host"] for it in results.noted("end")}):
        failures.append(f"the day did not end on {', '.join(absent)}")
    return failures + [f"{it['host']} {what}" for it in results.noted("end") for what in ("crashed", "panicked") if it.get(what)]


def report(args: argparse.Namespace) -> None:
    """Prints the day's figures and its verdict."""
    results = Results.read(args.results)
    misses = show_intervals(results, args.p99_ms) + show_faults(results)
    show_writers(results, args.results)
    failures = check_ledger(results) + check_timeline(results)
    last = results.status_at(results.day.seconds)
    print(f"\nAt the end: {last.get('health')}", *last.get("problems", []), sep="\n  ")
    print(*(f"MISSED: {miss}" for miss in misses), *(f"FAILED: {failure}" for failure in failures), sep="\n")
    if failures:
        sys.exit(1)
    print("Every acknowledged payment was found" + ("." if misses else ", and every target was met."))
