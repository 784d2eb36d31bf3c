# F1: one INSERT of 25 MB deposes a writer whose link is slow

Found by a model testing recovery and repair.

## How it showed
**Promise:** docs/promises.md, "One client's statement neither stops the others nor deposes the writer". **Needs:** an ordinary fault (a slow link).
**Shows:** the writer's link is limited to 30 Mbit/s. One `INSERT` of 50,000 rows of 512 bytes. Expected: it takes about a minute. Got: a replica takes over, the insert gets `40001`, and another client `08007` (2 of 3; and 2 of 3 more at 40 and 50 Mbit/s, so run the script several times). At 100 Mbit/s it committed, but the replica refused reads. **Control:** the same rows in 250 statements.

## Cause
not traced to a line. Probably heartbeats share each node's connection with slices, and the log in flight is not bounded by what the link carries. So nodes hear nothing for longer than `SILENCE` in `crates/protocol/src/failover.rs`, and `Roster::has_just_answered` lapses.

## Fix
None yet.

## Test
`checks/known-bugs/F1-insert-on-a-slow-link-deposes-the-writer.py`, which is expected to fail.
