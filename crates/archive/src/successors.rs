//! What regions tell each other through a volume's archive (R27). It all lies among the terms, which each round lists anyway.
//!
//! A standby says that it follows, and may leave a *claim*, which asks the volume to stop. Who takes commits next is
//! decided by a [`Handover`]. Those are numbered, and the store gives a name only once, so of two rivals one decides:
//!
//! ```text
//! terms/successor-EAST-…   east asks the volume to stop
//! terms/handover-1         east has taken over, so north, which tried the same number, stays a standby
//! terms/handover-2         the volume takes commits again, so east stops if it still runs
//! ```
//!
//! All of these are sealed, so whoever lacks the archive's key stops nothing. Release 0.3.0 left them blank. Its claims
//! count until the volume, finding no such standby, lists those that it has in the object `unsealed`.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_host::{Host, Listed};
use ledgerline_log::Lsn;
use ledgerline_protocol::archiving::Successor;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::objects::{BLANK, Objects, side_by_side};
use crate::volume::{read_value, seal_value};
use crate::{Archive, Error, Key, Location, VolumeId, names, volumes};

/// A standby says each hour that it follows, and is believed for this long.
pub(crate) const FOLLOWED_FOR_MICROS: i64 = Duration::from_secs(2 * 60 * 60).as_micros() as i64;

/// Decides which region takes commits, until the next such record of the timeline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub enum Handover {
    /// This standby takes over.
    Taken(Successor),
    /// The volume itself takes commits, whatever stop it has logged up to this batch.
    Kept { after: Lsn },
}

impl Handover {
    pub fn successor(self) -> Option<Successor> {
        match self {
            Self::Taken(successor) => Some(successor),
            Self::Kept { .. } => None,
        }
    }
}

/// A timeline's handovers, as one listing showed them.
#[derive(Clone, Debug, Default)]
pub struct Handovers {
    /// Oldest first.
    pub decided: Vec<Handover>,
    /// The volume has listed its blank claims, so it runs a release that makes handovers.
    pub is_upgraded: bool,
    /// Each cluster that has noted a skip here, with the values that its sequences had then skipped in all.
    pub skips: Vec<(u64, u64)>,
    /// The first free number after the last of those.
    next: u64,
}

/// What a timeline's terms were last found to hold.
#[derive(Default)]
pub(crate) struct Standbys {
    pub listed: Vec<Listed>,
    /// The objects that have been read. A name is only ever given to one content.
    opened: BTreeMap<String, Word>,
}

#[derive(Clone)]
enum Word {
    Claim(Successor),
    Handover(Handover),
    Unsealed(Vec<Successor>),
    Skip(u64),
    /// It was made without the key, or has been damaged.
    Void,
}

pub(crate) fn is_blank(object: &Listed) -> bool {
    object.bytes == BLANK.len() as u64
}

impl Standbys {
    /// Returns the time of the newest manifest when a standby last said that it follows.
    pub fn followed_at(listed: &[Listed]) -> Option<i64> {
        listed.iter().filter_map(|object| names::parse_follower(&object.name)).max()
    }

    /// Reads the listed objects that are not among those `known`.
    async fn read(
        (objects, key): (&Objects, Option<&Key>),
        listed: Vec<Listed>,
        mut known: BTreeMap<String, Word>,
    ) -> Result<Self, Error> {
        let is_word = |name: &str| {
            names::parse_successor(name).is_some()
                || names::parse_handover(name).is_some()
                || names::parse_skip(name).is_some()
                || names::is_unsealed_claims(name)
        };
        let (mut opened, mut reads) = (BTreeMap::new(), Vec::new());
        for object in listed.iter().filter(|object| is_word(&object.name) && !is_blank(object)) {
            match known.remove_entry(&object.name) {
                Some((name, word)) => _ = opened.insert(name, word),
                None => reads.push(open(objects, key, object.name.clone())),
            }
        }
        opened.extend(side_by_side(reads).await?);
        Ok(Self { listed, opened })
    }

    fn blank_claims(&self) -> impl Iterator<Item = Successor> {
        let blank = self.listed.iter().filter(|object| is_blank(object));
        blank.filter_map(|object| names::parse_successor(&object.name))
    }

