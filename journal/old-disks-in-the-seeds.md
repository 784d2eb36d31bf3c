# Old disks in the random seeds and the model check

**The problem.** Tens of thousands of seeds had passed on code that lost commits to one old disk (V3, V4), and tore them with two (V1).
The seeds put back one disk at most, always with a boot, and never the metadata. In the model nothing went backwards.

**Independent faults are not enough.** An old disk costs a commit only if two other copies missed it, the writer is lost, and the copies
that have it are silent and were never told that it is durable. So each fault of `crates/sim/src/fault/past.rs` casts one group's six
voters in those parts, and strikes within microseconds of a commit. Drawn like any other fault, they failed one seed in 600 on the old
code. A quarter of the seeds are therefore given over to them.

A process cannot be copied, so a machine that is put back with its memory is imitated from the other side. The process is kept from
its slices, and its acknowledgments are forged to claim them. When the forging ends, the machine is back at its snapshot.

**What they find.** The product's code is that of `c5456df`, on which V1, V4 and V9 were open. For V3 and V5 the fix was switched off.
Each row had only the named one of the new faults, and only the first had two old disks. A seed means the same only on the same code.

| Bug | Fault | Seeds that failed | For example |
|---|---|---|---|
| V1, V9 | `put_back_disks` | 32 of 400 | 63 and 163, `ReplicaFeed`: the cut names too early a slice (V1). The rest, `CutKeepsCommits` (V9) |
| V4 | `run_on_a_copy` | 35 of 400 | 5 and 17, `ReplicaFeed`; 42, `NewcomerCaughtUp` |
| V3 | `put_back_machine` | 9 of 400, and none with the fix | 63 and 87, `CutKeepsCommits` |
| V5 | Lasting cuts of single links | 10 of 600, and none with the fix | 5 and 101, `Progress` |

| Bug | The model's scope | The property that fails on that code |
|---|---|---|
| V1 | `even_four_old_disks_leave_no_batch_in_part` | A cut names each group's true last slice |
| V9 | `two_old_disks_lose_no_commit` | Nothing acknowledged is ever cut |
| V3 | `a_machine_that_is_put_back_below_its_mark_loses_no_commit` | The same, with the fix switched off |

In the model, old metadata means marks that are as old as the disks. It has no timers, so it cannot show V5.

On the mended code the seeds found [W30](bugs/W30-forgotten-registration.md), [W32](bugs/W32-writer-cut-off-from-the-spare.md) and
[W33](bugs/W33-advice-to-vouch-for-old-disks.md). Seeds 1,000 to 3,499 then passed, with two old disks, local marks and seals.

**What is left out.** A machine goes back with its memory only below its mark, since the rest of V3 is open. A copy of the metadata from
another epoch or membership stays only until the operator puts the current one back. Database nodes see it only if it lacks a cut and has
the current membership, since the rest of V2 is open.
