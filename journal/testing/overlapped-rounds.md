# A try of overlapped rounds and the shorter commit

A model that had not written [those](../overlapped-rounds.md) [changes](../shorter-commit.md) tried them, on a machine of 32 cores with a load of 95 to 160. It found no wrong answer and no loss.

| Question | Try | Result |
|---|---|---|
| Is the bound true? | A temporary check compared each share, and the levels above them, with its bound, in the rounds and seeds below | [W9220](../bugs/W9220-a-rounds-bound-left-out-a-new-trees-separators.md), and nothing since |
| Can a reader see half a round? | `crates/engine/tests/engine/rounds.rs` with `ROUND_SEEDS=60`, on real threads: groups beside small, large and spilled commits, keys of up to 2,700 bytes, long values, deletes, three sizes of cache and of batch, and 180 failovers | No. A thread applied beside a planner 4,696 times. The planted bug 85 fails the test. |
| Does a reply wait for too early an LSN? | Those failovers, and 300 simulator seeds | No acknowledged commit was lost. |
| Does the search agree with bisection? | `crates/log/tests/search.rs`, on 1,000 generated pages with true and false bounds | Yes |
| Can frames be reordered, or queue without bound? | Both ways of sending use one bounded queue. A test in `crates/host/tests/real.rs` mixes them, with and without TLS. | No |

**Early applying in the simulator.** Its workers are tasks, so a share was planned whole before the next was gathered, and only 10 seeds of 150 applied beside a planner. Forced shares now yield once they are gathered, and
78 of 300 seeds do so, which is nearly all of the 84 that share a round. A node needs four cores for that. The simulator's links do not tell the two ways of sending apart.

**What the bound leaves out.** The records of the map of free pages and of the clock are in no share's bound. They are some tens of bytes for a page, and a message carries 12 MB more than the largest batch.

**A group's order.** A share bisects a sorted commit, and would have dropped a row that was out of order without a word. No such commit is known, and one now stops the writer.

**[W162](../bugs/W162-spoiled-leaves-held-up-later-commits.md) is still open.** Its test stopped failing for some commits, in which counting a wait polled a read twice. The tests' store then skipped the yield
that lets batches overtake a read. Since c44dedeb it fails as before, with 873 reads.

The test of [W580](../bugs/W580-deleted-rows-wait-on-a-node-that-is-never-idle.md) had stopped seeing its open bug too, and [was changed](../reviewed-tests.md).

No cluster of real processes was run, and nothing was timed.
