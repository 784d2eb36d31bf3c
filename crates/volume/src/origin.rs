//! The `restore` command's side of the steps in [`ledgerline_protocol::origin`].
//!
//! Each function finds out from the metadata store what has been done, so it can be called again after
//! any error, and by a command that has been killed and run again.

use std::collections::BTreeMap;

use futures::future::join_all;
use ledgerline_host::{Host, WIRE_VERSION};
use ledgerline_meta::{self as meta, Store};
use ledgerline_protocol::message::{Reply, Request, RequestBody};
use ledgerline_protocol::metadata::{CLUSTER_KEY, VOLUME_KEY, VolumeState};
use ledgerline_protocol::origin::{
    FETCHED_PREFIX, Fetched, Origin, RESTORE_KEY, RestorePlan, Standing,
};
use ledgerline_protocol::trust::rollback::OldMetadata;
use ledgerline_protocol::{View, codec};

use crate::claim::{Registrations, read_registrations};
use crate::volume_key;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Meta(#[from] meta::Error),
    #[error(
        "the metadata store has been used; a restore needs an empty one, or a new etcd_prefix, and \
         must begin before any storage node starts"
    )]
    NotEmpty,
    #[error(
        "this cluster already has a volume, and its data folders may hold the only copy of its \
         commits; restore into a new cluster, with folders and an etcd_prefix of its own"
    )]
    HasVolume,
    #[error("the metadata store holds another volume, or another restore")]
    Another,
    #[error("storage needs three zones of two nodes or more")]
    TooFewNodes,
    #[error("{0} cannot restore its segments: {1}")]
    Failed(String, String),
    #[error("this cluster's volume has already opened, and {0}; see OldMetadata in the runbook")]
    OldMetadata(OldMetadata),
}

impl From<meta::Unavailable> for Error {
    fn from(error: meta::Unavailable) -> Self {
        Self::Meta(error.into())
    }
}

pub type Reports = BTreeMap<String, Option<Fetched>>;

/// How far a restore has come.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Stage {
    /// These storage nodes have yet to start.
    Registering(Vec<String>),
    /// Each storage node, with its report if it has made one.
    Fetching(Reports),
    /// The volume exists, and a database node can open it.
    Recorded,
}

pub async fn under_way(store: &dyn Store) -> Result<Option<Origin>, Error> {
    Ok(meta::read::<RestorePlan>(store, RESTORE_KEY).await?.map(|plan| plan.value.origin))
}

pub async fn has_volume(store: &dyn Store) -> Result<bool, Error> {
    Ok(store.get(VOLUME_KEY).await?.is_some())
}

/// Records the plan, or takes up that of an earlier run to the same batch.
pub async fn begin(store: &dyn Store, origin: &Origin) -> Result<(), Error> {
    if under_way(store).await?.is_none() && store.get(CLUSTER_KEY).await?.is_some() {
        // Only without a sign of a volume may the operator be told to empty the folders.
        if has_volume(store).await? {
            return Err(Error::HasVolume);
        }
        refuse_old_copy(&read_registrations(store).await?)?;
        return Err(Error::NotEmpty);
    }
    // The key's path may be a correction of the earlier run's.
    let plan = |earlier: Option<RestorePlan>| match earlier {
        None => Some(RestorePlan { origin: origin.clone(), state: None }),
        Some(plan) if plan.origin.is_same_batch(origin) => {
            Some(RestorePlan { origin: origin.clone(), ..plan })
        }
        Some(_) => None,
    };
    meta::update(store, RESTORE_KEY, plan).await?.ok_or(Error::Another)?;
    // The failures of an earlier run may have been mended. If not, they will be reported again.
    delete_reports(store, |fetched| matches!(fetched.standing, Standing::Failed(_))).await
}

fn refuse_old_copy(registrations: &Registrations) -> Result<(), Error> {
    let old = registrations.values().find_map(|entry| entry.old_metadata);
    old.map_or(Ok(()), |old| Err(Error::OldMetadata(old)))
}

