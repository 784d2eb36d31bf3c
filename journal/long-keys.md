# Long keys

**Not in the product.** It adds a format of rows without a version, and reverses a test of the limit on keys. The code is in commit 75bfca7.

**Decision.** A key of over 2,700 bytes is stored as its first 2,669 bytes and its SHA-256, and the cell's value
carries the whole key. This holds for primary keys and index entries alike.

## The problem

PostgreSQL compresses an indexed value before it applies its limit of 2,704 bytes, so it accepts a long URL or a
repetitive text as a key. Our trees compare keys as bytes, and we refused such a value with `0A000`. An application
cannot foresee which of its users' values will be long, so the refusal would have come in production. A second case was
worse. An entry of a non-unique index ends with the primary key, so two values that each fit could together fail with
`54000`, where PostgreSQL accepts them.

## The options

None of these was benchmarked. They were judged by what they do to short keys and to the stored format.

| Option | Against it |
|---|---|
| Compress keys, as PostgreSQL does | Storage nodes apply records by comparing bytes, so they would have to decompress |
| Keys that overflow into other pages | A comparison could need a page read, in the applier and on storage nodes too |
| Larger pages | They only move the limit, and every small row pays ([page size](page-size.md)) |
| A prefix and a digest, with the rest read from the row | A scan would have to evaluate index expressions in order to sort |
| **A prefix and a digest, with the whole key in the value** | The key is stored uncompressed, and keys that share the prefix are not in order |

The last leaves the engine alone, but for one byte more in its longest key. An abbreviation has 2,701 bytes, a length
that no stored key had before, so short keys keep their bytes and pay only for comparisons of their length. Locks,
uniqueness, foreign keys and the following of moved rows all work on the abbreviation. The digest is cryptographic
because clients choose the keys, and a collision would make two rows one.

## What it costs

A scan that meets a key of 2,669 bytes or more reads every key with the same prefix, tests the whole keys against its
bounds, and sorts them, on disk if need be. So a range over many values that differ only after that prefix costs as
much as reading them all. Equality on a whole unique key is still one look-up.

We keep PostgreSQL's `54000` for values that do not compress, though we could store them, so that a dump of ours
usually restores there. The test uses LZ4 and errs towards accepting, so some values pass here that fail there.
