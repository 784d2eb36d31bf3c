//! The names of objects. Numbers are hexadecimal and of fixed width, so names sort as they do.
//!
//! ```text
//! identities/CLUSTER
//! volumes/VOLUME
//! VOLUME/terms/NUMBER
//! VOLUME/terms/NUMBER-NONCE
//! VOLUME/terms/NONCE-KEYS-METADATA
//! VOLUME/terms/successor-CLUSTER-SINCE-TAKEN
//! VOLUME/terms/follower-TIME
//! VOLUME/terms/handover-NUMBER
//! VOLUME/terms/skipped-CLUSTER-VALUES
//! VOLUME/terms/unsealed
//! VOLUME/manifests/LSN-EPOCH-ROUND
//! VOLUME/horizons/LSN-SECONDS
//! VOLUME/horizons/LSN
//! VOLUME/pauses/FROM-UNTIL
//! VOLUME/holds/LSN-TIME
//! VOLUME/holds/SNAPSHOT/LSN-FOR_EVER
//! VOLUME/holds/SNAPSHOT/LSN-confirmed
//! VOLUME/feed/FIRST-LAST-NONCE
//! VOLUME/packs/LSN-NONCE-NUMBER
//! VOLUME/layers/GROUP/UPTO-NOT_AFTER-KIND-NONCE-BYTES-SECONDS
//! VOLUME/layers/GROUP/damaged-NONCE
//! VOLUME/layers/GROUP/kept-NONCE
//! VOLUME/pieces/GROUP/UPTO-NOT_AFTER-KIND-NONCE-NUMBER
//! ```
//!
//! A layer's start is written with its bits inverted, so that a merged run sorts after all its
//! inputs. A listing that runs while they are replaced therefore sees either them or it, if the
//! store lists in order. Otherwise it may rarely show a gap that the next listing does not.

use std::fmt;
use std::str::FromStr;

use ledgerline_log::{Epoch, GroupId, Lsn, Malformed};
use ledgerline_protocol::archiving::{ManifestId, Part, Stretch, Successor};

use crate::feed::FeedId;
use crate::layer::{Kind, Layer, LayerId};
use crate::{NamedSnapshot, SiteId};

pub const MARKERS: &str = "volumes";
/// Stands in the place of a hold's time, in the name of a named snapshot.
const FOR_EVER: u64 = i64::MAX as u64;

/// Returns the name of a blank object, which says that a directory is this cluster's archive.
pub fn identity(cluster: u64) -> String {
    format!("identities/{cluster:016x}")
}

/// Names one volume's archive among those at a URL. A restored volume has a cluster id of its own,
/// and a volume that has gone on without some archived commits has a new timeline (R13).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct VolumeId {
    pub cluster: u64,
    pub timeline: u32,
}

impl fmt::Display for VolumeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}-{}", self.cluster, self.timeline)
    }
}

impl FromStr for VolumeId {
    type Err = Malformed;

    fn from_str(text: &str) -> Result<Self, Malformed> {
        let parse = || {
            let (cluster, timeline) = text.split_once('-')?;
            let cluster = u64::from_str_radix(cluster, 16).ok()?;
            Some(Self { cluster, timeline: timeline.parse().ok()? })
        };
        parse().ok_or(Malformed("volume id"))
    }
}

impl VolumeId {
    pub(crate) fn marker(self) -> String {
        format!("{MARKERS}/{self}")
    }

    pub(crate) fn terms(self) -> String {
        format!("{self}/terms")
    }

    pub(crate) fn term(self, number: u64) -> String {
        format!("{}/{number:016x}", self.terms())
    }

    /// Returns the name of a blank object by which a listing alone shows whose a term is.
    pub(crate) fn term_tag(self, number: u64, nonce: u64) -> String {
        format!("{}-{nonce:016x}", self.term(number))
    }

