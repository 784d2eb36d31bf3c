# W11304: a parent on release 0.2.0 deleted what its snapshots and clones needed

Found in 0.3.0 by a model that tested clones and backups.

## How it showed
`snapshot create` and `clone` succeeded on the archive of a 0.2.0 cluster. Once its retention had passed, neither could be read.

## Cause
A snapshot's record was named like a hold so that an earlier collector would spare it. But holds came after 0.2.0, in builds that were never released. Our one trial was shorter than a period of collection.

## Fix
Nothing can make that collector keep a moment, so both commands refuse a timeline that has no term, which 0.2.0 never begins. `clone` does so before it makes anything. A restore goes on, and warns that its hold keeps nothing.

## Test
`nothing_is_said_to_be_kept_by_a_release_that_knows_no_holds` in `crates/archive/tests/archive/named.rs`.
It fails with the fix taken out.
