//! REPEATABLE READ and SERIALIZABLE.
//!
//! Both read one snapshot, and fail on locking a row that was written since. SERIALIZABLE also
//! notes what it reads, and at commit fails if any later commit wrote there. So a transaction that
//! writes could have run whole at its place in the order, and one that only reads, at its snapshot.

use std::sync::{Arc, Weak};

use ledgerline_host::Instant;
use rustc_hash::{FxHashMap, FxHashSet};

use super::rows::{Newest, Source};
use super::seniority::{Claim, MAX_CLAIMS};
use super::trees::NEGLECTED;
use super::{Isolation, Transaction};
use crate::commit::{Chunk, Commit, CommitNumber, RowKey};
use crate::spill::Spill;
use crate::tree::{KeyRange, Need};
use crate::{Blob, Error, LockMode, Result, RowLock, Snapshot, TreeId};

/// These bound the keys and ranges that are noted. Beyond them, a read counts as a read of its
/// whole tree.
const MAX_READ_KEYS: usize = 1 << 18;
const MAX_READ_RANGES: usize = 128;

pub(super) struct FixedSnapshot {
    pub snapshot: Snapshot,
    /// When the snapshot was taken, and when the commit began to wait for others, if it has.
    pub began: Instant,
    finished: Option<Instant>,
    /// What the transaction has read. It is tracked only under SERIALIZABLE.
    reads: Option<Reads>,
    /// Trees that are known to be whole in the snapshot.
    sound_trees: FxHashSet<TreeId>,
    /// Trees that the transaction filled from rows that are newer than its snapshot.
    newer_trees: FxHashSet<TreeId>,
    /// See [`Transaction::take_unguarded_tables`].
    pub unguarded_tables: FxHashMap<u64, LockMode>,
}

#[derive(Default)]
pub(super) struct Reads {
    hashes: FxHashSet<u64>,
    ranges: Vec<(TreeId, KeyRange)>,
    trees: FxHashSet<TreeId>,
    /// Every tree of which anything was read.
    visited: FxHashSet<TreeId>,
    /// The first commit that has not been checked against them.
    unchecked: Option<(Arc<Chunk>, usize)>,
    /// Whether something that was read is already known to have changed since the snapshot.
    outdated: bool,
    /// Whether the client has learnt anything of the newest rows, as from an error that it caught.
    beyond_snapshot: bool,
    /// The commit that made their check fail, if one did.
    overwritten_by: Option<CommitNumber>,
}

impl FixedSnapshot {
    pub fn new(snapshot: Snapshot, isolation: Isolation, began: Instant) -> Box<Self> {
        let reads = (isolation == Isolation::Serializable).then(|| Reads::since(&snapshot));
        let snapshot = Snapshot { fixed: true, ..snapshot };
        let (sound_trees, newer_trees, unguarded_tables) = Default::default();
        Box::new(Self {
            snapshot,
            began,
            finished: None,
            reads,
            sound_trees,
            newer_trees,
            unguarded_tables,
        })
    }

    /// Returns a copy that has read nothing yet, and whose reads only this one will check.
    pub fn fork(&self) -> Box<Self> {
        Box::new(Self {
            snapshot: self.snapshot.clone(),
            reads: self.reads.as_ref().map(|_| Reads::default()),
            sound_trees: self.sound_trees.clone(),
            newer_trees: self.newer_trees.clone(),
            unguarded_tables: FxHashMap::default(),
            ..*self
        })
    }

    pub fn take_reads(&mut self) -> Option<Reads> {
        self.reads.as_mut().map(std::mem::take)
    }

