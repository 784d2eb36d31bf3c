//! Operators' commands. Each changes only the metadata store; the epoch's leader does the rest.

use std::collections::BTreeMap;

use ledgerline_host::WIRE_VERSION;
use ledgerline_meta::{self as meta, Put, Store};
use ledgerline_protocol::NodeId;
use ledgerline_protocol::archiving::veto::ArchiveEnd;
use ledgerline_protocol::metadata::{
    CLUSTER_KEY, Registration, STORAGE_PREFIX, VOLUME_KEY, VolumeState,
};
use ledgerline_protocol::recovery::cut::Tear;
use ledgerline_protocol::recovery::rebuild;
use ledgerline_protocol::recovery::rebuild::Rebuilt;
pub use ledgerline_protocol::recovery::rebuild::{Grounds, LostNode, Witness, check_fleet};
use ledgerline_protocol::trust::rollback::LostCommits;

use crate::volume_key;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Meta(#[from] meta::Error),
    #[error("no storage node is called {0}")]
    NoSuchNode(String),
    #[error("{0} still holds segments; drain it first")]
    StillHoldsSegments(String),
    #[error(
        "{0} is still needed, as too few of the old copies have confirmed the move of its segments; \
         see `ledgerline status`, and then try again"
    )]
    AwaitedAsWitness(String),
    #[error("{0} reports lost commits; see `ledgerline status`, and acknowledge that first")]
    UnacknowledgedLoss(String),
    #[error("{0} reports no lost commits")]
    NoLoss(String),
    #[error("no node waits for the name {0}; start it on its new machine first")]
    NoApplicant(String),
    #[error("the metadata cannot be rebuilt safely")]
    Unsafe(#[from] rebuild::Unsafe),
    #[error("the metadata store has been emptied; see `ledgerline status`, and then try again")]
    Emptied,
    #[error("the metadata store already holds a volume")]
    NotEmpty,
}

/// Has the node's segments moved to others in its zone, and no new ones put on it.
pub async fn drain(store: &dyn Store, name: &str) -> Result<(), Error> {
    amend(store, name, |entry| entry.draining = true).await
}

pub async fn undrain(store: &dyn Store, name: &str) -> Result<(), Error> {
    amend(store, name, |entry| entry.draining = false).await
}

/// States that the node's disk lost nothing before its latest start, so that recovery may rely on
/// it without a fourth copy (R9). If that is untrue, acknowledged commits can be lost.
pub async fn vouch(store: &dyn Store, name: &str) -> Result<(), Error> {
    amend(store, name, |entry| entry.vouched_boot = Some(entry.boot)).await
}

/// States that the node's disk will never run again, so that its seats can change hands without it
/// (R13). The disk is condemned: if it does start, it has no vote, and is emptied once the others can
/// do without it (R9).
pub async fn declare_lost(store: &dyn Store, name: &str) -> Result<(), Error> {
    amend(store, name, |entry| {
        if !entry.condemned.contains(&entry.id) {
            entry.condemned.push(entry.id);
        }
    })
    .await
}

/// Returns the disks that the node has left for another, and that the volume may still wait for (R9).
pub async fn former_disks(store: &dyn Store, name: &str) -> Result<Vec<NodeId>, Error> {
    let entry = meta::read::<Registration>(store, &format!("{STORAGE_PREFIX}{name}")).await?;
    let volume = meta::read::<VolumeState>(store, VOLUME_KEY).await?;
    let Some((entry, volume)) = entry.zip(volume) else { return Ok(Vec::new()) };
    let (entry, nodes) = (entry.value, volume.value.layout.nodes);
    let named = nodes.into_iter().filter(|(_, node)| node.name == name).map(|(disk, _)| disk);
    Ok(named.filter(|disk| *disk != entry.id && !entry.condemned.contains(disk)).collect())
}

