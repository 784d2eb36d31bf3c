//! How a page is rebuilt from a segment's layers.
//!
//! The indexes say which blocks matter, from the newest layer down to the first that has a base for
//! the page: an image, or a record that formats it. Those blocks are then fetched side by side,
//! unless the cache has their records.

use std::sync::Arc;

use futures::future::{join_all, try_join_all};
use ledgerline_log::page::starts_afresh;
use ledgerline_log::{GroupId, Lsn, Malformed, PageId};

use crate::layer::block::{self, Items};
use crate::layer::changes::{Changes, Version};
use crate::layer::{Access, BadBlock, Delta, Form, Key, Layer, Run};

/// Bounds the memory of a read. Only a page with a long history above the horizon needs more runs.
const RUNS_AT_ONCE: usize = 64;

#[derive(Clone, Copy, Debug)]
pub enum Unreadable {
    BadBlock,
    /// A record does not fit its page.
    Misfit,
}

impl From<BadBlock> for Unreadable {
    fn from(_: BadBlock) -> Self {
        Self::BadBlock
    }
}

pub struct Rebuilt<'a> {
    pub version: Version,
    /// Bytes of the records that were applied.
    pub applied: usize,
    /// The blocks that were used, oldest first.
    pub sources: Vec<Source<'a>>,
    changes: Changes,
    /// `changes` has every record in `after < lsn <= upto`, and the cached delta is not the same.
    new_delta: Option<(Lsn, Lsn)>,
}

impl Rebuilt<'_> {
    /// Returns the records after the layer with the page's base, unless the cache has just those
    /// already.
    pub fn delta(&self, group: GroupId, page: PageId) -> Option<Delta> {
        Some(Delta::new(group, page, self.new_delta?, &self.changes))
    }
}

pub struct Source<'a> {
    pub layer: &'a Arc<Layer>,
    pub was_cached: bool,
    /// The cached delta stands in for this run, and perhaps for later ones.
    is_delta: bool,
    run: Run,
    contents: Contents,
}

enum Contents {
    Unread,
    /// The records alone are enough for a run that has no base.
    Records(Arc<[u8]>),
    Block(Vec<u8>),
}

/// Returns the page with all that `layers` hold up to `upto`, which must be in none of their
/// gaps. `known` is a version no later than `upto`, if one is at hand.
pub async fn rebuild<'a>(
    access: Access<'_>,
    layers: &'a [Arc<Layer>],
    wanted: Key,
    known: Option<Version>,
) -> Result<Rebuilt<'a>, Unreadable> {
    // The cached delta may go beyond these layers. A merge makes an image of the result, and readers
    // rely on no image being later than its layer's end.
    let end = layers.last().map_or(Lsn::ZERO, |top| top.info.upto.min(wanted.lsn));
    let wanted = Key { lsn: end, ..wanted };
    let after = known.as_ref().map_or(Lsn::ZERO, |known| known.lsn);
    let delta = access.cache.delta(wanted.page);
    let mut sources =
        locate(access, layers, delta.as_deref(), wanted.page, (after, wanted.lsn)).await?;
    let is_news = |after| delta.is_none_or(|old| after != old.after || old.upto() < end);
    let new_delta = complete_after(&sources)
        .filter(|_| known.is_none() && sources.len() <= RUNS_AT_ONCE)
        .filter(|&after| after <= end && is_news(after))
        .map(|after| (after, end));
    let (mut version, mut applied, mut changes) = (known, 0, Changes::default());
    for some in sources.chunks_mut(RUNS_AT_ONCE) {
        fetch(access, some).await?;
        changes.clear();
        let (later, bytes) = assemble(some, wanted, version, &mut changes)?;
        (version, applied) = (Some(later), applied + bytes);
        for source in some {
            source.contents = Contents::Unread;
        }
    }
    let version = version.unwrap_or_else(Version::unwritten);
    Ok(Rebuilt { version, applied, sources, changes, new_delta })
}

async fn fetch(access: Access<'_>, sources: &mut [Source<'_>]) -> Result<(), BadBlock> {
    let mut unread: Vec<_> = sources.iter_mut().filter(|source| !source.was_cached).collect();
    match &mut unread[..] {
        [] => Ok(()),
        [only] => only.fetch(access).await,
        _ => try_join_all(unread.into_iter().map(|source| source.fetch(access))).await.map(drop),
    }
}

