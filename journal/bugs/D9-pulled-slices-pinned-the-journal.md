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

A source flushes only what it knows to be durable, and during a recovery no writer tells it more. With the rule above alone,
a node that had heard a later durable point than its sources refused the last slices, no source could put them in a layer, and
the recovery waited for ever. So a request for layers carries the asker's durable point.

## Cost
Such a node copies layers where it could have pulled slices, and may cause its sources some early flushes.
The request for layers has a new field, which an earlier build skips; no version is raised.

## Test
`a_node_catches_up_past_its_journal_s_size_while_a_commit_waits_for_it` and
`a_node_with_a_pinned_journal_catches_up_from_a_peer_that_knows_less_to_be_durable`, in `crates/storage/tests/node/holes.rs`.
