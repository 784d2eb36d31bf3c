//! What an operator can ask of a region's leader, and what it tells of itself.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use ledgerline_log::Lsn;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::switch::Switch;
use crate::{Duty, Promotion};

/// A standby that is further behind takes no readers. This outlasts a failover of the source.
pub const MOST_LAG: Duration = Duration::from_secs(15);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Order {
    Promote(Manner),
    /// The region is to stop, if it has not, and to follow its successor, whose archive is here.
    Rejoin {
        url: String,
        key_file: Option<String>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Manner {
    /// Only once the source has stopped, and so with every commit.
    Planned,
    /// As [`Self::Planned`], but it refuses, and leaves no claim, unless the source shows that it runs.
    Cautious,
    /// With all that the source's archive has, whether or not the source stops.
    Disaster,
    /// With what the region has, even if the archive has more or cannot be read. It refuses if it knows of a region
    /// that has taken over, and cannot make the record that stops that one.
    Forced,
    /// As [`Self::Forced`], but it goes on without that record, on the operator's word that the other region is gone.
    Unfenced,
}

impl Manner {
    pub fn is_forced(self) -> bool {
        matches!(self, Self::Forced | Self::Unfenced)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// The region takes commits. It has no promotion if it had stopped, and has only resumed.
    Writes(Option<Promotion>),
    Follows,
    /// The order is to be repeated.
    Wait(String),
    Refused(String),
}

pub(crate) type Request = (Order, oneshot::Sender<Answer>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// As of the node's last durable batch.
    pub duty: Duty,
    /// On a standby's leader: the time since the moment up to which it has every commit.
    pub lag: Option<Duration>,
    /// This node of a standby is over [`MOST_LAG`] behind, or cannot tell, so by default it refuses reads.
    #[serde(default)]
    pub is_too_old: bool,
    /// Why the leader cannot go on.
    pub problem: Option<String>,
    /// Why the source's archive may not keep what the standby needs.
    pub hold_problem: Option<String>,
    /// On a stopped region's leader: its last batch that the successor has, once that has said so.
    pub taken: Option<Lsn>,
}

impl Switch {
    pub(crate) fn status(&self) -> Option<Status> {
        let (mut duty, progress) = {
            let state = self.state.lock();
            let progress = state.term.as_ref().map(|term| term.progress.clone());
            (state.standing.clone(), progress)
        };
        let duty = duty.take_if(|it| Some(it.cluster) == self.volume.cluster())?.duty;
        let age = self.host.runtime.wall_micros().abs_diff(self.as_of.load(SeqCst));
        let is_too_old = self.follows.load(SeqCst) && Duration::from_micros(age) > MOST_LAG;
        let mut status =
            Status { duty, lag: None, is_too_old, problem: None, hold_problem: None, taken: None };
        let Some(progress) = progress else { return Some(status) };
        match &mut status.duty {
            Duty::Follows(upstream) => {
                upstream.as_of = upstream.as_of.max(progress.as_of);
                status.lag = upstream.as_of.map(|time| self.age_of(time));
                status.hold_problem = progress.hold_problem;
            }
            Duty::Stopped(stop) => {
                let mut claims = self.volume.successors().into_iter();
                let claim = claims.find(|it| it.covers(stop.successor));
                status.taken = claim.and_then(|it| it.taken).or(stop.successor.taken);
            }
            Duty::Writes(_) | Duty::Promotes(_) => {}
        }
        Some(Status { problem: progress.problem, ..status })
    }

    pub(crate) fn age_of(&self, wall_micros: i64) -> Duration {
        let micros = self.host.runtime.wall_micros().saturating_sub(wall_micros);
        Duration::from_micros(micros.try_into().unwrap_or(0))
    }

    pub(crate) async fn order(&self, order: Order) -> Option<Answer> {
        let orders = self.state.lock().term.as_ref()?.orders.clone();
        if matches!(order, Order::Promote(_)) && self.engine_leads.load(SeqCst) {
            // A leader that has been replaced must not say that the region takes commits.
            self.engine.confirm_readable().await.ok()?;
            return Some(match self.status().map(|it| it.duty) {
                Some(Duty::Writes(promotion)) => Answer::Writes(promotion),
                None => Answer::Refused("this cluster is not a standby".into()),
                Some(_) => Answer::Wait("the cluster is changing its role".into()),
            });
        }
        let (reply, answer) = oneshot::channel();
        _ = orders.try_send((order, reply));
        let changing = |_| Answer::Wait("the cluster is changing its role".into());
        Some(answer.await.unwrap_or_else(changing))
    }
}
