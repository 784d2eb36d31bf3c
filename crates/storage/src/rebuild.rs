//! How a page is rebuilt from a segment's layers.
//!
//! The indexes say which blocks matter, from the newest layer down to the first that has a base for
//! the page: an image, or a record that formats it. Those blocks are then fetched side by side.

use std::sync::Arc;

use futures::future::try_join_all;
use ledgerline_log::page::starts_afresh;
use ledgerline_log::{Lsn, Malformed, PageId};

use crate::changes::{Changes, Version};
use crate::layer::block::{self, Items};
use crate::layer::{Access, BadBlock, Key, Layer, Run};

/// A block is bad, or a record does not fit its page.
#[derive(Clone, Copy, Debug)]
pub struct Unreadable;

impl From<BadBlock> for Unreadable {
    fn from(_: BadBlock) -> Self {
        Self
    }
}

pub struct Rebuilt<'a> {
    pub version: Version,
    /// Bytes of the records that were applied.
    pub applied: usize,
    /// The blocks that were used, oldest first.
    pub sources: Vec<Source<'a>>,
}

pub struct Source<'a> {
    pub layer: &'a Layer,
    pub was_cached: bool,
    run: Run,
    contents: Contents,
}

enum Contents {
    Unread,
    /// Enough for a run that has no base.
    Records(Arc<[u8]>),
    Block(Vec<u8>),
}

/// The page with all that `layers` hold up to `upto`, which must not be before their fold point.
/// `known` is a version no later than `upto`, if one is at hand.
pub async fn rebuild<'a>(
    access: Access<'_>,
    layers: &'a [Arc<Layer>],
    wanted: Key,
    known: Option<Version>,
) -> Result<Rebuilt<'a>, Unreadable> {
    let after = known.as_ref().map_or(Lsn::ZERO, |known| known.lsn);
    let mut sources = locate(access, layers, wanted.page, (after, wanted.lsn)).await?;
    let mut unread: Vec<_> = sources.iter_mut().filter(|source| !source.was_cached).collect();
    match &mut unread[..] {
        [] => {}
        [only] => only.fetch(access).await?,
        _ => _ = try_join_all(unread.into_iter().map(|source| source.fetch(access))).await?,
    }
    let (version, applied) = assemble(&sources, wanted, known)?;
    Ok(Rebuilt { version, applied, sources })
}

/// The runs that bring the page from `after` to `upto`, oldest first.
async fn locate<'a>(
    access: Access<'_>,
    layers: &'a [Arc<Layer>],
    page: PageId,
    (after, upto): (Lsn, Lsn),
) -> Result<Vec<Source<'a>>, BadBlock> {
    let (mut sources, mut runs) = (Vec::new(), Vec::new());
    let overlaps = |layer: &&Arc<Layer>| layer.info.upto > after && layer.info.after < upto;
    'layers: for layer in layers.iter().rev().filter(overlaps) {
        layer.find_runs(access, page, &mut runs).await?;
        // Nothing in the run that comes next is later than this.
        let mut end = layer.info.upto;
        while let Some(run) = runs.pop() {
            if end > after && run.start <= upto {
                sources.push(Source::new(access, layer, run));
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

/// Starts from the newest base that is no later than `wanted`, and applies the records after it.
fn assemble(
    sources: &[Source<'_>],
    wanted: Key,
    known: Option<Version>,
) -> Result<(Version, usize), Unreadable> {
    let (mut newest_image, mut changes) = (None, Changes::default());
    for source in sources {
        let gathered = source.gather(wanted, &mut changes, |lsn, section| {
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
    let applied = version.advance(&changes, changes.len()).map_err(|_| Unreadable)?;
    Ok((version, applied))
}

impl<'a> Source<'a> {
    fn new(access: Access<'_>, layer: &'a Layer, run: Run) -> Self {
        let cached = if run.has_base { None } else { layer.cached_records(access, run) };
        let was_cached = cached.is_some();
        Self {
            layer,
            was_cached,
            run,
            contents: cached.map_or(Contents::Unread, Contents::Records),
        }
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
