# W9170: the default of `storage_cache_mb` could overdraw a machine's memory

Found by a model reading the change to a third of the machine, before any release had it. It is fixed. No node was run out of memory to show it.

## How it shows
- A node that was started by flags, or in a container with no limit, cannot count the nodes that share its machine. Each took a third, so three took all.
- A node with just what the manual asks for, 1.8 GB and 1 GB for each TB, took a third of that on top. With 8 TB that is 3 GB that it does not have.

## Cause
The share assumed that the configuration names all who share the memory, and that the rest of a node's needs are small beside it.

## Fix
A node that cannot count its sharers takes a sixteenth. Any node first sets aside 1.6 GB and a thousandth of its disk's size.
Nodes outside containers that share a machine under different hosts' names are still taken to have a machine each, as database nodes are. So are those in containers without a limit under cgroup v1.

## Test
`the_storage_nodes_of_a_machine_share_a_third_of_it` and `only_a_container_has_a_limit_at_its_root`, in `crates/ledgerline/src/config/cache_size.rs`.
