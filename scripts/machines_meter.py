"""Records what one machine does, every two seconds: machines_meter.py HOST ROLE FILE. machines.py starts it.

The file's first line names the machine and the columns. Each later line is a time, and how far each column has moved since the line before.
"""

import json
import os
import re
import ssl
import sys
import time
import urllib.request
from pathlib import Path

PERIOD = 2
MS_PER_TICK = 1000 // os.sysconf("SC_CLK_TCK")
MACHINE = ["user_ms", "system_ms", "idle_ms", "iowait_ms", "stolen_ms", "disk_busy_ms", "written_kb", "packets_in", "packets_out", "sent_kb"]
WRITER_STAGES = ["execution", "batching", "planning", "page_wait", "shipping", "quorum", "counting", "waking", "reply"]
STORAGE_STAGES = ["storage_queue", "storage_fsync"]
EVERY_NODE = ["process_cpu_microseconds_total", "net_sent_messages_total"]
GAUGES = ["writable", "storage_segments"]


def timed(stages: list[str]) -> list[str]:
    return [f'commit_stage_seconds_{part}{{stage="{stage}"}}' for stage in stages for part in ("sum", "count")]


METRICS = {
    "db": [*EVERY_NODE, *timed(WRITER_STAGES), "writable", "engine_batches_total", "shipping_messages_total", "shipping_replies_total",
           "cache_misses_total", "engine_probes_total", "page_read_seconds_sum", "page_read_seconds_count"],
    "storage": [*EVERY_NODE, *timed(STORAGE_STAGES), "storage_slices_total", "storage_relayed_total", "storage_read_seconds_count",
                "storage_segments", "storage_copies_total"],
}


def read_machine() -> list[int]:
    user, nice, system, idle, iowait, irq, softirq, stolen = (int(ticks) * MS_PER_TICK for ticks in Path("/proc/stat").read_text().split()[1:9])
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines() if re.search(r" ([sv]d[a-z]|nvme\dn\d) ", line)]
    links = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    # The links are not added up, since a tunnel's packets are counted again on the link that carries them.
    received, sent, sent_bytes = (max((int(link[column]) for link in links if link[0] != "lo"), default=0) for column in (2, 10, 9))
    return [user + nice, system + irq + softirq, idle, iowait, stolen, max((int(disk[12]) for disk in disks), default=0),
            sum(int(disk[9]) for disk in disks) // 2, received, sent, sent_bytes // 1024]


def read_node(names: list[str], tls: ssl.SSLContext) -> list[int]:
    """Seconds are turned into microseconds, so that every column is an integer."""
    with urllib.request.urlopen("https://localhost:7401/metrics", context=tls, timeout=PERIOD) as reply:
        values = dict(line.rsplit(" ", 1) for line in reply.read().decode().splitlines() if line.startswith("ledgerline_"))
    return [round(float(values.get(f"ledgerline_{name}", 0)) * (1e6 if "seconds_sum" in name else 1)) for name in names]


def main() -> None:
    host, role, path = sys.argv[1:]
    names = METRICS.get(role, [])
    tls = ssl.create_default_context(cafile="secrets/ca.pem")
    machine, node = read_machine(), [0] * len(names)
    with open(path, "w", buffering=1) as record:
        print(json.dumps({"host": host, "role": role, "cores": os.cpu_count(), "columns": MACHINE + names}), file=record)
        while True:
            time.sleep(PERIOD - time.time() % PERIOD)
            before, machine = machine + node, read_machine()
            try:
                node = read_node(names, tls) if names else []
            except OSError as error:
                print(error, file=sys.stderr)
            # A node that has restarted counts from zero again.
            moved = [new if new < old and name not in GAUGES else new - old for name, new, old in zip(MACHINE + names, machine + node, before, strict=True)]
            print(json.dumps([round(time.time()), *moved], separators=(",", ":")), file=record)


if __name__ == "__main__":
    main()
