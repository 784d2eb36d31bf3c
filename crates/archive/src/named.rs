//! Named snapshots: batches that stay readable until they are dropped, without the log since (R29).
//!
//! A snapshot's record lies among the holds, so the collector learns of it from a listing that it makes anyway.
//! Its name there is that of a hold which never lapses.

use std::collections::BTreeSet;

use ledgerline_log::{GroupId, Lsn};
use serde::{Deserialize, Serialize};

use crate::chain::Kept;
use crate::layer::{Kind, LayerId};
use crate::objects::{BLANK, side_by_side};
use crate::term::has_a_term;
use crate::volume::{read_value, seal_value};
use crate::{Archive, Batch, Catalog, Error, GroupLayers, Snapshot, Target, names};

/// Bounds what each collection lists and compares.
const MOST_SNAPSHOTS: usize = 1000;
const MOST_NAME_BYTES: usize = 63;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct NamedSnapshot {
    pub name: String,
    pub lsn: Lsn,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SnapshotRecord {
    /// When the batch was logged, in microseconds since 1970.
    pub time: Option<i64>,
    /// Tells an operator what the snapshot is for.
    pub note: String,
    /// Each group has no slice between this LSN and the batch. The manifest that showed it will expire.
    pub groups: Vec<Lsn>,
}

/// Accepts only what can be part of an object's name in every store.
pub fn check_snapshot_name(name: &str) -> Result<(), String> {
    let is_sound = name.len() <= MOST_NAME_BYTES
        && name.starts_with(|first: char| first.is_ascii_alphanumeric())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
    is_sound.then_some(()).ok_or_else(|| {
        format!(
            "a snapshot's name begins with a letter or digit, may have `-`, `_` and `.` too, and has \
             at most {MOST_NAME_BYTES} bytes"
        )
    })
}

impl Archive {
    /// Lists the snapshots, by name. One that has lost its record is among them, so it keeps its layers and
    /// is reported.
    pub async fn named_snapshots(&self) -> Result<Vec<NamedSnapshot>, Error> {
        let (recorded, confirmed) = self.snapshots_and_confirmed().await?;
        Ok(BTreeSet::from_iter(recorded.into_iter().chain(confirmed)).into_iter().collect())
    }

    /// Returns the snapshots that have records, and those whose makers have found that they came in time.
    async fn snapshots_and_confirmed(
        &self,
    ) -> Result<(Vec<NamedSnapshot>, Vec<NamedSnapshot>), Error> {
        let listed = self.0.objects.list(&self.id().holds()).await?;
        let names = || listed.iter().map(|it| it.name.as_str());
        let recorded = names().filter_map(names::parse_named_snapshot).collect();
        Ok((recorded, names().filter_map(names::parse_confirmation).collect()))
    }

    /// Fails if the volume's nodes would delete what a hold or a snapshot is to keep. The releases that
    /// know of neither are those that begin no terms.
    pub async fn check_holds_are_kept(&self) -> Result<(), Error> {
        if has_a_term(&self.0.objects, self.id()).await? {
            return Ok(());
        }
        Err(Error::NotRestorable(format!(
            "volume {} is archived by a release before 0.3.0, which lets every moment expire; upgrade \
             its cluster for snapshots and clones",
            self.id()
        )))
    }

    pub async fn snapshot_record(&self, named: &NamedSnapshot) -> Result<SnapshotRecord, Error> {
        read_value(&self.0.objects, self.0.key.as_ref(), &self.id().named_snapshot(named)).await
    }

    /// Deletes a snapshot's record. The next collection deletes what only it needed.
    pub async fn drop_snapshot(&self, named: &NamedSnapshot) -> Result<(), Error> {
        self.0.objects.delete_all(vec![self.id().confirmation(named)]).await?;
        self.0.objects.delete_all(vec![self.id().named_snapshot(named)]).await
    }

    /// Returns the volume as of a batch that a named snapshot or a hold keeps, or that is in a window.
    pub async fn snapshot_at(&self, lsn: Lsn) -> Result<Snapshot, Error> {
        // A batch in a window can be read without the holds.
        let listed = self.named_snapshots().await;
        let mut trouble = listed.as_ref().err().cloned();
        for named in listed.unwrap_or_default().iter().filter(|it| it.lsn == lsn) {
            match self.snapshot_record(named).await {
                Ok(record) => {
                    return self
                        .snapshot_of(lsn, &record, &format!("snapshot {}", named.name))
                        .await;
                }
                // Another name, or a window, may have the batch too.
                Err(error) => trouble = Some(error),
            }
        }
        let error = match self.catalog().await?.snapshot(Target::Lsn(lsn)).await {
            Ok(snapshot) => return Ok(snapshot),
            Err(error) => trouble.unwrap_or(error),
        };
        match self.held_record(lsn).await {
            Some(record) => self.snapshot_of(lsn, &record, &format!("LSN {lsn}")).await,
            None => Err(error),
        }
    }

    async fn snapshot_of(
        &self,
        lsn: Lsn,
        record: &SnapshotRecord,
        what: &str,
    ) -> Result<Snapshot, Error> {
        let groups = Vec::from_iter((0..record.groups.len() as u32).map(GroupId));
        let listed = self.list_layers(&groups, &self.manifests().await?, Kept::Included).await?;
        let links = |(layers, &end): (&GroupLayers, &Lsn)| {
            let chain = layers.chain_at(end).ok_or_else(|| {
                Error::Missing(format!("with group {} of {what}", layers.group.0))
            })?;
            Ok(layers.links(chain, end))
        };
        let groups: Result<Vec<_>, Error> = listed.iter().zip(&record.groups).map(links).collect();
        Ok(Snapshot::of_links(self, Batch { lsn, time: record.time }, groups?))
    }

    /// Fails unless a snapshot may be made under this name, or has been.
    async fn check_keepable(&self, new: &NamedSnapshot, is_put: bool) -> Result<(), Error> {
        let refuse = |why: String| Err(Error::NotRestorable(why));
        let (mut others, confirmed) = self.snapshots_and_confirmed().await?;
        if confirmed.contains(new) {
            return Ok(());
        }
        others.retain(|it| !(is_put && it == new));
        if others.iter().chain(&confirmed).any(|it| it.name == new.name && it.lsn != new.lsn) {
            return refuse(format!("volume {} has a snapshot named {}", self.id(), new.name));
        }
        if others.len() >= MOST_SNAPSHOTS {
            return refuse(format!("a volume may have {MOST_SNAPSHOTS} snapshots; drop some"));
        }
        // A record that is not confirmed may have come too late for the collector, and keeps nothing then.
        let is_kept = confirmed.iter().any(|it| it.lsn == new.lsn);
        if !is_kept && self.recorded_extent().await?.horizon() > Some(new.lsn) {
            return refuse(format!("{} has passed the retention, and is being deleted", new.lsn));
        }
        Ok(())
    }
}

impl Catalog {
    /// Returns the snapshots that listings, and the scrubber's notes, show cannot be read whole.
    pub(crate) async fn broken_snapshots(&self) -> Result<Vec<NamedSnapshot>, Error> {
        let (archive, spans) = (&self.archive, self.sound_spans());
        let (recorded, confirmed) = archive.snapshots_and_confirmed().await?;
        let (mut old, mut broken): (Vec<_>, Vec<_>) =
            confirmed.into_iter().partition(|named| recorded.contains(named));
        // One that is later than the catalog has been made since.
        let end = self.newest().map_or(Lsn::ZERO, |newest| newest.lsn);
        old.retain(|named| named.lsn <= end && !spans.iter().any(|it| it.contains(&named.lsn)));
        if !old.is_empty() {
            let groups = Vec::from_iter(self.groups.iter().map(|layers| layers.group));
            let layers = archive.list_layers(&groups, &self.manifests, Kept::Included).await?;
            let is_whole = |record: SnapshotRecord| {
                layers.iter().zip(record.groups).all(|(it, end)| it.sound_chain_at(end).is_some())
            };
            let check = |named: NamedSnapshot| async move {
                match archive.snapshot_record(&named).await {
                    Err(error) if !error.is_of_an_object() => Err(error),
                    record => Ok((!record.is_ok_and(is_whole)).then_some(named)),
                }
            };
            broken.extend(
                side_by_side(old.into_iter().map(check).collect()).await?.into_iter().flatten(),
            );
        }
        if !broken.is_empty() {
            // Some may have been dropped meanwhile.
            let (_, confirmed) = archive.snapshots_and_confirmed().await?;
            broken.retain(|named| confirmed.contains(named));
        }
        Ok(broken)
    }
}

impl Snapshot {
    pub(crate) fn record(&self, note: &str) -> SnapshotRecord {
        SnapshotRecord { time: self.batch().time, note: note.to_owned(), groups: self.group_ends() }
    }

    /// Keeps the batch under a name until that is dropped. It may be called again with the same name.
    ///
    /// A collector records its horizon and then lists the snapshots, and this puts the snapshot and then
    /// lists the horizons. So the collector spares the batch, or this fails, however they are timed.
    pub async fn keep_as(&self, name: &str, note: &str) -> Result<(), Error> {
        check_snapshot_name(name).map_err(Error::NotRestorable)?;
        let (archive, lsn) = (self.archive(), self.batch().lsn);
        archive.check_holds_are_kept().await?;
        let named = NamedSnapshot { name: name.to_owned(), lsn };
        let (all, confirmed) = archive.snapshots_and_confirmed().await?;
        if confirmed.contains(&named) && all.contains(&named) {
            return archive.snapshot_at(lsn).await.map(drop);
        }
        // An earlier call may have been killed before it could check its record.
        if !all.contains(&named) {
            archive.check_keepable(&named, false).await?;
            let record = self.record(note);
            let object = archive.id().named_snapshot(&named);
            let sealed = seal_value(archive.host(), archive.0.key.as_ref(), &object, &record);
            archive.0.objects.put(&object, sealed).await?;
        }
        let outcome = archive.check_keepable(&named, true).await;
        // Another call for the same snapshot may have succeeded, so a failed listing is no reason to drop it.
        if matches!(outcome, Err(Error::NotRestorable(_))) {
            archive.drop_snapshot(&named).await?;
        }
        outcome?;
        archive.0.objects.put(&archive.id().confirmation(&named), BLANK).await
    }
}

/// What the snapshots need of one group: for each, the LSNs from its base to its batch.
pub(crate) struct Needs(Vec<(Lsn, Lsn)>);

impl Needs {
    /// Any chain that gives a batch passes through every later base, so the last sound one will do.
    pub fn of(group: &GroupLayers, batches: &[Lsn]) -> Self {
        let layers = group.listed.iter().chain(&group.kept);
        let bases = layers.filter(|it| it.id.kind == Kind::Base && !group.is_damaged(it));
        let starts = bases.map(|base| base.id.stretch.upto);
        let start = |batch| starts.clone().filter(|&it| it <= batch).max().unwrap_or_default();
        Self(batches.iter().map(|&batch| (start(batch), batch)).collect())
    }

    pub fn include(&self, LayerId { stretch, kind, .. }: LayerId) -> bool {
        self.0.iter().any(|&(start, batch)| match kind {
            Kind::Base => (start..=batch).contains(&stretch.upto),
            _ => stretch.upto > start && stretch.after < batch,
        })
    }
}
