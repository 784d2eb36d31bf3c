# F3: /writer answers 503, and status says "unavailable", while every commit succeeds

Found by a model testing recovery and repair.

## How it showed
**Promise:** docs/operations.md, Watching, lists what 200 needs: a login, and "no commit that has waited 2 s". checks/PROMISES.md 53: `status` "is truthful about `writable`". **Needs:** a rare mixture.
**Shows:** the six of twelve storage nodes that hold no page are killed, and so is the metadata store, to hold repair up. `/writer` fails every check and `writable` is false, while hundreds of commits succeed, at most 0.1 s apart (2 of 2). The shipped HAProxy file would close every session. It was also seen for 30 s with only a zone and a node out, while F4 held up the repair of a group that the commits did not touch. **Control:** only two of those nodes are killed.

## Cause
`crates/ledgerline/src/status/mod.rs`, `takes_writes`, wants four copies of every recorded group, in use or not.

## Fix
`FleetStatus::can_commit_with` leaves out the groups that hold no page, for `/writer` and `status` alike. A commit that does reach such a group waits, and fails the check as any stalled commit does.

## Test
`only_groups_with_pages_need_their_copies_for_the_writer_to_count_as_writable`, in `crates/sim/tests/scenarios/stewardship.rs`.
