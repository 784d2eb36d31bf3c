//! Reads bases and runs again, and notes those that are damaged (R19).
//!
//! A note takes nothing away. Readers prefer a chain that does without the layer, and upkeep writes a
//! base if there is none. The layer stays until it expires, as most of its pages can still be read and
//! an operator may put it back. The next read then withdraws the note.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::Lsn;

use crate::layer::{Cursor, Kind, Layer};
use crate::objects::BLANK;
use crate::{Archive, Catalog, Error, Settings};

const STEP_BYTES: u64 = 24 << 20;
/// A layer rests between reads for as long as it has existed, within these bounds. So a store that
/// spoils what it is given is found out soon, and an old layer costs one read a day.
const SHORTEST_REST: Duration = Duration::from_secs(10);
const LONGEST_REST: Duration = Duration::from_secs(24 * 60 * 60);
/// It also rests for a second for each so many of its bytes.
const BYTES_PER_SECOND_OF_REST: u64 = 1 << 20;
/// Reads are so many times slower than long jobs, since they never end on a large volume.
const SLOWER_THAN_LONG_JOBS: f64 = 2.0;
/// A layer counts as damaged once the store has withheld it at so many turns in a row, and given other objects.
const WITHHELD_TURNS: u32 = 3;

/// The bases and runs that a restore could need, as of the last survey.
#[derive(Default)]
pub struct Scrubber {
    layers: BTreeMap<Arc<str>, Candidate>,
}

struct Candidate {
    layer: Layer,
    is_noted: bool,
    due: Instant,
    withheld_turns: u32,
}

impl Scrubber {
    pub fn handle_catalog(&mut self, catalog: &Catalog) {
        let known = std::mem::take(&mut self.layers);
        for group in &catalog.groups {
            let bases = group.chains.iter().filter_map(|chain| chain.base.as_ref());
            let all = bases.chain(&group.log).chain(&group.kept);
            for layer in all.filter(|layer| layer.id.kind != Kind::Part) {
                let known = known.get(&layer.object).map(|it| (it.due, it.withheld_turns));
                let (due, withheld_turns) = known.unwrap_or_default();
                let is_noted = group.is_damaged(layer);
                let candidate = Candidate { layer: layer.clone(), is_noted, due, withheld_turns };
                self.layers.insert(layer.object.clone(), candidate);
            }
        }
    }

    /// Reads one layer that is due, and says whether the archive is no longer as the survey found it.
    pub async fn step(
        &mut self,
        archive: &Archive,
        settings: &Settings,
        reads_runs: bool,
    ) -> Result<bool, Error> {
        let host = archive.host();
        // Bases get every other turn, as runs far outnumber them. Chance decides, so restarts starve none.
        let (now, draw) = (host.now(), host.random() as usize);
        let due = self.layers.values_mut().filter(|it| it.due <= now);
        let (bases, runs): (Vec<_>, Vec<_>) = due.partition(|it| it.layer.id.kind == Kind::Base);
        let is_for_bases =
            !reads_runs || runs.is_empty() || (!bases.is_empty() && draw.is_multiple_of(2));
        let mut due = if is_for_bases { bases } else { runs };
        if due.is_empty() {
            return Ok(false);
        }
        let Candidate { layer, is_noted, due, withheld_turns } =
            due.swap_remove(draw / 2 % due.len());

        let seconds = u64::try_from(host.runtime.wall_micros() / 1_000_000).unwrap_or(0);
        let rest =
            seconds.saturating_sub(layer.made_seconds).max(layer.bytes / BYTES_PER_SECOND_OF_REST);
        let rest = Duration::from_secs(rest).clamp(SHORTEST_REST, LONGEST_REST);
        // One that the store will not give at all must not keep the others from their turns.
        *due = now + SHORTEST_REST;
        let failure = archive.read_afresh(layer, settings).await.err();
        let earlier_turns = std::mem::take(withheld_turns);
        if let Some(error) = failure.clone().filter(|it| !it.is_of_an_object()) {
            // A bad sector, or an object in cold storage, gives the same errors as an outage.
            archive.0.objects.get(&archive.id().marker()).await?;
            *withheld_turns = earlier_turns.saturating_add(1);
            if *withheld_turns < WITHHELD_TURNS || *is_noted {
                return Err(error);
            }
        }
        let has_changed = archive.update_note(layer, *is_noted, failure).await?;
        if *withheld_turns == 0 {
            *due = host.now() + rest;
        }
        Ok(has_changed)
    }
}

impl Archive {
    /// Brings a layer's note up to date, and says whether anything is new.
    async fn update_note(
        &self,
        layer: &Layer,
        is_noted: bool,
        failure: Option<Error>,
    ) -> Result<bool, Error> {
        let (objects, group) = (&self.0.objects, layer.id.stretch.group);
        let note = self.id().damage_note(group, layer.id.nonce);
        match failure {
            None if is_noted => objects.delete_all(vec![note]).await?,
            Some(error) if !is_noted => {
                // Collection takes a head before its pieces, so a layer that has its head has not expired.
                let listed = objects.list(&self.id().layers(group)).await?;
                if listed.iter().any(|it| *it.name == *layer.object) {
                    self.put(&note, BLANK).await?;
                    tracing::error!("{error}; see ArchiveGap in the runbook");
                }
            }
            _ => return Ok(false),
        }
        Ok(true)
    }

    /// Checks every block of a layer as the store has it, and not as it was cached.
    async fn read_afresh(&self, layer: &Layer, settings: &Settings) -> Result<(), Error> {
        let (host, began) = (self.host(), self.host().now());
        let uncached = Self::new(host, &settings.location, (self.id(), self.geometry()), None);
        let rate = settings.tuning.long_job_bytes_per_second as f64 / SLOWER_THAN_LONG_JOBS;
        let mut cursor =
            Cursor::open(&uncached, layer.clone(), Lsn::ZERO..=Lsn::MAX, STEP_BYTES).await?;
        let mut paced_bytes = 0;
        while let Some(page) = cursor.page() {
            cursor.take(&uncached, page).await?;
            if std::mem::replace(&mut paced_bytes, cursor.fetched_bytes) < paced_bytes {
                host.runtime
                    .sleep_until(began + Duration::from_secs_f64(paced_bytes as f64 / rate))
                    .await;
            }
        }
        Ok(())
    }
}
