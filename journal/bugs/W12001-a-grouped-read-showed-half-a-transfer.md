# W12001: a grouped `SELECT` showed a debit without its credit

Found in 0.3.0 by a model that tested the engine's trees and the storage nodes. It needs no fault and no setting.

## How it showed
Ordinary `UPDATE`s each moved money between 120 accounts. Other connections pipelined a `SELECT` of two balances, together with a retried
`INSERT … ON CONFLICT DO NOTHING`. Within seconds one answer had the payer after a payout and the payee before it. Nothing wrong was stored.

## Cause
`Chunk::push` links a commit's writes into the overlay one at a time, and counts the commit afterwards. A reader is safe only if it stops at a count
that it has read. `Chunk::find_after` had a lower bound and no upper one, so a group's check could take the first rows of a commit that was still being linked.
If the next check came before that commit was counted, it found nothing later than its snapshot, and passed.

A group that writes is checked again under the lock on the order, and a read-only group never moves its snapshot. The third kind, which could write and did not, had neither guard.

## The same mistake elsewhere
`View::newest_write` passed `usize::MAX` as its count, to spare a read of a busy cache line. That is safe under a lock that keeps writers out, and `FOR KEY SHARE` does not.
So an ordinary transaction could get a row of a half-linked commit from that lock, and then miss the commit in its next statement. Nobody had reported this. The new test showed it on its first run, at the ninth commit.

## Fix
- All three searches of a chunk go through `find_among`, which has to be told which commits are visible. `find_newest` reads the count only when it finds a write.
- `Later` has a last commit. A check takes exactly the commits between the group's old snapshot and its new one, so afterwards every row is as the new one has it.
- Assertions that release builds keep: a snapshot has only whole commits, no write is taken from beyond the last one, and no row that a call used is newer than the group's snapshot.
  A group that writes nothing also compares each row with its snapshot's overlay before it answers.

We did not send such groups through the lock on the order. That would have cured the groups alone, and left the unbounded search for its next user.

## Tests
In `crates/engine/tests/engine/groups.rs`, both on real threads:
- `a_group_that_could_write_and_does_not_answers_from_one_snapshot` failed in 3 runs of 5 on the old code. Its first version passed there: a group looks among the later
  commits only if one of them is whole, so the test needed a second stream of small commits.
- `a_lock_that_keeps_no_writer_out_shows_no_part_of_a_commit` failed on the old code.
