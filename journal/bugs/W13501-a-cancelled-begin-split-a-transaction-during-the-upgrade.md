# W13501: a cancelled BEGIN split a transaction during the upgrade

Found by a model that tested [the new way of moving sessions](../moving-a-session.md), before its release.

## How it showed
Through a new gateway to a node of 0.3.0, a pipeline's held `BEGIN` was cancelled. Its updates then committed one by one, and left half a transfer.

## Cause
The gateway counts on the next node to look at the requests that it has dropped. That release ignores them.

## Fix
The gateway drops requests only for a session whose node has named its cluster, which 0.3.0 does not. Any other ends with the cancel.

## Test
The finder's script passes now. The suites have no test for it. It needs the old release's program.
