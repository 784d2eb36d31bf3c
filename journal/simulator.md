# The simulator: what it watches, and whether it can fail

**Decision.** The simulator runs the shipped code from a seed, on an executor of our own. A referee checks each rule
at the moment when it is applied, and planted bugs show that the checks can fail.

**Problem.** A lost commit needs several rare things at once: a batch on too few copies, then the
loss of just those copies and of the writer. Waiting for clients to notice finds few such bugs.

**Choice** (2027-01-01). A referee checks each rule where it is applied: when a batch is called
durable, when a cut or a set of voters is proposed, when a disk acknowledges. Clients' checks remain,
for the engine. The executor is our own and small, because the product already reaches the machine
only through `Host`, and the disk model was the larger part; `turmoil` was not tried.

**Planted bugs** (`crates/sim/planted/run`, at 0874d2b; under six minutes on four cores). Seeds run from 0
until three had failed; those already under way finished, hence counts above three.

| Bug | Seeds run | Failures, by check |
|---|---|---|
| 01-acknowledge-at-three | 6 | FourCopies 6 |
| 02-skip-fsync | 6 | AcknowledgedIsSynced 6 |
| 03-skip-epoch-check | 49 | CutKeepsCommits 3, OneLease 2 |
| 04-read-tails-before-fencing | 76 | CutKeepsCommits 4 |
| 05-record-cut-before-copying | 28 | CopiedBeforeRecorded 6 |
| 06-let-an-empty-disk-vote | 301 | SixCopies 4 |
| 07-count-a-learner-early | 50 | LearnerCaughtUp 6 |
| 08-reply-before-durability | 20 | Freshness 3, RepliesStayTrue 1, ReplicaFeed 1, Monotonic 1 |
| 09-apply-half-a-batch | 11 | WholeTransactions 3, Freshness 2, PageBytes 1 |
| 10-skip-staleness-check | 53 | Freshness 5 |
| 11-open-within-the-old-lease | 55 | OneLease 6 |
| 12-trust-a-restarted-disk | 300 | CutKeepsCommits 3 |
| 13-take-a-lost-slice-for-an-idle-group | 492 | CopiedBeforeRecorded 3 |
| 14-keep-annulled-slices | 173 | Progress 2, ReplicaFeed 1 |
| 15-read-without-a-lease | 147 | Freshness 3 |
| 16-trust-what-is-in-the-pages | 92 | Freshness 2, RepliesStayTrue 1, Monotonic 1 |

**A wrong guess.** Independent random faults were expected to find all of these. Bug 12 escaped
2,000 seeds: it needs a zone that missed the last commits, a disk that lost them, a dead writer and
slow good copies, all together. That conjunction is now one fault, `hide_the_last_commits`. Others
as deep may be missing, and even now the rarest planted bugs fail only about one seed in a hundred.

**Hunted again** (2027-01-02, at 30f4dac), because the rules of recovery and of reads had changed. All 26 were caught,
each by a named check. Two jobs took seeds from 0, twenty at a time, until one had failed; the other job finished its
twenty or failed too. With no bug planted, seeds 0 to 399 pass, so each failure is the planted bug's. The audit's hunt was not repeated.

| Bug | Seeds run | Caught by (seed) |
|---|---|---|
| 01-acknowledge-at-three | 2 | FourCopies (0), FourCopies (20) |
| 02-skip-fsync | 2 | AcknowledgedIsSynced (0), AcknowledgedIsSynced (20) |
| 03-skip-epoch-check | 19 | OneLease (7), CutKeepsCommits (30) |
| 04-read-tails-before-fencing | 51 | CutKeepsCommits (50) |
| 05-record-cut-before-copying | 2 | CopiedBeforeRecorded (0), CopiedBeforeRecorded (20) |
| 06-let-an-empty-disk-vote | 355 | CutKeepsCommits (334) |
| 07-count-a-newcomer-early | 8 | NewcomerCaughtUp (5), NewcomerCaughtUp (21) |
| 08-reply-before-durability | 14 | RepliesStayTrue (7), ReplicaFeed (25) |
| 09-apply-half-a-batch | 5 | Freshness (3), Freshness (20) |
| 10-skip-staleness-check | 9 | Freshness (3), RepliesStayTrue (24) |
| 11-open-within-the-old-lease | 22 | OneLease (21) |
| 12-trust-a-restarted-disk | 8 | CutKeepsCommits (4), CutKeepsCommits (22) |
| 13-take-a-lost-slice-for-an-idle-group | 59 | CopiedBeforeRecorded (58) |
| 14-keep-annulled-slices | 42 | Progress (14), Progress (46) |
| 15-read-without-a-lease | 29 | Freshness (8) |
| 16-trust-what-is-in-the-pages | 28 | Freshness (7) |
| 17-leave-a-blind-key-out-of-the-summary | 7 | RepliesStayTrue (5), SummariesHold (20) |
| 18-take-no-room-for-a-blind-write | 7 | PageBytes (5), SummariesHold (20) |
| 19-read-a-leaf-without-its-records-in-flight | 19 | PageBytes (5), PageBytes (32) |
| 20-trust-an-early-proof-of-absence | 26 | RepliesStayTrue (5) |
| 21-keep-a-summary-of-a-cached-leaf | 18 | PageBytes (4), PageBytes (32) |
| 22-admit-an-increment-as-if-alone | 28 | BoundsHold (27) |
| 23-settle-an-increment-on-an-old-value | 12 | IncrementsAddUp (3), IncrementsAddUp (27) |
| 25-end-without-waiting-for-early-results | 32 | Freshness (31) |
| 26-show-an-own-write-at-once | 14 | Freshness (7), Freshness (25) |
| 27-trust-the-writers-clock | 57 | Freshness (56) |

