# W13507: a cancel during a stall ended a session that need not move

Found by a model that tested [the new way of moving sessions](../moving-a-session.md), before its release.

## How it showed
The writer stalled for a second. A session with an advisory lock cancelled its held query, and lost its connection and its lock.

## Cause
The gateway could answer a cancel only for a session that can be resumed, and ended any other.

## Fix
If the session still has its node, the cancel goes there, and strikes the request when that arrives (W13116). The request is then sent to no other node.

## Test
The finder's script passes now. The suites have no test for it.
