//! The functions that ask what an index, one of its columns, or its access method can do. Each gives
//! null for a property that is not one of its own.

use ledgerline_catalog::Index;
use ledgerline_value::Value;

use super::classes::BTREE;
use crate::system_object::function::{oid, text};
use crate::system_object::{Function, builtins};

pub(super) fn functions() -> Vec<Function> {
    builtins! { |cx, args|
        Stable "pg_indexam_has_property" [(Oid, Text)] -> Bool = match &*property(&args[1]) {
            "can_order" | "can_unique" | "can_multi_col" | "can_exclude" | "can_include" =>
                (oid(&args[0]) == BTREE).then_some(true),
            _ => None,
        };
        Stable "pg_index_has_property" [(RegClass, Text)] -> Bool = match &*property(&args[1]) {
            "clusterable" | "index_scan" | "bitmap_scan" | "backward_scan" =>
                cx.catalog.index(oid(&args[0])).map(|_| true),
            _ => None,
        };
        Stable "pg_index_column_has_property" [(RegClass, Int4, Text)] -> Bool =
            cx.catalog.index(oid(&args[0]))
                .and_then(|(_, index)| of_column(index, args[1].as_int()?, &property(&args[2])));
    }
}

fn property(name: &Value) -> String {
    text(name).to_ascii_lowercase()
}

fn of_column(index: &Index, number: i64, property: &str) -> Option<bool> {
    let count = index.keys.len() + index.include.len();
    let position = usize::try_from(number - 1).ok().filter(|position| *position < count)?;
    // A column of `INCLUDE` is no key, and so has no order and cannot be searched.
    let key = index.keys.get(position);
    match property {
        "asc" => key.map(|key| !key.descending),
        "desc" => key.map(|key| key.descending),
        "nulls_first" => key.map(|key| key.nulls_first),
        "nulls_last" => key.map(|key| !key.nulls_first),
        "orderable" => Some(key.is_some()),
        "distance_orderable" => Some(false),
        "returnable" => Some(true),
        "search_array" | "search_nulls" => key.map(|_| true),
        _ => None,
    }
}
