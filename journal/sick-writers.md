# Replacing a writer whose machine is sick

**Decision.** Each database node measures its wait for a CPU, and TCP's queueing and retransmissions toward storage. The writer compares the nodes.
It hands over only to a replica that looks clearly better and has then passed a trial of half a second. A replica that is clearly worse than another node fails `/replica`.

**The problem.** A writer with a tenth of its time, or a link of 20 Mbit/s, answers every probe. It stayed for the whole minute of each trial, at a quarter of the rate or less, while `status` said HEALTHY.

## The options
Only the last was built. The others were rejected by reasoning, and have no figures.

| Option | Why not |
|---|---|
| Judge by how long commits take | Overload and slow disks look the same, and a successor shares both |
| Time echoes to storage | The times include both processes' own queues, so an overloaded writer looks badly connected. The kernel's `TCP_INFO` does not |
| Read the kernel's run-queue delay | It misses stopped processes and a hypervisor's pauses. A thread that naps for 4 ms at a time sees all three |
| Compare the signs, and nothing more | An idle replica always looks well. With the same quota or link everywhere, overload would move the role |
| **Compare, and then try the replica** | It must get twice the writer's CPU, or send twice as fast. That costs it half a second, at pauses that double from 5 s to 10 minutes |

The threshold for queueing is 50 ms because TCP delays acknowledgments by up to 40 ms while a storage node waits for its disk.

## Measured
Nine storage nodes and three database nodes ran in network namespaces, with 256 clients that asked for 5,000 payments a second. Each row is one run.
The machine was crowded, at a load average of 80 to 320 on 32 cores, and the builds before and after had different optimization settings. So the rates say little.
No run got back to 5,000 a second and cleared its backlog. With no fault at all, unpaced clients reached only 2,869 in that build.

| The writer's fault | Before | After |
|---|---|---|
| A link of 20 Mbit/s | Stayed for 58 s, HEALTHY, at 1,237 a second | Handed over once, after about 4 s. 2,188 a second for the minute |
| A tenth of its time | 199 a second for the minute, with two failovers on silence | Handed over once, after about 4 s. 2,198 a second for the minute, and `status` named it |
| 5% of its packets lost, at 1,000 a second | Not run | Handed over after 2.9 s. Two runs of earlier builds took 3.7 and 6.6 s |
| One core, shared with four busy processes, at a load average near 300 | Not run | **No handover.** An ordinary failover replaced it after 18 s |

These two ran before the fixes under "What failed".

| What must cause nothing | For | Handovers | Nodes named |
|---|---|---|---|
| Unpaced clients on the crowded machine, with waits of up to 50% | 5 minutes | 0 | In none of 131 looks |
| The same, with every database node's link at 20 Mbit/s | 88 s | 0 | In none of 23 looks |

In the simulator, ten minutes each of five cases caused no handover and named no node: a writer that fills its cores, a quota or a link that all have, and starvation or loss on every node.
A sickness that follows the role from node to node moved it 9 times in 150 s, and 3 times in the next 150.

## What failed
- **The first version required a successor to lag by under 500 ms, and sent its offer behind the feed.** The generated test found a writer whose narrow link left every replica 4 to 8 s behind, so that it could never hand over.
  A replica whose probes are answered late now repeats them on a second connection, which carries only trials and offers.
- **A trial first asked for twice the writer's mean rate.** When load and capacity rose together, the mean of three seconds was a third of the present rate, and a replica with an equal link passed. It now asks for twice the peak.
- **Retransmissions were first taken for losses.** At a load average near 300 a writer was named lossy, at 2.4%, with no loss injected, and only its back-off kept it in place.
  TCP also resends when a slow peer delays its acknowledgment. With storage nodes that got 30% of their time, the writer resent up to 1.5%. Once the duplicates that peers report were subtracted, that was 0.
  The price is that a link which loses only incoming packets shows no sign.

## HAProxy
It closed a writer's connections after three failed checks, which a busy machine causes without any failover. A longer `fall` would delay every real one.
Each node's clients are now on a *backup* server of a backend whose other servers track the other nodes, so `shutdown-backup-sessions` closes them just when another node becomes the writer.
With mock checks that failed for 2 s, the old file closed a session and the new one kept it. Both closed it once there was a successor.

## Advice to declare a disk lost
`status` gave it whenever a change of voters lacked a witness, even one whose answer was on its way. It now waits until no copy is moving, and the nodes that answer could not suffice.
