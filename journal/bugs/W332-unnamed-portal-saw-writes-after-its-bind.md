# W332: the unnamed portal saw writes that came after its Bind

## How it showed
A client bound a query to the unnamed portal, executed an `UPDATE` in a named one, and then executed the first. It got the new value, where PostgreSQL
gives the old. After a Bind and a Flush or Sync, it also saw what others committed before its Execute, at `READ COMMITTED`.

## Cause
[W330](W330-portal-saw-writes-after-its-bind.md) was mended for named portals only, since the short path for one row starts and ends a query in one step.

## Fix
The unnamed portal's query starts before a named portal is executed, at a Flush, and at a Sync inside a block. Until one of those its session has written
nothing, and its client has not asked to hear that the Bind is done. A Bind that is followed by its Execute takes the same path as before.

## Cost
A query with a Flush or Sync between its Bind and its Execute loses the short path. An error from starting it comes at that message, after `BindComplete`.

## Test
`the_unnamed_portal_reads_as_of_its_bind_too`, in `crates/server/tests/server/extended.rs`.
