# W281, W282, W283: the rescue of removed files spoiled a folder that was put back, missed the small files, and filled the disk

## How it showed
All three were found by reading the fix of [W278](W278-removed-layer-files-went-unnoticed.md), and reproduced on simulated disks.

- W281: A copy was put back into the folder of a running node. The node went on with a journal that no name led to, and wrote its own
  layers and manifest into the copy. A folder that was emptied during a rescue got a manifest too.
- W282: The `identity` or an orders file was deleted under a running node, or the manifest of an idle one. The disk was condemned at its next start.
  A job that removes old files takes `identity` first, and on every node.
- W283: With no room for a deleted layer file, the node tried to write it at every look, and each time counted as full.

## Cause
The node asked only whether some file had the journal's name, and only before the rescue. It looked for no other file but layers, and did not ask whether those would fit.

## Fix
The node halts if the journal's name leads to another file than the one that it has open. It checks that before each rescue, and again before a manifest
names the rescued layers. It writes a missing `identity`, orders file or manifest again from memory. Layers that do not fit are left, with an error in the log,
until there is room (`background/rescue.rs`).

## Cost
None in normal running. The folder is still looked at only every ten seconds or so. A busy node may flush into a folder that was put back meanwhile,
and a copy that overwrites the files in place is not noticed. Such a disk is held to its checks at the next start, like any other.
That breaks no promise. Until then the node acknowledges only what it has synced, and checks each block that it serves, so it is a disk that fails
at its restart. P6 is about a node that comes back, and the rescue cannot make an old folder pass: all that it writes is the node's present state, and
the manifest names the journal's position and the orders' generation, so older ones beside it are refused.

## Test
`crates/storage/tests/node/removed_files.rs`, which also has the disk fill up or fail its fsync during a rescue.
`a_mixed_folder_is_condemned_or_has_all_that_it_acknowledged` puts some or all old files back under a busy node, in place or not.