    /// Adds what a fork has read in the snapshot. The pieces of one scan count as one range.
    pub fn add_reads(&mut self, more: Reads) {
        let Some(reads) = &mut self.reads else { return };
        if reads.hashes.len() + more.hashes.len() <= MAX_READ_KEYS {
            reads.hashes.extend(more.hashes);
        } else {
            reads.trees.extend(&more.visited);
        }
        reads.trees.extend(more.trees);
        reads.visited.extend(more.visited);
        for (tree, range) in more.ranges {
            let has_room = reads.ranges.len() < MAX_READ_RANGES;
            match reads.ranges.iter_mut().rfind(|it| it.0 == tree && it.1.is_continued_by(&range)) {
                Some((_, earlier)) => earlier.high = range.high,
                None if has_room => reads.ranges.push((tree, range)),
                None => _ = reads.trees.insert(tree),
            }
        }
    }

    /// Fails if a commit since the snapshot has written what was read.
    pub fn validate(&mut self) -> Result<()> {
        self.reads.as_mut().filter(|reads| !reads.is_empty()).map_or(Ok(()), Reads::validate)
    }

    /// For a transaction that writes nothing. It has its place at its snapshot, unless it has seen past that.
    pub fn validate_without_writes(&mut self) -> Result<()> {
        self.reads.as_mut().filter(|reads| reads.beyond_snapshot).map_or(Ok(()), Reads::validate)
    }

    /// Lists the rows and ranges that were read, and that commits since the snapshot have written.
    fn lost_reads(&self, with_ranges: bool) -> Vec<Claim> {
        let (Some(reads), mut claims) = (&self.reads, Vec::new()) else { return Vec::new() };
        let mut unread = Reads::since(&self.snapshot).unchecked;
        while let Some((chunk, first)) = unread.filter(|_| claims.len() < MAX_CLAIMS) {
            for Commit { writes, .. } in (first..chunk.len()).map(|index| chunk.commit(index)) {
                for write in writes.all() {
                    let row = RowKey { tree: write.tree, key: writes.key(write), hash: write.hash };
                    if let Some(claim) = reads.claim_against(row, with_ranges) {
                        claim.add_to(&mut claims);
                    }
                }
            }
            unread = chunk.next.get().and_then(Weak::upgrade).map(|next| (next, 0));
        }
        claims
    }

    /// Says whether anything in the tree was written since the snapshot, or returns `None` if those
    /// commits are forgotten.
    fn was_tree_written(&self, tree: TreeId) -> Option<bool> {
        let (mut chunk, mut first) =
            (self.snapshot.view.chunks.last()?.clone(), self.snapshot.visible);
        loop {
            // The successor is read before the length, since a chunk that has one grows no more.
            let (next, len) = (chunk.next.get().map(Weak::upgrade), chunk.len());
            let writes_to_tree = |Commit { writes, .. }: &Commit| {
                writes.all().iter().any(|write| write.tree == tree)
                    || writes.spilled().is_some_and(|spill| spill.trees().contains(&tree))
            };
            if (first..len).any(|index| writes_to_tree(chunk.commit(index))) {
                return Some(true);
            }
            let Some(next) = next else { return Some(false) };
            (chunk, first) = (next?, 0);
        }
    }

    /// Says whether the key was written since the snapshot, or returns `None` if those commits are
    /// forgotten.
    fn was_written(&self, row: RowKey<'_>, source: Source) -> Option<bool> {
        self.snapshot.later_write(row, source).map(|commit| commit.is_some())
    }
}

impl Snapshot {
    /// A commit since this one that wrote the key, if any did. `None` if that is forgotten.
    fn later_write(&self, row: RowKey<'_>, source: Source) -> Option<Option<CommitNumber>> {
        let last_commit = self.overlay().last_commit();
        match source {
            Source::Own => Some(None),
            Source::Commit(commit) => Some((commit > last_commit).then_some(commit)),
            Source::Pages(lsn) if lsn <= self.view.base.lsn() => Some(None),
            Source::Pages(_) => self.view.chunks.last()?.write_after(row, last_commit),
        }
    }
}

impl Reads {
    fn since(snapshot: &Snapshot) -> Reads {
        let unchecked = snapshot.view.chunks.last().map(|chunk| (chunk.clone(), snapshot.visible));
        Reads { unchecked, ..Reads::default() }
    }

