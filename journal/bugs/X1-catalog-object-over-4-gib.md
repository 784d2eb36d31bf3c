# X1: one statement by any role made the volume unreadable

## How it showed

A `CREATE TEMP TABLE` of 2.4 MB had defaults that printed as 4.3 GB. It compressed to 17 MB and committed. From then on
every login failed with XX001, on every node and after a restart.

## Cause

An object is stored with its uncompressed length in 32 bits, and nothing checked that. Only the compressed size met a
limit. One object that does not decode fails the load of the whole catalog. Nothing bounded the catalog as a whole
either, although every node holds all of it and must read it before a login. Each mention of a row type or an enum also
had its own copy of that type in memory.

## Fix

The encoder stops at 32 MB, and the statement fails with 54000. Tables and functions add up their defaults as they are
built, so they stop long before memory runs out.

The whole catalog is bounded at 256 MB (`catalog/size.rs`). A transaction's growth is checked at each change, and again
at its commit under the header's lock, so transactions cannot pass the bound together. A transaction that adds nothing
is never refused, so `DROP` works at the bound. One that adds a few bytes, as `DROP COLUMN` may, can use a
reserve of 16 MB. A superuser is exempt, so that no other role can keep one from acting. So is `REVOKE` on an object:
the first one writes out the object's default grants, and over a whole schema that is more than a few bytes.

All mentions of a type now share one copy.

## Cost

Two new limits, which `docs/sql.md` lists. A role that fills the catalog keeps other ordinary roles from creating
objects until some are dropped. The format is unchanged, and larger objects that are already stored are still read.

## Test

`an_object_that_is_too_large_is_refused` and `a_full_catalog_refuses_to_grow_and_can_be_made_smaller`, in
`crates/server/tests/server/catalog_size.rs`.
