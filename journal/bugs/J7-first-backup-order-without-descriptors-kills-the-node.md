# J7: a storage node that is out of descriptors when it is first told to archive panics

Found by a model testing storage nodes.

## How it showed
**Promise:** docs/promises.md, P6, whose audit counts a `Crash` as a breach. Anywhere else that was tried, a node without descriptors refuses writes and carries on. **Needs:** a rare mixture.
**Shows:** With an archive, the five nodes that do not archive are out of descriptors, and the archiving node is killed. The next node to get the order dies: `panicked at crates/host/src/real/objects.rs:26: cannot start the object store's threads: Too many open files`. 3 of 3. In two of those the order went on to a second node and killed it too, which left three copies. **Control:** the limit is left alone.

## Cause
`THREADS` in `crates/host/src/real/objects.rs` is a runtime that is built on first use, with `expect`. `urgent.rs` and `network.rs` build theirs in the same way. A replica that took over while out of descriptors did not crash (one try).

## Fix
The store's threads start when it is opened, as the node starts. All three runtimes start through `LazyRuntime`, which returns the error and can be tried again. Without the urgent thread, links use the shared ones.

## Test
`crates/host/tests/descriptors.rs`.
