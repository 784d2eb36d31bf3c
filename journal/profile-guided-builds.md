# A profile-guided build as a supported target

**Decision.** `make build-pgo` installs what it needs, trains and builds. The `Dockerfile` does the same with
`--build-arg PGO=true`, though no container engine has run that. `make build` stays plain, and no profile is kept in the repository.

**Problem.** The writer's profile is flat, so a profile-guided build was [the largest gain to be had](cpu-second-look.md#profile-guided-builds),
at 13 to 18% of its CPU. But the script needed a tool that `scripts/setup.sh` did not install, and it made built-in functions that
it had never run a third slower.

## Why it is not the default

| Option | Against |
|---|---|
| Train in `make build` | Two builds and a running cluster before the first prompt, and PostgreSQL's server package for its `pgbench` |
| Keep a profile in the repository, as Go projects do | It takes 7 MB without its unused functions. It names functions by symbols, which have a hash of each crate's version and dependencies. So a new dependency of `host` would void nearly all of it, with no warning. |
| **A target of its own** | Whoever deploys must ask for it |

Training is timed, so two profiles differ a little. To build one source twice alike, keep `target/pgo/merged.profdata`
and name it in `PROFILE`.

## Functions that training never ran

The profile now leaves them out (`llvm-profdata merge --sparse`), so they count as unknown and not as cold, and only code that is
known to be cold is optimised for size. Training also has commutative increments, and keeps the load generator's counts.

A plain and a profile-guided build of one source ran at the same time, on a very busy machine (a load average of about 75 on 32 cores). These are
medians of the writer's CPU, over five runs for TPC-C and three for the rest.

| | In the training? | Plain | Profile-guided | Change |
|---|---|---|---|---|
| A payment, at 8,000 a second | Yes | 119 µs | 108 µs | −9% |
| As separate statements with commutative balances, at 2,500 a second | Yes | 404 µs | 365 µs | −10% |
| A TPC-C transaction | No | 757 µs | 719 µs | −5%; the five pairs had −5 to −18% |
| A `GROUP BY` of 300,000 rows | Its like | 169 ms | 154 ms | −9% |
| `to_char` and a regular expression over 100,000 rows | No | 174 ms | 152 ms | −13% |
| `jsonb_build_object`, `initcap` and date arithmetic over 100,000 rows | No | 288 ms | 271 ms | −6% |

So unseen functions no longer lose. **The gain for payments is smaller than the 13% of the last look**, and we did not build the old settings
beside the new to learn whether they or the machine are the cause. The load generator's CPU fell by 7% at most.
On that machine the two builds took 22 minutes with eight jobs.

## What is left

**The target of 50 µs for a payment is still missed.** We profiled the plain build again, and found nothing large. At 12,000 payments a
second the event loops had 59% of the writer's samples, the volume's and the network's threads 26%, and the applier 12%. Within the loops the largest
items were the kernel's `send` (11% of all samples), finding a call's keys side by side (8%, most of it waits for memory) and `epoll_wait` (5%).
In TPC-C the kernel had 47%, running statements 27%, and the allocator 4%. Looking a prepared statement up and checking its plan had 1.2%.
