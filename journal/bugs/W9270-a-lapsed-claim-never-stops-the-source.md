# W9270: a claim that has lapsed never stops the source again

## How it showed
A standby was killed during `promote --planned`, and the source, which had stopped, was resumed with `promote --force`, as the manual says. The standby came back and followed on.
A second `promote --planned` then waited for ever. A plain `promote` succeeded, and **both regions took commits for good**, with the archive in reach. `rejoin` did not stop the old one either.
The loser of two promotions at once was left in the same state.

## Cause
A claim stops a volume once, and was named by the LSN at which its standby began to follow. So every later claim of that standby had the name of one that was answered.

## Fix
The source's list of answered claims is in the log that the standby applies. When it has the standby's claim, and the source is not stopped for it, the standby raises the name by one.
The name comes from the log alone. With the standby's next LSN, a leader that died before that batch was durable could have left a claim that its successor did not know as its own.

## Test
`a_standby_whose_move_was_called_off_can_still_stop_its_source`, in `crates/ledgerline/tests/cluster/regions.rs`.
