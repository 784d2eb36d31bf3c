# W8750: archivers that took turns left a group without maintenance

Found by a model that had not written the change, in [its try](../testing/lifetimes-repair-and-maintenance.md). No release had it.

## How it showed
The store is away for 15 s, so the archiver's duty lapses. After that each copy packs a round and misses the order to publish it, and the leader passes it over.
The archive advances, but no part is merged and a gap gets no base. After three minutes, nothing since the outage could be restored.

## Cause
A node maintained a group only once it had packed it twice running. The leader promises no such thing, since it always chooses the least suspect copy.

## Fix
A node also takes a group on at its eighth pack since it last maintained it. Six copies therefore neglect a group for at most 48 rounds, unless they restart,
and parts become a gap after 3,600. The price is that about every eighth pause of the store makes the other copies repeat the merges once.
A rule by time was considered and not built, since a slower rotation would escape it.

## Test
The two tests in `crates/sim/tests/scenarios/archive_maintenance.rs` in which no copy packs twice running. Both fail without the fix.