    /// Checks the commits since the last call. If some are forgotten, it must assume the worst.
    fn validate(&mut self) -> Result<()> {
        if self.outdated {
            return Err(Error::Serialization);
        }
        while let Some((chunk, first)) = self.unchecked.take() {
            // The successor is read before the length, since a chunk that has one grows no more.
            let (next, len) = (chunk.next.get().map(Weak::upgrade), chunk.len());
            if let Some(index) = (first..len).find(|&index| self.overlap(chunk.commit(index))) {
                self.overwritten_by = Some(chunk.first.plus(index));
                return Err(Error::Serialization);
            }
            let Some(next) = next else {
                self.unchecked = Some((chunk, len));
                break;
            };
            self.unchecked = Some((next.ok_or(Error::Serialization)?, 0));
        }
        Ok(())
    }

    fn is_empty(&self) -> bool {
        self.visited.is_empty() && !self.outdated
    }

    fn contains(&self, row: RowKey<'_>) -> bool {
        self.hashes.contains(&row.hash)
            || self.trees.contains(&row.tree)
            || self.ranges.iter().any(|(tree, range)| *tree == row.tree && range.contains(row.key))
    }

    /// Returns the claim that would have kept another transaction from writing this row, if it was
    /// read.
    fn claim_against(&self, row: RowKey<'_>, with_ranges: bool) -> Option<Claim> {
        if !self.contains(row) {
            return None;
        }
        if self.hashes.contains(&row.hash) || !with_ranges {
            return Some(Claim::row(row.hash, RowLock::Share));
        }
        let noted = self.ranges.iter().find(|(tree, it)| *tree == row.tree && it.contains(row.key));
        Some(Claim::range(row.tree, noted.map_or(KeyRange::ALL, |(_, range)| range.clone())))
    }

    /// Says whether a commit wrote anything that was read. Dropping a tree counts as writing all of
    /// it: later writes go to its successor, or to other indexes, and would never be seen to
    /// overlap.
    fn overlap(&self, Commit { writes, .. }: &Commit) -> bool {
        if writes.spilled().is_some_and(|spill| self.may_overlap_spill(spill)) {
            return true;
        }
        writes.all().iter().any(|write| {
            let key = writes.key(write);
            if write.tree == TreeId::DOOMED {
                let (key, mark) = key.split_at(size_of::<TreeId>());
                let is_drop = writes.row(write).value.is_some() || mark == NEGLECTED;
                return is_drop && self.visited.iter().any(|tree| tree.key() == key);
            }
            self.contains(RowKey { tree: write.tree, key, hash: write.hash })
        })
    }

    /// Says whether a commit's spilled rows may include one that was read. Single rows are noted
    /// only by their hashes, so for those the files' filters must decide. They now and then fail a
    /// transaction that read another row of the same tree.
    fn may_overlap_spill(&self, spill: &Spill) -> bool {
        let written = spill.trees();
        written.iter().any(|tree| self.visited.contains(tree))
            && (written.iter().any(|tree| self.trees.contains(tree))
                || self.ranges.iter().any(|(tree, range)| spill.may_have_any_in(*tree, range))
                || self.hashes.iter().any(|&hash| spill.may_have_hash(hash)))
    }
}

impl Transaction {
    /// Says whether others may have written to `tree` since the snapshot. If not, the transaction
    /// sees its newest committed rows. The caller must have locked the tree's writers out.
    pub fn may_have_changed_since_snapshot(&self, tree: TreeId) -> bool {
        let Some(fixed) = self.fixed.as_ref().filter(|_| !self.owns(tree)) else { return false };
        let mut whole_tree = Reads::since(&fixed.snapshot);
        whole_tree.trees.insert(tree);
        whole_tree.visited.insert(tree);
        whole_tree.validate().is_err()
    }

