//! A cluster's handovers, through all its timelines (R27).
//!
//! A source that returns from older disks, or to an emptied bucket, begins a new timeline. Its successor followed the one
//! before, and the two must still read the same records. So all are read in order, and a new one goes in the last.

use std::collections::BTreeMap;

use ledgerline_archive::{Archive, Error, Handover, Handovers, Location, volumes};
use ledgerline_host::Host;

pub(crate) struct Chain {
    host: Host,
    location: Location,
    pub cluster: u64,
    opened: BTreeMap<u32, Archive>,
}

/// What one reading of the chain found.
pub(crate) struct Seen {
    /// Oldest first.
    pub decided: Vec<Handover>,
    /// As [`Handovers::skips`], for all timelines.
    pub skips: Vec<(u64, u64)>,
    pub last_timeline: (Archive, Handovers),
}

impl Chain {
    /// Makes no request.
    pub fn new(host: &Host, location: Location, cluster: u64) -> Self {
        Self { host: host.clone(), location, cluster, opened: BTreeMap::new() }
    }

    pub async fn read(&mut self) -> Result<Seen, String> {
        let mut ids =
            volumes(&self.host, &self.location).await.map_err(|error| error.to_string())?;
        ids.retain(|id| id.cluster == self.cluster);
        let (mut decided, mut skips, mut last_timeline) = (Vec::new(), Vec::new(), None);
        for &id in &ids {
            let read = async {
                let archive = match self.opened.remove(&id.timeline) {
                    Some(archive) => archive,
                    None => Archive::open(&self.host, &self.location, id).await?,
                };
                Ok((archive.handovers().await?, archive))
            };
            match read.await {
                Ok((handovers, archive)) => {
                    decided.extend(&handovers.decided);
                    skips.extend(&handovers.skips);
                    self.opened.insert(id.timeline, archive.clone());
                    last_timeline = Some((archive, handovers));
                }
                // Nobody repairs a timeline that the volume has left.
                Err(Error::Damaged(..) | Error::Missing(_)) if ids.last() != Some(&id) => {}
                Err(error) => return Err(error.to_string()),
            }
        }
        let absent =
            || format!("{} has no archive of cluster {:016x}", self.location.url, self.cluster);
        Ok(Seen { decided, skips, last_timeline: last_timeline.ok_or_else(absent)? })
    }
}

impl Seen {
    /// Offers the next handover, and says whether it is now the last. If not, a rival came first.
    pub async fn decide(&self, handover: Handover) -> Result<bool, String> {
        let (archive, handovers) = &self.last_timeline;
        archive.decide(handovers, handover).await.map_err(|error| error.to_string())
    }
}
