//! The claims of standby regions (R27). They lie among the terms, which each round lists anyway.

use ledgerline_host::Host;
use ledgerline_protocol::archiving::Successor;

use crate::objects::{BLANK, Objects};
use crate::{Archive, Error, Location, VolumeId, names, volumes};

pub(crate) fn among<'a>(names: impl Iterator<Item = &'a String>) -> Vec<Successor> {
    let mut found = Vec::new();
    Successor::merge(&mut found, names.filter_map(|name| names::parse_successor(name)));
    found
}

/// Lists the claims on a timeline.
pub async fn successors(
    host: &Host,
    location: &Location,
    id: VolumeId,
) -> Result<Vec<Successor>, Error> {
    let listed = Objects::new(host, location.store.clone()).list(&id.terms()).await?;
    Ok(among(listed.iter().map(|it| &it.name)))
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
        self.0.successors.lock().clone()
    }
}
