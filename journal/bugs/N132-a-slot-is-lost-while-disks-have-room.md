# N132: A slot is lost at as little as 64 MB

Found by a model reading the project's records.

## How it showed
A slot is lost at as little as 64 MB when storage is short of room, and the way back is such a slot. (`docs/replication.md`)

## Cause
A slot could hold no more than the room that was left. So it was lost once it had taken half of the free room, however much that was.

## Fix
In part. A slot may now take all the room but a reserve of 4 GB: 56 GB of 60, where it had 30. With less than 8 GB free the old rule holds, so the bug stays open for small disks.

**No rule keeps both promises.** A stopped consumer's changes grow without end, and the disks do not. So either the slot is lost or payments are refused for its sake, and we promise that it is the slot.
It must also go before the room has: its pages come free only by commits that trim them, which are logged too, while payments go on. So some slot is always lost while writes are still accepted, which is what the script calls a failure.

The reserve is a judgement, and not a measurement. At the [measured](../change-log.md) 277 bytes of log for a payment, it is four minutes at 60,000 a second.

| Considered, and not built | Why not |
|---|---|
| Give the slot up at the first commit that finds no room | That commit and those after it wait or fail until the trim has ended and storage has merged it. |
| Size the reserve by the recent rate of writes | A load that begins after a quiet hour would use it up between two passes. |
| Keep the changes in the archive | There may be none, and slots cannot be read from one. |

## Test
`a_slot_is_kept_until_only_the_reserve_is_left` in `crates/sql/src/replication/upkeep.rs`.

## The verdict
What remains is now [a stated limit](../stated-limits.md).
