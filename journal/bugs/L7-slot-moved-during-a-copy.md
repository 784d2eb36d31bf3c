# L7: a slot that moved during a first copy left a gap

A model testing import and subscriptions found it in 0.2.0.

## How it showed
The idle slot was dropped and made again while a table was being copied. 2 of 52 charges arrived, with no error.

## Cause
The slot was checked before the copies, when nothing held it, and a source starts a stream at its slot if that is later than it was asked to.

## Fix
The slot is [checked again once the stream holds it](../source-continuity.md), at the cost of one short connection. `import` no longer makes a lost slot again once its subscription has a position.

## Test
`a_slot_that_is_moved_during_a_copy_is_refused`, in `crates/ledgerline/tests/cluster/replication/first_copy.rs`.
