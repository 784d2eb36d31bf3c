//! What a volume is to the other regions, as its own log records it.
//!
//! The record is one page, so it is cut, copied and repaired with the batch that wrote it. It names its
//! cluster, and means nothing in a volume that was restored from that one.

use ledgerline_archive::{Position, VolumeId};
use ledgerline_log::page::{Cell, Change};
use ledgerline_log::{Lsn, Malformed, Page, PageId, Record};
use ledgerline_protocol::archiving::Successor;
use ledgerline_protocol::codec;
use ledgerline_protocol::origin::Origin;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{LINEAGE_PAGE, Lineage};

/// One of the engine's reserved pages.
pub const STANDING_PAGE: PageId = PageId(9);
const KEY: &[u8] = b"region";
const LINEAGE_KEY: &[u8] = b"lineage";
/// A source's URL and the path of its key may take this much together, so that the record fits its page.
pub const MOST_SOURCE_BYTES: usize = 2000;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Standing {
    pub cluster: u64,
    pub duty: Duty,
    /// The claims for which this volume has stopped once. They stay in its archive, and stop it no more.
    pub answered: Vec<Successor>,
    #[serde(skip)]
    pub lineage: Lineage,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Duty {
    /// It takes commits, as does a volume without a record.
    Writes(Option<Promotion>),
    /// All its other pages are the source's, as of the upstream's position.
    Follows(Upstream),
    /// It has left its source, or is to resume after a stop, and has yet to be made ready for commits.
    Promotes(Option<Promotion>),
    /// It has stopped writing, in favour of another region.
    Stopped(Stop),
}

/// An archive that is followed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Source {
    pub url: String,
    /// Where each database node finds the archive's key.
    pub key_file: Option<String>,
    pub volume: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Upstream {
    pub source: Source,
    /// Names its claim: this volume's own LSN at which it began to follow, plus one for each claim that has lapsed.
    pub since: Lsn,
    /// The source's last batch that this volume has.
    pub position: Position,
    /// It has every commit that was acknowledged by this time, in whichever region took it, in microseconds since 1970.
    pub as_of: Option<i64>,
    /// Set if the source, as of the position, has stopped writing in favour of this claim.
    pub stopped_for: Option<Successor>,
    /// The source, as of the position, is a standby itself, so a claim on it would stop no writer.
    pub source_follows: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Promotion {
    pub upstream: Upstream,
    /// This volume's last batch as of which all its other pages were still the source's.
    pub at: Lsn,
    /// The source had stopped for this cluster, so none of its commits is lost.
    pub is_lossless: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Stop {
    pub successor: Successor,
    /// The last batch that can have a commit.
    pub last: Lsn,
}

impl Duty {
    /// Returns the source that the volume follows, or that it has last left.
    pub fn upstream(&self) -> Option<&Upstream> {
        match self {
            Self::Follows(upstream) => Some(upstream),
            Self::Promotes(promotion) | Self::Writes(promotion) => {
                Some(&promotion.as_ref()?.upstream)
            }
            Self::Stopped(_) => None,
        }
    }
}

impl Source {
    pub fn cluster(&self) -> u64 {
        self.volume.parse::<VolumeId>().map_or(0, |id| id.cluster)
    }

    pub(crate) fn of(Origin { url, key_file, volume, .. }: &Origin) -> Self {
        Self { url: url.clone(), key_file: key_file.clone(), volume: volume.clone() }
    }
}

impl Upstream {
    /// Returns the claim that the standby makes on its source.
    pub fn claim(&self, cluster: u64) -> Successor {
        Successor { cluster, since: self.since, taken: None }
    }

    pub fn is_handed_to(&self, cluster: u64) -> bool {
        self.stopped_for.is_some_and(|it| it.covers(self.claim(cluster)))
    }

    /// Whether the source, as of the position, takes commits. Otherwise its clock says nothing of what the standby lacks.
    pub fn source_writes(&self) -> bool {
        !self.source_follows && self.stopped_for.is_none()
    }

    /// Takes note of the source's own record, as of the position.
    pub fn note_source(&mut self, cluster: u64, theirs: Option<&Standing>) {
        let theirs = theirs.filter(|it| it.cluster == self.source.cluster());
        (self.stopped_for, self.source_follows) = match theirs.map(|it| &it.duty) {
            Some(Duty::Stopped(stop)) => (Some(stop.successor), false),
            duty => (None, matches!(duty, Some(Duty::Follows(_)))),
        };
        if let Some(Duty::Follows(further)) = theirs.map(|it| &it.duty) {
            self.as_of = further.as_of.or(self.as_of);
        }
        // A claim stops the source only once. The next is named from the log alone, so that every leader
        // of this volume gives it the same name.
        let claim = self.claim(cluster);
        let lapsed = theirs.and_then(|it| it.answered.iter().find(|it| it.covers(claim)));
        if let Some(lapsed) = lapsed.filter(|_| !self.is_handed_to(cluster)) {
            self.since = lapsed.since.next();
        }
    }
}

impl Standing {
    /// Returns what holds for a volume without a record.
    pub fn ordinary(cluster: u64) -> Self {
        Self {
            cluster,
            duty: Duty::Writes(None),
            answered: Vec::new(),
            lineage: Lineage::default(),
        }
    }

    /// Returns the changes that set the pages to this record, whatever they held.
    pub fn to_changes(&self) -> Vec<(PageId, Vec<u8>)> {
        let mut changes = vec![(STANDING_PAGE, change_to(KEY, self))];
        if self.lineage != Lineage::default() {
            changes.push((LINEAGE_PAGE, change_to(LINEAGE_KEY, &(self.cluster, &self.lineage))));
        }
        changes
    }

    /// Reads the record that a batch writes. `None` means that it writes none.
    pub fn of_records(records: &[Record<'_>]) -> Option<Result<Option<Self>, Malformed>> {
        let page = |id| {
            let (record, mut page) = (records.iter().rfind(|it| it.page == id)?, Page::zeroed());
            Some(page.apply(Lsn::ZERO, record.change).map(|_| page))
        };
        let standing = page(STANDING_PAGE)?.and_then(|page| Self::of_page(&page));
        Some(match (standing, page(LINEAGE_PAGE)) {
            (Ok(Some(standing)), Some(page)) => {
                page.and_then(|page| standing.with_lineage(&page)).map(Some)
            }
            (standing, _) => standing,
        })
    }

    /// Reads the record without its lineage. An error means that a later release wrote it.
    pub fn of_page(page: &Page) -> Result<Option<Self>, Malformed> {
        value_of(KEY, page)
    }

    /// Adds the lineage on this page, unless that is of a cluster from which this one was restored.
    pub fn with_lineage(mut self, page: &Page) -> Result<Self, Malformed> {
        // A standby's leader of release 0.3.0 copies its source's page as it is.
        let source = self.duty.upstream().map(|upstream| upstream.source.cluster());
        if let Some((cluster, lineage)) = value_of::<(u64, Lineage)>(LINEAGE_KEY, page)?
            && (cluster == self.cluster || Some(cluster) == source)
        {
            self.lineage = lineage;
            self.prune_lineage();
        }
        Ok(self)
    }
}

fn change_to(key: &[u8], record: &impl Serialize) -> Vec<u8> {
    let (mut value, mut change) = (Vec::new(), Vec::new());
    codec::write_tagged(&mut value, record);
    Change(&mut change).format(0, 0);
    Change(&mut change).insert(0, [Cell::new(key, &value)].into_iter());
    change
}

fn value_of<T: DeserializeOwned>(key: &[u8], page: &Page) -> Result<Option<T>, Malformed> {
    if page.check().is_err() || page.len() != 1 || page.cell(0).key != key {
        return Ok(None);
    }
    codec::read_tagged(page.cell(0).value).map(Some).map_err(|_| Malformed("region's record"))
}
