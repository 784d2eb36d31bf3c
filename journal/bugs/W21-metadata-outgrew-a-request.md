# W21, W22: the volume's metadata outgrew a request to etcd, and a relay's frame

## How it showed
The volume's value takes about 45 bytes for each group and 23 for each failover. Past 1.5 MB etcd refused it, so the volume could
not be made, grow or fail over (W21).

A fence carries the whole history, and a relay gets the fences of a sixth of the fleet in one frame. With hundreds of nodes and
tens of thousands of failovers that frame passed the 64 MiB that a link carries, and was dropped (W22).

## Cause
Both sizes grow with the volume's life, and each had to fit in one message.

## Fix
The etcd client writes a value of over 896 kB in parts, and then an index under the key. Only the write of the index counts, so one
compare-and-swap still covers the whole value. Readers take the parts from the revision at which they found the index.

The holder sends a message to each node directly if one of that size for every node would not fit in a frame. Relays save no bytes on
such messages, as each node's is packed by itself.

The history is still not pruned. A disk may return after any time, and needs every cut since then to tell which of its slices are
annulled, and the whole history is how two of them are compared.

## Cost
A read or write of a large value takes a second round trip. The value is still written whole, about once a second, and each call must end within
a second. So the limit is now etcd's speed. A store that is too slow is reported as one that takes no writes.

## Test
`a_value_may_be_larger_than_a_request_and_leaves_nothing_behind`, in `crates/meta/tests/store/etcd.rs`, and
`fences_with_a_long_history_reach_every_node_of_a_large_fleet`, in `crates/protocol/tests/rules/sizes.rs`.
