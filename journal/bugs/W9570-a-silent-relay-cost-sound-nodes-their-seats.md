# W9570: a silent relay cost sound nodes their seats

Found in the simulator, by a model that had not written [the stand-ins](../stand-ins.md). No release had it, and no commit was lost.

## How it showed
A zone was out, every fsync took 120 ms, and one relay paused for a second. In zones of 8, up to 16 seats of other nodes moved. In zones of 44, 26 to 62 did, in 6 to 23 rounds, and a few new copies began. One such second had a p99 of 2.3 s.
With fsyncs of 1 ms no other seat moved.

## Cause
Standbys took a voter's seats after 0.3 s of silence. But the writer waits for a relay four times as long as commits take, up to 0.4 s, and all the nodes behind it are silent meanwhile.
The later rounds probably came from the moves themselves, each of which has slow disks store a new assignment before they answer.

## Fix
The voter must also have been silent for twice that wait. While commits take under 37 ms, nothing changes, and they still stop for 0.41 s.
With fsyncs of 120 ms in zones of 8, the p99 of that second is now 1.2 to 1.3 s, where it was 0.8.

## Test
`a_relay_that_falls_silent_costs_no_other_node_a_seat_however_slow_commits_are` in `crates/sim/tests/scenarios/stand_ins.rs`.
