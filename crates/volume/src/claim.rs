//! Step 1 of recovery: taking the next epoch by compare-and-swap.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_host::WIRE_VERSION;
use ledgerline_log::Epoch;
use ledgerline_meta::{self as meta, Put, Store, Unavailable, Version};
use ledgerline_protocol::metadata::{
    CLUSTER_KEY, Claimant, Registration, STORAGE_PREFIX, VOLUME_KEY, VolumeState,
};
use ledgerline_protocol::origin::RESTORE_KEY;
use ledgerline_protocol::recovery::failover;
use ledgerline_protocol::trust::rollback::{OldMetadata, Revision};
use ledgerline_protocol::{DurablePoint, Generation, History, Layout, NodeId};

use crate::failed_writes::Write;
use crate::node::VolumeNode;
use crate::{volume_key, wire_version};

/// A claim is tried this often, since the leader's writes of its marks can come between our read
/// and our write.
const ATTEMPTS: usize = 4;

pub type Registrations = BTreeMap<String, Registration>;

/// An epoch that this node has won, with the metadata as the claim left it.
pub struct Claim {
    pub state: VolumeState,
    pub version: Version,
    pub registrations: Registrations,
    /// The epoch just before this one ended in a hand-over.
    pub handed_over: bool,
    /// How long its calls to the metadata store took together.
    pub took: Duration,
}

/// Why an epoch is claimed.
pub enum Ground {
    /// The leader is gone, has fewer copies than we do, or offers the epoch to a node that has four.
    Need,
    /// The leader has the same three copies as we do, and would make the fourth by itself if its link
    /// came back. So it is not replaced by a node that would wait for an operator, or has no spare either.
    Repair { answering: BTreeSet<NodeId> },
}

/// Why a claim came to nothing.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Failure {
    /// The store did not answer the first read. That is a small one, so trying again costs the store little.
    Unanswered,
    Other,
}

impl From<meta::Error> for Failure {
    fn from(_: meta::Error) -> Self {
        Self::Other
    }
}

impl From<Unavailable> for Failure {
    fn from(_: Unavailable) -> Self {
        Self::Other
    }
}

/// Names a claim. After a restore from old copies an epoch's number alone may not (R13).
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct ClaimId {
    pub epoch: Epoch,
    pub nonce: u64,
}

impl ClaimId {
    pub fn of(state: &VolumeState) -> Self {
        Self { epoch: state.epoch, nonce: state.leader.nonce }
    }

    /// Whether another claim has recorded a cut for this epoch or a later one. The volume has then
    /// gone on without this claim, however old the store may look otherwise.
    pub fn is_overruled_by(self, history: &History) -> bool {
        history.cuts().last().is_some_and(|cut| cut.epoch >= self.epoch && cut.nonce != self.nonce)
    }
}

pub async fn read_registrations(store: &dyn Store) -> Result<Registrations, meta::Error> {
    let entries = meta::read_all::<Registration>(store, STORAGE_PREFIX).await?;
    Ok(entries.into_iter().map(|(name, entry)| (name, entry.value)).collect())
}

/// Follows nodes that have started at a new address since the layout was recorded. The result is
/// not for the record: only the leader can tell whether the old address still answers (R16).
pub fn readdress(layout: &mut Layout, registrations: &Registrations) {
    for (id, node) in &mut layout.nodes {
        if let Some(entry) = registrations.get(&node.name).filter(|entry| entry.id == *id) {
            node.address.clone_from(&entry.address);
        }
    }
}

/// Claims the epoch after `suspected`, or makes the volume if that is `None`. Gives up if another
/// has done so first. After an error the claim may yet land; it is then an epoch whose leader is
/// absent, like any other.
///
/// `seen` is what this node knows, and what storage nodes have said that they know.
/// If the store holds less it is an old copy,
/// and claims on it would only count its epoch up until it passed for a current one (R13).
pub async fn claim(
    node: &VolumeNode,
    suspected: Option<ClaimId>,
    seen: Revision,
    ground: Ground,
) -> Result<Claim, Failure> {
    let (store, began) = (&*node.meta, node.host.now());
    let leader = Claimant {
        name: node.config.name.clone(),
        address: node.config.advertise.clone(),
        nonce: node.host.random(),
    };
    // A new cluster has its id before any registration. A store that is being put back gets it last.
    let cluster = meta::read::<u64>(store, CLUSTER_KEY).await;
    let cluster = cluster.map_err(|_| Failure::Unanswered)?.map(|it| it.value);
    // A restore's plan comes before the id, and its volume is recorded by the command.
    let is_new =
        suspected.is_none() && cluster.is_some() && store.get(RESTORE_KEY).await?.is_none();
    let registrations = read_registrations(store).await?;
    // A writer's map may have come since the caller looked.
    let seen = seen.join(node.reader.revision());
    for _ in 0..ATTEMPTS {
        // Read the state, and refuse a store that is an old copy.
        let current = meta::read::<VolumeState>(store, VOLUME_KEY).await?;
        let old = match &current {
            Some(current) => OldMetadata::find(seen, &current.value),
            // Without a layout no storage node has been asked, but one that refused to start has said why.
            None => registrations.values().find_map(|entry| entry.old_metadata),
        };
        if let Some(old) = old {
            node.set_old_metadata(Some(old));
            return Err(Failure::Other);
        }
        let state = match current.clone() {
            Some(ours) if ours.value.leader == leader => {
                return Ok(Claim {
                    state: ours.value,
                    version: ours.version,
                    registrations,
                    handed_over: false,
                    took: node.host.now().since(began),
                });
            }
            Some(current) if Some(ClaimId::of(&current.value)) == suspected => {
                if let Ground::Repair { answering } = &ground
                    && !failover::could_repair_unaided(&current.value, &registrations, answering)
                {
                    return Err(Failure::Other);
                }
                VolumeState {
                    epoch: current.value.epoch.next().max(node.shared_status.lock().least_epoch),
                    leader: leader.clone(),
                    cluster: current.value.cluster.or(cluster),
                    inherited_layout: current
                        .value
                        .inherited_layout
                        .or(Some(current.value.layout.version)),
                    ..current.value
                }
            }
            None if is_new => {
                let Some(layout) = node.config.creation.first_layout(&registrations) else {
                    return Err(Failure::Other);
                };
                let (history, marks) = (History::default(), BTreeMap::new());
                VolumeState {
                    epoch: Epoch(1),
                    leader: leader.clone(),
                    history,
                    layout,
                    marks,
                    durable: DurablePoint::default(),
                    cluster,
                    inherited_layout: None,
                    rebuilt_from: None,
                    generation: Generation::default(),
                    former_voters: BTreeSet::new(),
                    store_mark: None,
                    sealed: false,
                }
            }
            _ => return Err(Failure::Other),
        };
        let written = match &current {
            Some(current) => {
                wire_version::learn(store, &node.host.wire).await?;
                volume_key::replace(store, current, &state).await
            }
            // A new volume has no older nodes to wait for.
            None => match volume_key::create(store, &state, WIRE_VERSION).await {
                Err(meta::Error::Unavailable(cause)) => Err(cause),
                created => Ok(created?),
            },
        };
        node.note_write(Write::Volume, written.clone().err().map(|Unavailable(cause)| cause));
        if let Ok(Put::Written(version)) = written {
            if current.is_none() {
                node.host.wire.raise_to(WIRE_VERSION);
            }
            return Ok(Claim {
                state,
                version,
                registrations,
                handed_over: false,
                took: node.host.now().since(began),
            });
        }
    }
    Err(Failure::Other)
}
