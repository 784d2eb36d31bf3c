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