    /// Returns every claim that counts, and that of the last handover.
    fn claims(&self) -> Vec<Successor> {
        let (mut claims, mut unsealed) = (Vec::new(), None);
        for (name, word) in &self.opened {
            match word {
                Word::Claim(claim) => Successor::merge(&mut claims, [*claim]),
                Word::Unsealed(listed) => unsealed = Some(listed.clone()),
                Word::Void if names::is_unsealed_claims(name) => unsealed = Some(Vec::new()),
                Word::Handover(_) | Word::Skip(_) | Word::Void => {}
            }
        }
        Successor::merge(&mut claims, unsealed.unwrap_or_else(|| self.blank_claims().collect()));
        if let Some(&Handover::Taken(successor)) = self.handovers().decided.last() {
            Successor::merge(&mut claims, [successor]);
        }
        claims
    }

    fn handovers(&self) -> Handovers {
        let is_upgraded = self.opened.values().any(|word| matches!(word, Word::Unsealed(_)));
        let skips = self.opened.iter().filter_map(|(name, word)| match word {
            Word::Skip(values) => Some((names::parse_skip(name)?[0], *values)),
            _ => None,
        });
        let mut found =
            Handovers { decided: Vec::new(), is_upgraded, skips: skips.collect(), next: 1 };
        for object in &self.listed {
            let Some(number) = names::parse_handover(&object.name) else { continue };
            match self.opened.get(&object.name) {
                Some(&Word::Handover(handover)) => {
                    found.decided.push(handover);
                    found.next = number.saturating_add(1);
                }
                _ if number == found.next => found.next += 1,
                _ => {}
            }
        }
        found
    }
}

async fn open(objects: &Objects, key: Option<&Key>, name: String) -> Result<(String, Word), Error> {
    async fn read<T: DeserializeOwned>(
        (objects, key, name): (&Objects, Option<&Key>, &str),
        to_word: fn(T) -> Word,
    ) -> Result<Word, Error> {
        read_value(objects, key, name).await.map(to_word)
    }
    let place = (objects, key, name.as_str());
    let word = if names::parse_successor(&name).is_some() {
        read(place, Word::Claim).await
    } else if names::parse_handover(&name).is_some() {
        read(place, Word::Handover).await
    } else if names::parse_skip(&name).is_some() {
        read(place, Word::Skip).await
    } else {
        read(place, Word::Unsealed).await
    };
    match word {
        Err(error @ Error::Damaged(..)) => {
            tracing::warn!("{error}; it is ignored, since no region of this volume made it so");
            Ok((name, Word::Void))
        }
        word => Ok((name, word?)),
    }
}

/// Lists the claims on each of a cluster's timelines. Its metadata may have lost the record of which is its own.
pub async fn successors(
    host: &Host,
    location: &Location,
    (cluster, recorded): (u64, Option<u32>),
) -> Result<Vec<(u32, Vec<Successor>)>, Error> {
    let objects = Objects::new(host, location.store.clone());
    let claims_on = async |timeline: u32| {
        let listed = objects.list(&VolumeId { cluster, timeline }.terms()).await?;
        let found = Standbys::read((&objects, location.key.as_ref()), listed, BTreeMap::new());
        Ok::<_, Error>((timeline, found.await?.claims()))
    };
    let others = async {
        let mut ids = volumes(host, location).await?;
        ids.retain(|id| id.cluster == cluster && Some(id.timeline) != recorded);
        side_by_side(ids.into_iter().map(|id| claims_on(id.timeline)).collect()).await
    };
    let own = side_by_side(Vec::from_iter(recorded.map(&claims_on)));
    let (others, own) = futures::future::try_join(others, own).await?;
    Ok([others, own].concat())
}

/// Leaves a claim in a timeline, and in every later one that its volume has begun. Says whether none had it yet.
pub async fn claim(
    host: &Host,
    location: &Location,
    id: VolumeId,
    successor: Successor,
) -> Result<bool, Error> {
    let mut timelines = volumes(host, location).await?;
    timelines.retain(|it| it.cluster == id.cluster && *it >= id);
    if timelines.is_empty() {
        return Err(Error::Missing(id.marker()));
    }
    let (objects, mut is_new) = (Objects::new(host, location.store.clone()), true);
    for timeline in timelines {
        let name = timeline.successor(successor);
        if objects.list(&timeline.terms()).await?.iter().any(|object| object.name == name) {
            is_new = false;
        } else {
            objects.put(&name, seal_value(host, location.key.as_ref(), &name, &successor)).await?;
        }
    }
    Ok(is_new)
}

