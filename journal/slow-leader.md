# A leader repeats itself at most once in a round trip

**Decision.** Heartbeats, resends, fences, assignments and requests to catch up go out at most once in a round trip, as the
leader itself measures that. It is the time until *any* node first echoes a round, so no slow node can lengthen it, and it
counts for 500 ms at most. On a healthy cluster it is shorter than the leader's tick of 10 ms, and changes nothing.

**Problem.** With three relays for each lane (`57f30f2`), the simulator's seeds 69999 and 109999 never made a first commit
on 1,000 nodes, and that change was reverted without the cause being known.

**Cause.** Both seeds stall tasks so often that the writer reads only about 1,200 messages a second. We logged the round that
each reply echoed beside the newest one sent. It was 13 rounds behind when the volume opened, and 767 behind (over
20 s) less than a minute later. Everything that the leader repeats ran on a timer, and each such message draws a reply. Once those replies
came faster than they were read, every batch looked late, every relay slow and every segment behind, which drew still more.
Three relays a lane only moved those two seeds over the edge: the same collapse was there with one relay, and with none.

`a_writer_that_is_too_slow_for_its_own_heartbeats_still_commits` shows it. The writer is given one core and a price for each
message. Without the rule, a commit after 10 s of that took 7.6 s on 24 nodes that were sent to directly, and 5.4 s on 60 behind
relays. With it no commit takes a second, and both seeds pass with three relays.

| Option | |
|---|---|
| Fewer replies, by longer gathering at the relays | Moves the edge, as the revert did, and leaves the collapse. |
| Watch the length of the leader's own queue | Misses a backlog in the sockets, and one on the way out. |
| Pace by how long batches take | There are none in recovery, nor while the first is stuck. It also grows with a slow disk, when resending is what helps. |
| **Pace by the first echo of each round** | Sees every queue between the leader and its fastest node. |

**Wrong guess:** that the fault lay in how lanes were shared out, since that was all that the commit had changed.

**Its price.** A leader whose round trip is over 300 ms tells storage nodes so seldom that it hears them that a replica may take
over. Such a leader could hardly keep its lease in any case.

## No resend within two round trips
The first resend of a batch still went by four times the mean wait, which can be less than the time that its acknowledgments spend in the leader's own queue. The resend then drew a reply from every node, and made the next batch late too.
The scenario met that by chance when an unrelated change moved its timing. On 60 nodes, the longest commit was 963 and 1,163 ms in two of twelve timings of the earlier code, and about 360 ms in the others.
A batch is now not resent until the oldest has waited two of the leader's round trips. In 24 timings the longest commit then took 263 to 363 ms.
