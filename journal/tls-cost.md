# What TLS costs the main job

**Problem.** Should `up` turn TLS on by default, between nodes and for clients, when it listens only
on loopback? Without it any user of the machine can read pages and raise epochs.

**Method.** Commit 06c6c08, release build: `up`, or `up --no-tls`, in turn, three times each; one
million riders; `bench -T 8 -R 20000`. Processor time is user plus system, from `/proc`. **The
machine's 32 cores were badly overloaded by other work (load average 68 to 83)**, so waits mean
nothing and are left out, and a starved run batches more and so looks cheaper.

| µs of processor for each payment | Writer, TLS | Writer, plain | All storage, TLS | All storage, plain |
|---|---|---|---|---|
| 512 clients | 119, 78\*, 118 | 108, 68\*, 106 | 69, 39\*, 76 | 68, 36\*, 72 |
| 64 clients, 16 calls in flight | 85, 72, 66 | 79, 80, 67 | 68, 61, 49 | 64, 62, 52 |

\* The run fell behind the offered rate.

**Reading.** With one call to a packet, TLS costs the writer 10 to 12 µs a payment, about a tenth. With
pipelining, and on storage nodes, the difference is no larger than the noise between rounds.

**Choice.** On by default. `--no-tls` turns it off on loopback, and a client can skip its own share
with `sslmode=disable` there.
