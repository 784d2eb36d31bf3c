# Lengths that could wrap on the way to disk or the wire

## How it showed

Nothing was seen to fail. After [X1](X1-catalog-object-over-4-gib.md), the casts to 8, 16 and 32 bits in the engine, the
log, storage, the protocol, the host and the server were listed and read, as were those of lengths and counts in `value`
and `sql`.

## Cause

Most are bounded close by: slots and lengths by the page, page numbers by the allocator, values and offsets by the
limits on a row and a transaction, columns and parameters by the binder, and frames by the limit on a message. Six had
no bound, or only a distant one. They were an offset in a segment's tail, which only `journal_mb` bounds; the lengths of
a journal frame, a sealed file, a spilled record and a message to a client; and the stamps that a transaction takes for
locks and increments.

## Fix

The tail's offset is now a `usize`. The four lengths are checked conversions, which stop before anything is written: a
storage node stops, and a statement fails. Stamps stop at the last one, and the next write fails with 54000.

## Cost

The index of a tail that is being read takes 24 bytes for each record, and not 16.

## Test

`stamps_do_not_wrap`, in `crates/engine/src/commit/writes.rs`. The others have no test, as each would need 2 to 4 GB in
one buffer.
