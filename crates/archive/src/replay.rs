//! Reads the log after some batch, as the batches that it was written in (R26).
//!
//! Layers are sorted by group and page, so the records of a range of LSNs are gathered from all the
//! layers that overlap it. A batch is whole once every group's layers link up from the start to it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_log::{GroupId, Lsn, Record};
use ledgerline_protocol::History;
use ledgerline_protocol::archiving::Manifest;
use parking_lot::Mutex;

use crate::chain::{Link, RELISTINGS, links};
use crate::gathering::{Gathering, MOST_STRETCHES};
use crate::layer::{Cursor, Layer};
use crate::objects::side_by_side;
use crate::{Archive, Error, Manifests, mixture};

/// So many layers are read side by side, each in steps of so many bytes.
const LAYERS_AT_ONCE: usize = 16;
const STEP_BYTES: u64 = 4 << 20;
/// Layers are compressed, so those of one call may take this fraction of a bound.
const PACKED_SHARE: usize = 4;

/// A batch of a volume's log, and of which history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Position {
    pub lsn: Lsn,
    /// The nonce of the cut that opened its epoch, if that is known (R13).
    pub lineage: Option<u64>,
}

impl Position {
    fn in_history(lsn: Lsn, history: &History) -> Self {
        let opener = history.cuts().iter().rfind(|cut| cut.epoch == lsn.epoch());
        Self { lsn, lineage: opener.map(|cut| cut.nonce) }
    }
}

/// Consecutive whole batches. None may be taken after an error.
pub struct Replay {
    gathering: Gathering,
    /// The last batch that was taken.
    last: Lsn,
    newest: Arc<Manifest>,
    /// No later manifest was listed, not even one that cannot be read.
    is_newest_known: bool,
    has_begun: bool,
}

impl Replay {
    /// Returns the next batch, with its records as [`ledgerline_log::Records`] reads them.
    pub fn next_batch(&mut self) -> Result<Option<(Position, Vec<u8>)>, Error> {
        let next = self.gathering.take().map_err(|error| {
            Error::Unavailable(format!("a temporary file cannot be read back: {error}"))
        })?;
        let history = &self.newest.history;
        match next {
            Some((lsn, records)) if follows(lsn, self.last, history) => {
                (self.last, self.has_begun) = (lsn, true);
                Ok(Some((Position::in_history(lsn, history), records)))
            }
            None if self.has_begun || self.end().is_some() => Ok(None),
            _ => Err(gap(self.last)),
        }
    }

    /// Once the archive's last batch has been taken: the time by which no later commit had been acknowledged.
    pub fn end(&self) -> Option<i64> {
        (self.last >= self.newest.id.lsn && self.is_newest_known).then_some(self.newest.time)
    }

    /// Whether the reader has batches from the feed that the archive has yet to reach.
    pub fn is_ahead(&self) -> bool {
        self.last > self.newest.id.lsn
    }
}

impl Archive {
    /// Returns the next batches after `from`, and holds about `most_bytes` of them in memory at most. There
    /// are none only at the archive's end. After an error the same call may be made again.
    pub async fn replay(&self, from: Position, most_bytes: usize) -> Result<Replay, Error> {
        let mut relistings = 0;
        loop {
            let manifests = self.manifests().await?;
            match self.replay_listed(from, most_bytes, &manifests, relistings == 0).await {
                // A merge or a collection may have come between two listings.
                Err(Error::Missing(_) | Error::NotRestorable(_)) if relistings < RELISTINGS => {
                    relistings += 1;
                }
                outcome => return outcome,
            }
        }
    }

    /// Fails unless the log goes on from `from`, or ends there. It reads no layer.
    pub async fn check_log_after(&self, from: Position) -> Result<(), Error> {
        let manifests = self.manifests().await?;
        let newest = check_continues(&manifests, from)?;
        if newest.id.lsn > from.lsn {
            self.listed_layers(from.lsn, newest, &manifests).await?;
        }
        Ok(())
    }

    async fn replay_listed(
        &self,
        from: Position,
        most_bytes: usize,
        manifests: &Manifests,
        may_use_parts: bool,
    ) -> Result<Replay, Error> {
        let newest = check_continues(manifests, from)?;
        // An older manifest must not pass for the archive's end.
        let unread = manifests.damaged.last_key_value().filter(|(id, _)| id.lsn > newest.id.lsn);
        if let Some((_, error)) = unread.filter(|_| newest.id.lsn <= from.lsn) {
            return Err(error.clone());
        }
        let recent = self.recent_parts(from.lsn, most_bytes / PACKED_SHARE, manifests);
        let (links, upto) = match recent.filter(|_| may_use_parts) {
            _ if newest.id.lsn <= from.lsn => (Vec::new(), from.lsn),
            Some((links, upto)) => {
                self.fetch_packs(&links).await?;
                (links, upto)
            }
            None => self.listed_layers(from.lsn, newest, manifests).await?,
        };
        let gathered = self.gather(links, (from.lsn, upto), most_bytes).await;
        self.clear_cache();
        Ok(Replay {
            gathering: gathered?,
            last: from.lsn,
            newest: newest.clone(),
            is_newest_known: unread.is_none(),
            has_begun: false,
        })
    }

