//! Probing a group's cold keys all together, as soon as their descents have ended (R14).
//!
//! A payment with a random id inserts four keys into four cold leaves, so a group has hundreds of probes.
//! They leave as one request. If the calls are of several clients, the probes stop at storage's filters, so that none waits
//! for a disk. A row that is left in doubt stays cold, and is fetched once a call has come to it.
//!
//! A probe shows what its key had at the base of the snapshot that the group had when it was sent. The
//! snapshot moves on only by [`super::Group::catch_up`], which gives each cold row that a commit has written
//! that commit's value. So the answer holds for a row that is still cold, and is ignored for any other.

use ledgerline_log::page::KeyHash;
use ledgerline_log::port::{Doubt, ProbeDepth, ProbeHit, ProbedPages};
use ledgerline_log::{Lsn, PageId};
use parking_lot::Mutex;

use super::{Row, Stage};
use crate::Result;
use crate::cache::{Cache, Coverage, Probes};
use crate::tree::{Arrival, Hint};
use crate::view::{State, View};

/// Bounds the probes that a group has under way together, since each may be answered with a page.
const MAX_PROBES: usize = 2048;

/// A cold row, and what its descent has found.
pub(super) struct Unproven {
    pub row: u32,
    pub leaf: PageId,
    pub key: KeyHash,
    /// The hint for a blind write, and the newest of the pages that led to the leaf.
    pub hint: Hint,
    pub lsn: Lsn,
}

/// The probes that are under way. To drop them costs only time, since their rows stay cold.
#[derive(Default)]
pub(super) struct RowProbes {
    /// The mutex only makes the group `Sync`.
    sent: Mutex<Vec<Probes<Unproven>>>,
    count: usize,
    /// The rows that cannot be probed yet, each with the inner page that its descent lacks.
    pub blocked: Vec<(u32, PageId)>,
}

pub(super) struct Answers(Vec<(Vec<(Unproven, Coverage)>, ProbedPages)>);

impl RowProbes {
    /// Probes rows to which descents of the view's own pages have led.
    #[inline]
    pub fn send(
        &mut self,
        view: &View,
        mut asked: Vec<Unproven>,
        depth: ProbeDepth,
        rows: &mut [Row],
    ) {
        asked.truncate(MAX_PROBES - self.count);
        if !asked.is_empty()
            && matches!(view.state, State::Writer(_))
            && let Some(probes) = view.base.probe_all(asked, depth, |row| (row.leaf, row.key))
        {
            self.count += probes.asked.len();
            for (asked, _) in &probes.asked {
                rows[asked.row as usize].is_probed = true;
            }
            self.sent.get_mut().push(probes);
        }
    }

    /// Whether a call waits for any of them.
    pub fn are_needed(&mut self, rows: &[Row]) -> bool {
        let mut asked = self.sent.get_mut().iter().flat_map(|probes| &probes.asked);
        asked.any(|(it, _)| rows[it.row as usize].is_needed)
    }

    /// Marks the probed rows as needing no other fetch, and gives the wait for storage, if there is any. Probes that
    /// no call has come to need are dropped.
    pub fn answers<'c>(
        &mut self,
        cache: &'c Cache,
        rows: &mut [Row],
    ) -> Option<impl Future<Output = Result<Answers>> + use<'c>> {
        let mut sent = std::mem::take(self.sent.get_mut());
        self.count = 0;
        for (asked, _) in sent.iter().flat_map(|probes| &probes.asked) {
            rows[asked.row as usize].is_probed = false;
        }
        sent.retain(|probes| probes.asked.iter().any(|(it, _)| rows[it.row as usize].is_needed));
        for (asked, _) in sent.iter().flat_map(|probes| &probes.asked) {
            let row = &mut rows[asked.row as usize];
            row.is_needed &= row.needs_leaf;
        }
        (!sent.is_empty()).then_some(async move {
            let mut answers = Vec::with_capacity(sent.len());
            for Probes { asked, answer } in sent {
                answers.push((asked, cache.wait_for_storage(answer).await?));
            }
            Ok(Answers(answers))
        })
    }
}

impl Answers {
    /// Gives each row that is still cold what its probe has shown. Returns false if some need their leaves after all.
    pub fn settle(
        self,
        cache: &Cache,
        rows: &mut [Row],
        keys: &[u8],
        values: &mut Vec<u8>,
    ) -> Result<bool> {
        let mut is_settled = true;
        for (asked, mut pages) in self.0 {
            pages.sort_unstable_by_key(|(place, _)| *place);
            let mut pages = pages.into_iter().peekable();
            for (place, (asked, coverage)) in asked.into_iter().enumerate() {
                let page = pages.next_if(|(answered, _)| *answered == place).map(|(_, page)| page);
                let row = &mut rows[asked.row as usize];
                if row.stage != Stage::Cold {
                    continue;
                }
                let page = match page {
                    None => None,
                    Some(ProbeHit::Leaf(page)) => Some(page),
                    Some(ProbeHit::Maybe(doubt)) => {
                        row.is_repeat = doubt == Doubt::FilterMatches;
                        row.is_needed |= doubt == Doubt::NoFilter;
                        continue;
                    }
                };
                cache.count_used_probe(asked.leaf);
                let Some(probed) = coverage.judge(row.key(keys).key, page)? else {
                    (row.is_needed, row.needs_leaf, is_settled) = (true, true, false);
                    continue;
                };
                let value = probed.value.as_deref();
                cache.count_cold_lookup(row.tree, row.purpose, value.is_none());
                let lsn = if value.is_some() { probed.lsn } else { probed.lsn.max(asked.lsn) };
                row.take_found(Arrival::Found { value, hint: asked.hint, lsn }, values);
            }
        }
        Ok(is_settled)
    }
}
