# With over half a second's round trip to storage, a new writer never gets a lease, and serves nobody

Found by a model testing on real processes.

## How it showed
Promised (39): a replica takes over by itself, and a slow link may cost time.

With a round trip of over 0.5 s to storage, the writer's successor never gets a lease, and lets nobody in. The control's round trip is 0.2 s.
It needs root.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W12400-a-new-writer-gets-no-lease-over-a-long-round-trip.py) is expected to fail.