    /// Whether another transaction is known to have written the row since the snapshot, even with the
    /// value that it had. It needs no lock. False if this one has written it, or if that is forgotten.
    pub async fn is_known_to_be_rewritten(&mut self, tree: TreeId, key: &[u8]) -> Result<bool> {
        if self.owns(tree) {
            return Ok(false);
        }
        let row = RowKey::new(tree, key);
        let Newest { source, .. } = self.read_newest(row, Need::Value).await?;
        self.depend_on(row, source);
        Ok(self.learn_if_written(row, source) == Some(true))
    }

    /// Whether another transaction has written a locked row since a statement's snapshot, even with the
    /// value that it had. True if that is forgotten.
    pub async fn may_be_rewritten(
        &mut self,
        snapshot: &Snapshot,
        tree: TreeId,
        key: &[u8],
    ) -> Result<bool> {
        if self.owns(tree) {
            return Ok(false);
        }
        let row = RowKey::new(tree, key);
        let Newest { source, .. } = self.read_newest(row, Need::Value).await?;
        Ok(snapshot.later_write(row, source) != Some(None))
    }

    /// [`FixedSnapshot::was_written`] for a row that may not be locked. The commit that is found can then be
    /// newer than `source`, so the reply must wait for it too (R2).
    fn learn_if_written(&mut self, row: RowKey<'_>, source: Source) -> Option<bool> {
        let commit = self.fixed.as_ref()?.snapshot.later_write(row, source)?;
        if let Some(commit) = commit {
            self.depend_on(row, Source::Commit(commit));
        }
        Some(commit.is_some())
    }

    /// Keeps a SERIALIZABLE transaction from committing writes, because it has relied on something
    /// that changed after its snapshot. This is for the catalog, whose reads are not noted.
    pub fn note_outdated_read(&mut self) {
        if let Some(reads) = self.fixed.as_mut().and_then(|fixed| fixed.reads.as_mut()) {
            reads.outdated = true;
        }
    }

    /// Keeps a SERIALIZABLE transaction from committing writes after a change to this row of the catalog.
    pub fn note_catalog_read(&mut self, key: &[u8]) {
        if let Some(reads) = self.fixed.as_mut().and_then(|fixed| fixed.reads.as_mut()) {
            reads.visited.insert(TreeId::CATALOG);
            reads.hashes.insert(RowKey::new(TreeId::CATALOG, key).hash);
        }
    }

    /// If a SERIALIZABLE transaction has read nothing, this returns true, and the reads that are noted next
    /// are checked only against the commits from now on. The caller must vouch for the earlier ones.
    pub fn skip_commits_if_nothing_is_read(&mut self) -> Result<bool> {
        if !self.fixed.as_ref().and_then(|fixed| fixed.reads.as_ref()).is_some_and(Reads::is_empty)
        {
            return Ok(false);
        }
        let reads = Reads::since(&self.snapshot_now()?);
        self.fixed.as_mut().expect("it has a set of reads").reads = Some(reads);
        Ok(true)
    }

    /// Prepares for [`Transaction::require_unwritten`], by making the rest of the transaction
    /// SERIALIZABLE as of `snapshot`, which it has taken itself.
    pub fn watch_commits_since(&mut self, snapshot: Snapshot) {
        self.isolation = Isolation::Serializable;
        let now = self.client.engine().host.now();
        self.fixed = Some(FixedSnapshot::new(snapshot, self.isolation, now));
    }

    /// Has the commit fail if another since the snapshot has written or deleted this key. It reads nothing.
    pub fn require_unwritten(&mut self, tree: TreeId, key: &[u8]) {
        assert!(self.fixed.is_some() && self.notes_reads_of(tree), "no commits are watched");
        self.note_read(RowKey::new(tree, key));
    }

    /// Records that the transaction's work is over. The time that its commit spends waiting from
    /// now on says nothing of how long a retry will take.
    pub(super) fn note_end_of_work(&mut self) {
        if let Some(fixed) = &mut self.fixed {
            fixed.finished = Some(self.client.engine().host.now());
        }
    }

