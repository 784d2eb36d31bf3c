# Nothing checked a record before it was logged

## How it showed

[E1](E1-row-written-twice.md), [E2](E2-load-linked-into-another-table.md) and [E3](E3-tree-gained-a-level-per-split.md)
each put a record in the log that no page could rightly take. Once it is durable, such a record is on all six copies.

## Cause

The planner trusted its input: that keys rise, that a remembered slot holds its key, that a page is in the row's tree.
The writer applied a record only after it had shipped it, and not at all if the leaf was not cached.

## Fix

These are now checked in every build, before the batch is shipped.

Each list of edits, for a leaf or an inner page, is in order, changes no cell twice, and puts each new key strictly
between its neighbours (`check_edits`). The page is in the tree that the rows are for. A remembered slot holds the row's
key. The keys of a staged leaf and of a graft rise strictly, and a graft lies in one tree. A staged record is applied to
a copy of its leaf. The cells of a new page fit it.

A failed check in staging fails that one commit with XX001. In the applier it stops the writer, as later commits may
have read the rows. Nothing of that batch is logged, and a replica takes over.

The order of a page's old cells is not checked. A leaf that an earlier build left with a doubled key would otherwise
stop each writer that split it. The leaf of a blind record is not read, so that record is checked against the leaf's
parent: its keys rise strictly, each lies between the leaf's fences, and the cells fit the room in its summary. Only a
summary that is itself untrue could pass this, and `ledgerline verify` compares each with its leaf.

## Cost

The applier compares each updated key once more, and each new key with two or three others. Staging copies a page for
each short record. This was not measured.

## Test

`edits_that_would_leave_a_page_out_of_order_are_refused` and `a_slot_that_holds_another_key_is_refused`, in
`crates/engine/src/tree/plan.rs`, and `a_run_whose_keys_repeat_or_belong_to_another_leaf_is_refused`, in `blind.rs` beside it.
