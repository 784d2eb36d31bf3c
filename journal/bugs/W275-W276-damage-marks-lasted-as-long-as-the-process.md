# W275, W276: a restart forgot damaged layers, and nothing else ever cleared them

## How it showed
Both were found by reading, and reproduced on simulated disks.

- W275: A node that knew of four damaged segments was restarted, and reported none. `status` calls such a node healthy, which is what
  led to the loss in [W212](W212-status-healthy-with-damaged-layers.md). The scrubber goes on from its saved place, so on a large disk it
  would meet the damage again only after a day.
- W276: A disk gave bad bytes for a moment, and then the right ones again. Its layers stayed marked, so it gave them to no peer, and a
  newcomer that had no other source never caught up.

## Cause
The mark was a flag in memory, which only the end of the process or the layer's replacement took away.

## Fix
The manifest records the mark, and is written again as soon as one is set. A node starts with the marks that it had, counts them before it
listens, and goes on with their repair. A task of its own reads each marked layer from the medium, at start and then every ten seconds or more,
and takes the mark off if every block passes its checksum and decodes. That cannot spread damage, because a donor, a copy and a merge each check what they read, marked or not.

## Cost
A stored layer has a new field, which is left out unless the layer is damaged. A layer that stays bad is read again up to its first bad
block, for at most a seventeenth of the time. A node has two more threads. A mark is still forgotten if the process dies within the few milliseconds that the manifest takes, or before a full disk has room for one. The scrubber then has to find it again ([W285](W285-damage-forgotten-on-a-full-disk.md)).

## Test
`a_node_that_restarts_still_knows_of_its_damaged_layers` and `layers_that_read_well_again_are_given_to_a_peer`, in `crates/storage/tests/node/bad_blocks.rs`.