    /// Returns the name of a blank object, which says that the cluster has had this site in a term.
    pub(crate) fn term_site(self, nonce: u64, SiteId { keys, metadata }: SiteId) -> String {
        format!("{}/{nonce:016x}-{keys:016x}-{metadata:016x}", self.terms())
    }

    /// Returns the name of a standby region's claim (R27).
    pub(crate) fn successor(self, Successor { cluster, since, taken }: Successor) -> String {
        let taken = taken.unwrap_or_default();
        format!("{}/successor-{cluster:016x}-{:016x}-{:016x}", self.terms(), since.0, taken.0)
    }

    pub(crate) fn handover(self, number: u64) -> String {
        format!("{}/handover-{number:016x}", self.terms())
    }

    pub(crate) fn skip(self, cluster: u64, values: u64) -> String {
        format!("{}/skipped-{cluster:016x}-{values:016x}", self.terms())
    }

    /// Returns the name of the list of those claims that count although they are blank.
    pub(crate) fn unsealed_claims(self) -> String {
        format!("{}/unsealed", self.terms())
    }

    /// Returns the name of an object which says that a standby region followed at this time.
    pub(crate) fn follower(self, time: i64) -> String {
        format!("{}/follower-{time:016x}", self.terms())
    }

    pub(crate) fn manifests(self) -> String {
        format!("{self}/manifests")
    }

    pub(crate) fn manifest(self, id: ManifestId) -> String {
        format!("{}/{:016x}-{:08x}-{:016x}", self.manifests(), id.lsn.0, id.epoch.0, id.round)
    }

    pub(crate) fn horizons(self) -> String {
        format!("{self}/horizons")
    }

    /// Returns the name of a blank object, which says that nothing from `lsn` on had expired by then.
    pub(crate) fn horizon(self, (lsn, seconds): (Lsn, u64)) -> String {
        format!("{}/{:016x}-{seconds:010x}", self.horizons(), lsn.0)
    }

    /// Returns the name of a blank object, which says that a window after a gap began at `lsn`.
    pub(crate) fn window_start(self, lsn: Lsn) -> String {
        format!("{}/{:016x}", self.horizons(), lsn.0)
    }

    pub(crate) fn pauses(self) -> String {
        format!("{self}/pauses")
    }

    pub(crate) fn pause(self, (from, until): (i64, i64)) -> String {
        format!("{}/{from:016x}-{until:016x}", self.pauses())
    }

    pub(crate) fn holds(self) -> String {
        format!("{self}/holds")
    }

    pub(crate) fn hold(self, lsn: Lsn, time: i64) -> String {
        format!("{}/{:016x}-{time:016x}", self.holds(), lsn.0)
    }

    pub(crate) fn named_snapshot(self, NamedSnapshot { name, lsn }: &NamedSnapshot) -> String {
        format!("{}/{name}/{:016x}-{FOR_EVER:016x}", self.holds(), lsn.0)
    }

    /// Returns the name of a blank object, which says that the snapshot was made before its batch could expire.
    pub(crate) fn confirmation(self, NamedSnapshot { name, lsn }: &NamedSnapshot) -> String {
        format!("{}/{name}/{:016x}-confirmed", self.holds(), lsn.0)
    }

    pub(crate) fn feed(self) -> String {
        format!("{self}/feed")
    }

    pub(crate) fn feed_object(self, FeedId { first, last, lineage }: FeedId) -> String {
        format!("{}/{:016x}-{:016x}-{lineage:016x}", self.feed(), first.0, last.0)
    }

    pub(crate) fn packs(self) -> String {
        format!("{self}/packs")
    }

    pub(crate) fn pack(self, lsn: Lsn, nonce: u64, number: u32) -> String {
        format!("{}/{:016x}-{nonce:016x}-{number:08x}", self.packs(), lsn.0)
    }

    pub(crate) fn all_layers(self) -> String {
        format!("{self}/layers")
    }

    pub(crate) fn layers(self, group: GroupId) -> String {
        format!("{}/{:05x}", self.all_layers(), group.0)
    }

