# Pinning the formats

**Decision.** The catalog, the metadata, a storage node's small files and control messages are
MessagePack with the name of every field and variant. The catalog and the metadata are also under LZ4.
The messages sent for every commit or page read stay positional. Generated samples and one small volume
are kept in the repository, and every build must read them. [`docs/formats.md`](../docs/internals/formats.md) has
the rules.

## The problem
Every struct was stored by `postcard`, which writes values in the order of the source code and no names.
A reviewer swapped the lines `unique` and `nulls_not_distinct` in `Index`. It compiled and passed the
server's tests. An existing volume then opened as healthy, and its unique index accepted a duplicate.
No test held a stored byte, and 6d1bbc1 had already added a stored field without raising the version.
Adding any field also cost users a dump and a restore.

## The options
A throwaway program encoded copies of the real structs, without their checks of soundness. The catalog
has 3,000 tables of ten columns and three indexes, each table encoded by itself. The metadata value has
1,000 nodes and 400 groups. Times are the best of 60 tries on a heavily loaded machine. The best of
30 varied by up to three quarters between two runs, so only large differences mean anything.

| Encoding | Catalog, KB | Decoding it, ms | Metadata, KB | Encoding it, ms | Decoding it, ms |
|---|---|---|---|---|---|
| `postcard`, as before | 1,069 | 6.5 | 84 | 0.10 | 0.36 |
| MessagePack (`rmp-serde`), every field | 6,100 | 19.5 | 193 | 0.30 | 0.73 |
| CBOR (`ciborium`), unused fields left out | 2,740 | 26.4 | 169 | 0.30 | 1.19 |
| MessagePack, unused fields left out | 2,740 | 10.7 | 169 | 0.24 | 0.62 |
| **The same under LZ4** | **1,423** | **12.7** | **66** | **0.50** | **0.72** |

With 4,000 groups the metadata value went from 362 KB to 286 KB, and decoding it from 0.8 ms to 2.1 ms.

Numbered fields, with `prost` or `minicbor`, were not built or measured. They would probably be as small
and fast as `postcard`, and would allow a field to be renamed. But `prost` needs a second set of types
and conversions, `minicbor` needs a number on each of several hundred fields, and both skip a field that
they do not know. Names need no change to the structs. Their weakness is a rename, and the samples catch
that.

The price is that decoding takes about twice as long. A node decodes the whole catalog after each DDL
statement, so a catalog of 3,000 tables costs some 6 ms more each time. Loading only the objects that
changed would save more than any encoding can.

## Fields that a build does not know
Protocol Buffers' habit is to skip them. That suits a message, and allows a rolling upgrade. It is wrong
for stored values: a build that skipped a new flag on a table might ignore a constraint or a privilege,
and its next `ALTER TABLE` would erase the flag. Keeping the unknown bytes would cure only the second.
So stored structs refuse unknown fields, and a new field is left out while it has its default. An older
build can then read a volume exactly until the new feature is used.

## The samples
Samples written by hand would lag behind the types. A `Deserializer` that invents values produces them
instead: it fills every option and list, and takes each enum's variants in turn. Each sample is kept as
bytes and as JSON, because positional bytes survive a swap of two fields unchanged, and only the names
beside them show it.

The volume covers what is not a struct. Its checks were answered by PostgreSQL 15, and they try
behaviour rather than read definitions: a duplicate key is refused only if this build encodes the key to
the bytes that the old one stored.

Each of these changes was then made on purpose:

| Change | Outcome |
|---|---|
| Swap `unique` and `nulls_not_distinct` in `Index`, and the actions `Cascade` and `SetNull` | Harmless: the old volume passes every check |
| Swap the two flags of `Append`, which is positional | Caught, and `make pin-formats` refuses to overwrite the sample |
| Add a variant to a reply | The test fails, and names the variant that has no sample |
| Take `deny_unknown_fields` off a stored struct | The test fails, and names the struct |
| Change how a boolean is written in a key | The volume's check of duplicate keys fails |

## A wrong guess
The first version (e636939) did not compress the catalog, on the guess that leaving out unused fields
would be enough. The measurement showed 2.6 times the old size, and compression followed.