    /// Returns the parts of the next manifests and the LSN that they reach, if they link up from `after`.
    /// That needs no listing of layers, and is all that a reader does while it keeps up.
    fn recent_parts(
        &self,
        after: Lsn,
        most_bytes: usize,
        manifests: &Manifests,
    ) -> Option<(Vec<Link>, Lsn)> {
        let (mut parts, mut bytes, mut last) = (BTreeMap::<_, Vec<Layer>>::new(), 0, None);
        for manifest in manifests.line.iter().filter(|it| it.id.lsn > after) {
            if bytes > most_bytes as u64 {
                break;
            }
            for part in manifest.parts.iter().filter(|it| it.stretch.upto > after) {
                bytes = bytes.saturating_add(part.length);
                let layer = self.id().part(manifest.id.lsn, part);
                parts.entry(part.stretch.group).or_default().push(layer);
            }
            last = Some(manifest);
        }
        let (last, mut all) = (last?, Vec::new());
        for group in changed_groups(last, after) {
            let (own, mut end) = (parts.get(&group)?, after);
            for layer in own {
                if layer.id.stretch.after > std::mem::replace(&mut end, layer.id.stretch.upto) {
                    return None;
                }
            }
            if end != last.tail_of(group) {
                return None;
            }
            all.extend(links(after, own.iter(), last.id.lsn));
        }
        Some((all, last.id.lsn))
    }

    /// Returns the runs and parts that go on from `after`, and the LSN up to which no group has a hole.
    async fn listed_layers(
        &self,
        after: Lsn,
        newest: &Manifest,
        manifests: &Manifests,
    ) -> Result<(Vec<Link>, Lsn), Error> {
        let groups = Vec::from_iter(changed_groups(newest, after));
        let (mut all, mut upto) = (Vec::new(), newest.id.lsn);
        for layers in self.layers_of(&groups, manifests).await? {
            let log = layers.log_from(after);
            let end = log.last().map_or(after, |layer| layer.id.stretch.upto);
            if end < newest.tail_of(layers.group) {
                upto = upto.min(end);
            }
            all.extend(links(after, log.iter(), newest.id.lsn));
        }
        if upto == after {
            return Err(gap(after));
        }
        Ok((all, upto))
    }

    /// Brings the parts into the cache, with one request for each pack.
    async fn fetch_packs(&self, links: &[Link]) -> Result<(), Error> {
        let mut packs = BTreeMap::<&Arc<str>, Range<u64>>::new();
        for Link { layer: Layer { object, head, .. }, .. } in links {
            let range = packs.entry(object).or_insert(head.clone());
            *range = range.start.min(head.start)..range.end.max(head.end);
        }
        let reads = packs.into_iter().map(|(pack, range)| self.read(pack, range, true));
        side_by_side(reads.collect()).await.map(drop)
    }

    async fn gather(
        &self,
        mut links: Vec<Link>,
        (after, mut upto): (Lsn, Lsn),
        most_bytes: usize,
    ) -> Result<Gathering, Error> {
        // The earliest layers that fit are read. A group has nothing more before its next layer begins.
        links.sort_by_key(|link| link.after);
        let mut room = (most_bytes * MOST_STRETCHES / PACKED_SHARE) as u64;
        for link in &links {
            room = room.saturating_sub(link.layer.bytes);
            if room == 0 && link.after > after {
                upto = upto.min(link.after);
            }
        }
        let gathering = Mutex::new(Gathering::new(upto, most_bytes));
        let scans = Vec::from_iter(links.into_iter().map(|link| self.scan(link, &gathering)));
        stream::iter(scans).buffer_unordered(LAYERS_AT_ONCE).try_collect::<()>().await?;
        Ok(gathering.into_inner())
    }

    async fn scan(&self, link: Link, gathering: &Mutex<Gathering>) -> Result<(), Error> {
        let wanted = Lsn(link.after.0 + 1)..=link.upto.min(gathering.lock().upto);
        if wanted.is_empty() {
            return Ok(());
        }
        let mut cursor = Cursor::open(self, link.layer, wanted, STEP_BYTES).await?;
        while let Some(page) = cursor.page() {
            if let Some(entry) = cursor.take(self, page).await?.filter(|it| !it.is_image) {
                gathering.lock().add(entry.key.lsn, Record { page, change: &entry.bytes });
            }
        }
        Ok(())
    }
}

/// Returns the newest manifest, unless its log is not one that has `from` in it.
fn check_continues(manifests: &Manifests, from: Position) -> Result<&Arc<Manifest>, Error> {
    // The feed may have taken the reader further, but only in the epoch that the archive is in.
    let may_reach = |it: &&Arc<Manifest>| {
        it.id.lsn >= from.lsn
            || from.lineage.is_some() && Position::in_history(from.lsn, &it.history) == from
    };
    let newest = manifests.line.last().filter(may_reach).ok_or_else(|| {
        Error::NotRestorable(format!(
            "the archive ends before LSN {}, so it is an older copy, or has been emptied",
            from.lsn
        ))
    })?;
    mixture::check_before(manifests.fork(), newest.id.lsn)?;
    let theirs = Position::in_history(from.lsn, &newest.history).lineage;
    let is_other = from.lineage.zip(theirs).is_some_and(|(ours, theirs)| ours != theirs);
    if is_other || newest.history.is_annulled(from.lsn) {
        let why = format!("the archive holds another history, which lacks LSN {}", from.lsn);
        return Err(Error::NotRestorable(why));
    }
    Ok(newest)
}

fn changed_groups(manifest: &Manifest, after: Lsn) -> impl Iterator<Item = GroupId> {
    let groups = (0..manifest.tails.len() as u32).map(GroupId);
    groups.filter(move |&group| manifest.tail_of(group) > after)
}

/// Whether no batch can lie between these two.
fn follows(lsn: Lsn, last: Lsn, history: &History) -> bool {
    if lsn.epoch() == last.epoch() {
        return lsn.0 == last.0 + 1;
    }
    history.cuts().iter().rfind(|cut| cut.epoch == lsn.epoch()).is_none_or(|cut| cut.at == last)
}

fn gap(after: Lsn) -> Error {
    Error::NotRestorable(format!(
        "the archive lacks the log after LSN {after}, which has expired or was never archived"
    ))
}
