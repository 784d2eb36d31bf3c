//! Keeps commits from using up the room that storage needs in order to give room back.
//!
//! Whatever adds much must fit above storage's reserve. Deletions and small commits may go some way into
//! it, and the rest is for dropping trees, and for the erasures and merges that follow. A commit is
//! refused before it is ordered, since an ordered one that storage cannot take stops all others.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_log::PAGE_SIZE;
use ledgerline_log::port::Room;
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;

use super::{Commit, CommitNumber, Ordered, Writer, Writes};
use crate::spill::Spill;
use crate::{Client, Error, Result, TreeId};

/// A commit whose rows take more than this grows the volume.
const SMALL_BYTES: u64 = 64 << 10;
/// A commit that drops a tree is never refused, unless it logs more than this beside its changes to the catalog.
const MAX_DROP_BYTES: u64 = 1 << 20;
/// Those changes may count this much for each tree that is dropped.
const CATALOG_BYTES_PER_DROP: u64 = 2 * PAGE_SIZE as u64;
/// What a leaf's record takes in storage, if it removes rows.
const REMOVAL_BYTES: u64 = 256;
/// With more rows than this, even removals may be too many to be logged in place.
const MAX_ROWS_IN_PLACE: usize = 1 << 20;
/// Storage adds indexes and parity, which is less than this fraction.
const OVERHEAD_SHARE: u64 = 8;
/// With this much room above the reserve, all that R3 lets be in flight fits, even at a page for each row.
const AMPLE_BYTES: u64 = 1 << 30;
/// How long a commit waits for a [`Place`] before it is refused. A long queue is normal, as few go at once.
const MAX_PLACE_WAIT: Duration = Duration::from_secs(60);
/// How long a write waits for standbys to be dropped. That takes the metadata store, which may be away.
const MAX_STANDBY_WAIT: Duration = Duration::from_secs(20);
const STANDBY_POLL: Duration = Duration::from_millis(50);

/// What some work may add to the log. Nothing is taken off for compression.
#[derive(Clone, Copy)]
pub(crate) enum Need {
    Growth(u64),
    Upkeep(u64),
    Nothing,
}

impl Need {
    /// `leaves` is how many the applier must change itself. What was `logged_ahead` counts again, as
    /// another commit may yet spoil it.
    #[inline]
    pub fn of(commit: &Commit, leaves: usize, logged_ahead: usize) -> Self {
        let Some(large) = &commit.large else { return Self::Upkeep(0) };
        let rows = commit.writes.all().iter().map(|write| commit.writes.row(write));
        let added = rows.filter(|row| row.tree != TreeId::DOOMED);
        let added: usize = added.filter_map(|row| Some(row.key.len() + row.value?.len())).sum();
        let added = added.max(logged_ahead) as u64;
        let grows = added > SMALL_BYTES;
        let may_copy = grows || large.sorted.len() > MAX_ROWS_IN_PLACE;
        let for_leaves = leaves as u64 * if may_copy { PAGE_SIZE as u64 } else { REMOVAL_BYTES };
        let staged = large.staged.as_ref().map_or(0, |staged| staged.batch_bytes()) as u64;
        let bytes = added + for_leaves + staged + commit.change_bytes() as u64;
        if grows { Self::Growth(bytes) } else { Self::Upkeep(bytes) }
    }

    /// For a group, should each of its rows split or move a leaf. It counts as one small commit, but its calls would
    /// have been refused one by one as the room fell. So it may commit only while even this fits.
    pub fn at_worst(commit: &Commit) -> Self {
        let bytes = most_bytes(&commit.writes) + commit.change_bytes() as u64;
        if commit.stores_rows() { Self::Growth(bytes) } else { Self::Upkeep(bytes) }
    }

    /// Adds the leaves that a commit means to write blind. The applier moves them all the same if the
    /// round's other commits have filled the batch.
    pub fn with_blind(self, leaves: usize) -> Self {
        match self {
            Self::Growth(bytes) => Self::Growth(bytes + (leaves * PAGE_SIZE) as u64),
            other => other,
        }
    }

