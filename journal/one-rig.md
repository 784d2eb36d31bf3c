# One package for the scripts' clusters, and no rig in the shipped binary

**Decision.** [`scripts/cluster_rig`](../scripts/cluster_rig/README.md) starts, stops and watches the clusters of the Python checks and measurements.
`ledgerline` no longer links the testbed, and `make lint` fails if it does.

**The problem.** [An earlier entry](testbed.md) had decided on one rig, and nothing enforced it. A count at 24123688 found eight unrelated
Python classes for a cluster. Soon there were twelve, and the testbed was back in the binary, only so that `audit run` kept its name.

## The binary
| Option | Against |
|---|---|
| Remove `audit run` | It was tried, and [undone](merging-the-lines.md#kept-as-users-knew-them), since the manual has the command |
| A Cargo feature | Tests would then run a binary that differs from the shipped one |
| `audit run` starts `ledgerline-testbed`, which `make build` leaves beside it (chosen) | An installed package lacks that program, so there the command only says how to get it |

The binary's dependencies lose FUSE and eleven other crates besides the testbed. Speed and size were not the aim, and were not measured.

## The package
It lies in `scripts/`, so that a benchmark's machines need no other directory, and it uses only Python's own library.
Outside `checks/record`, the change removed some 300 more lines of Python than it added. Three rigs of closed bugs went with it, unused.

**Killing is still written three times, on purpose.** `LocalCluster` only sends a signal, since a measurement's clock is running. `Watched` first
freezes every thread, since its checks need a time from which no node ran. `Children` waits for its own child, which only a parent can do reliably.
Making them one would have changed the fault tests' timing. Each user also keeps its polling interval and its deadlines.

**Left as they were.** `scripts/machines.py` starts programs that must outlive it, and `scripts/bad_day.py` signals them through descriptors.
The scenarios' PostgreSQL has passwords and a namespace, and `scripts/peer.sh` has standbys.

**How we know that little changed.** The old and the new code give the same `cluster.toml` and the same flags for nodes and etcd, for a networked
cluster and for a plan of separate machines. Each user was then run briefly, on a machine with a load average of 100 to 220:

| Run | Outcome |
|---|---|
| Five scenarios, a record with a gateway, a standby and a clone, the soak, the rivals, the three upgrades, the bad day | Passed. The bad day found every payment, and missed its times. |
| 15 of the 17 known bugs | Each still shows |
| `rebuild.py`, four runs beside the old script's four | 94 to 114 MB copied, against 58 to 115. Two earlier runs of the new one saw no copy before the commit. The metrics' readers agree, and we did not find the cause. |
| `storage_drills.py` at 150 MB | Waits in vain for a third of a copy, and so does the old script |
| `benchmark.py restore` | Waited for ever, as the old script did, since nothing initialized its archive. That is fixed. |

## Stages of CI that cannot fail
The known bugs' run had already left CI. It still always exited with 0, which hid that W7101's script had been undecided since the archive's
message changed. An undecided script now fails the run. The 66 tests of the checker ran only before a release, and `make test` now runs them: 16 s.

We planted one fault for each of ruff, mypy, the documents' check, rustfmt, the alerts' tests, the checker's tests, the guard on the testbed and
`.ci/run` itself, and each failed. Without root or `/dev/fuse`, one audit test still runs without its power cuts, and says `NOT CHECKED`.
