# A try of early stand-ins, distant replicas' echoes and parked groups

A model that had written none of them read [the quicker failover](../losing-the-writers-zone.md), [replicas' own echoes](../distant-replicas.md) and [the larger bound on parked groups](../stages-of-a-cold-payment.md).
It then tried one `edit` build of all three, from before its own fixes, at a load average of 40 to 150 on 32 cores. "Before" is a release build of 1132dd57. It found no loss and no wrong answer.

| Bug | Status |
|---|---|
| [W10300](../bugs/W10300-a-leader-that-enrolled-a-tenth-node-believed-restarts-for-too-long.md): the two timers of R9 could disagree as a fleet passed nine nodes | Mended |
| W10301: distant replicas could be given a new group's empty panel, and wait for a probe | Mended in that design |
| [W10302](../bugs/W10302-half-a-second-without-etcd-can-count-as-a-lapse.md): without a quorum, a short stall of etcd and a restart need `vouch` | Open |

## Real processes
All but the last row had twelve or more storage nodes, in namespaces, and three members of etcd with the shipped timeouts.

| Case | Result |
|---|---|
| Two records of random faults, on 12 and 15 nodes, with a round trip of 2 ms to storage | Both pass. They had 28 faults, 25,000 transfers and 85,000 look-ups, and stand-ins were seated five times. |
| The writer's zone, a node and etcd's leader are paused, with no load | The first commit comes after 2.3 to 2.5 s, and came after 3.4 s. Each build had three runs. |
| The writer is killed, and everything stalls for 1.1 to 1.9 s, six times | No stand-in and no `vouch` |
| The writer stalls for 1.2 or 1.7 s while all storage restarts | No `vouch` |
| Fifteen replicas, no writer, and one member of etcd left | It gets 86 to 89 calls a second, and got 58 to 80. |
| Five distant replicas read each commit while a node, a zone, or both are paused | No read is stale or refused. The longest takes 98 ms in those spells, and 130 ms in a calm one. |
| 700 connections update cold rows while storage is paused, and about 300 groups park | The writer grows by 14 MB at most. After cancels, timeouts, SIGTERM and SIGKILL every row agrees with its answer. |

In one run the writer went on making 350 rounds of echoes a second after it should have found storage far, and not 20. The likely cause is that a replica whose panel changes shares the writer's echoes for 10 s.
The records do not show for how much of their time replicas used other panels.

## Only read
- A write to etcd is still sent once. Only reads skip a silent member, or are repeated.
- A fleet that shrinks to nine errs on the safe side, and storage refuses a leader with an older layout than it knows.
- 24123688 speaks wire 11, so a cluster that includes it keeps the 2 s.
- Each new runner of a group scans a list of all the node's runners, under one lock. That list can now be eight times as long, but has at most one for each connection and a few spare.

## Tests that moved to `cluster_rig`
- **W7101's script is as strict.** Its changed line runs only once the bug has shown, and checks that the alarm names the bad directory. The script still shows the bug, and its control passes.
- The deadlines, polling intervals and faults of the scenarios' and the record's clusters are unchanged. So are those of the known bugs' `rig.py`. The other scripts were only searched for changed numbers.
- **etcd's shorter timeouts are a change of timing.** An election now takes half as long in every check, which is kinder to the system. No check keeps etcd's defaults, as a cluster that is upgraded may.
  No scenario delays etcd's members by more than 20 ms each way, so none nears the new timeout.
