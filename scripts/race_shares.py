"""Means over large rounds, of the share that was slowest to apply and of all shares."""
import collections, json, statistics
rounds = collections.defaultdict(list)
for line in open("/tmp/shares"):
    knob, lsn, row = json.loads("[" + line.strip()[1:-1] + "]")
    rounds[knob, lsn].append(row)
print("wall cpu fresh changes bytes planned")
for knob in 0, 1:
    large = [rows for (k, _), rows in rounds.items() if k == knob and sum(r[3] for r in rows) > 1500]
    for name, pick in ("slowest", max), ("most fresh", lambda rows: max(rows, key=lambda r: r[2])), ("all", lambda rows: [sum(c) for c in zip(*rows)]):
        print(knob, name, len(large), [round(statistics.mean(c)) for c in zip(*map(pick, large))])
