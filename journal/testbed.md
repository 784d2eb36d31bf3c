# One testbed

**Decision.** One library, [`crates/testbed`](../crates/testbed/README.md), starts and breaks clusters for the tests, the
audit and the fault measurements. It has a program of its own, and `ledgerline` does not link it.

**The problem.** A review of the code found three rigs: the audit's, the cluster tests' and the measuring scripts'. Each
had its own etcd, its own signals and its own ways to lose a disk. The scripts' rig made the published failover figures,
and no test or lint ran it. The audit's was part of the production binary, which could therefore kill nodes and flip bits
in their files. It was small, so the reason to move it was safety and not size.

**How the scripts reach the library.** None of these was timed; we chose by what each would put at risk.

| Option | For | Against |
|---|---|---|
| Port the measurements to Rust | One language | Their statistics would be rewritten too, and figures from before and after would be harder to trust as comparable |
| One command for each action | Simplest to call | etcd and network namespaces need a process that outlives the command, and the start of a program would come between a script's clock and its fault |
| One process that reads actions from a pipe (chosen) | The scenarios and their statistics stay as they were. The cluster stops when the pipe closes, even if the script is killed | Failures cross a process boundary as text |

**Two kinds of cluster remain.** The tests and measurements use `ledgerline up` and `start`, because those commands are
themselves under test. The audit starts its nodes as its own children. It must notice a node that ends by itself, and its
faults restart nodes without waiting, where `start` watches a node for up to three seconds. Putting either on the other's
launcher would have changed the timing of fault tests. They share the proxies, the disk faults, etcd and the status.

**What we gave up.** Cargo gives a test only the programs of its own package, so the audit's tests call `audit::run` and no
longer start a program. `scripts/benchmark.py` still calls `up` and `down` itself and sends one signal, so that the speed
figures need no program but `ledgerline`.