/// Returns where the first source's layer ends, if the others have every record after that. A run
/// with a base may lack the records before it.
fn complete_after(sources: &[Source<'_>]) -> Option<Lsn> {
    let (first, later) = sources.split_first()?;
    later.iter().all(|source| !source.run.has_base).then_some(first.layer.info.upto)
}

/// Returns the runs that bring the page from `after` to `upto`, oldest first.
async fn locate<'a>(
    access: Access<'_>,
    layers: &'a [Arc<Layer>],
    delta: Option<&Delta>,
    page: PageId,
    (after, upto): (Lsn, Lsn),
) -> Result<Vec<Source<'a>>, BadBlock> {
    let mut sources = Vec::new();
    let mut runs = Vec::new();
    let overlaps = |layer: &&Arc<Layer>| layer.info.upto > after && layer.info.after < upto;
    let unopened = || layers.iter().filter(overlaps).filter(|layer| !layer.has_directory());
    if unopened().nth(1).is_some() {
        Box::pin(read_indexes(access, unopened(), page)).await;
    }
    'layers: for layer in layers.iter().rev().filter(overlaps) {
        layer.find_runs(access, Key { page, lsn: upto }, &mut runs).await?;
        // Nothing in the run that comes next is later than this.
        let mut end = layer.info.upto;
        while let Some(run) = runs.pop() {
            if end > after && run.start <= upto {
                let source = Source::new(access, layer, run, delta);
                // The delta is needed only once, in the place of the oldest run that it covers.
                sources.pop_if(|later: &mut Source<'_>| later.is_delta && source.is_delta);
                sources.push(source);
                // The index does not say where in its run a base is, so it may be after `upto`.
                if run.has_base && end <= upto {
                    break 'layers;
                }
            }
            end = run.start;
        }
    }
    sources.reverse();
    Ok(sources)
}

/// Brings into the cache what the layers' indexes say of the page, side by side. Just after a start each
/// layer takes two disk reads for that, and a search would make them one after another. Any error is met
/// again by the search, if it needs that layer.
async fn read_indexes(access: Access<'_>, layers: impl Iterator<Item = &Arc<Layer>>, page: PageId) {
    let wanted = Key { page, lsn: Lsn::ZERO };
    let read = async |layer: &Layer| layer.find_runs(access, wanted, &mut Vec::new()).await;
    join_all(layers.map(|layer| read(layer)).collect::<Vec<_>>()).await;
}

/// Starts from the newest base that is no later than `wanted`, and applies the records after it.
fn assemble(
    sources: &[Source<'_>],
    wanted: Key,
    known: Option<Version>,
    changes: &mut Changes,
) -> Result<(Version, usize), Unreadable> {
    let mut newest_image = None;
    for source in sources {
        let gathered = source.gather(wanted, changes, |lsn, section| {
            if newest_image.is_none_or(|(newest, _, _)| newest < lsn) {
                newest_image = Some((lsn, section, source.layer));
            }
        });
        gathered.map_err(|error| source.layer.bad(error))?;
    }
    let mut version = match (newest_image, known) {
        (Some((lsn, section, layer)), known) if known.as_ref().is_none_or(|it| it.lsn < lsn) => {
            Version { page: block::open_image(section).map_err(|error| layer.bad(error))?, lsn }
        }
        (_, known) => known.unwrap_or_else(Version::unwritten),
    };
    // Records before one that formats the page may have their base in a layer that was not read.
    let missing = changes.count_upto(version.lsn)..changes.len();
    if let Some(last_needless) =
        missing.rev().skip(1).find(|&at| starts_afresh(changes.get(at + 1).1))
    {
        version.lsn = changes.get(last_needless).0;
    }
    let applied = version.advance(changes, changes.len()).map_err(|_| Unreadable::Misfit)?;
    Ok((version, applied))
}

impl<'a> Source<'a> {
    fn new(access: Access<'_>, layer: &'a Arc<Layer>, run: Run, delta: Option<&Delta>) -> Self {
        let covers = |delta: &&Delta| delta.covers(layer.info.after, layer.info.upto);
        let (cached, is_delta) = match delta.filter(covers) {
            _ if run.has_base => (None, false),
            Some(delta) => (Some(delta.records.clone()), true),
            None => (layer.cached_records(access, run), false),
        };
        let was_cached = cached.is_some();
        if was_cached {
            access.cache.count_spared_read(if is_delta { Form::Delta } else { Form::Block });
        }
        let contents = cached.map_or(Contents::Unread, Contents::Records);
        Self { layer, was_cached, is_delta, run, contents }
    }

    /// Says whether the disk was read for records that the cache could have held.
    pub fn missed_records(&self) -> bool {
        !self.was_cached && !self.run.has_base
    }

    async fn fetch(&mut self, access: Access<'_>) -> Result<(), BadBlock> {
        self.contents = match self.run.has_base {
            true => Contents::Block(self.layer.read_run(access, self.run).await?),
            false => Contents::Records(self.layer.read_records(access, self.run).await?),
        };
        Ok(())
    }

    /// Adds the page's records up to `wanted` to `changes`, and visits its images.
    fn gather<'s>(
        &'s self,
        wanted: Key,
        changes: &mut Changes,
        visit_image: impl FnMut(Lsn, &'s [u8]),
    ) -> Result<(), Malformed> {
        let opened;
        let records = match &self.contents {
            Contents::Unread => unreachable!("every source is fetched before it is used"),
            Contents::Records(records) => &records[..],
            Contents::Block(block) => {
                let parts = block::parts(block)?;
                parts.images.visit_upto(wanted, visit_image)?;
                opened = block::open_section(parts.records)?;
                &opened[..]
            }
        };
        Items::new(records).visit_upto(wanted, |lsn, change| changes.push(lsn, change))
    }
}
