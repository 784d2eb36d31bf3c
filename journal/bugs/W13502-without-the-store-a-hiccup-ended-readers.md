# W13502: without the metadata store, a replica's hiccup ended its readers

Found by a model that tested [the new way of moving sessions](../moving-a-session.md), before its release.

## How it showed
With the store down, a replica stalled for 0.8 s. Its readers waited, and then got `57P01`, though their link had never broken.

## Cause
A reader leaves a doubted node before the next has taken it, and now no node can take it without the store.

## Fix
A heartbeat says whether its node lacks the store. A reader that still has a node does not leave it for such a one.

## Test
The finder's script passes now. The suites have no test for it.