    /// For the writes to `tree`, which take `bytes`. Each leaf that they go to may be split or moved.
    pub fn of_spill(writes: &Writes, tree: TreeId, bytes: usize) -> Self {
        let own = writes.all().iter().filter(|write| write.tree == tree);
        let mut leaves: Vec<_> = own.filter_map(|write| write.hint.leaf()).collect();
        leaves.sort_unstable();
        leaves.dedup();
        Self::Growth((bytes + leaves.len() * PAGE_SIZE) as u64)
    }

    /// For the rows that a commit has on disk. The leaves that it makes count as they are logged.
    pub fn of_rows_on_disk(spill: &Spill) -> Self {
        let added = spill.added_bytes();
        if added > SMALL_BYTES { Self::Growth(added) } else { Self::Upkeep(added) }
    }

    /// A need of the same kind, for so many bytes.
    pub fn for_bytes(self, bytes: usize) -> Self {
        match self {
            Self::Growth(_) => Self::Growth(bytes as u64),
            Self::Upkeep(_) => Self::Upkeep(bytes as u64),
            Self::Nothing => Self::Nothing,
        }
    }

    /// The need of both together.
    pub fn and(self, other: Self) -> Self {
        match (self, other) {
            (Self::Nothing, need) | (need, Self::Nothing) => need,
            (Self::Upkeep(left), Self::Upkeep(right)) => Self::Upkeep(left + right),
            (
                Self::Growth(left) | Self::Upkeep(left),
                Self::Growth(right) | Self::Upkeep(right),
            ) => Self::Growth(left + right),
        }
    }

    /// This, unless the commit is little more than a drop.
    pub fn unless_dropping(self, commit: &Commit) -> Self {
        let rows = || commit.writes.all().iter().map(|write| commit.writes.row(write));
        let drops = rows().filter(|row| row.tree == TreeId::DOOMED && row.value.is_some()).count();
        if drops == 0 {
            return self;
        }
        let others = rows().filter(|row| ![TreeId::CATALOG, TreeId::DOOMED].contains(&row.tree));
        let other_bytes: usize =
            others.map(|row| PAGE_SIZE + row.key.len() + row.value.map_or(0, <[u8]>::len)).sum();
        let for_catalog = match (other_bytes + commit.change_bytes()) as u64 <= MAX_DROP_BYTES {
            true => drops as u64 * CATALOG_BYTES_PER_DROP,
            false => 0,
        };
        if self.bytes() <= MAX_DROP_BYTES + for_catalog { Self::Nothing } else { self }
    }

    /// The new pages that it would fill.
    pub fn pages(self) -> u64 {
        if let Self::Growth(bytes) = self { bytes.div_ceil(PAGE_SIZE as u64) } else { 0 }
    }

    #[inline]
    fn bytes(self) -> u64 {
        let (Self::Growth(bytes) | Self::Upkeep(bytes)) = self else { return 0 };
        bytes + bytes / OVERHEAD_SHARE
    }

    #[inline]
    fn fits(self, room: Room, promised: u64) -> bool {
        match self {
            Self::Growth(_) => promised + self.bytes() < room.for_growth,
            Self::Upkeep(_) => promised + self.bytes() < room.for_upkeep,
            Self::Nothing => true,
        }
    }
}

/// What these writes would log if each split or moved a leaf.
fn most_bytes(writes: &Writes) -> u64 {
    (writes.memory() + writes.all().len() * PAGE_SIZE) as u64
}

/// The bytes of large commits that are ordered, and that storage may not have counted. Each is under its
/// commit's number, in order. Small ones are left to the [`Crowd`].
#[derive(Default)]
pub(super) struct Promised(Mutex<VecDeque<(CommitNumber, u64)>>);

/// The commits in flight that may go into the reserve, while room is not ample. Each is listed by its
/// number, with what it would log if every row split or moved a leaf. That is far more than is usual, so it
/// is no reason to refuse a commit. It only makes one wait until the room shows what the others have taken.
#[derive(Default)]
pub(super) struct Crowd(Arc<tokio::sync::Mutex<VecDeque<(CommitNumber, u64)>>>);

/// Leave to join the [`Crowd`]. Nobody else has any meanwhile.
pub(crate) struct Place {
    crowd: OwnedMutexGuard<VecDeque<(CommitNumber, u64)>>,
    bytes: u64,
}

impl Place {
    pub fn fill(mut self, commit: CommitNumber) {
        self.crowd.push_back((commit, self.bytes));
    }
}

