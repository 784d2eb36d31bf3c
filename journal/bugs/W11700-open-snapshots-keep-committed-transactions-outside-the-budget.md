# An open snapshot keeps whole committed transactions in the writer's memory, outside every budget

Found by a model testing at the limits.

## How it showed
**Kind:** promise (memory past its budget).

**Promise.** Snapshots keep 128 MB outside the budget (`docs/operate/sizing.md`), or 2 MB each (the engine's README), and excess gets `53200`.

**What happens.** 150 sessions, one after the other, commit a batch of 10 MB and go straight on to a `REPEATABLE READ` transaction that reads an empty table. The writer then holds 1.9 GB, with a cache of 32 MB, a budget
of 256 MB, and `ledgerline_client_memory_bytes` at 0. Nothing is refused, and only the number of sessions bounds it. The allocator gave memory back at once, so this is not W9621.
300 readers that merely opened snapshots beside 16 writers of 2 MB batches took it from 0.2 to 1.3 GB. The memory returns when the sessions end.

**It needs** long transactions that begin while a large commit is ordered and not yet applied.

**Shown** 4 times of 4, in those two forms. **Control:** the same snapshots, taken 0.1 s after each commit, leave the writer at 305 MB.

**Cause.** A `Snapshot` holds its `View` (`crates/engine/src/view.rs`), whose `chunks` own every commit that was in the overlay, with all its rows. The committer's charge ends with its transaction (`Transaction::end`), and
`History` (`commit/history.rs`) bounds only its own references, at 128 MB.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W11700-open-snapshots-keep-committed-transactions-outside-the-budget.py) is expected to fail.
