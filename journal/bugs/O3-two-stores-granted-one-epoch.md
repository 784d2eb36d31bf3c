# O3: two etcd clusters gave one epoch two writers

## How it showed
One of etcd's three members was brought back as a cluster of its own. Nodes that started later used it, and the others did not.
When the writer failed, two replicas each won the next epoch in their own store, and both opened. Commits stopped, storage nodes
started again and again, and the alarm for lost commits was raised falsely. If only one claimed, the other refused reads for good
and gave no reason.

## Cause
The etcd client believed whichever endpoint answered. And a storage node's fence was the epoch's number alone, so it reported
to both claimants, and took both for the holder.

## Fix
There are two defences, and the second does not rely on the first.

**The client uses only endpoints that are one cluster** (`meta/src/etcd/unity.rs`). A member that is forced into a new cluster keeps
the cluster's id, so lists of members are compared too. The check is made whenever an endpoint answers in a new Raft term, before
that answer is used, so it also covers a client that was connected before.

**A storage node serves one claim in each epoch.** Every view carries part of the claim's nonce. A node stores the first that it hears,
in the same write as the epoch, and answers any other with `Fenced`. A holder counts only replies that carry its own. Once a cut is
recorded for the epoch, that cut names the claim, so the nodes that had heard the loser come over.

A cut takes four copies of each group that has any commit, so only one claimant can make it. One that has met a rival gives up if it has
no cut within 0.5 to 1.5 s, by its nonce, so that two who have three copies each do not claim the next epoch together again.

The loser's store then lacks a cut. A node takes no later epoch from a sender whose history is shorter than its own, so that store's
claims can no longer depose the writer. A replica holds each look at its store against what storage nodes have told it, and so
reports old metadata.

A writer's commit is on four nodes that know its cut. Those report to no claimant that lacks the cut, and the other two are too few.
A claimant that has fenced three nodes first denies the writer its four, in the same epoch as in a later one. So no commit is lost.

What this cannot cover is a network that is split as well, so that each store's claimant hears three copies and spare nodes, and
nothing of the other. Each side is then a fleet that has lost a zone and a node. Only the first defence stands there.

## Cost
Every request and reply is five bytes longer, and a node's orders have a new field. A node that has learnt an epoch from a replica, a peer
or the store writes its orders once more when the holder's first message comes. After an election in etcd, each client asks the
members for their lists, which takes 0.3 s if most endpoints are silent. An etcd with fewer than half as many members as there are
endpoints is refused, even if the others really are gone. A stray endpoint is named in the nodes' logs, but in `status` only if no
other can be used.

## Test
`crates/sim/tests/scenarios/rivals.rs`; `a_node_serves_one_claim_of_an_epoch_even_after_a_restart` in the storage node's `fencing.rs`;
and `a_member_that_has_become_a_cluster_of_its_own_is_not_believed` and the test after it, in `crates/meta/tests/store/etcd.rs`.
