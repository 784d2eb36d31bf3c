# W64: after any DDL, a node with a slow catalog refused logins

## How it showed
On a replica that needed longer to read the catalog than a login may wait, one `CREATE TABLE` made logins fail with `57P03` until it had.

## Cause
Nothing said which objects a commit had changed, so a node read them all to compare.

## Fix
The catalog's header lists the objects of the last 64 commits of DDL, up to 256 in all, each commit with the random generation that it
replaced. The list is extended under the header's lock. A node that finds its own generation there reads only those objects.

The bound of 256 was later raised by the number of objects that the catalog has, and the newest commit is always listed. The bound of 64 commits
stays: without it, every commit of DDL would write a header as long as the catalog.

## Cost
The header grows to a kilobyte or two. Earlier builds cannot read it, so the wire version is raised to 8. A node still reads the whole
catalog, and keeps logins waiting, when it starts or has missed more than the header lists.

## Test
`a_small_change_to_a_large_catalog_does_not_keep_a_login_out` and `a_node_that_has_missed_any_amount_of_ddl_finds_all_of_it` in
`crates/server/tests/server/catalog_size.rs`.
There too are `a_change_to_many_small_objects_does_not_keep_a_login_out`, and `many_small_changes_do_not_keep_a_login_out_of_an_idle_node`, which shows what remains, and is expected to fail.
