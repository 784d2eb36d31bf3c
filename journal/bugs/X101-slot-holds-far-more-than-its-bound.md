# X101: a slot's bound leaves out most of what the slot holds, so an idle slot fills the disks and every write is refused

Found by a model testing limits and large inputs.

## How it showed
**Promise:** `docs/replication.md`: "A slot that holds back more than `max_slot_wal_keep_size` is lost", "so the slot is lost before writes are refused", and `safe_wal_size` "is what is left of it". **Needs:** plain use, with a consumer that is away.
**Shows:** the bound is 4 MB, and a published table has an enum of 600 labels, as for time zones. After 10,000 one-row commits each copy stores 143 to 166 MB. The slot is `reserved`, and has counted 0.1 MB (4 of 4).
Once by hand, with the default bound, an enum of 3,000 labels and six nodes on one disk of 2 GB: insert number 5,492 got `53100`, and so did an insert into another table, 5 and 25 s later. The slot was still `reserved`, 49 kB behind, with 64 MB "safe".
**Control:** without the slot each copy stores 32 MB. So it does with the slot and a column of `text`.

## Cause
every block and every overflow run stores its tables' descriptions again, and `commit_length` in `crates/engine/src/changes/format.rs` counts only the changes. `change_bytes_after`, and so `enforce` in `crates/sql/src/replication/upkeep.rs` and its gauge, go by that count.
A description (`describe_if_captured` in `crates/catalog/src/description.rs`) has all of an enum's labels once for each column, and each added column's default. By reading, one of 256 kB is stored again for **each row**, as `Transaction::record` then ends a run at every change.

## Fix
Descriptions now advance the position, by which the bound is counted: an overflow run's within its commit, and a block's as a gap after it. Both numbers were already stored, so the format is the same,
and blocks of 0.2.0 keep their positions and their short count. A long description no longer ends a run by itself. Each block still stores its own.

## Test
`replication::a_slots_bound_counts_the_descriptions_of_its_tables`.
