# W500: the test of a silent replica also measured the machine's speed

## How it showed
`the_load_generator_leaves_a_replica_that_falls_silent` failed once, at a load of 150 on 32 cores, with 29 look-ups unanswered.

## Cause
The test was wrong. It had two connections with one look-up each in flight, so at least 27 of those had never been sent. While one connection waited on the silent replica,
the other had to answer 100 look-ups a second alone, one round trip at a time. `bench` counts what it had no time to send as unanswered.
The pause does not hold the other replica up, and no feed passes between them, as they are in different zones. At such loads one connection fell 0.4 s behind with no replica paused.

## Fix
The connections now pipeline, so each look-up is sent when it is due. The test still demands that all are answered.
It cannot also demand that a connection has moved: a replica that is behind turns a new connection away, and both may then start on the one that is not paused.

## Cost
None.

## Test
The same one. It fails if `bench` never leaves a silent replica ([N8](N8-bench-waits-on-a-silent-node.md)).