Bug 06 failed one seed of 355, where four of 301 failed before.

**Random seeds were nearly blind to bug 27.** The hunt was repeated at aaac1cb, where seeds 0 to 399 also pass without a bug. The other 25 were
caught again, each within 355 seeds, but 27 escaped seeds 0 to 1,199 and 3,000 to 3,159, when the hunt was stopped short of the script's 4,000.
So the catch at seed 56 was luck. The bug is not harmless: with it, `a_deposed_writer_whose_clock_stood_still_answers_no_read` and
`a_hand_over_answers_no_read_that_it_cannot_confirm` in `tests/scenarios/clocks.rs` both fail. Those scripts guard the rule. `pause_with_clock` now mostly
waits for a successor to commit before it wakes the old writer, and clients then only read for a moment, since a write that cannot become durable holds later
reads up. Seeds 90, 123, 148 and 321 then caught the bug.

Bug 28 is [W141](bugs/W140-a-deposed-writer-went-on-with-old-metadata.md), which 700 seeds had missed. It takes four faults in a row, so
`restart_store_and_claimant` makes them all, and seeds 74 and 472 caught it (`NoFalseAlarm`). At 5f3cab9b, 74 still does, and 472 does not.

**Runs**, on a busy 32-core machine.

| Code | Seeds | Failed | Failovers | Simulated |
|---|---|---|---|---|
| An early build | 16,000 | 5 | 31,501 | 75.5 h |
| 180cf0e | 72,000, stopped before the totals were printed | 1 | | |
| 6dffaf3 | 35,000 | 5 | 75,830 | 168 h |
| 1e8835b | 100,000 | 1, the referee's own | 215,342 | 479 h |
| 0874d2b | 100,000 | 0 | 216,657 | 480 h |

Each failure is in `bugs-found.md`. A small seed took about 0.16 s of CPU in a release build at
180cf0e (the mean of 80), and one with 1,000 nodes takes from five seconds up.

## The runs before release 0.1.0
These used fresh seeds on a busy machine, with old disks, old metadata and rebuilds among the faults. None lost a commit.

| Code | Seeds that passed | Failed |
|---|---|---|
| 72e8d532 | 6,000 | None |
| 579273af | 6,000 | W501, the simulator's own fault |
| 1a0b020e | 26,000 | W501 and W502 |
| bb77c5e0 | 22,000 | W504 and W505 |
| 6315e07f | 12,000 | W506 |
| b6bed5dc | 20,000, with 45,179 failovers in 110 simulated hours | None |
| fa07e496 | 6,000 | None |
| 935f9a23 | 11,999 | W506 |
| 173db90f | 12,000 | None |
| 1952ce6f | 8,000 | None |
| 8feba3c6 | 12,000 | None |

W501 and W505 are mended. W502, W504 and W506 are in the README's known issues.
At 1a0b020e all 27 planted bugs were caught, each within 1,201 seeds, and the audit caught bugs 14 and 17 to 21, each in its first run.
The simulator caught all 27 again on the product code of 173db90f. On that of 8feba3c6 it caught all 27, each within 400 seeds, and the audit caught its six in their first runs.
Outside these runs, seed 778 showed W730 at 3269fc7b, which is open, and seed 34006090 showed W724, the referee's own fault.
