//! The beginnings of keys that a scan's equalities allow.

use std::sync::Arc;

use ledgerline_engine::Direction;
use ledgerline_memory::meter::Footprint;
use ledgerline_planner::plan::{KeyRange, KeyTerm, Scan};
use ledgerline_value::gin::sort_distinct;
use ledgerline_value::interrupt::checkpoint;
use ledgerline_value::panics::metered;
use ledgerline_value::{Result, Value, key};

use super::encode_exact_key;
use crate::exec::Run;

/// A copy shares the list, so all the partitions of a table can be read with one.
#[derive(Clone, Default)]
pub(crate) struct KeyPrefixes {
    /// The only one, unless there is a list.
    single: Vec<u8>,
    list: Option<Arc<(Vec<Vec<u8>>, Footprint)>>,
    unread: usize,
}

impl KeyPrefixes {
    pub async fn of(scan: &Scan, run: &mut Run<'_>) -> Result<KeyPrefixes> {
        let range = &*scan.range;
        if !range.has_list() {
            let mut single = Vec::new();
            let unread = encode_exact_key(range, run, &mut single).await?.into();
            return Ok(KeyPrefixes { single, list: None, unread });
        }
        let mut values = Vec::with_capacity(range.equal.len());
        for term in &range.equal {
            values.push(match term {
                KeyTerm::Value(expr) | KeyTerm::Any(expr) => match run.eval(expr, &[]).await? {
                    Value::Null => return Ok(KeyPrefixes::default()),
                    value => value,
                },
                KeyTerm::Null => Value::Null,
            });
        }
        let list = metered(|| Ok(encode_all(range, &values, scan.direction)))?;
        Ok(KeyPrefixes { single: Vec::new(), unread: list.0.len(), list: Some(Arc::new(list)) })
    }

    /// Those that are still to be read, with the next one last.
    #[inline]
    pub fn unread(&self) -> &[Vec<u8>] {
        &self.all()[..self.unread]
    }

    #[inline]
    pub fn pop(&mut self) -> Option<&[u8]> {
        self.unread = self.unread.checked_sub(1)?;
        Some(&self.all()[self.unread])
    }

    #[inline]
    fn all(&self) -> &[Vec<u8>] {
        self.list.as_ref().map_or(std::slice::from_ref(&self.single), |list| &list.0)
    }
}

fn encode_all(range: &KeyRange, values: &[Value], direction: Direction) -> Vec<Vec<u8>> {
    let mut prefixes = vec![Vec::new()];
    for ((term, value), order) in range.equal.iter().zip(values).zip(&range.orders) {
        let extended = |mut prefix: Vec<u8>, value| {
            checkpoint();
            key::encode(&mut prefix, value, *order);
            prefix
        };
        if let (KeyTerm::Any(_), Value::Array(array)) = (term, value) {
            let items = array.items().iter().filter(|item| !item.is_null());
            let each = |item| prefixes.iter().map(move |prefix| extended(prefix.clone(), item));
            prefixes = items.flat_map(each).collect();
            sort_distinct(&mut prefixes);
        } else {
            prefixes = prefixes.into_iter().map(|prefix| extended(prefix, value)).collect();
        }
    }
    if direction == Direction::Forward {
        prefixes.reverse();
    }
    prefixes
}
