# The baseline

**Decision.** Speed is compared with one fixed commit, the first that does the main job.

**`af5ceec`** ("Run SET CONSTRAINTS, and keep a connection's future sendable") is the first commit
that does the main job: `up`, Farepath's five files through `psql` and `pgbench`, and a ledger that
checks. All later speed work is measured against it; [the measurements](measurements-new-ledger.md) have both side by side.

**First run on separate machines** (2027-01-01, commit `1d97201`, a few commits later and with no
speed work between). An 8-core writer, two 2-core replicas, twelve 1-core storage nodes, etcd, TLS
everywhere, 10 million riders, 400 groups, no look-ups. Runs of 8 to 10 s.

| Clients | Offered | Payments/s | p50 | p99 |
|---|---|---|---|---|
| 250, up to 8 calls in flight each | 60,000 | 60,033; 60,102 | 9.0; 9.0 ms | 21.6; 17.0 ms |
| 1,200, one call at a time | 60,000 | 59,999; 60,089 | 16.0; 17.8 ms | 37.9; 43.8 ms |
| 250, up to 8 calls in flight each | flat out | 108,063 | 17.5 ms | 34.8 ms |
| 1 | flat out | 170 | 5.7 ms | 8.5 ms |

The log was 162 to 175 bytes a payment for one copy. With plain clients the one thread that carries
the writer's traffic on that network was 83% busy while the writer's cores were 42% idle, as
`fan-out.md` had warned.

**Beside the peer, on one machine** (2027-01-01, commit `22fb9b8`, so after the speed work). Stock
`pgbench`, 40 million riders, one run of 13 s each, one after the other on the same idle 32-core
machine: `scripts/benchmark.py --seconds 10 pgbench`, then the same with `--peer --clients 64`.

| | Clients | Load | Payments/s | Mean wait |
|---|---|---|---|---|
| Ledgerline, two replicas | 600 | 21 s | 142,666 | 4.1 ms |
| PostgreSQL 15, five standbys, `ANY 3 (*)` | 64 | 96 s | 2,184 | 28.8 ms |

On other machines of the same kind we made 95,000 to 107,000 ([the runs](measurements-new-ledger.md)), so do not
take this one run for a gain.
