# W13505: after a refill of the store, two nodes gave out the same pids

Found by a model that tested [the new way of moving sessions](../moving-a-session.md), before its release.

## How it showed
The store was emptied while a replica restarted. The replica claimed the block that the writer was using.

## Cause
A new register counted claims from zero, and running nodes then adopted the lower count.

## Fix
A new register counts from a random number, and a running node raises a count that has fallen. Two nodes can still meet in one block, about once in a few thousand refills, or if one starts just as an old copy of the store is restored.

## Test
The finder's script passes now. The suites have no test for it.

## A node that starts on an old copy
The starting node's claim restored the very count that the running nodes knew, so none of them noticed. Now each claim adds a key to the register, and a node that misses its newest key knows that the store has gone back.
It drops all keys, as before, and every node that sees that leaves its block. Each node also draws from a random place in its block.

What is left is the time in which the block's holder is silent. No rule can close it, since the new node can learn of that block neither from the store nor from its holder, and nodes have no fixed numbers to divide the ids by.
Two sessions meet only if the nodes' runs of ids overlap, which for a hundred sessions is about once in several hundred such starts. The script now shows the shared block during that silence.

`a_node_that_leaves_its_block_draws_from_the_next_one_at_once` in `crates/sql/src/session/pids.rs` tests the leaving. The noticing was seen only with the finder's script, which passed after the fix.
