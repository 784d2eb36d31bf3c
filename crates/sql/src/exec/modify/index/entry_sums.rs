//! Finding where indexes may differ from their table, by scans alone.
//!
//! Each entry that a row is due adds its hash to one of many sums, and each entry that an index has subtracts
//! its own. If a sum comes to zero, both scans saw the same entries among those that belong to it. Only the
//! entries of the other sums need be compared. The scans need no common snapshot, since a row that changes
//! between them only makes suspects of a few more.

use std::sync::Arc;

use ledgerline_catalog::row_format::Layout;
use ledgerline_catalog::{EngineResult, Index, Relation};
use ledgerline_engine::{Snapshot, TreeId};
use ledgerline_memory::Charge;
use ledgerline_planner::write_rules::IndexRule;
use ledgerline_value::Result;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::build::index_needs_session;
use crate::Context;
use crate::parallel::{Pass, Span, Visit, Visitor};

/// There is a sum for so many entries, as far as memory allows.
const ENTRIES_PER_SUM: u64 = 4;
/// The sums may take this fraction of the node's memory for clients.
const MEMORY_SHARE: usize = 16;
/// The bits that choose a sum do not tell its entries apart. This leaves 36 that do.
const MAX_SUMS: usize = 1 << 28;

pub struct EntrySums {
    terms: Arc<Terms>,
    /// Their number is a power of two.
    sums: Vec<u64>,
    /// What has not been scanned yet.
    rest: Vec<Span>,
    _memory: Charge,
}

/// Gives the hashes of the entries that a piece of the table is due, or that a piece of an index has.
struct Terms {
    layout: Layout,
    rules: Vec<IndexRule>,
    /// It is random, so that nobody can choose rows whose hashes cancel out.
    seed: u64,
}

#[derive(Default)]
struct Hashes {
    are_due: bool,
    hashes: Vec<u64>,
}

impl Terms {
    #[inline]
    fn hash(&self, tree: TreeId, key: &[u8], value: &[u8]) -> u64 {
        [&tree.0.to_le_bytes()[..], key, value]
            .iter()
            .fold(self.seed, |seed, it| xxh3_64_with_seed(it, seed))
    }
}

impl Visitor for Terms {
    type Output = Hashes;

    async fn visit(
        &self,
        visit: &mut Visit<'_>,
        key: &[u8],
        value: &[u8],
        out: &mut Hashes,
    ) -> Result<usize> {
        out.are_due = visit.tree == self.layout.tree;
        if out.are_due {
            visit.decode(&self.layout, key, value)?;
            for rule in &self.rules {
                for (entry, holder) in visit.entry(rule, key).await?.stored(&visit.key, key) {
                    out.hashes.push(self.hash(rule.tree, &entry, holder));
                }
            }
        } else {
            out.hashes.push(self.hash(visit.tree, key, value));
        }
        Ok(size_of_val(&out.hashes[..]))
    }
}

impl EntrySums {
    /// An index that calls a user's function is left out, and all its entries are suspects.
    pub async fn new(cx: &mut Context, table: &Relation, indexes: &[&Index]) -> Result<EntrySums> {
        let layout = Layout::of(table)?;
        let rules = indexes.iter().map(|index| IndexRule::compile(cx.plan_env(), table, index));
        let mut rules = rules.collect::<Result<Vec<_>>>()?;
        rules.retain(|rule| !index_needs_session(rule));
        let trees =
            rules.first().map(|_| layout.tree).into_iter().chain(rules.iter().map(|it| it.tree));
        let rest = trees.map(Span::all).collect();

        let mut entries = 0u64;
        for rule in &rules {
            let sized = if rule.is_gin() { rule.tree } else { layout.tree };
            entries = entries.saturating_add(cx.txn.tree_size(sized).await.sql()?.rows);
        }
        let most = MAX_SUMS.min(cx.account().budget().limit() / MEMORY_SHARE / size_of::<u64>());
        let mut count = 1 << (entries / ENTRIES_PER_SUM).min(most as u64).max(64).ilog2();
        let mut _memory = cx.account().charge();
        while count > 1 && !_memory.cover_if_plenty(count * size_of::<u64>()) {
            count /= 2;
        }
        let terms = Arc::new(Terms { layout, rules, seed: rand::random() });
        Ok(EntrySums { terms, sums: vec![0; count], rest, _memory })
    }

    pub fn is_complete(&self) -> bool {
        self.rest.is_empty()
    }

    /// Scans about so many more `entries`, in newer snapshots too if it `renews`. After an error the sums are of no use.
    pub async fn advance(
        &mut self,
        cx: &mut Context,
        snapshot: Snapshot,
        entries: u64,
        renews: bool,
    ) -> Result<()> {
        let rest = std::mem::take(&mut self.rest);
        let mut pass = Pass::new(cx, rest, snapshot, self.terms.clone()).await;
        if renews {
            pass = pass.renewing();
        }
        let mask = self.sums.len() - 1;
        while let Some(Hashes { are_due, hashes }) = pass.next(cx).await? {
            for some in hashes.chunks(1024) {
                for &hash in some {
                    let sum = &mut self.sums[hash as usize & mask];
                    *sum = sum.wrapping_add(if are_due { hash } else { hash.wrapping_neg() });
                }
                cx.spend(some.len()).await?;
            }
            if pass.visited >= entries {
                self.rest.extend(pass.wind_down());
            }
        }
        Ok(())
    }

    /// Once they are complete: whether only one of the table and the index may have this entry.
    #[inline]
    pub fn suspects(&self, index: TreeId, key: &[u8], value: &[u8]) -> bool {
        !self.terms.rules.iter().any(|rule| rule.tree == index)
            || self.sums[self.terms.hash(index, key, value) as usize & (self.sums.len() - 1)] != 0
    }

    pub async fn are_all_zero(&self, cx: &mut Context) -> Result<bool> {
        for some in self.sums.chunks(1024) {
            if some.iter().any(|&sum| sum != 0) {
                return Ok(false);
            }
            cx.maybe_yield().await?;
        }
        Ok(true)
    }
}
