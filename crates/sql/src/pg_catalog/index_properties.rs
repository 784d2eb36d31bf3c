//! The functions that ask what an index, one of its columns, or its access method can do. Each gives
//! null for a property that is not one of its own.

use ledgerline_catalog::{Index, IndexMethod};
use ledgerline_value::Value;

use crate::system_object::function::{oid, text};
use crate::system_object::{Function, builtins};

pub(super) fn functions() -> Vec<Function> {
    builtins! { |cx, args|
        Stable "pg_indexam_has_property" [(Oid, Text)] -> Bool =
            IndexMethod::ALL.into_iter().find(|method| method.oid() == oid(&args[0]))
                .and_then(|method| of_method(method, &property(&args[1])));
        Stable "pg_index_has_property" [(RegClass, Text)] -> Bool =
            cx.catalog.index(oid(&args[0])).and_then(|(_, index)| of_index(index, &property(&args[1])));
        Stable "pg_index_column_has_property" [(RegClass, Int4, Text)] -> Bool =
            cx.catalog.index(oid(&args[0]))
                .and_then(|(_, index)| of_column(index, args[1].as_int()?, &property(&args[2])));
    }
}

fn property(name: &Value) -> String {
    text(name).to_ascii_lowercase()
}

fn of_method(method: IndexMethod, property: &str) -> Option<bool> {
    match property {
        "can_exclude" | "can_include" => Some(method != IndexMethod::Gin),
        "can_order" | "can_unique" => Some(method == IndexMethod::BTree),
        "can_multi_col" => Some(true),
        _ => None,
    }
}

fn of_index(index: &Index, property: &str) -> Option<bool> {
    match property {
        "clusterable" | "index_scan" | "backward_scan" => Some(!index.is_gin()),
        "bitmap_scan" => Some(true),
        _ => None,
    }
}

fn of_column(index: &Index, number: i64, property: &str) -> Option<bool> {
    let count = index.keys.len() + index.include.len();
    let position = usize::try_from(number - 1).ok().filter(|position| *position < count)?;
    // A column of `INCLUDE` is no key, and so has no order and cannot be searched.
    let key = index.keys.get(position);
    let of_btree = match property {
        "asc" => key.map(|key| !key.descending),
        "desc" => key.map(|key| key.descending),
        "nulls_first" => key.map(|key| key.nulls_first),
        "nulls_last" => key.map(|key| !key.nulls_first),
        "orderable" => Some(key.is_some()),
        "distance_orderable" => Some(false),
        "returnable" => Some(true),
        "search_array" | "search_nulls" => key.map(|_| true),
        _ => None,
    };
    of_btree.map(|has| has && !index.is_gin())
}
