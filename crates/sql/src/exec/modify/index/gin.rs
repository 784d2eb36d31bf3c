//! A row's entries in a GIN index. There is one for each of its terms, whose key is the term and then the
//! row's key. So rows that share a term share no entry, and each row's lock guards its own.

use ledgerline_catalog::EngineResult;
use ledgerline_catalog::row_format::long_key::refuse_if_only_row_key_overflows;
use ledgerline_engine::MAX_KEY_BYTES;
use ledgerline_planner::write_rules::IndexRule;
use ledgerline_value::gin::sort_distinct;
use ledgerline_value::interrupt::interruptible;
use ledgerline_value::{Result, Value, key};

use crate::exec::Run;

/// Writing an entry costs about as much as scanning this many rows.
const ENTRY_ROWS: usize = 8;

/// Appends a row's distinct terms to `out`, in order and end to end.
pub(in crate::exec::modify) async fn encode_terms(
    index: &IndexRule,
    run: &mut Run<'_>,
    row: &[Value],
    out: &mut Vec<u8>,
) -> Result<()> {
    for ((expr, _), key) in index.keys.iter().zip(&index.gin_keys) {
        let value = run.eval(expr, row).await?;
        interruptible(|| {
            let mut terms = Vec::new();
            key.add_terms(&value, &mut terms)?;
            sort_distinct(&mut terms);
            out.extend(terms.iter().flatten());
            Ok(())
        })?;
    }
    Ok(())
}

/// Takes apart what [`encode_terms`] made.
pub(in crate::exec::modify) fn terms(mut list: &[u8]) -> impl Iterator<Item = &[u8]> + Send {
    std::iter::from_fn(move || list.split_off(..key::first_column(list)?))
}

/// Removes from two lists of terms those that both have, so that an update writes only what it changes.
pub(in crate::exec::modify) fn drop_shared_terms(old: &mut Vec<u8>, new: &mut Vec<u8>) {
    (*old, *new) = (sift(old, new, false), sift(new, old, false));
}

pub(in crate::exec::modify) fn shared_terms(list: &[u8], others: &[u8]) -> Vec<u8> {
    sift(list, others, true)
}

/// Returns the terms of `list` that are `shared` with `others`, or those that are not.
fn sift(list: &[u8], others: &[u8], shared: bool) -> Vec<u8> {
    let mut others = terms(others).peekable();
    let kept = terms(list).filter(|term| {
        while others.next_if(|other| other < term).is_some() {}
        (others.peek() == Some(term)) == shared
    });
    kept.flatten().copied().collect()
}

/// Adds a row's entries for a list of terms, or removes them if they are not to be `present`.
pub(in crate::exec::modify) async fn write_entries(
    index: &IndexRule,
    run: &mut Run<'_>,
    list: &[u8],
    row_key: &[u8],
    present: bool,
) -> Result<()> {
    let mut key = Vec::new();
    for term in terms(list) {
        term.clone_into(&mut key);
        key.extend_from_slice(row_key);
        if present {
            refuse_if_only_row_key_overflows(&key, row_key)?;
        }
        // A row with a longer key has failed a concurrent build, and never got the entry.
        if key.len() <= MAX_KEY_BYTES {
            run.cx.txn.write_unlocked(index.tree, &key, present.then_some(&[])).await.sql()?;
        }
        run.cx.spend(ENTRY_ROWS).await?;
    }
    Ok(())
}
