# W451: an empty query string left the unnamed portal without its snapshot

## How it showed
Inside a block, a client bound a query to the unnamed portal and sent an empty query string. Once that had been answered, another client committed
an `UPDATE`, and the portal showed it. PostgreSQL gives the old value.

## Cause
The fix of [W332](W332-unnamed-portal-saw-writes-after-its-bind.md) starts the portal at a Flush or a Sync. An empty query string also sends the
replies, and unlike other strings does not replace the portal.

## Fix
Inside a block, an empty query string starts the unnamed portal as a Sync does.

## Cost
None.

## Test
`the_unnamed_portal_reads_as_of_its_bind_too`, in `crates/server/tests/server/extended.rs`.
