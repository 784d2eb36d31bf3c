//! Looking up keys whose leaves are not cached: asking storage ahead of time, and probing in place of
//! reading (R14).
//!
//! A statement that wants several cold keys would wait for storage once for each. So a client that has
//! been waiting lately says which keys come next, and their reads and probes go out side by side.
//!
//! A probe shows what the pages of one batch have for a key. It may be made before the key is
//! locked, so its answer holds later only if no commit after that batch has written the key.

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
    External, Found, HEADROOM, Hint, Need, find_leaf_to_probe, first_uncached_page, lookup_for,
    lookup_locked,
};
use crate::view::{State, View};
use crate::{Blob, Key, KeyPrefetch, Purpose, Result, TreeId};

/// Keys are worth foreseeing until this many in a row have needed nothing from storage.
const PATIENCE: u8 = 32;
/// These bound the probes that a transaction keeps for later, and the key of each.
const MAX_KEPT_PROBES: usize = 128;
const MAX_LATER_PROBES: usize = 512;
const MAX_KEPT_KEY_BYTES: usize = 256;

#[derive(Default)]
pub(super) struct ColdKeys {
    /// How many more keys may be foreseen in vain. It outlasts the transaction, since a client's next
    /// one is most likely of the same kind.
    patience: u8,
    /// The probes that a later look-up may use, oldest first.
    probes: VecDeque<KeyProbe>,
    /// The same for the client's later transactions, whose requests are waiting.
    later_probes: VecDeque<KeyProbe>,
}

struct KeyProbe {
    tree: TreeId,
    key: Key,
    /// The writer's term. Its commits say nothing of a later one's.
    term: u64,
    /// The batch whose pages were probed.
    as_of: Lsn,
    /// The first chunk of the commits that those pages lack. The probe proves nothing once a
    /// later chunk is forgotten.
    later_commits: Arc<Chunk>,
    /// The hint for a blind write, and the newest of the pages that led to the leaf.
    hint: Hint,
    lsn: Lsn,
    /// The key's value, once the answer has come.
    value: Option<Blob>,
    /// `None` once it has come. The mutex only makes the transaction `Sync`.
    answer: Option<Mutex<Probe>>,
    /// Whether it was sent before its transaction began.
    is_early: bool,
}

impl ColdKeys {
    pub fn forget_probes(&mut self) {
        if self.probes.capacity() > 0 {
            self.probes = VecDeque::new();
        }
    }

    fn position(&self, tree: TreeId, key: &[u8]) -> Option<usize> {
        self.probes.iter().position(|probe| probe.is_for(tree, key))
    }

    /// Takes a key's probe out. Those that later requests had sent before it belong to requests that
    /// are over, or else to this one, so they stay only until this transaction ends.
    fn take(&mut self, tree: TreeId, key: &[u8]) -> Option<KeyProbe> {
        if let Some(at) = self.position(tree, key) {
            return self.probes.remove(at);
        }
        let at = self.later_probes.iter().position(|probe| probe.is_for(tree, key))?;
        for _ in 0..at {
            let passed = self.later_probes.pop_front()?;
            self.keep(passed);
        }
        self.later_probes.pop_front()
    }

    fn has_probe(&self, tree: TreeId, key: &[u8]) -> bool {
        self.probes.iter().chain(&self.later_probes).any(|probe| probe.is_for(tree, key))
    }

    fn keep(&mut self, probe: KeyProbe) {
        if self.probes.len() == MAX_KEPT_PROBES {
            self.probes.pop_front();
        }
        self.probes.extend(Some(probe).filter(|probe| probe.key.len() <= MAX_KEPT_KEY_BYTES));
    }
}

impl KeyProbe {
    fn is_for(&self, tree: TreeId, key: &[u8]) -> bool {
        self.tree == tree && self.key[..] == *key
    }

    /// Probes the leaf of `found`, to which a descent of the view's own pages has led. Only a writer's
    /// view has commits, and the applier writes to built-in trees outside any.
    fn begin(view: &View, tree: TreeId, key: &[u8], found: &Found) -> Option<Self> {
        let term = term_of(view)?;
        let later_commits = view.chunks.first().filter(|_| !tree.is_built_in())?.clone();
        let answer = Some(Mutex::new(view.base.probe(found.hint.leaf()?, key)?));
        let (key, as_of) = (Key::from_slice(key), view.base.lsn());
        Some(Self {
            tree,
            key,
            term,
            as_of,
            later_commits,
            hint: found.hint,
            lsn: found.lsn,
            value: None,
            answer,
            is_early: false,
        })
    }

