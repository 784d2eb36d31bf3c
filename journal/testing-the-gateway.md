# Checking the gateway from outside

A model that wrote none of [the gateway](gateway.md) listed its promises, as [129 to 138](../checks/PROMISES.md#the-gateway), and sent [the record's](../checks/record/README.md#through-a-gateway) clients through one.
All the older rules then apply to it. A repeated write would break the ledger's key, and a hidden outcome is a refused transfer that landed.

## Choices
| Question | Answer |
|---|---|
| Where does it run? | In a namespace of its own. Beside the clients, no cut between nodes would have reached its links |
| How is a move seen? | `pg_postmaster_start_time()` changes. Twelve sessions idle for up to six seconds, and then check all the state that they have set |
| When must an idle session survive? | Whenever its request meets no fault, and from a second after a writer was killed, whether or not there is a new one yet |
| Who must not notice a switchover? | Five clients that nothing cancels and that hold no state. The others are ended on purpose |
| Is the wait of 0.5 s judged? | No. It is printed, since a busy machine would decide it |

## Runs
Each passed. They used TLS with `channel_binding=require`, and a build with the server unoptimised, at a load of 25 to 200 on 32 cores.

| Faults | Strikes | Grouping | Sessions seen to move | Steady requests in switchovers | Their longest wait, ms |
|---|---|---|---|---|---|
| Switchovers and killed writers | 10 | Not built yet | 60 | 4,582 | 795 |
| The plain ones and the gateway's | 24 | Not built yet | 46 | 1,175 | 1,561 |
| The same, with more switchovers | 23 | `always` | 75 | 1,395 | 2,063 |
| The same, with more writers cut off | 29 | `under_load` | 51 | None were drawn | |
| Only switchovers, 28 in all | 15 | `always` | 122 | 8,146 | 1,212 |
| The gateway's, and the writer's | 20 | `always` | 51 | | |

The doctor's 44 forgeries of the third run were all caught. The waits include those for rows' locks and for a core, so they say nothing of a quiet machine.

An optimised build of the merged code then passed two runs of 150 s and 26 strikes each, side by side: 223,703 requests sent directly, with the default grouping (seed 507075),
and 239,396 with a gateway and grouping `always` (seed 121402). The second saw 63 moves, a longest wait of 612 ms in its three switchovers, and no failover without a fault.
The doctor's 39 and 44 forgeries were all caught.

## What it found
**Clients waited ten seconds for their last error.** When a writer that was cut off ended its sessions, half of the carried ones heard of it only after the node's time for draining.
No rule saw this: it showed in the timeline, and was first blamed on cancels. It is fixed, and the longest such wait in two later runs was 6.5 s, in faults that themselves last seconds.

## What it cannot see
- Two gateways, thousands of sessions, renewed or revoked certificates, and tickets that expire.
- An idle session that is ended during a fault other than a switchover or a kill, if its next request falls within that fault.
- How long anything takes.

## A changed test
The gateway's own generated test came to accept `53000` for a pipelined burst, after it failed at a load of 150. That is as strict about writes: the node documents the refusal,
the row must then be absent, and the session is still checked. It would no longer notice a gateway that caused such refusals.
