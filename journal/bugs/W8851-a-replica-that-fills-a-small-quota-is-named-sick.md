# W8851: a replica that fills a small quota is named sick

Found by a model [trying the handover of a sick writer](../testing/sick-writers.md). It is open. It costs sessions and a false alert, and no data.

## How it shows
In the simulator, every database node has a quota of 0.4 cores, and one replica fills its own, as a report would. It is named starved, although every node has the same machine.
It then fails `/replica`, and the shipped HAProxy file closes its sessions, which would include that report. No real quota was tried.

## Cause
A replica is judged with no trial, so an idle writer counts as proof that a machine can do better. A node that uses half of its cores is never starved, but it counts at least one core.
So this needs a limit of under half of the cores that the node counted when it started. A quota of half a core or more that is set before the start should be safe.

## What might mend it
The other node could take a trial, as a writer's successor does. Demanding that it already uses twice as much would hide a starved replica beside a quiet writer.

## Test
`a_replica_that_fills_a_quota_that_all_have_is_not_sick` in `crates/sim/tests/scenarios/sickness.rs` is an expected failure.
