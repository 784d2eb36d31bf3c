"""A table of what the cluster does in each few seconds of a scenario, for `benchmark.py --timeline`.

An average hides a stall, and what went with it. Here each row has the rate beside the disk's work.
"""

import threading
from collections import Counter

from benchmark_rig import Ledgerline, Meter

LEGEND = """Thousands of commits a second; cores of the writer, of storage, and withheld by the host; MB a second to all journals,
flushes and merges, and to the disk itself; mean ms of a journal's fsync, and of a commit's stages; MB in the fullest journal;
the writer's waits for storage a second; and its MB of memory."""
HEADING = "  s  k/s wrt sto stl jour flus merg disk fsync batch  plan quor full waits    MB"


def describe_row(second: float, costs: dict[str, Counter[str]]) -> str:
    writer, storage, machine = (costs.get(role, Counter()) for role in ("writer", "storage", "machine"))

    def mean_ms(counts: Counter[str], name: str, labels: str = "") -> float:
        return counts[f"{name}_sum{labels}"] * 1e3 / max(counts[f"{name}_count{labels}"], 1e-9)

    written = [storage[f'storage_written_bytes_total{{by="{cause}"}}'] for cause in ("journal", "flush", "merge")] + [machine["disk_written_bytes"]]
    batching, planning, quorum = (mean_ms(writer, "commit_stage_seconds", f'{{stage="{stage}"}}') for stage in ("batching", "planning", "quorum"))
    return (f"{second:3.0f} {writer['commits'] / 1e3:4.0f} {writer['cpu']:3.0f} {storage['cpu']:3.0f} {machine['stolen']:3.1f} "
            + "".join(f"{each / 1e6:4.0f} " for each in written)
            + f"{mean_ms(storage, 'storage_fsync_seconds'):5.1f} {batching:5.1f} {planning:5.1f} {quorum:4.1f} "
            f"{storage['journal_mb']:4.0f} {writer['waits']:5.0f} {writer['resident_mb']:5.0f}")


class Timeline:
    """Prints a row every `step` seconds while it is entered. Rows without commits are left out."""

    def __init__(self, target: Ledgerline, step: int) -> None:
        self.target, self.step = target, step
        self.ended = threading.Event()
        self.thread = threading.Thread(target=self.print_rows)

    def __enter__(self) -> None:
        self.thread.start()

    def __exit__(self, *_: object) -> None:
        self.ended.set()
        self.thread.join()

    def print_rows(self) -> None:
        nodes = self.target.nodes()
        meter = Meter(self.target, nodes)
        began = meter.began
        print(HEADING, flush=True)
        while not self.ended.wait(self.step):
            costs, meter = meter.stop(), Meter(self.target, nodes)
            if costs.get("writer", Counter())["commits"] >= 1:
                print(describe_row(meter.began - began, costs), flush=True)
