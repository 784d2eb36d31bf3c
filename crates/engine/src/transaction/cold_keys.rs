//! Looking up keys whose leaves are not cached: asking storage ahead of time, and probing in place of
//! reading (R14).
//!
//! A statement that wants several cold keys would wait for storage once for each. So a client that has
//! been waiting lately says which keys come next, and their reads and probes go out side by side.
//!
//! A probe shows that a key was absent from the pages of one batch. It may be made before the key is
//! locked, so the key counts as absent later only if no commit after that batch has written it.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;

use ledgerline_log::Lsn;
use ledgerline_log::page::Cell;
use parking_lot::Mutex;

use super::Transaction;
use crate::cache::{Base, Probe};
use crate::commit::{Chunk, CommitNumber, RowKey};
use crate::tree::{
    External, Found, HEADROOM, Hint, Need, find_leaf_to_probe, lookup_for, lookup_locked,
};
use crate::view::View;
use crate::{Blob, Key, KeyPrefetch, Purpose, Result, TreeId};

/// Keys are worth foreseeing until this many in a row have needed nothing from storage.
const PATIENCE: u8 = 32;
/// These bound the probes that a transaction keeps for later, and the key of each.
const MAX_KEPT_PROBES: usize = 128;
const MAX_KEPT_KEY_BYTES: usize = 256;

#[derive(Default)]
pub(super) struct ColdKeys {
    /// How many more keys may be foreseen in vain. It outlasts the transaction, since a client's next
    /// one is most likely of the same kind.
    patience: u8,
    /// The probes that a later look-up may use, oldest first.
    probes: VecDeque<KeyProbe>,
}

struct KeyProbe {
    tree: TreeId,
    key: Key,
    /// The batch whose pages were probed.
    as_of: Lsn,
    /// The first chunk of the commits that those pages lack. The probe proves nothing once a
    /// later chunk is forgotten.
    later_commits: Arc<Chunk>,
    /// The hint for a blind write, and the newest of the pages that led to the leaf.
    hint: Hint,
    lsn: Lsn,
    /// `None` once it has proved the key absent. The mutex only makes the transaction `Sync`.
    answer: Option<Mutex<Probe>>,
}

impl ColdKeys {
    pub fn forget_probes(&mut self) {
        if self.probes.capacity() > 0 {
            self.probes = VecDeque::new();
        }
    }

    fn position(&self, tree: TreeId, key: &[u8]) -> Option<usize> {
        self.probes.iter().position(|probe| probe.tree == tree && probe.key[..] == *key)
    }

    fn keep(&mut self, probe: KeyProbe) {
        if self.probes.len() == MAX_KEPT_PROBES {
            self.probes.pop_front();
        }
        self.probes.extend(Some(probe).filter(|probe| probe.key.len() <= MAX_KEPT_KEY_BYTES));
    }
}

impl KeyProbe {
    /// Probes the leaf of `found`, to which a descent of the view's own pages has led. Only a writer's
    /// view has commits, and the applier writes to built-in trees outside any.
    fn begin(view: &View, tree: TreeId, key: &[u8], found: &Found) -> Option<Self> {
        let later_commits = view.chunks.first().filter(|_| !tree.is_built_in())?.clone();
        let answer = Some(Mutex::new(view.base.probe(found.hint.leaf()?, key)?));
        let (key, as_of) = (Key::from_slice(key), view.base.lsn());
        Some(Self { tree, key, as_of, later_commits, hint: found.hint, lsn: found.lsn, answer })
    }

    /// Waits for storage's answer, and says whether it shows that the key is absent as of `base`.
    async fn proves_absent(&mut self, base: &Base, row: RowKey<'_>) -> Result<bool> {
        if let Some(answer) = self.answer.take() {
            self.hint.leaf().inspect(|&leaf| base.cache.count_used_probe(leaf));
            let Some(proved_at) = answer.into_inner().await? else { return Ok(false) };
            self.lsn = self.lsn.max(proved_at);
        }
        let was_written =
            || self.later_commits.write_after(row, CommitNumber::ZERO).map(|it| it.is_some());
        Ok(self.as_of <= base.lsn() && was_written() == Some(false))
    }
}

impl Transaction {
    /// Whether this client has been waiting for storage, so that [`Transaction::foresee`] is worth
    /// its cost.
    #[inline]
    pub fn expects_misses(&self) -> bool {
        self.cold_keys.patience > 0
    }

    /// Asks storage for what a key will need, if that is not cached. It waits for nothing, and changes
    /// no answer.
    pub fn foresee(&mut self, purpose: Purpose, tree: TreeId, key: &[u8]) {
        if self.expects_misses() && self.view.base.cache.may_read_ahead() {
            let mut keys = KeyPrefetch::default();
            keys.add_for(purpose, tree, key);
            self.cold_keys.patience -= 1;
            self.send_for(&mut keys, true);
        }
    }

