# What TLS costs the main job

**Decision.** TLS is on by default, even on loopback. It adds 3 to 7% to the cluster's processor time.

**Problem.** Should `up` turn TLS on by default, between nodes and for clients, when it listens only
on loopback? Without it any user of the machine can read pages and raise epochs.

**Method.** Commit 5400b05, release build, one 32-core machine: `scripts/benchmark.py --riders 1000000
--replicas 15 --seconds 8 steady`, with and without `--up=--no-tls`. Four pairs, in alternating order.
All eight runs kept up with 60,000 payments and 100,000 look-ups a second.

| TLS / plain | Pair 1\* | Pair 2\* | Pair 3 | Pair 4 |
|---|---|---|---|---|
| Writer, µs of processor a payment | 72 / 67 | 82 / 80 | 76 / 75 | 84 / 74 |
| All storage nodes | 30 / 29 | 36 / 35 | 34 / 33 | 36 / 35 |
| All replicas, look-ups included | 97 / 93 | 107 / 100 | 110 / 106 | 108 / 105 |
| Payments' p50, ms | 4.4 / 4.4 | 3.4 / 3.2 | 2.8 / 2.8 | 3.7 / 2.9 |
| Payments' p99, ms | 19.6 / 30.3 | 24.6 / 22.9 | 17.5 / 11.9 | 18.2 / 15.6 |

\* Another job was running on the machine.

**Reading.** TLS adds 3 to 7% to the cluster's processor time. In the two undisturbed pairs p99 was 3
and 6 ms higher with it; runs this short cannot tell that from noise. A first
measurement, at 06c6c08 on an overloaded machine, had put the writer's share at a tenth.

**Choice.** On by default. `--no-tls` turns it off on loopback, and a client can skip its own share
with `sslmode=disable` there.