/// States that these former disks of the node will never run again. One on which the node has started
/// again meanwhile is spared.
pub async fn declare_former_lost(
    store: &dyn Store,
    name: &str,
    disks: &[NodeId],
) -> Result<(), Error> {
    amend(store, name, |entry| {
        for disk in disks {
            if *disk != entry.id && !entry.condemned.contains(disk) {
                entry.condemned.push(*disk);
            }
        }
    })
    .await
}

/// Moves the name to the machine on which a node waits for it, and gives that node's address (R16).
pub async fn adopt(store: &dyn Store, name: &str) -> Result<String, Error> {
    let mut address = None;
    amend(store, name, |entry| address = entry.adopt().map(|it| it.address.clone())).await?;
    address.ok_or_else(|| Error::NoApplicant(name.to_owned()))
}

/// Lets recovery go on from a torn durable point, without the slices that no disk has (R17). Every
/// node's entry says so, so that the warning outlasts any of them.
pub async fn accept_tear(store: &dyn Store, tear: Tear) -> Result<(), Error> {
    for name in crate::claim::read_registrations(store).await?.keys() {
        amend(store, name, |entry| {
            (entry.accepted_tear, entry.accepted_digest) = (Some(tear.at), tear.digest)
        })
        .await?;
    }
    Ok(())
}

/// Lets recovery go on without the commits that only the archive has, if that ends at `end` (R22).
pub async fn overrule_archive(store: &dyn Store, end: ArchiveEnd) -> Result<(), Error> {
    for name in crate::claim::read_registrations(store).await?.keys() {
        amend(store, name, |entry| entry.overruled_archive = Some(end)).await?;
    }
    Ok(())
}

/// Ends the node's alarm over lost commits (R13). It then deletes them, and is rebuilt from its peers.
pub async fn acknowledge_loss(store: &dyn Store, name: &str) -> Result<LostCommits, Error> {
    let mut reported = None;
    settle_objection(store, name).await?;
    amend(store, name, |entry| {
        if let Some(lost) = &mut entry.lost_commits {
            lost.acknowledged = true;
        }
        reported = entry.lost_commits;
    })
    .await?;
    reported.ok_or_else(|| Error::NoLoss(name.to_owned()))
}

/// Records the loss that a node would have reported by now, had it not stopped.
async fn settle_objection(store: &dyn Store, name: &str) -> Result<(), Error> {
    let Some(volume) = meta::read::<VolumeState>(store, VOLUME_KEY).await? else { return Ok(()) };
    let settle = |stored: Option<Registration>| {
        let mut entry = stored.clone()?;
        entry.settle_objection(&volume.value);
        Some(entry).filter(|entry| Some(entry) != stored.as_ref())
    };
    meta::update(store, &format!("{STORAGE_PREFIX}{name}"), settle).await?;
    Ok(())
}

/// How many segments, voting or being built, the recorded layout has on the node.
///
/// A store without a volume proves the node empty only if the cluster is new. It then has the cluster's
/// id and the node's registration; one that is being put back gets its id after its volume.
pub async fn segments_on(store: &dyn Store, name: &str) -> Result<usize, Error> {
    let is_known = meta::read::<u64>(store, CLUSTER_KEY).await?.is_some()
        && meta::read::<Registration>(store, &format!("{STORAGE_PREFIX}{name}")).await?.is_some();
    let Some(state) = meta::read::<VolumeState>(store, VOLUME_KEY).await? else {
        let is_still_known = is_known && meta::read::<u64>(store, CLUSTER_KEY).await?.is_some();
        return if is_still_known { Ok(0) } else { Err(Error::Emptied) };
    };
    let layout = state.value.layout;
    let segments = layout.groups.iter().flatten().flat_map(|member| member.segments());
    Ok(segments.filter(|segment| layout.nodes[&segment.node].name == name).count())
}

