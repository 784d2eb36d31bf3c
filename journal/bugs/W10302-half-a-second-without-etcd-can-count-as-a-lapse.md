# Half a second without etcd can count as a lapse

## How it showed
On loopback, with twelve storage nodes and three members of etcd:

1. Zone c and three nodes of zone a were killed, so that no group had four copies.
2. etcd was paused for 0.8 s, three times, 1.2 s apart.
3. The processes of zone b were restarted, and then two of zone a's came back.

The volume waited for a fourth copy or `vouch`, in three runs of three. After `vouch` it committed in 0.7 s. 1132dd57 went on by itself in all three, and with pauses of 0.3 s so did this code.

## Cause
In a fleet of over nine nodes a leader doubts proven restarts after [1 s out of touch](../losing-the-writers-zone.md), which was 2 s. Without a quorum of storage only the store keeps it in touch, and it asks that every 0.5 s.
So a delay of 0.5 s can be enough, where it took 1.5 s. An election in etcd takes longer than that. The cost is a wait, and never a wrong answer.

## Status
Open. Asking the store more often while storage confirms nothing would raise the slack to nearly 1 s. That adds reads of the volume's state during an outage, and has not been tried.
