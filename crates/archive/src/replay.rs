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
use crate::layer::{Cursor, Entry, Layer};
use crate::objects::side_by_side;
use crate::{Archive, Error, Manifests, mixture};

/// So many layers are read side by side, each in steps of so many bytes.
const LAYERS_AT_ONCE: usize = 16;
const STEP_BYTES: u64 = 4 << 20;
/// Packs are compressed, so those of one call may take this fraction of its bound.
const PACKED_SHARE: usize = 8;
/// About what a batch takes beside its records.
const BATCH_BYTES: usize = 64;

/// A batch of a volume's log, and of which history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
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

/// Consecutive whole batches.
#[derive(Default)]
pub struct Replay {
    /// Each has its records encoded, as [`ledgerline_log::Records`] reads them.
    pub batches: Vec<(Position, Vec<u8>)>,
    /// Set if they reach the archive's end: the time by which no later commit had been acknowledged.
    pub end: Option<i64>,
}

/// Gathers records by batch, and lets the latest batches go if they outgrow the bound.
struct Gathering {
    batches: BTreeMap<Lsn, Vec<u8>>,
    /// Every record that was offered, up to this LSN, is kept.
    upto: Lsn,
    bytes: usize,
    most_bytes: usize,
}

impl Gathering {
    fn add(&mut self, entry: &Entry) {
        if entry.is_image || entry.key.lsn > self.upto {
            return;
        }
        let records = self.batches.entry(entry.key.lsn).or_default();
        let before = records.len();
        Record { page: entry.key.page, change: &entry.bytes }.encode(records);
        self.bytes += records.len() - before + if before == 0 { BATCH_BYTES } else { 0 };
        while self.bytes > self.most_bytes
            && self.batches.len() > 1
            && let Some((lsn, dropped)) = self.batches.pop_last()
        {
            self.bytes -= dropped.len() + BATCH_BYTES;
            self.upto = Lsn(lsn.0 - 1);
        }
    }
}

impl Archive {
    /// Returns the next batches after `from`, of about `most_bytes` at most. It returns none only at the
    /// archive's end. After an error the same call may be made again.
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

    async fn replay_listed(
        &self,
        from: Position,
        most_bytes: usize,
        manifests: &Manifests,
        may_use_parts: bool,
    ) -> Result<Replay, Error> {
        let newest = check_continues(manifests, from)?;
        if newest.id.lsn == from.lsn {
            // An older manifest must not pass for the archive's end.
            let damaged = manifests.damaged.last_key_value().filter(|(id, _)| id.lsn > from.lsn);
            return match damaged {
                Some((_, error)) => Err(error.clone()),
                None => Ok(Replay { batches: Vec::new(), end: Some(newest.time) }),
            };
        }
        let recent = self.recent_parts(from.lsn, most_bytes / PACKED_SHARE, manifests);
        let (links, upto) = match recent.filter(|_| may_use_parts) {
            Some((links, upto)) => {
                self.fetch_packs(&links).await?;
                (links, upto)
            }
            None => self.listed_layers(from.lsn, newest, manifests).await?,
        };
        let gathered = self.gather(links, upto, most_bytes).await;
        self.clear_cache();
        let gathered = gathered?;

        let (mut last, mut batches) = (from.lsn, Vec::with_capacity(gathered.len()));
        for (lsn, records) in gathered {
            if !follows(lsn, last, &newest.history) {
                return Err(gap(last));
            }
            batches.push((Position::in_history(lsn, &newest.history), records));
            last = lsn;
        }
        if batches.is_empty() {
            return Err(gap(last));
        }
        let is_whole = manifests.damaged.keys().all(|id| id.lsn <= last);
        Ok(Replay { batches, end: (last == newest.id.lsn && is_whole).then_some(newest.time) })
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
        upto: Lsn,
        most_bytes: usize,
    ) -> Result<BTreeMap<Lsn, Vec<u8>>, Error> {
        let gathering = Gathering { batches: BTreeMap::new(), upto, bytes: 0, most_bytes };
        let gathering = Mutex::new(gathering);
        // The earliest layers fill the bound, and then the later ones need not be read.
        links.sort_by_key(|link| link.after);
        let scans = Vec::from_iter(links.into_iter().map(|link| self.scan(link, &gathering)));
        stream::iter(scans).buffer_unordered(LAYERS_AT_ONCE).try_collect::<()>().await?;
        Ok(gathering.into_inner().batches)
    }

    async fn scan(&self, link: Link, gathering: &Mutex<Gathering>) -> Result<(), Error> {
        let wanted = Lsn(link.after.0 + 1)..=link.upto.min(gathering.lock().upto);
        if wanted.is_empty() {
            return Ok(());
        }
        let mut cursor = Cursor::open(self, link.layer, wanted, STEP_BYTES).await?;
        while let Some(page) = cursor.page() {
            if let Some(entry) = cursor.take(self, page).await? {
                gathering.lock().add(&entry);
            }
        }
        Ok(())
    }
}

/// Returns the newest manifest, unless its log is not one that has `from` in it.
fn check_continues(manifests: &Manifests, from: Position) -> Result<&Manifest, Error> {
    let newest = manifests.newest().filter(|it| it.id.lsn >= from.lsn).ok_or_else(|| {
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
