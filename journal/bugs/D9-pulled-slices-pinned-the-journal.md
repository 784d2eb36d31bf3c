# D9: a node that caught up while commits waited for it could fill its journal for good

## How it showed
Three copies were up and a commit was waiting. The fourth node, with a journal of 32 MB, came back 54 MB behind peers that
had 256 MB. It caught up in 35 of 64 groups and then stopped, and the commit never finished.

## Cause
A slice that is not yet durable keeps its frame, and all later frames, in the ring. The first group to catch up brought
such a slice, and the other groups' durable slices then filled the ring. The durable point was waiting for this node, so
nothing was ever released.

## Fix
Durable slices may fill only half of the ring behind the first frame that is pinned. The holes that are left are filled by
copies of layers, which take no room in the journal. A source that is asked for layers which it does not have yet flushes at once.

## Cost
Such a node copies layers where it could have pulled slices, and may cause its sources some early flushes.

## Test
`a_node_catches_up_past_its_journal_s_size_while_a_commit_waits_for_it`, in `crates/storage/tests/node/holes.rs`.
