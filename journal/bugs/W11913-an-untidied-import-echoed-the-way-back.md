# An import that could not tidy up echoed the way back

Found by a model testing imports and change streams.

## How it showed
The source refused new connections from the middle of `--finish --way-back`. The move succeeded, but its subscription could not be dropped. Once the source followed Ledgerline, old balances came round and overwrote newer ones: 500 credits left about 200.

## Cause
Only `DROP SUBSCRIPTION` ended the following, and that needs a new connection to the source. It came after the point of no return.

## Fix
The pause sets the subscription's `stop_lsn` to zero once it has the last commit, before the way back is opened or the move is final. That needs no connection. A call that fails lets it go on, and so does the next call after a kill.
`DISABLE` was the other choice, but a later `--finish` takes a disabled subscription for the operator's decision.

## Test
`abort_drops_the_way_back_of_a_finish_that_failed_and_keeps_that_of_one_that_moved` kills the call between the move and the tidying, and demands a subscription that stands still.
