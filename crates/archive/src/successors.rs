//! What standby regions tell their source: that they follow, and their claims (R27). Both lie among the terms, which each round lists anyway.

use std::time::Duration;

use ledgerline_host::Host;
use ledgerline_protocol::archiving::Successor;

use crate::objects::{BLANK, Objects};
use crate::{Archive, Error, Location, VolumeId, names, volumes};

/// A standby says each hour that it follows, and is believed for this long.
const FOLLOWED_FOR: Duration = Duration::from_secs(2 * 60 * 60);

#[derive(Default)]
pub(crate) struct Standbys {
    claims: Vec<Successor>,
    /// The time of the newest manifest when one last said that it follows.
    pub followed_at: Option<i64>,
}

impl Standbys {
    pub fn among<'a>(names: impl Iterator<Item = &'a String> + Clone) -> Self {
        let mut claims = Vec::new();
        Successor::merge(&mut claims, names.clone().filter_map(|it| names::parse_successor(it)));
        Self { claims, followed_at: names.filter_map(|name| names::parse_follower(name)).max() }
    }
}

/// Lists the claims on a timeline.
pub async fn successors(
    host: &Host,
    location: &Location,
    id: VolumeId,
) -> Result<Vec<Successor>, Error> {
    let listed = Objects::new(host, location.store.clone()).list(&id.terms()).await?;
    Ok(Standbys::among(listed.iter().map(|it| &it.name)).claims)
}

/// Leaves a claim in a timeline, and in every later one that its volume has begun.
pub async fn claim(
    host: &Host,
    location: &Location,
    id: VolumeId,
    successor: Successor,
) -> Result<(), Error> {
    let mut timelines = volumes(host, location).await?;
    timelines.retain(|it| it.cluster == id.cluster && *it >= id);
    if timelines.is_empty() {
        return Err(Error::Missing(id.marker()));
    }
    let objects = Objects::new(host, location.store.clone());
    for timeline in timelines {
        objects.put(&timeline.successor(successor), BLANK).await?;
    }
    Ok(())
}

impl Archive {
    /// Returns the claims that were seen when the term was last checked.
    pub fn seen_successors(&self) -> Vec<Successor> {
        self.0.standbys.lock().claims.clone()
    }

    /// Whether a standby had lately said that it follows, when the term was last checked.
    pub fn is_followed(&self, manifest_time: i64) -> bool {
        let is_recent = |time| manifest_time.saturating_sub(time) < FOLLOWED_FOR.as_micros() as i64;
        self.0.standbys.lock().followed_at.is_some_and(is_recent)
    }

    /// The last such word stays among the terms, however old it is.
    pub(crate) fn was_ever_followed(&self) -> bool {
        self.0.standbys.lock().followed_at.is_some()
    }

    /// Tells the volume that a standby follows it. Like a hold, that is dated by the newest manifest.
    pub async fn announce_follower(&self) -> Result<(), Error> {
        let Some(time) = self.manifests().await?.newest().map(|it| it.time) else { return Ok(()) };
        self.0.objects.put(&self.id().follower(time), BLANK).await
    }
}