    /// Returns a guess at the key's value, from which to foresee other keys. It is `None` if the key's leaf
    /// is not cached. The guess must not reach an answer, since it may be of no snapshot at all.
    pub fn guess(&self, tree: TreeId, key: &[u8]) -> Option<Option<Blob>> {
        lookup_locked(Need::Value, &self.view.base, tree, key).map(|found| found.value)
    }

    /// Takes the keys down their trees, and sends a read or a probe for each that stops short. A leaf
    /// that turns out not to be worth a probe is read only if the key `is_sure` to be used.
    #[inline]
    pub(super) fn send_for(&mut self, keys: &mut KeyPrefetch, is_sure: bool) {
        let (view, cold_keys) = (&self.view, &mut self.cold_keys);
        let is_any_cold = keys.descend(&view.base, |tree, key, found| {
            cold_keys.position(tree, key).is_some()
                || key.len() <= MAX_KEPT_KEY_BYTES
                    && KeyProbe::begin(view, tree, key, found)
                        .map(|it| cold_keys.keep(it))
                        .is_some()
                || !is_sure
        });
        if is_any_cold {
            cold_keys.patience = PATIENCE;
        }
    }
}

impl ColdKeys {
    /// Finds a key's value in the view's pages, for a read.
    #[inline]
    pub async fn look_up(&mut self, view: &View, row: RowKey<'_>) -> Result<Found> {
        if self.patience > 0 && view.base.cache.prefers_probe(row.tree, Purpose::Read) {
            return Box::pin(self.probe_or_read(view, row, None)).await;
        }
        self.read(&view.base, row, Purpose::Read, Need::Value).await
    }

    /// Finds a key's value in the view's pages. If the key is probably absent, storage is first asked
    /// whether it is there at all, which spares the leaf if it is not. An insert passes the value that
    /// the key will get.
    pub async fn probe_or_read(
        &mut self,
        view: &View,
        row: RowKey<'_>,
        inserted: Option<&[u8]>,
    ) -> Result<Found> {
        let base = &view.base;
        let purpose = if inserted.is_some() { Purpose::Insert } else { Purpose::Read };
        let cell = Cell::new(row.key, inserted.unwrap_or_default());
        let mut probe = self.position(row.tree, row.key).and_then(|at| self.probes.remove(at));
        if probe.is_none()
            && !view.chunks.is_empty()
            && base.cache.prefers_probe(row.tree, purpose)
            && !External::is_needed(cell.key, cell.value)
            && let Some(found) = find_leaf_to_probe(base, row.tree, row.key).await?
            && found.hint.allows(cell.size() + HEADROOM, 0)
        {
            probe = KeyProbe::begin(view, row.tree, row.key, &found);
        }
        if let Some(mut probe) = probe
            && probe.proves_absent(base, row).await?
        {
            self.patience = PATIENCE;
            base.cache.count_cold_lookup(row.tree, purpose, true);
            let found = Found { value: None, hint: probe.hint, lsn: probe.lsn };
            // A client that finds no row often inserts one next.
            if purpose == Purpose::Read {
                self.keep(probe);
            }
            return Ok(found);
        }
        self.read(base, row, purpose, Need::Value).await
    }

    /// Probes a key's leaf if that seems worth it, and gives what was found if the key is absent.
    pub async fn probe_once(
        view: &View,
        row: RowKey<'_>,
        purpose: Purpose,
    ) -> Result<Option<Found>> {
        let base = &view.base;
        if base.cache.prefers_probe(row.tree, purpose)
            && let Some(found) = find_leaf_to_probe(base, row.tree, row.key).await?
            && found.hint.allows(HEADROOM + row.key.len(), 0)
            && let Some(mut probe) = KeyProbe::begin(view, row.tree, row.key, &found)
            && probe.proves_absent(base, row).await?
        {
            base.cache.count_cold_lookup(row.tree, purpose, true);
            return Ok(Some(Found { value: None, hint: probe.hint, lsn: probe.lsn }));
        }
        Ok(None)
    }

    /// Looks a key up without probing, and learns from that if it has to wait.
    #[inline]
    pub async fn read(
        &mut self,
        base: &Base,
        row: RowKey<'_>,
        purpose: Purpose,
        need: Need,
    ) -> Result<Found> {
        let mut lookup = pin!(lookup_for(need, base, row.tree, row.key, need == Need::Value));
        let mut polls = 0_u32;
        let counting_polls = poll_fn(|task| {
            polls += 1;
            lookup.as_mut().poll(task)
        });
        let found = counting_polls.await?;
        if polls > 1 {
            self.patience = PATIENCE;
            if need == Need::Value {
                base.cache.count_cold_lookup(row.tree, purpose, found.value.is_none());
            }
        }
        Ok(found)
    }
}