/// Fails while a change of voters may need the node as a witness, or its registration to say that its
/// disk is lost (R13). A node that has no segments, and then passes this, is needed for nothing.
pub async fn check_witnessed(store: &dyn Store, name: &str) -> Result<(), Error> {
    let Some(state) = meta::read::<VolumeState>(store, VOLUME_KEY).await? else { return Ok(()) };
    let VolumeState { layout, former_voters, .. } = state.value;
    let mut former = former_voters.iter().flatten().filter_map(|disk| layout.nodes.get(disk));
    match former.any(|node| node.name == name) {
        true => Err(Error::AwaitedAsWitness(name.to_owned())),
        false => Ok(()),
    }
}

/// Fails while the node reports lost commits, of which its folder may have the only copy.
pub async fn check_no_loss(store: &dyn Store, name: &str) -> Result<(), Error> {
    let entry = meta::read::<Registration>(store, &format!("{STORAGE_PREFIX}{name}")).await?;
    match entry.and_then(|it| it.value.unacknowledged_loss()) {
        Some(_) => Err(Error::UnacknowledgedLoss(name.to_owned())),
        None => Ok(()),
    }
}

/// Forgets a node that has been drained and stopped.
pub async fn remove(store: &dyn Store, name: &str) -> Result<(), Error> {
    let key = format!("{STORAGE_PREFIX}{name}");
    settle_objection(store, name).await?;
    while let Some(entry) = meta::read::<Registration>(store, &key).await? {
        check_no_loss(store, name).await?;
        if segments_on(store, name).await? > 0 {
            return Err(Error::StillHoldsSegments(name.to_owned()));
        }
        check_witnessed(store, name).await?;
        let _ = store.delete_if(&key, entry.version).await.map_err(meta::Error::from)?;
    }
    Ok(())
}

/// Fills an empty metadata store from every storage node's account of itself. The whole cluster
/// must be stopped. Can be run again if it is interrupted. `addresses` are the configured ones, by name.
pub async fn rebuild_metadata(
    store: &dyn Store,
    witnesses: &[Witness],
    lost: &[LostNode],
    addresses: &BTreeMap<String, String>,
) -> Result<VolumeState, Error> {
    rebuild_metadata_on(Grounds::Accounts, store, witnesses, lost, addresses).await
}

pub async fn rebuild_metadata_on(
    grounds: Grounds,
    store: &dyn Store,
    witnesses: &[Witness],
    lost: &[LostNode],
    addresses: &BTreeMap<String, String>,
) -> Result<VolumeState, Error> {
    let mut rebuilt = rebuild::rebuild_on(grounds, witnesses, lost)?;
    rebuilt.relocate(addresses);
    let Rebuilt { cluster, state, registrations } = rebuilt;
    for (name, entry) in registrations {
        meta::update(store, &format!("{STORAGE_PREFIX}{name}"), |old| {
            old.is_none().then(|| entry.clone())
        })
        .await?;
    }
    // The disks do not say which version was in force. Every node is stopped, and must start with this release.
    let written = volume_key::create(store, &state, WIRE_VERSION).await?;
    if written == Put::Conflict {
        let stored = meta::read::<VolumeState>(store, VOLUME_KEY).await?.ok_or(Error::NotEmpty)?;
        if state != stored.value {
            return Err(Error::NotEmpty);
        }
    }
    // The cluster's id is written last, since no storage node starts without it.
    meta::update(store, CLUSTER_KEY, |_| Some(cluster)).await?;
    Ok(state)
}

async fn amend(
    store: &dyn Store,
    name: &str,
    mut change: impl FnMut(&mut Registration),
) -> Result<(), Error> {
    let amended =
        meta::update(store, &format!("{STORAGE_PREFIX}{name}"), |entry: Option<Registration>| {
            let mut entry = entry?;
            change(&mut entry);
            Some(entry)
        })
        .await?;
    amended.map(drop).ok_or_else(|| Error::NoSuchNode(name.to_owned()))
}