/// Lays the volume out once all of `nodes` have registered, and records it once they have fetched it.
/// If `impatient`, four whole copies of every group are enough. `nonce` is a random number.
pub async fn advance(
    (host, store): (&Host, &dyn Store),
    (origin, nodes): (&Origin, &[String]),
    impatient: bool,
    nonce: u64,
) -> Result<Stage, Error> {
    while !is_recorded(store, origin).await? {
        let registrations = read_registrations(store).await?;
        refuse_old_copy(&registrations)?;
        let absent = nodes.iter().filter(|name| !registrations.contains_key(*name));
        let absent: Vec<_> = absent.cloned().collect();
        if !absent.is_empty() {
            return Ok(Stage::Registering(absent));
        }
        let plan = meta::read::<RestorePlan>(store, RESTORE_KEY).await?;
        let plan = plan.filter(|it| it.value.origin.is_same_batch(origin)).ok_or(Error::Another)?;
        if let Some(next) = plan.value.laid_out(&registrations, nonce) {
            _ = meta::write_if(store, RESTORE_KEY, Some(plan.version), &next).await?;
            continue;
        }
        let mut state = plan.value.state.ok_or(Error::TooFewNodes)?;
        let suffice = |reports: &Reports| {
            reports.values().all(|it| it.as_ref().is_some_and(Fetched::is_finished))
                || impatient && Fetched::suffice(&state, reports.values().flatten())
        };
        let reports = read_reports(store, &state).await?;
        if !suffice(&reports) {
            return Ok(Stage::Fetching(reports));
        }
        let confirmed = confirm(host, &reports, &registrations).await;
        if !suffice(&confirmed) {
            return Ok(Stage::Fetching(confirmed));
        }
        state.durable = origin.durable_point(reports.values().flatten());
        state.marks = Fetched::marks(reports.values().flatten(), &registrations);
        state.cluster = meta::read::<u64>(store, CLUSTER_KEY).await?.map(|it| it.value);
        _ = volume_key::create(store, &state, WIRE_VERSION).await?;
    }
    Ok(Stage::Recorded)
}

/// Keeps the reports whose disks answer now. A node that has stopped may come back with an empty folder,
/// and would fetch nothing once the volume exists.
async fn confirm(host: &Host, reports: &Reports, registrations: &Registrations) -> Reports {
    let ask = async |name: &String, report: Option<Fetched>| {
        let (report, address) = (report?, &registrations.get(name)?.address);
        let question =
            Request { to: report.disk, view: View::default(), body: RequestBody::Describe };
        let answer = host.ask_address(address, codec::encode(&question)).await?;
        (codec::decode::<Reply>(&answer).ok()?.from == report.disk).then_some(report)
    };
    let answers = join_all(reports.iter().map(|(name, report)| ask(name, report.clone()))).await;
    reports.keys().cloned().zip(answers).collect()
}

/// Says whether the store has the volume that begins at the origin. It fails if that is another.
pub async fn is_recorded(store: &dyn Store, origin: &Origin) -> Result<bool, Error> {
    match meta::read::<VolumeState>(store, VOLUME_KEY).await? {
        Some(state) if !origin.is_start_of(&state.value) => Err(Error::Another),
        state => Ok(state.is_some()),
    }
}

/// Removes all that the restore has put in the store, once the volume has opened.
pub async fn end(store: &dyn Store) -> Result<(), Error> {
    delete_reports(store, |_| true).await?;
    while let Some(plan) = store.get(RESTORE_KEY).await? {
        _ = store.delete_if(RESTORE_KEY, plan.version).await?;
    }
    Ok(())
}

/// Reads the reports of the disks that are in the layout, and fails if one of them has.
async fn read_reports(store: &dyn Store, state: &VolumeState) -> Result<Reports, Error> {
    let nodes = &state.layout.nodes;
    let mut reports: BTreeMap<_, _> = nodes.values().map(|it| (it.name.clone(), None)).collect();
    for (name, report) in meta::read_all::<Fetched>(store, FETCHED_PREFIX).await? {
        match report.value {
            Fetched { disk, .. } if !nodes.contains_key(&disk) => {}
            Fetched { standing: Standing::Failed(why), .. } => {
                return Err(Error::Failed(name, why));
            }
            fetched => _ = reports.insert(name, Some(fetched)),
        }
    }
    Ok(reports)
}

async fn delete_reports(
    store: &dyn Store,
    is_unwanted: impl Fn(&Fetched) -> bool,
) -> Result<(), Error> {
    for (name, report) in meta::read_all(store, FETCHED_PREFIX).await? {
        if is_unwanted(&report.value) {
            _ = store.delete_if(&format!("{FETCHED_PREFIX}{name}"), report.version).await?;
        }
    }
    Ok(())
}
