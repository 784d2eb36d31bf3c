"""The record's format: a folder of *.jsonl files, one for each process, with one event a line."""

import json
import time
from pathlib import Path
from typing import Any

# Each has a "type", the "conn" that it happened on, and its "end" by the machine's monotonic clock.
Event = dict[str, Any]
# A clone's record is in this folder of its parent's.
CLONE_RECORD = "clone-record"


class Log:
    def __init__(self, folder: Path, name: str) -> None:
        self.name, self.file = name, open(folder / f"{name}.jsonl", "w", buffering=1)

    def put(self, kind: str, **fields: object) -> None:
        self.file.write(json.dumps({"type": kind, "conn": self.name, "end": time.monotonic()} | fields, default=int) + "\n")


def load(folder: Path, name: str = "*") -> list[Event]:
    """A process that was killed may have left half a line, which is skipped."""
    return [json.loads(line) for path in sorted(folder.glob(f"{name}.jsonl")) for line in path.read_text().split("\n")[:-1]]