    /// After its commit has failed. The error tells of the commit that overwrote a read (R2).
    #[cold]
    pub(super) fn depend_on_overwriter(&mut self) {
        let overwriter = self.fixed.as_ref().and_then(|fixed| fixed.reads.as_ref()?.overwritten_by);
        if let Some(commit) = overwriter {
            self.seen.add_commit(commit);
        }
    }

    /// After its commit has failed, earns seniority on whatever reads were overwritten.
    #[cold]
    pub(super) fn note_lost_reads(&mut self, row_locks: usize) {
        let Some(fixed) = &self.fixed else { return };
        let finished = fixed.finished.unwrap_or_else(|| self.client.engine().host.now());
        let lost = fixed.lost_reads(Self::fits_in_a_lease(finished.since(fixed.began)));
        self.earn_seniority(lost, row_locks);
    }

    #[cold]
    pub(super) fn lose_row(&mut self, row: RowKey<'_>, mode: RowLock) -> Error {
        self.earn_seniority(vec![Claim::row(row.hash, mode)], self.row_locks.len());
        Error::ConcurrentUpdate
    }

    #[inline]
    pub(super) fn notes_reads_of(&self, tree: TreeId) -> bool {
        self.isolation == Isolation::Serializable && !tree.is_built_in() && !self.owns(tree)
    }

    /// Where a read of `tree` is to be noted, if it must be.
    #[inline]
    fn reads(&mut self, tree: TreeId) -> Option<&mut Reads> {
        let shared = self.notes_reads_of(tree);
        let reads = self.fixed.as_mut()?.reads.as_mut().filter(|_| shared)?;
        reads.visited.insert(tree);
        Some(reads)
    }

    pub(super) fn note_read(&mut self, row: RowKey<'_>) {
        self.note_read_of(row.tree, row.hash);
    }

    pub(super) fn note_read_of(&mut self, tree: TreeId, hash: u64) {
        match self.reads(tree) {
            Some(reads) if reads.hashes.len() < MAX_READ_KEYS => _ = reads.hashes.insert(hash),
            Some(reads) => _ = reads.trees.insert(tree),
            None => {}
        }
    }

    /// Notes a cursor's reads. `range` is all that it has read so far, and `entry` is where that
    /// was noted before. That entry may have taken in other reads since, so it is only ever widened.
    pub(super) fn note_range(&mut self, tree: TreeId, range: KeyRange, entry: &mut Option<usize>) {
        let Some(reads) = self.reads(tree) else { return };
        if let Some((noted_tree, noted)) = entry.and_then(|entry| reads.ranges.get_mut(entry))
            && *noted_tree == tree
            && range.covers(noted)
        {
            *noted = range;
        } else if reads.ranges.len() < MAX_READ_RANGES {
            *entry = Some(reads.ranges.len());
            reads.ranges.push((tree, range));
        } else {
            reads.trees.insert(tree);
        }
    }

    /// Notes that an insert found its key taken. It fails if the transaction had seen the key free,
    /// since no serial order explains that.
    pub(super) fn note_duplicate(&mut self, row: RowKey<'_>, source: Source) -> Result<()> {
        let Some(was_read) = self.reads(row.tree).map(|it| it.contains(row)) else { return Ok(()) };
        let written = self.learn_if_written(row, source);
        if was_read && written == Some(true) {
            return Err(Error::Serialization);
        }
        if written != Some(false) {
            self.note_read_beyond_snapshot(row.tree);
        }
        self.note_read(row);
        Ok(())
    }

    /// Call beside noting a read that was of the newest rows of `tree`.
    pub(super) fn note_read_beyond_snapshot(&mut self, tree: TreeId) {
        if let Some(reads) = self.reads(tree) {
            reads.beyond_snapshot = true;
        }
    }

