//! Schedules over partitioned tables. Both are partitioned by `id`, so a change of key moves a row.

use crate::action::{Action, DEFINITION, Effect, STAFF, Table};
use crate::features::{Feature, Place};
use crate::generate::Draw;

/// Added to each schedule whose tables are partitioned.
pub const DDL: Feature = Feature { draw: change, share: 1.0, weight: 3, place: Place::Anywhere };

const LOW: &str = "for values from (minvalue) to (3)";

/// Replaces an empty table. One partition has its columns in another order, and one is partitioned.
pub fn partition(draw: &mut Draw, table: Table) -> Action {
    let hashed = |remainder| {
        format!(
            "create table {table}_hash{remainder} partition of {table}_rest \
             for values with (modulus 2, remainder {remainder})"
        )
    };
    let sql = format!(
        "drop table {table}; create table {table} {DEFINITION} partition by range (id); \
         grant all on {table} to {STAFF}; \
         create table {table}_low (history text, ref int, u int, k int, tag int, id int not null); \
         alter table {table} attach partition {table}_low {LOW}; \
         create table {table}_rest partition of {table} default partition by hash (id); {}; {}",
        hashed(0),
        hashed(1)
    );
    draw.action(sql, Effect::Defines)
}

/// None of these changes which rows the table has. No row has an `id` as high as the spare partition's.
fn change(draw: &mut Draw) -> Action {
    let table = draw.table();
    let sql = match draw.below(5) {
        0 => format!(
            "alter table {table} detach partition {table}_low; \
             alter table {table} attach partition {table}_low {LOW}"
        ),
        1 => {
            format!("create table {table}_spare partition of {table} for values from (50) to (60)")
        }
        2 => format!("drop table if exists {table}_spare"),
        3 => format!("create index if not exists {table}_low_own on {table}_low (k)"),
        _ => {
            let sql = format!("select tableoid::regclass::text, history from {table}");
            return draw.action(sql, Effect::Shows);
        }
    };
    draw.action(sql, Effect::Defines)
}