impl Writer {
    /// Whether the commit must have a [`Place`] before it is ordered.
    #[inline]
    pub fn needs_place(&self, need: Need) -> bool {
        matches!(need, Need::Upkeep(_)) && self.log.room().for_growth < AMPLE_BYTES
    }

    /// The crowd keeps the log in flight below its bound, so this has to refuse in the bound's stead (R3).
    /// It never refuses a drop, which is how a queue for lack of room is ended.
    pub async fn place_for(&self, commit: &Commit, need: Need) -> Result<Place> {
        let worst = Need::Upkeep(most_bytes(&commit.writes));
        let wait = self.wait_for_place(worst.bytes().max(need.bytes()));
        match need.unless_dropping(commit) {
            Need::Nothing => wait.await,
            _ => self.refuse_after(MAX_PLACE_WAIT, wait).await,
        }
    }

    /// The same for a step of new pages, whose size is known.
    pub(super) async fn place_for_step(&self, need: Need) -> Result<Place> {
        self.refuse_after(MAX_PLACE_WAIT, self.wait_for_place(need.bytes())).await
    }

    /// Waits until the bytes fit the reserve beside the crowd, or would be alone, or are sure to be refused.
    async fn wait_for_place(&self, bytes: u64) -> Result<Place> {
        let mut crowd = self.crowd.0.clone().lock_owned().await;
        let is_free = || {
            // In this order, as for `promised_bytes`.
            let durable = self.progress.durable_commit();
            while crowd.pop_front_if(|(commit, _)| *commit <= durable).is_some() {}
            let Room { for_growth, for_upkeep } = self.log.room();
            let taken: u64 = crowd.iter().map(|(_, bytes)| bytes).sum();
            // What is above the reserve may have been promised to others.
            taken == 0 || taken + bytes < for_upkeep.saturating_sub(for_growth) || for_upkeep == 0
        };
        self.progress.until(is_free).await?;
        Ok(Place { crowd, bytes })
    }

    /// Whether there is room now. That promises nothing.
    #[inline]
    pub fn has_room_for(&self, need: Need) -> bool {
        need.fits(self.log.room(), 0)
    }

    /// Tells storage if a growth does not fit, and waits while standbys give up their room for it.
    pub async fn make_room(&self, need: Need, client: &Client) -> Result<()> {
        let Need::Growth(_) = need else { return Ok(()) };
        let deadline = self.host.now() + MAX_STANDBY_WAIT;
        loop {
            let promised = self.promised_bytes(&mut self.promised.0.lock());
            if need.fits(self.log.room(), promised)
                || !self.log.ask_for_room(promised + need.bytes())
                || self.host.now() >= deadline
            {
                return Ok(());
            }
            let deposed = self.host.timeout(STANDBY_POLL, self.progress.until(|| false));
            client.unless_cancelled(deposed).await?.transpose()?;
        }
    }

    /// To be called before the room is read, since that has fallen by the time that a commit is known to be durable.
    fn promised_bytes(&self, promised: &mut VecDeque<(CommitNumber, u64)>) -> u64 {
        let durable = self.progress.durable_commit();
        while promised.pop_front_if(|(commit, _)| *commit <= durable).is_some() {}
        promised.iter().map(|(_, bytes)| bytes).sum()
    }

    /// Calls `order`, which returns a commit's number, if there is room beside all that was promised.
    pub fn within_room(
        &self,
        need: Need,
        order: impl FnOnce() -> Result<CommitNumber>,
    ) -> Result<CommitNumber> {
        self.offer_within_room(need, || order().map(Ordered::As)).map(Ordered::number)
    }

    /// The same for a commit that the gate may hold back, and which is then promised nothing.
    #[inline]
    pub fn offer_within_room(
        &self,
        need: Need,
        order: impl FnOnce() -> Result<Ordered>,
    ) -> Result<Ordered> {
        if need.bytes() == 0 {
            return if self.has_room_for(need) { order() } else { Err(Error::DiskFull) };
        }
        let mut promised = self.promised.0.lock();
        let promised_bytes = self.promised_bytes(&mut promised);
        if !need.fits(self.log.room(), promised_bytes) {
            return Err(Error::DiskFull);
        }
        let ordered = order()?;
        if let Ordered::As(commit) = ordered {
            promised.push_back((commit, need.bytes()));
        }
        Ok(ordered)
    }
}
