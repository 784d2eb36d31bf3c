# D5, O6, N10: `status` believed the holder's count too soon

## How it showed
A storage node was emptied and restarted within a second, and `status --wait` passed at once, so that a script emptied
five disks of six (D5). The wait also passed while a zone that had returned lacked 300 MB (O6). And in most failovers,
`status` gave every group none to two copies, and said that recovery waited for healthy nodes (N10).

## Cause
`status` took a node's being up from its new process, and its segments from the writer, which counts the old process for
a second more. It ignored segments that were behind. And it took a new holder's count before the fleet could have
answered.

## Fix
`status` compares the disk and the boot that a node has registered with those that the writer knows. Another disk is
reported as lost, and a later boot as catching up. The writer says that a node is catching up from when it was away or
restarted until it first lacks nothing, so that a moment's lag under load is no problem. For the first second of a
recovery, `status` counts the nodes that it reached itself.

## Cost
`trouble` in `status --json` has the new value `catching_up`.

## Test
`a_node_that_returns_is_said_to_be_catching_up_until_it_has` in the simulator's `membership.rs`, and the two tests in
`status/assemble.rs`.