    /// Fails if an insert has found its key free, and the snapshot still has a row there. The new row
    /// would hide that one in this tree and not in the table's others, so reads would mix the two.
    pub(super) async fn check_free_in_snapshot(
        &mut self,
        row: RowKey<'_>,
        source: Source,
    ) -> Result<()> {
        let fixed = self.fixed.as_ref().expect("only called with a fixed snapshot");
        if row.tree.is_built_in()
            || self.owns(row.tree)
            || fixed.was_written(row, source) == Some(false)
        {
            return Ok(());
        }
        let snapshot = fixed.snapshot.clone();
        match self.read_committed(&snapshot, row).await? {
            Some(_) => Err(Error::ConcurrentUpdate),
            None => Ok(()),
        }
    }

    /// Returns the value that a locked row has above READ COMMITTED, or fails if another
    /// transaction has changed the row since the snapshot. `found_in` is the snapshot in which the
    /// caller looks.
    pub(super) async fn check_unchanged(
        &mut self,
        row: RowKey<'_>,
        mode: RowLock,
        newest: Newest,
        found_in: Option<&Snapshot>,
    ) -> Result<Option<Blob>> {
        let fixed = self.fixed.as_ref().expect("only called with a fixed snapshot");
        let written = fixed.was_written(row, newest.source);
        let snapshot = fixed.snapshot.clone();
        // A key-share lock only asks that the row is still there.
        let only_the_key = mode == RowLock::KeyShare && newest.value.is_some();
        if only_the_key {
            self.note_guarded_row(row);
        } else {
            self.note_read(row);
        }
        if written == Some(false) {
            return Ok(newest.value);
        }
        if let Some(found_in) = found_in.filter(|_| only_the_key) {
            let old = self.read_committed(found_in, row).await?;
            let is_another = old.is_some() && self.was_replaced(Some(found_in), row, &newest)?;
            return if is_another { Err(Error::ConcurrentUpdate) } else { Ok(old) };
        }
        let old = self.read_committed(&snapshot, row).await?;
        // Once the commits are forgotten, an equal value may have been changed and changed back.
        if old.is_none() && newest.value.is_none() || only_the_key {
            return Ok(old.or(newest.value));
        }
        Err(self.lose_row(row, mode))
    }

    /// Says that the new tree `copy` is filled from the latest rows of `source`, which the caller has
    /// locked against writers. If those are not the snapshot's rows, reading `copy` in the snapshot
    /// fails from now on, as it would show what the snapshot must not see.
    pub fn note_copy(&mut self, source: TreeId, copy: TreeId) {
        let is_own = self.owns(source);
        let Some(fixed) = &mut self.fixed else { return };
        if fixed.newer_trees.contains(&source)
            || !is_own && fixed.was_tree_written(source) != Some(false)
        {
            fixed.newer_trees.insert(copy);
        }
    }

    #[inline]
    pub(super) fn check_not_newer(&self, snapshot: &Snapshot, tree: TreeId) -> Result<()> {
        let is_newer = |fixed: &FixedSnapshot| fixed.newer_trees.contains(&tree);
        if snapshot.fixed && self.fixed.as_deref().is_some_and(is_newer) {
            return Err(Error::ConcurrentUpdate);
        }
        Ok(())
    }

    /// Fails if the tree is not whole in `snapshot`. The catalog may be newer than the snapshot,
    /// and name a tree that was then half built.
    pub(super) async fn check_tree_is_in(
        &mut self,
        snapshot: &Snapshot,
        tree: TreeId,
    ) -> Result<()> {
        self.check_not_newer(snapshot, tree)?;
        let known = self.fixed.as_ref().is_some_and(|fixed| fixed.sound_trees.contains(&tree));
        if known || tree.is_built_in() || self.catalog_version() == snapshot.catalog_version() {
            return Ok(());
        }
        let listed =
            self.read_committed(snapshot, RowKey::new(TreeId::DOOMED, &tree.key())).await?;
        if listed.is_some() {
            return Err(Error::ConcurrentUpdate);
        }
        self.fixed.iter_mut().for_each(|fixed| _ = fixed.sound_trees.insert(tree));
        Ok(())
    }
}
