# Fewer packets and wake-ups for each batch

**Decision.** A relay sends its lane's replies back as soon as the last has come (`1183ce1`). A node that has just been sent a batch is spared
its heartbeat (`ef46b6c`). A large lane has up to three relays again (`2569a74`), now that [their failure](slow-leader.md) is understood. The size
of fleet at which relays begin is a setting, `relays_above_nodes`. **One frame for each lane, and packing segments onto fewer nodes, were built and
not kept.** They are in `16982b9`, behind the switches of `LEDGERLINE_RACE`.

**Problem.** On separate machines about seven tenths of a commit's wait was [on the network or in the client](commit-stages.md), and every packet
costs those machines processor time. So we counted what one batch costs, and looked for waits that buy nothing.

## A wait that bought nothing
A relay used to send its replies back once it had as many as it had branches, or else a millisecond after the first. But the first is its own, which
is a round trip ahead of the others. It went back alone and the count began again, so the count was never reached, and the rest always sat out a
second window. On loopback there is no such round trip, which is why it had not been seen. The relay now knows which branches owe an answer.

## In the simulator
The network takes 0.9 to 1.3 ms each way and an fsync 0.2 to 0.7 ms. Each message costs its two ends 20 µs, and bytes cost nothing. Each figure is the mean of 200
batches, sent one at a time, that touch all 400 groups. At 975 nodes, thirteen share a core. The prices are estimates, so only the differences mean anything.

| Storage nodes | Variant | Wait, ms | Messages in the cluster | Replies to the writer |
|---|---|---|---|---|
| 75 | As it was | 6.02 | 174 | 13.1 |
| | **With the new gathering, and fewer heartbeats** | 5.74 | 154 | 6.2 |
| | And three relays a lane | 5.80 | 154 | 18.6 |
| | Or packed onto 24 nodes | 5.46 | 60 | 6.8 |
| | Or direct | 4.43 | 152 | 76.5 |
| 975 | As it was | 9.08 | 2,418 | 18.2 |
| | With the new gathering, and fewer heartbeats | 8.64 | 2,031 | 6.4 |
| | **And three relays a lane** | 8.64 | 2,056 | 18.9 |
| | And packed onto 78 nodes | 5.74 | 367 | 8.5 |

At 24, 36 and 48 nodes, direct sending took 3.43, 3.66 and 3.86 ms, and relays 5.46, 5.57 and 5.63. Here the writer has nothing else to send, so relays never
pay. They pay only once clients have nearly filled the writer's network, which is why the switch has to be [measured on real machines](measurements-separate-machines.md#the-races), and can be set.

## On one machine
All nodes were on loopback without TLS, with no replicas, at 10,000 payments a second. Each variant had two runs of 7 s. The machine's load was 80 to 145 on 32 cores,
so waits are left out and processor times are rough. All figures are for one batch.

| Storage nodes | Variant | Writer's messages out; in | Its shipping thread, µs | Storage's messages | Their wake-ups | The busiest node, µs |
|---|---|---|---|---|---|---|
| 75 | As it was | 6.6; 9.3–10.3 | 816–850 | 156–161 | 457–479 | 781–914 |
| | **As it is** | 6.0; 9.2–9.3 | 844–848 | 142–144 | 431–446 | 770–845 |
| | One frame for each lane | 6.5; 9.4–10.3 | 645–771 | 154–156 | 444–468 | 856–875 |
| | Three relays a lane | 18; 21 | 990–1,137 | 131–135 | 472–514 | 504–505 |
| | Packed onto 24 nodes | 6.5; 7.3–7.5 | 521–592 | 50 | 172–173 | 448–501 |
| | Direct | 71–73; 70–72 | 1,940–2,313 | 70–73 | 367–383 | 281–297 |
| 225 | **As it is**, with two relays a lane | 13; 26–28 | 1,989–2,153 | 416–430 | 1,167–1,194 | 1,014–1,100 |
| | One frame for each lane | 14; 28–29 | 1,633–1,717 | 475–481 | 1,276–1,280 | 1,021–1,032 |

A storage node makes one write to a socket and wakes five times for each batch, and its journal's thread has nearly four of those. That took about 240 µs of
processor, though each node's part of a batch was under a kilobyte. This, times the nodes that share a core, is what a large fleet pays.

## Why the others were not kept
**One frame for each lane** saves the writer 0.1 to 0.4 ms of processor for a batch, and no packet or hop. (Its extra messages above are heartbeats, which the prototype
spared only after large batches.) It needs a second form of every append, and a relay that reads what it passes on, so that a relay's bug could change a slice.

**No placement of the same segments on the same nodes wakes fewer of them.** Pages are striped over the groups, so a busy batch touches nearly every group, and with it every node that has a segment.
Fixed sets of six change only which nodes share groups. What does wake fewer is to leave most nodes empty, and the tables show that it works. But it
is a smaller fleet with spares beside it, which an operator can have by starting fewer nodes. It gives up what the large fleet is for. Packed onto 78 of 975 nodes, each holds
twelve times as much, page reads have a twelfth of the disks, and a zone is rebuilt from 52 sources in place of 650.

**Not built:** replies that go straight to the writer, which would save a hop and cost it a packet from every node; and compressing the frames.
