# W9521: a group on a deposed writer could read half a transfer

Found by reading, and shown with the engine's interface alone. It was not seen on a real cluster, and no release had it.

## How it showed
A read-only group on a replica read one account, and asked to join the queue of forecasts. A transfer had arrived meanwhile. The group then read the other account from after that transfer.

SQL can get there only if the writer is deposed between gathering a group and starting it. The group must mix writing calls with look-ups, its runner must expect contention,
and a look-up must have one row in memory and one cold. The writing calls leave, but still make the runner choose a forecast.

## Cause
`Group::join_queue` moved the snapshot on, whatever the group. On the writer the overlay then says which rows have changed. A replica has none, so the rows that had been read kept their old values.
The three other callers of `catch_up` each skip it for a read-only group.

## Fix
A read-only group stays out of the queue, and `catch_up` asserts that it is given none.

## Test
`a_read_only_group_that_asks_to_join_the_queue_keeps_its_snapshot`.