    /// Waits for storage's answer, and gives what a look-up in `view` would find, if it shows that.
    async fn finish(&mut self, view: &View, row: RowKey<'_>) -> Result<Option<Found>> {
        if term_of(view) != Some(self.term) {
            return Ok(None);
        }
        let base = &view.base;
        if let Some(answer) = self.answer.take() {
            self.hint.leaf().inspect(|&leaf| base.cache.count_used_probe(leaf));
            let probed = match base.cache.wait_for_storage(answer.into_inner()).await {
                Ok(Some(probed)) => probed,
                // An early probe may have failed in an outage that was over before its transaction began.
                Err(error) if !self.is_early => return Err(error),
                Ok(None) | Err(_) => return Ok(None),
            };
            self.lsn = if probed.value.is_some() { probed.lsn } else { self.lsn.max(probed.lsn) };
            self.value = probed.value;
        }
        let was_written =
            || self.later_commits.write_after(row, CommitNumber::ZERO).map(|it| it.is_some());
        let holds = self.as_of <= base.lsn() && was_written() == Some(false);
        Ok(holds.then(|| Found { value: self.value.clone(), hint: self.hint, lsn: self.lsn }))
    }
}

fn term_of(view: &View) -> Option<u64> {
    if let State::Writer(writer) = &view.state { Some(writer.term) } else { None }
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

    /// Whether there is room for more of [`Transaction::foresee_later`].
    pub fn may_foresee_later(&self) -> bool {
        self.cold_keys.later_probes.len() < MAX_LATER_PROBES / 2
            && self.client.view().base.cache.may_read_ahead()
    }

    /// Does what [`Transaction::foresee`] does, for keys that one of the client's next transactions will
    /// want. It leaves the present one as it is, and there need be none.
    pub fn foresee_later(&mut self, keys: &mut KeyPrefetch) {
        let (view, cold_keys) = (self.client.view(), &mut self.cold_keys);
        if !matches!(view.state, State::Writer(_) | State::Replica) {
            return;
        }
        let is_any_cold = keys.descend(&view.base, |tree, key, found| {
            let has_room =
                cold_keys.later_probes.len() < MAX_LATER_PROBES && key.len() <= MAX_KEPT_KEY_BYTES;
            let probe = has_room.then(|| KeyProbe::begin(&view, tree, key, found)).flatten();
            let probe = probe.map(|probe| KeyProbe { is_early: true, ..probe });
            probe.map(|probe| cold_keys.later_probes.push_back(probe)).is_some()
        });
        cold_keys.patience =
            if is_any_cold { PATIENCE } else { cold_keys.patience.saturating_sub(1) };
    }

    /// Sends for the leaf at which a later transaction's scan will begin.
    pub fn foresee_leaf(&self, tree: TreeId, key: &[u8]) {
        let view = self.client.view();
        if matches!(view.state, State::Writer(_) | State::Replica)
            && let Some(page) = first_uncached_page(&view.base, tree, key)
        {
            view.base.cache.prefetch(page);
        }
    }

    /// Drops the probes for later transactions. Call once none is waiting, since each holds some commits.
    #[inline]
    pub fn forget_foreseen(&mut self) {
        if self.cold_keys.later_probes.capacity() > 0 {
            self.cold_keys.later_probes = VecDeque::new();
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
            cold_keys.has_probe(tree, key)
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
        let mut probe = self.take(row.tree, row.key);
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
            && let Some(found) = probe.finish(view, row).await?
        {
            self.patience = PATIENCE;
            base.cache.count_cold_lookup(row.tree, purpose, found.value.is_none());
            // A client that finds no row often inserts one next, and one that finds a row may update it.
            if purpose == Purpose::Read || found.value.is_some() {
                self.keep(probe);
            }
            return Ok(found);
        }
        self.read(base, row, purpose, Need::Value).await
    }

    /// Probes a key's leaf if that seems worth it, and gives what was found if that settles it.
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
            && let Some(found) = probe.finish(view, row).await?
        {
            base.cache.count_cold_lookup(row.tree, purpose, found.value.is_none());
            return Ok(Some(found));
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
