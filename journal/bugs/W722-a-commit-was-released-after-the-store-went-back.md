# W722: a withheld commit was released after the store had gone back

## How it showed
By script, in a review of [the wait for V2](V2-old-metadata-opens-the-volume.md#the-ten-seconds). A replica was cut off with three nodes, which were replaced. The store was put back while the writer was waiting, and the writer could no longer reach it.
The writer acknowledged its commit when the time was up. Once the writer and its nodes are lost, the replica opens the volume without that commit.

## Cause
The wait rested on a watch lapsing in ten seconds. But the replica's looks at the old copy prolong its watch for as long as it likes.

## Fix
The wait ends by time only when a look that the writer asked for after it finds the store current. A watcher has then either lapsed or seen the new seats.

## Cost
The wait is up to half a second longer, since the writer looks twice a second. On a slow store its other calls come between the looks: in the simulator the whole wait was 15 s at 0.5 s a call,
up to 23 s at 1 s, and up to 39 s at 1.8 s. If the store is lost during the wait, the withheld commits wait until it returns, or until the silent database node or one of the replaced nodes does.
That node must have kept running, since none starts without the store. See also [W725](W725-a-new-successor-needs-the-store.md).

## Test
`a_commit_is_not_released_once_the_store_has_gone_back_during_its_wait` in `crates/sim/tests/scenarios/new_seats.rs` failed before. `a_withheld_commit_is_released_when_the_store_returns` shows that the wait ends.
