# W13103: a link that worked one way was kept, with its sessions' locks

Found by a model testing clients and connectors.

## How it showed
Large packets towards the nodes were lost. One large request then stopped its link, a small `COMMIT` behind it waited without end, and its row stayed locked for everybody.

## Cause
The gateway judged a link only by the heartbeats that it received, and those still came.

## Fix
The gateway's kernel ends a link whose bytes have gone unacknowledged for 10 s.

## Test
The finder's script, which needs a network of its own, passes now. The suites have no test for it.
