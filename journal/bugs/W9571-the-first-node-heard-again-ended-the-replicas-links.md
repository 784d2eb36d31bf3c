# W9571: the first node to be heard again ended the replicas' links

Found on real processes, by a model that had not written the gateway. No release had it.

## How it showed
The writer and two replicas were paused together for 3.5 s, which to a gateway is like a break in its own network. Four of eight open transactions on the replicas then failed with `57P01`.

## Cause
A replica's link ended once it had been silent for 2 s and another node was answering. So the first heartbeat after a common silence ended every other replica's link, a moment before its own heartbeat was read.

## Fix
Only the silence during which some node took reads counts towards the 2 s.

## Test
`a_replica_is_left_early_only_for_silence_in_which_another_node_answered` in `crates/gateway/src/routes.rs`.
In three more such pauses on real processes, none of 24 transactions got `57P01`. In the third, three got `57P03` and one idle reader had an error, which we take for the replica refusing to read until it had caught up.
