//! Believing only those endpoints that are one etcd cluster.
//!
//! A member that is restored from a snapshot, or started with `--force-new-cluster`, answers by itself
//! at its old address, and would grant the epochs that the others grant too. It may even keep the
//! cluster's id. And if its data is old, it elects itself into a term that the others have had. But it
//! has a list of members of its own. So each read asks for that too, and an endpoint is held against
//! the others whenever it answers with a new list, or in a new term.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use etcd_client::ResponseHeader;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, timeout_at};

use super::{Client, Member, gist};

/// How long to wait for the others, unless most have agreed sooner.
const SURVEY_LIMIT: Duration = Duration::from_millis(300);

/// Who gave an answer, and as part of what.
#[derive(PartialEq, Eq)]
pub struct Standing {
    cluster: u64,
    member: u64,
    term: u64,
    members: Option<BTreeSet<u64>>,
}

/// What an endpoint says of its cluster.
pub struct Roll {
    cluster: u64,
    member: u64,
    /// A proxy does not tell.
    members: Option<BTreeSet<u64>>,
}

impl Roll {
    fn agrees_with(&self, other: &Self) -> bool {
        self.cluster == other.cluster && self.admits(other) && other.admits(self)
    }

    fn admits(&self, other: &Self) -> bool {
        self.members.as_ref().is_none_or(|members| members.contains(&other.member))
    }
}

impl Client {
    /// Fails unless an answer with this header is to be believed.
    pub(super) async fn check_unity(
        &self,
        member: &Member,
        header: &ResponseHeader,
        roll: Roll,
    ) -> Result<(), String> {
        let (cluster, term) = (header.cluster_id(), header.raft_term());
        let standing =
            Standing { cluster, member: header.member_id(), term, members: roll.members.clone() };
        if member.trusted.lock().contains(&standing) {
            return Ok(());
        }
        let objection = self.find_objection(member, &roll).await;
        let was_stray = member.is_stray.swap(objection.is_some(), Relaxed);
        let Some(objection) = objection else {
            let mut trusted = member.trusted.lock();
            trusted.retain(|it| {
                (it.cluster, it.term) == (cluster, term) && it.member != standing.member
            });
            trusted.push(standing);
            return Ok(());
        };
        if !was_stray {
            tracing::error!("etcd at {} is not used: {objection}", member.endpoint);
        }
        Err(objection)
    }

    async fn find_objection(&self, member: &Member, own: &Roll) -> Option<String> {
        let (count, deadline) = (self.members.len(), Instant::now() + SURVEY_LIMIT);
        let others = self.members.iter().filter(|other| !std::ptr::eq(*other, member));
        let ask = async |other| (other, self.roll(other).await);
        let mut answers = FuturesUnordered::from_iter(others.map(ask));
        let (mut agreeing, mut stranger) = (1, None);
        while let Ok(Some((other, answer))) = timeout_at(deadline, answers.next()).await {
            match answer {
                Ok(roll) if roll.agrees_with(own) => agreeing += 1,
                Ok(_) => stranger = Some(&other.endpoint),
                Err(_) => {}
            }
            if 2 * agreeing > count {
                return None;
            }
        }
        if let Some(stranger) = stranger {
            return Some(format!("it is not one cluster with {stranger}"));
        }
        // The silent ones could then be a quorum without it.
        let members = own.members.as_ref()?.len();
        (2 * members < count).then(|| {
            format!("its cluster is too small for {count} endpoints; add members, or list only its {members}")
        })
    }

    async fn roll(&self, member: &Member) -> Result<Roll, String> {
        roll(self.connect(member).await?, self.full_key("any")).await
    }
}

/// `any_key` is one that this client may read.
pub async fn roll(mut connection: etcd_client::Client, any_key: String) -> Result<Roll, String> {
    let mut list = connection.member_list().await.map_err(|error| gist(&error))?;
    let (header, members) = match list.take_header() {
        Some(header) => (header, Some(list.members().iter().map(|it| it.id()).collect())),
        // A proxy lists only itself, but passes on the header of a read.
        None => {
            let found = connection.get(any_key, None).await;
            let header = found.map_err(|error| gist(&error))?.take_header();
            (header.ok_or("etcd gave no header")?, None)
        }
    };
    Ok(Roll { cluster: header.cluster_id(), member: header.member_id(), members })
}
