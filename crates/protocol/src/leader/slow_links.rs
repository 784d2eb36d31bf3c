//! What the leader does about its own links to storage, when they are narrow or have a long delay.
//!
//! It learns of them by echoes, which a node answers without its disk. A connection keeps its order, so
//! an echo also shows that the slices before it have arrived or are lost. All this costs only time if wrong.

use std::collections::BTreeSet;
use std::time::Duration;

use ledgerline_host::Instant;

use super::{Action, Leader, Phase, is_due};
use crate::NodeId;
use crate::commit::relay::Frames;
use crate::layout::Member;
use crate::message::RequestBody;
use crate::reads::confirmation::Echo;
use crate::recovery::failover;
use crate::recovery::failover::STALL_NOTICE_EVERY;
use crate::recovery::lateness::{LONGEST_ROUND_TRIP, Lateness};

/// A link counts as late once it has been so for this long, since a busy moment is not worth a failover.
const LATE_FOR: Duration = Duration::from_secs(2);
/// More log in flight may itself be the delay, on a link with a deep buffer. One statement must depose nobody.
const BLAMELESS_BYTES: u64 = 512 << 10;
/// Heartbeats go around slices that have been on their way for this long.
const QUEUED_FOR: Duration = Duration::from_millis(100);
/// A node that has been silent for longer is not worth a second connection.
const HEARD_WITHIN: Duration = Duration::from_secs(5);

/// What echoes have shown of the link to one node.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct LinkState {
    /// When the next echo to count was sent, and when it came back.
    echoed: Option<(Instant, Instant)>,
    /// Nothing that was sent before this is still on its way.
    pub drained_until: Instant,
    lateness: Lateness,
    pub is_late: bool,
}

impl LinkState {
    pub fn handle_echo(&mut self, now: Instant, sent: Instant) {
        self.echoed.get_or_insert((sent, now));
        self.is_late = self.lateness.handle_answer(now, sent) >= Some(LATE_FOR);
    }

    /// Counts an echo once the node has had `grace` to sync the slices that came before it.
    pub fn advance(&mut self, now: Instant, grace: Duration) {
        if let Some((sent, _)) = self.echoed.take_if(|(_, came)| now.since(*came) >= grace) {
            self.drained_until = self.drained_until.max(sent);
        }
    }
}

impl Leader {
    /// For how long commits have waited, or links been late. A replica that hears of either asks storage.
    pub fn hindered_for(&self, now: Instant) -> Duration {
        let is_late = self.is_lease_late(now) && self.links.values().any(|link| link.is_late);
        self.waited(now).max(if is_late { LATE_FOR } else { Duration::ZERO })
    }

    /// Whether so much log is in flight that it would itself fill a link.
    pub fn is_shipping_bulk(&self) -> bool {
        matches!(&self.phase, Phase::Open(shipping) if shipping.sent_bytes() > BLAMELESS_BYTES)
    }

    pub(super) fn is_lease_late(&self, now: Instant) -> bool {
        self.working_until <= now + LONGEST_ROUND_TRIP
    }

    pub(super) fn echoes(&self, now: Instant, nodes: impl IntoIterator<Item = NodeId>) -> Frames {
        let echo = |node| {
            let mark = self.roster.get(node)?.mark;
            let echo = Echo { sent: now, boot: mark.boot, position: mark.position };
            Some((node, self.frame(node, RequestBody::Echo(echo))))
        };
        nodes.into_iter().filter_map(echo).collect()
    }

    /// While leases come too late, finds out whether the links are to blame. If it is the disks, no
    /// successor would do better.
    pub(super) fn time_links(&mut self, now: Instant) {
        if !self.is_open() || !is_due(&mut self.due.link_timing, now, STALL_NOTICE_EVERY) {
            return;
        }
        if !self.is_lease_late(now) || self.is_shipping_bulk() {
            self.links.retain(|node, link| {
                (link.lateness, link.is_late) = Default::default();
                self.state.layout.nodes.contains_key(node)
            });
            return;
        }
        let voters = self.quorum.voter_sets(self.panel_group).flatten();
        let echoes = self.echoes(now, voters.filter(|&node| self.roster.answers(now, node)));
        self.send_frames(echoes);
    }

    /// Repeats heartbeats on connections of their own while the usual ones are full of slices. Otherwise a
    /// large commit on a narrow link would look to everyone like the writer's death.
    pub(super) fn send_around_slices(&mut self, now: Instant, heartbeats: &Frames) {
        let Phase::Open(shipping) = &self.phase else { return };
        if !shipping.is_bulky() || shipping.waited(now) < QUEUED_FOR {
            return;
        }
        let layout = &self.state.layout;
        // Of a large fleet, only the groups that replicas ask, and as many of those that are awaited.
        let chosen = failover::sample(layout).map(|sample| {
            let awaited = self.quorum.blockers().into_iter().flat_map(|(_, groups)| groups);
            let awaited = awaited.filter_map(|it| layout.groups.get(it.index())).take(sample.len());
            let segments = sample.iter().chain(awaited).flatten().flat_map(Member::segments);
            BTreeSet::from_iter(segments.map(|segment| segment.node))
        });
        let wanted = heartbeats.iter().filter(|&(node, _)| {
            chosen.as_ref().is_none_or(|chosen| chosen.contains(node))
                && self.roster.has_answered_within(now, *node, HEARD_WITHIN)
        });
        self.actions.extend(wanted.map(|(&to, it)| Action::SendAside { to, frame: it.clone() }));
    }
}