    /// Returns the name of a blank object, which says that the layer with this nonce could not be read.
    pub(crate) fn damage_note(self, group: GroupId, nonce: u64) -> String {
        format!("{}/damaged-{nonce:016x}", self.layers(group))
    }

    /// Returns the name of a blank object, which says that the layer with this nonce has expired, and is
    /// there only for named snapshots.
    pub(crate) fn kept_note(self, group: GroupId, nonce: u64) -> String {
        format!("{}/kept-{nonce:016x}", self.layers(group))
    }

    pub(crate) fn pieces(self, group: GroupId) -> String {
        format!("{self}/pieces/{:05x}", group.0)
    }

    /// Returns the name of a layer's head. It says all that planning needs, so that a listing is
    /// enough for that.
    pub(crate) fn head(self, id: LayerId, bytes: u64, made_seconds: u64) -> String {
        format!("{}/{}-{bytes:012x}-{made_seconds:010x}", self.layers(id.stretch.group), stem(id))
    }

    pub(crate) fn piece(self, id: LayerId, number: usize) -> String {
        format!("{}/{}-{number:08x}", self.pieces(id.stretch.group), stem(id))
    }

    /// Describes a part of the manifest at `lsn` as a layer.
    pub(crate) fn part(self, lsn: Lsn, part: &Part) -> Layer {
        Layer {
            id: LayerId { stretch: part.stretch, kind: Kind::Part, nonce: part.nonce },
            object: self.pack(lsn, part.nonce, part.pack).into(),
            head: part.offset..part.offset.saturating_add(part.length),
            bytes: part.length,
            made_seconds: 0,
        }
    }
}

fn stem(LayerId { stretch, kind, nonce }: LayerId) -> String {
    let kind = match kind {
        Kind::Run { level } => level,
        Kind::Part => PART,
        Kind::Base => BASE,
        Kind::Lost => LOST,
        Kind::Skipped => SKIPPED,
    };
    format!("{:016x}-{:016x}-{kind:02x}-{nonce:016x}", stretch.upto.0, !stretch.after.0)
}

/// Any other kind is the level of a run.
const PART: u8 = 0x00;
const BASE: u8 = 0xba;
const SKIPPED: u8 = 0xfe;
const LOST: u8 = 0xff;

/// Returns the numbers in the last part of a name, if there are just so many. Objects with other
/// names are not ours, and are left alone.
fn numbers<const COUNT: usize>(name: &str) -> Option<[u64; COUNT]> {
    let fields = name.rsplit('/').next()?.split('-');
    fields.map(|it| u64::from_str_radix(it, 16).ok()).collect::<Option<Vec<_>>>()?.try_into().ok()
}

fn layer_id(group: GroupId, [upto, not_after, kind, nonce]: [u64; 4]) -> Option<LayerId> {
    let kind = match u8::try_from(kind).ok()? {
        PART => Kind::Part,
        BASE => Kind::Base,
        LOST => Kind::Lost,
        SKIPPED => Kind::Skipped,
        level => Kind::Run { level },
    };
    let stretch = Stretch { group, after: Lsn(!not_after), upto: Lsn(upto) };
    (stretch.after < stretch.upto).then_some(LayerId { stretch, kind, nonce })
}

/// Returns a term's number, and its nonce if the name is that of its tag.
pub fn parse_term(name: &str) -> Option<(u64, Option<u64>)> {
    let tag = numbers(name).map(|[number, nonce]| (number, Some(nonce)));
    tag.or(numbers(name).map(|[number]| (number, None)))
}

pub fn parse_term_site(name: &str) -> Option<(u64, SiteId)> {
    numbers(name).map(|[nonce, keys, metadata]| (nonce, SiteId { keys, metadata }))
}

pub fn parse_successor(name: &str) -> Option<Successor> {
    let [cluster, since, taken] = numbers(name.rsplit_once("/successor-")?.1)?;
    Some(Successor { cluster, since: Lsn(since), taken: (taken > 0).then_some(Lsn(taken)) })
}

