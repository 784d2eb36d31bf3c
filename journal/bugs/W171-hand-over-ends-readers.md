# W171: a switchover ended the connections that were reading

## How it showed
Six clients read in a loop on the writer. In four switchovers, 20 of their 24 connections ended with `FATAL 40001`. Before the fix of
[W31](W31-clock-that-stands-still.md) all were kept, and went on to read from what was now a replica.

## Cause
Since W31 a busy reader is nearly always waiting for a confirmation. The writer stepped down as soon as its commits had drained, and failed
those reads. A commit that was queued behind one of them was reported as of unknown outcome.

## Fix
Once it has drained, the engine stops being the writer as before, but the reads that it had made go on waiting. The holder asks for one more
confirmation, answers them if that comes, and only then tells the successor to take over. If none comes in 250 ms they fail. So does any
reply that is made after the engine stepped down, since its session may have lost its locks.

## Cost
A switchover takes one more round trip to storage. It can still end a reader's connection, though seldom: with three clients reading in a
loop on each node, 42 switchovers ended six with `40001`.

## Test
`a_hand_over_answers_the_reads_that_wait_for_their_confirmation` and `a_hand_over_answers_no_read_that_it_cannot_confirm`, in
`crates/sim/tests/scenarios/clocks.rs`.
