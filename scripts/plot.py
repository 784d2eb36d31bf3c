#!/usr/bin/env python3
"""Draws the plots of journal/measurements-new-ledger.md from the tables in docs/figures. Needs python3-matplotlib."""

import csv
from itertools import groupby
from pathlib import Path

import matplotlib

matplotlib.use("Agg")
import matplotlib.pyplot as plt

FIGURES = Path(__file__).resolve().parent.parent / "docs/figures"
FAULTS = {
    "kill": "The writer is killed",
    "pause": "The writer is paused",
    "partition": "The writer is cut off",
    "switchover": "Switchover",
    "slow-disks": "Two disks take 100 ms for each fsync",
    "zone-dies": "A zone dies",
    "zone-silent": "A zone goes silent",
    "zone-and-node": "A zone and a node lose their disks",
    "zone-node-and-writer": "The same, and the writer",
    "zone-and-node-rebuild": "The zone returns empty",
    "all-die": "Every process is killed",
}


def table(name):
    with open(FIGURES / f"{name}.csv") as file:
        return list(csv.DictReader(file))


def column(rows, name):
    return [float(row[name] or "nan") for row in rows]


def save(figure, name):
    figure.tight_layout()
    figure.savefig(FIGURES / f"{name}.png", dpi=80)


def series(name, x, y, x_label, y_label, target, x_scale="log"):
    figure, axes = plt.subplots(figsize=(8, 4))
    for label, rows in groupby(table(name), lambda row: row["series"]):
        rows = list(rows)
        axes.plot(column(rows, x), column(rows, y), "o-", label=label)
    axes.axhline(target, color="grey", linestyle=":", label="target")
    axes.set(xscale=x_scale, yscale="log", xlabel=x_label, ylabel=y_label)
    axes.legend()
    save(figure, name)


def timelines():
    figure, grid = plt.subplots((len(FAULTS) + 1) // 2, 2, figsize=(12, 14))
    for unused in grid.flat[len(FAULTS):]:
        unused.remove()
    for axes, (name, title) in zip(grid.flat, FAULTS.items()):
        rows = table(name)
        seconds = column(rows, "second")
        thousands = column(rows, "thousand_payments") if "thousand_payments" in rows[0] else [n / 1000 for n in column(rows, "payments")]
        axes.plot(seconds, thousands, color="C0")
        axes.set(title=title, xlabel="seconds", ylim=(0, 1.15 * max(thousands)))
        axes.set_ylabel("thousand payments/s", color="C0")
        waits = axes.twinx()
        waits.plot(seconds, [wait or float("nan") for wait in column(rows, "p99_ms")], color="C1")
        waits.set(yscale="log", ylim=(1, 10_000))
        waits.set_ylabel("p99, ms", color="C1")
        for second in (second for second, row in zip(seconds, rows) if row["event"]):
            axes.axvline(second, color="grey", linestyle=":")
    save(figure, "faults")


timelines()
series("offered-load", "offered", "p99_ms", "payments offered a second", "p99 wait, ms", 20)
series("fleet-size", "nodes", "payments", "storage nodes, all on one machine", "payments a second, flat out", 60_000)
series("ten-minutes", "second", "p99_ms", "seconds", "p99 of each 10 s, ms", 20, "linear")
series("stolen", "stolen", "p99_ms", "cores of eight that the host took from the writer", "p99 at 60,000 payments a second, ms", 20, "linear")
