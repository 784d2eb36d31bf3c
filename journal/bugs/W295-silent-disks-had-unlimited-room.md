# W295: nearly full disks had unlimited room while none of them answered

## How it showed
With real processes, on disks of 300 MB with `journal_mb` 16, as for [W292](W291-W292-commits-overran-a-batch-together.md). Two hundred sessions each updated 100
scattered rows, and inserts filled the disks until they got `53100`. All storage nodes were then paused for about 1.5 s, and the sessions committed
during the pause. The disks filled up, 155 commits never answered, and neither did a `DROP TABLE`.

## Cause
The writer took each group's room from the copies that had answered in the last second. With none, the room was unlimited, and with one to three it was that of the
roomiest. But commits are still ordered at such a time, to be shipped when the copies return. So none was paced or refused for lack of room.

## Fix
While fewer than four copies of a group answer, the silent ones count with the figure that they last gave, unless they are condemned.
The room only decides whether a commit that is not yet ordered goes on, waits or is refused, so a stale figure can lose nothing.

## Cost
During an outage, a commit that the last figures have no room for gets `53100` at once, even if the disks are being grown meanwhile.
A new writer still takes a copy to be roomy from its report until its first acknowledgment.

## Test
`nearly_full_disks_do_not_gain_room_by_falling_silent`, in `crates/protocol/tests/rules/room.rs`.