impl Archive {
    async fn read_standbys(&self, listed: Vec<Listed>) -> Result<Standbys, Error> {
        let known = self.0.standbys.lock().opened.clone();
        let found = Standbys::read((&self.0.objects, self.0.key.as_ref()), listed, known).await?;
        self.0.standbys.lock().opened.clone_from(&found.opened);
        Ok(found)
    }

    async fn put_sealed(&self, name: &str, value: &impl Serialize) -> Result<(), Error> {
        self.0.objects.put(name, seal_value(self.host(), self.0.key.as_ref(), name, value)).await
    }

    /// Returns the claims that were listed when the term was last checked.
    pub async fn seen_successors(&self, manifest_time: i64) -> Result<Vec<Successor>, Error> {
        let listed = self.0.standbys.lock().listed.clone();
        let blank = Vec::from_iter(listed.iter().filter(|object| is_blank(object)).cloned());
        let found = self.read_standbys(listed).await?;
        let name = self.id().unsealed_claims();
        if !found.listed.is_empty()
            && found.listed.iter().all(|object| object.name != name)
            && !is_recent(Standbys::followed_at(&blank), manifest_time)
        {
            let claims = Vec::from_iter(found.blank_claims());
            self.put(&name, seal_value(self.host(), self.0.key.as_ref(), &name, &claims)).await?;
        }
        Ok(found.claims())
    }

    /// Lists the claims on the timeline.
    pub async fn list_successors(&self) -> Result<Vec<Successor>, Error> {
        let listed = self.0.objects.list(&self.id().terms()).await?;
        Ok(self.read_standbys(listed).await?.claims())
    }

    /// Lists the timeline's handovers.
    pub async fn handovers(&self) -> Result<Handovers, Error> {
        let listed = self.0.objects.list(&self.id().terms()).await?;
        if listed.iter().all(|object| names::parse_term(&object.name).is_none()) {
            // A directory that has gone lists as empty, and that must not pass for "nobody has taken over".
            self.0.objects.get(&self.id().marker()).await?;
        }
        Ok(self.read_standbys(listed).await?.handovers())
    }

    /// Offers the handover that is to follow those `seen`, and says whether it is now the last. If not, a rival came first.
    pub async fn decide(&self, seen: &Handovers, handover: Handover) -> Result<bool, Error> {
        if self.0.is_folder {
            // Without its marker, the directory may be a bare mount point.
            self.0.objects.get(&self.id().marker()).await?;
        }
        self.put_sealed(&self.id().handover(seen.next), &handover).await?;
        Ok(self.handovers().await?.decided.last() == Some(&handover))
    }

    /// Notes how many values a cluster's sequences are about to have skipped in all, so that a rival can go beyond them.
    pub async fn note_skip(&self, cluster: u64, values: u64) -> Result<(), Error> {
        self.put_sealed(&self.id().skip(cluster, values), &values).await
    }

    /// Whether a standby had lately said that it follows, when the term was last checked.
    pub fn is_followed(&self, manifest_time: i64) -> bool {
        is_recent(Standbys::followed_at(&self.0.standbys.lock().listed), manifest_time)
    }

    /// The last such word stays among the terms, however old it is.
    pub(crate) fn was_ever_followed(&self) -> bool {
        Standbys::followed_at(&self.0.standbys.lock().listed).is_some()
    }

    /// Tells the volume that a standby follows it. Like a hold, that is dated by the newest manifest.
    pub async fn announce_follower(&self) -> Result<(), Error> {
        let Some(time) = self.manifests().await?.newest().map(|it| it.time) else { return Ok(()) };
        self.put_sealed(&self.id().follower(time), &time).await
    }
}

fn is_recent(followed_at: Option<i64>, manifest_time: i64) -> bool {
    followed_at.is_some_and(|time| manifest_time.saturating_sub(time) < FOLLOWED_FOR_MICROS)
}
