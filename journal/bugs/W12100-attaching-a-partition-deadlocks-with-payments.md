# Attaching a partition deadlocks with ordinary writes if the table has a foreign key

Found by a model that built an application as a new user.

## How it showed
- **Kind:** promise.
- **Promise:** 105, "Writes to a partitioned table go on while its DDL waits for an older transaction", and the same in `docs/develop/partitions.md`.
- **Needs:** entries that refer to transfers, and payments that write the transfer first. `ATTACH PARTITION` keeps all writers out of the entries while it waits for
  the transfers' older writers. When one of those goes on to its entries, it or the DDL gets `40P01`. Adding a foreign key to one old partition does the same, even `NOT VALID`.
- **Shown:** 3 of 3. Beside eight paying clients, 7 of 8 attaches failed, and so did 10 payments. On PostgreSQL 18 none of either did.
  In the Django service, `CREATE TABLE … PARTITION OF` failed 21 times of 21. That form deadlocks on PostgreSQL too, where attaching is the usual cure. Here only first locking the table that payments write first helped, and the manual does not say so.
- **Control:** with no foreign key, the payment, the bystander and the attach all pass.
- **Cause:** `attach` in `crates/sql/src/ddl/table/partition/attach.rs` takes the parent by `lock_members`. Only later does `foreign_keys` in `inherit.rs` ask for the referenced table, in the ordinary queue. Both should be in one `lock_all_when_free`.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W12100-attaching-a-partition-deadlocks-with-payments.py) is expected to fail.
