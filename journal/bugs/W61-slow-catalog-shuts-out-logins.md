# W61: a catalog that was slow to read shut out logins

## How it showed
It was suspected from reading, and then reproduced on a replica with a small cache and slow storage. After DDL, every
login to that replica failed with 57P03, however often it was tried.

## Cause
A node reads the whole catalog after each commit of DDL, when it next needs it. On a node with no session, a login did
that. It was dropped after 5 s, and its progress with it, and a cache that is smaller than the catalog kept nothing for
the next. The bound of 256 MB on the catalog does not prevent this: storage that gives 50 MB a second is too slow for it.

## Fix
One task reads the catalog on behalf of all logins, and is never dropped (`server/src/catalog_reader.rs`). A login that
cannot wait for it still gets 57P03, which sends libpq to its next host, but a later one finds the catalog in memory.

## Cost
Each login waits for one more task. That any DDL made a node read the whole catalog again was mended later, as W64.

## Test
`a_catalog_that_takes_longer_to_read_than_a_login_may_wait_shuts_nobody_out`, in
`crates/server/tests/server/catalog_size.rs`.
