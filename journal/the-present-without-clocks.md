# The present is a round that began after the call

**Decision.** With no moment named, `clone`, `snapshot create` and `restore` wait until two consecutive rounds of one leader have landed since the call. The second began after the first had been published, and so after the call.
If that does not happen, the first two refuse, and `restore` warns (`archive/src/present.rs`).

**Problem.** The commands compared the operator's clock with the writer's time in the newest manifest, both to decide that the archive was current and to decide that its cluster was dead.
Each could be wrong, and neither was reported: [W11600](bugs/W11600-a-snapshot-trusted-the-operators-clock.md), [W11301](bugs/W11301-a-clone-gave-up-on-an-idle-parent-after-a-second.md) and [K204](bugs/K204-a-clone-took-a-stale-archive-for-the-present.md).

Only the last option was built.

| Option | Against |
|---|---|
| Ask the writer for its position | The commands have only a URL as a rule, and a clone asks nothing of its parent's nodes |
| Wait for one new manifest | Its round may have begun before the call, and been held up by the store. That is W11301 again |
| Put a question in the archive for the next round to answer | A restore may not be allowed to write, and nodes of 0.3.0 would not answer |
| Have a stopping writer mark the archive as complete | The cluster can start again while the store is away, and no commit waits for the archive. The mark would then be a lie |
| **Wait for two rounds** | It takes up to 2 s, and 4 to 8 s on an idle volume, which is twice as long as before. A stopped parent needs `--to-lsn` |

A leader that is displaced abandons its round, whose manifest may land later. It now skips a number, so that consecutive numbers always mean what the argument needs.

A restore from a dead cluster now waits 6 s to learn that. We could have used the clocks just to stop waiting sooner, but a fast clock would then have cost commits, with only a warning.

## The other clocks
We read every use of a wall clock in the archive's code.

| Use | Whose clocks | Verdict |
|---|---|---|
| Waiting for a `--to-time` or `--to-lsn` just beyond the end | The operator's and the writer's | Replaced. It waits while the archive may be moving |
| A stopping writer's flush | One clock, twice | Replaced by a position ([W11601](bugs/W11601-a-stopping-writer-trusted-its-clock.md)) |
| Expiry, the lapse of holds, and pauses | The writers' and storage's | Kept. The earlier of the two counts, so one wrong clock only keeps more |
| When a base or a scrub is due | Two storage nodes' | Kept. It moves work, and decides nothing |
| The lag that a new writer inherits, and "restorable for the last…" | Two writers', and the operator's | Kept. They are only shown, and `status` is not healthy until this writer has published |