pub fn parse_handover(name: &str) -> Option<u64> {
    numbers(name.rsplit_once("/handover-")?.1).map(|[number]| number)
}

/// Returns the cluster, and the values that its sequences have skipped.
pub fn parse_skip(name: &str) -> Option<[u64; 2]> {
    numbers(name.rsplit_once("/skipped-")?.1)
}

pub fn is_unsealed_claims(name: &str) -> bool {
    name.ends_with("/terms/unsealed")
}

pub fn parse_follower(name: &str) -> Option<i64> {
    numbers(name.rsplit_once("/follower-")?.1).map(|[time]| time as i64)
}

pub fn parse_horizon(name: &str) -> Option<(Lsn, u64)> {
    numbers(name).map(|[lsn, seconds]| (Lsn(lsn), seconds))
}

pub fn parse_window_start(name: &str) -> Option<Lsn> {
    numbers(name).map(|[lsn]| Lsn(lsn))
}

pub fn parse_pause(name: &str) -> Option<(i64, i64)> {
    numbers(name).map(|[from, until]| (from as i64, until as i64))
}

pub fn parse_hold(name: &str) -> Option<(Lsn, i64)> {
    numbers(name).filter(|&[_, time]| time != FOR_EVER).map(|[lsn, time]| (Lsn(lsn), time as i64))
}

pub fn parse_named_snapshot(object: &str) -> Option<NamedSnapshot> {
    let [lsn, _] = numbers(object).filter(|&[_, time]| time == FOR_EVER)?;
    Some(NamedSnapshot { name: object.rsplit('/').nth(1)?.to_owned(), lsn: Lsn(lsn) })
}

pub fn parse_confirmation(object: &str) -> Option<NamedSnapshot> {
    let [lsn] = numbers(object.strip_suffix("-confirmed")?)?;
    Some(NamedSnapshot { name: object.rsplit('/').nth(1)?.to_owned(), lsn: Lsn(lsn) })
}

pub fn parse_feed_object(name: &str) -> Option<FeedId> {
    numbers(name).map(|[first, last, lineage]| FeedId {
        first: Lsn(first),
        last: Lsn(last),
        lineage,
    })
}

pub fn parse_manifest(name: &str) -> Option<ManifestId> {
    let [lsn, epoch, round] = numbers(name)?;
    Some(ManifestId { lsn: Lsn(lsn), epoch: Epoch(epoch.try_into().ok()?), round })
}

/// Returns the LSN of the manifest that a pack was written for.
pub fn parse_pack(name: &str) -> Option<Lsn> {
    numbers(name).map(|[lsn, _, _]| Lsn(lsn))
}

fn parse_group(name: &str) -> Option<GroupId> {
    u32::from_str_radix(name.rsplit('/').nth(1)?, 16).ok().map(GroupId)
}

pub fn parse_damage_note(name: &str) -> Option<(GroupId, u64)> {
    parse_note(name, "/damaged-")
}

pub fn parse_kept_note(name: &str) -> Option<(GroupId, u64)> {
    parse_note(name, "/kept-")
}

fn parse_note(name: &str, kind: &str) -> Option<(GroupId, u64)> {
    Some((parse_group(name)?, u64::from_str_radix(name.rsplit_once(kind)?.1, 16).ok()?))
}

pub fn parse_head(name: &str, object_bytes: u64) -> Option<Layer> {
    let group = parse_group(name)?;
    let [id @ .., bytes, made_seconds] = numbers::<6>(name)?;
    let id = layer_id(group, id)?;
    Some(Layer { id, object: name.into(), head: 0..object_bytes, bytes, made_seconds })
}

pub fn parse_piece(group: GroupId, name: &str) -> Option<LayerId> {
    let [id @ .., _] = numbers::<5>(name)?;
    layer_id(group, id)
}
