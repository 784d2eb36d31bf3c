# J1: any failed write ended every long snapshot

A model testing storage nodes found it.

## How it showed
One node was out of descriptors for one flush. Snapshots on the writer and a replica got `72000`.

## Cause
A refusal of any kind, on any node, counted as a full disk.

## Fix
A node that is refused for lack of room or quota says that it is short of room. Only such a node counts, and only while
it has a segment. Standbys are no longer dropped for other refusals. A new field in the acknowledgment was dropped, as
that message is positional.

## Test
`a_disk_counts_as_full_only_if_it_refuses_for_lack_of_room_and_holds_a_copy` in `crates/protocol/tests/rules/room.rs`.
