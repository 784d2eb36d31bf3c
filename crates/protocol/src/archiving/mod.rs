//! The leader's part in continuous backup: it says which copy archives what, and moves no data.
//!
//! About once a second it takes the durable point, with each group's last slice there. One copy of
//! each group packs the slices since the last round. When all have, one node publishes a manifest
//! (R19). A copy that fails or is late is passed over for another. Nothing but progress rests on
//! that choice, since every copy has the same durable log.

mod calls;
mod message;
mod progress;
mod successor;
pub mod veto;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::port::Tails;
use ledgerline_log::{Epoch, GroupId, Lsn};

use self::calls::Calls;
pub use self::message::{
    ArchiveOrder, ArchiveOutcome, ArchiveTask, Manifest, ManifestId, Part, Stretch, Survey,
};
pub use self::progress::ArchiveProgress;
pub use self::successor::Successor;
use crate::metadata::Registration;
use crate::recovery::Facts;
use crate::status::ArchiveStatus;
use crate::{DurablePoint, Layout, NodeId};

/// Rounds begin this far apart. Each costs a request of the store from every node that archives.
const ROUND: Duration = Duration::from_secs(1);
/// A round with no new slices only says that there were none, which is less pressing. It costs two
/// requests, and an orderly stop waits for one, and a clone for two.
const IDLE_ROUND: Duration = Duration::from_secs(4);
/// While a standby region follows, its lag and the wait for its claim rest on the rounds (R27). These double
/// the requests and the parts that wait for a merge, and so are no shorter (`journal/standby-region.md`).
const FOLLOWED_ROUND: Duration = Duration::from_millis(500);
const FOLLOWED_IDLE_ROUND: Duration = Duration::from_secs(1);
/// Manifests that are further apart have a pause between them, in which history does not age (R20).
const LEAST_PAUSE_MICROS: i64 = 10_000_000;
/// A step that has taken this long is worth explaining.
const HELD_UP_AFTER: Duration = Duration::from_secs(3);
/// An archive that is less far behind is not what fills the disks, and a gap would gain nothing.
const GIVES_WAY_AFTER: Duration = Duration::from_secs(60);
/// Resuming and publishing go to the archiver of this group.
const FIRST_GROUP: GroupId = GroupId(0);

/// What the leader knows as it polls.
pub struct Moment<'a> {
    pub now: Instant,
    pub wall_micros: i64,
    pub epoch: Epoch,
    pub durable: &'a Tails,
    /// While there is a lease: when its confirmation was asked for. No successor had opened by then,
    /// so `durable` has all that had been acknowledged (R11).
    pub confirmed_at: Option<Instant>,
}

#[derive(Clone, Debug)]
enum Step {
    Resuming,
    Resting,
    Packing { manifest: Manifest, waiting: BTreeSet<GroupId> },
    Publishing { manifest: Manifest },
}

#[derive(Clone, Debug)]
pub struct Archiving {
    /// The fingerprint of the archive, and the nodes that write to it.
    archive: u64,
    nodes: BTreeSet<NodeId>,
    step: Step,
    step_began: Instant,
    calls: Calls,
    timeline: u32,
    term: Option<u64>,
    round_began: Option<Instant>,
    /// The tails of the newest manifest, and its name.
    archived: Tails,
    previous: Option<ManifestId>,
    /// The archive has every commit that was acknowledged before this, less `inherited_lag`.
    current_at: Instant,
    inherited_lag: Duration,
    published_as_of: Option<i64>,
    /// The time of the newest manifest, whichever leader published it.
    newest_time: Option<i64>,
    /// The disks have run short, so storage folds what the archive lacks.
    has_given_way: bool,
    /// The disks' room for more log, and the most that they have had since the last manifest.
    room_bytes: u64,
    most_room_bytes: u64,
    /// The last round that had to leave out some group's slices.
    last_gap: Option<Lsn>,
    survey: Option<Survey>,
    is_followed: bool,
    problem: Option<String>,
}

impl Archiving {
    /// Starts, stops or keeps archiving, as the storage nodes' settings call for.
    pub fn configure(
        archiving: &mut Option<Self>,
        now: Instant,
        layout: &Layout,
        registrations: &BTreeMap<String, Registration>,
    ) {
        let chosen = choose_archive(layout, registrations);
        *archiving = chosen.map(|(archive, nodes)| match archiving.take() {
            Some(same) if same.archive == archive => Self { nodes, ..same },
            _ => Self::new(now, archive, nodes),
        });
    }

    fn new(now: Instant, archive: u64, nodes: BTreeSet<NodeId>) -> Self {
        Self {
            archive,
            nodes,
            step: Step::Resuming,
            step_began: now,
            calls: Calls::new(now),
            timeline: 0,
            term: None,
            round_began: None,
            archived: Tails::default(),
            previous: None,
            current_at: now,
            inherited_lag: Duration::ZERO,
            published_as_of: None,
            newest_time: None,
            has_given_way: false,
            room_bytes: 0,
            most_room_bytes: 0,
            last_gap: None,
            survey: None,
            is_followed: false,
            problem: None,
        }
    }

    /// Returns the nodes that can reach the archive.
    pub fn nodes(&self) -> &BTreeSet<NodeId> {
        &self.nodes
    }

    pub fn is_followed(&self) -> bool {
        self.is_followed
    }

    /// Returns the point above which storage should fold nothing, as it is not yet archived (R21).
    pub fn floor(&self) -> Lsn {
        if self.has_given_way { Lsn::MAX } else { self.archived.lsn }
    }

    /// Says whether storage holds more log for the archive than a round or two explain.
    pub fn is_late(&self, now: Instant) -> bool {
        !self.has_given_way && self.lag(now) > HELD_UP_AFTER
    }

    /// Takes note of the disks' room for more log, which is `u64::MAX` until some have reported it.
    pub fn handle_room(&mut self, bytes: u64) {
        if bytes < u64::MAX {
            (self.room_bytes, self.most_room_bytes) = (bytes, self.most_room_bytes.max(bytes));
        }
    }

    /// Returns the share of the disks' room that has gone since the last manifest.
    pub fn room_taken(&self) -> f64 {
        (self.most_room_bytes - self.room_bytes) as f64 / self.most_room_bytes.max(1) as f64
    }

    /// Takes note that writes are being refused for lack of room. If the store has long been away,
    /// the log that is held for it may be why, so none is held until the next manifest.
    pub fn handle_shortage(&mut self, now: Instant) {
        self.has_given_way |= self.lag(now) > GIVES_WAY_AFTER;
    }

    /// Returns the orders to send now.
    pub fn poll(&mut self, moment: &Moment<'_>, facts: Facts<'_>) -> Vec<(NodeId, ArchiveOrder)> {
        let now = moment.now;
        let is_idle = moment.durable.lsn == self.archived.lsn;
        if is_idle {
            self.set_current_at(now);
        }
        // A survey comes with a round's answer.
        let period = match (is_idle && self.survey.is_some(), self.is_followed) {
            (false, false) => ROUND,
            (true, false) => IDLE_ROUND,
            (false, true) => FOLLOWED_ROUND,
            (true, true) => FOLLOWED_IDLE_ROUND,
        };
        let is_due = self.round_began.is_none_or(|began| now.since(began) >= period);
        if matches!(self.step, Step::Resting)
            && is_due
            && let Some(confirmed_at) = moment.confirmed_at
        {
            self.begin_round(moment, confirmed_at, facts);
        }
        self.calls.pass_over_late(now, self.lag(now), |node| facts.roster.answers(now, node));
        self.delegate(now, facts);
        self.calls.poll_due(now)
    }

    fn begin_round(&mut self, moment: &Moment<'_>, confirmed_at: Instant, facts: Facts<'_>) {
        let Tails { lsn, groups: mut tails } = moment.durable.clone();
        let round = self.calls.begin_round();
        let waiting = (0..tails.len() as u32).map(GroupId).collect();
        // A restore makes as many groups as the manifest lists, so it lists the unwritten ones too.
        tails.resize(tails.len().max(facts.layout.groups.len()), Lsn::ZERO);
        let manifest = Manifest {
            id: ManifestId { lsn, epoch: moment.epoch, round },
            previous: self.previous,
            history: facts.history.clone(),
            time: moment.wall_micros - moment.now.since(confirmed_at).as_micros() as i64,
            tails,
            parts: Vec::new(),
            skipped: Vec::new(),
        };
        self.round_began = Some(moment.now);
        self.enter(moment.now, Step::Packing { manifest, waiting });
    }

    /// Gives each piece of the step's work that nobody is counted on for to one of its copies.
    fn delegate(&mut self, now: Instant, facts: Facts<'_>) {
        let (timeline, term) = (self.timeline, self.term);
        let unassigned: Vec<GroupId> = match &self.step {
            Step::Resting => return,
            Step::Packing { waiting, .. } => self.calls.unassigned(waiting.iter().copied()),
            Step::Resuming | Step::Publishing { .. } => self.calls.unassigned([FIRST_GROUP]),
        };
        let mut shares: BTreeMap<NodeId, Vec<GroupId>> = BTreeMap::new();
        for group in unassigned {
            match self.choose(now, group, facts) {
                Some(node) => shares.entry(node).or_default().push(group),
                None if self.problem.is_none() => {
                    let why = match self.able(now, group, facts).is_empty() {
                        true => format!("no copy of group {} is ready to archive it", group.0),
                        false => "the object store is slow, or does not answer".to_owned(),
                    };
                    self.problem = Some(why);
                }
                None => {}
            }
        }
        for (node, groups) in shares {
            let task = match &self.step {
                Step::Packing { manifest, .. } => {
                    let stretches = groups.iter().map(|&it| stretch(&self.archived, manifest, it));
                    let stretches = stretches.collect();
                    let durable = DurablePoint::of(&manifest.to_tails());
                    ArchiveTask::Pack {
                        timeline,
                        term,
                        durable,
                        stretches,
                        has_gap: self.has_open_gap(),
                    }
                }
                Step::Publishing { manifest } => {
                    let is_long_ago =
                        |it: &i64| manifest.time.saturating_sub(*it) > LEAST_PAUSE_MICROS;
                    let paused_since = self.newest_time.filter(is_long_ago);
                    ArchiveTask::Publish {
                        timeline,
                        term,
                        manifest: manifest.clone(),
                        paused_since,
                    }
                }
                Step::Resuming | Step::Resting => ArchiveTask::Resume,
            };
            self.calls.begin(now, node, groups, task);
        }
    }

    /// Chooses a group's archiver. Every node that archives costs requests in each round, so all groups
    /// prefer nodes in one order, zone by zone. While all is well, part of one zone then does the work.
    fn choose(&self, now: Instant, group: GroupId, facts: Facts<'_>) -> Option<NodeId> {
        let mut able = self.able(now, group, facts);
        able.sort_unstable_by_key(|&node| (&facts.layout.nodes[&node].zone, node));
        self.calls.least_suspect(now, group, able.into_iter())
    }

    /// Returns the nodes that could archive a group's next stretch.
    fn able(&self, now: Instant, group: GroupId, facts: Facts<'_>) -> Vec<NodeId> {
        let members = facts.layout.groups.get(group.index()).into_iter().flatten();
        let able = members.map(|member| member.voter).filter(|voter| {
            self.nodes.contains(&voter.node)
                && facts.roster.answers(now, voter.node)
                && facts.quorum.complete(voter.id) >= self.archived.of(group)
        });
        able.map(|voter| voter.node).collect()
    }

    pub fn handle_outcome(
        &mut self,
        (now, wall_micros): (Instant, i64),
        (from, call): (NodeId, u64),
        outcome: ArchiveOutcome,
    ) {
        let Some(groups) = self.calls.end(now, from, call) else { return };
        match (outcome, &mut self.step) {
            (ArchiveOutcome::Resumed { timeline, term, newest }, Step::Resuming) => {
                let end = newest.as_ref().map_or(Lsn::ZERO, |it| it.id.lsn);
                if (timeline, term) != (self.timeline, self.term) || end < self.archived.lsn {
                    (self.survey, self.published_as_of) = (None, None);
                }
                (self.timeline, self.term) = (timeline, term);
                (self.archived, self.previous) = (Tails::default(), None);
                self.newest_time = newest.as_ref().map(|it| it.time);
                if let Some(manifest) = newest {
                    let age = u64::try_from(wall_micros.saturating_sub(manifest.time)).unwrap_or(0);
                    (self.current_at, self.inherited_lag) = (now, Duration::from_micros(age));
                    (self.archived, self.previous) = (manifest.to_tails(), Some(manifest.id));
                }
                self.enter(now, Step::Resting);
            }
            (ArchiveOutcome::Packed { parts, folded }, Step::Packing { manifest, waiting }) => {
                let mut fell_short = false;
                for group in groups {
                    let wanted = stretch(&self.archived, manifest, group);
                    let part = parts.iter().find(|part| part.stretch == wanted);
                    if part.is_none() && wanted.after < wanted.upto && !folded.contains(&group) {
                        fell_short = true;
                    } else if waiting.remove(&group) && wanted.after < wanted.upto {
                        match part {
                            Some(&part) => manifest.parts.push(part),
                            None => manifest.skipped.push(group),
                        }
                    }
                }
                if fell_short {
                    self.calls.suspect(now, from);
                }
            }
            (
                ArchiveOutcome::Published { survey, is_followed, .. },
                Step::Publishing { manifest },
            ) => {
                // Idle rounds stay out of the line of manifests, so that no reader walks through them.
                if manifest.id.lsn > self.archived.lsn {
                    (self.archived, self.previous) = (manifest.to_tails(), Some(manifest.id));
                }
                if !manifest.skipped.is_empty() {
                    self.last_gap = Some(manifest.id.lsn);
                }
                (self.published_as_of, self.has_given_way) = (Some(manifest.time), false);
                self.newest_time = Some(manifest.time);
                self.most_room_bytes = self.room_bytes;
                (self.survey, self.is_followed) = (survey.or(self.survey), is_followed);
                self.set_current_at(self.round_began.unwrap_or(now));
                self.problem = None;
                self.enter(now, Step::Resting);
            }
            (ArchiveOutcome::Failed(why), _) => {
                self.problem = Some(why);
                self.calls.suspect(now, from);
            }
            (ArchiveOutcome::Displaced(why), _) => {
                self.problem = Some(why);
                self.calls.suspect(now, from);
                // Readers take round N + 1 to have begun after round N landed, which this one may yet.
                self.calls.begin_round();
                self.enter(now, Step::Resuming);
            }
            _ => self.calls.suspect(now, from),
        }
        if let Step::Packing { manifest, waiting } = &self.step
            && waiting.is_empty()
        {
            self.enter(now, Step::Publishing { manifest: manifest.clone() });
        }
    }

    fn enter(&mut self, now: Instant, step: Step) {
        self.step_began = now;
        self.calls.end_all();
        self.step = step;
    }

    fn set_current_at(&mut self, at: Instant) {
        (self.current_at, self.inherited_lag) = (self.current_at.max(at), Duration::ZERO);
    }

    fn lag(&self, now: Instant) -> Duration {
        now.since(self.current_at) + self.inherited_lag
    }

    /// Says whether the step under way has taken longer than a change of archiver explains.
    fn is_held_up(&self, now: Instant) -> bool {
        now.since(self.step_began) > HELD_UP_AFTER
    }

    fn has_open_gap(&self) -> bool {
        let is_unsurveyed = |gap| self.survey.is_none_or(|survey| survey.upto < gap);
        self.last_gap.is_some_and(is_unsurveyed)
            || self.survey.is_some_and(|survey| survey.groups_without_base > 0)
    }

    pub fn status(&self, now: Instant) -> ArchiveStatus {
        ArchiveStatus {
            archived: self.archived.lsn,
            lag: self.lag(now),
            published_as_of: self.published_as_of,
            has_open_gap: self.has_open_gap(),
            survey: self.survey,
            problem: self.problem.clone().filter(|_| self.is_held_up(now)),
        }
    }
}

/// Returns the fingerprint of the archive to use, and the volume's storage nodes that have it. If they name
/// different archives, it is that of the most nodes, unless only another has every group.
pub fn choose_archive(
    layout: &Layout,
    registrations: &BTreeMap<String, Registration>,
) -> Option<(u64, BTreeSet<NodeId>)> {
    let mut users: BTreeMap<u64, BTreeSet<NodeId>> = BTreeMap::new();
    for entry in registrations.values().filter(|it| layout.nodes.contains_key(&it.id)) {
        if let Some(archive) = entry.archive {
            users.entry(archive).or_default().insert(entry.id);
        }
    }
    users.into_iter().max_by_key(|(_, nodes)| (has_every_group(layout, nodes), nodes.len()))
}

/// Says whether these nodes could archive the volume by themselves.
pub fn has_every_group(layout: &Layout, nodes: &BTreeSet<NodeId>) -> bool {
    layout.groups.iter().all(|members| members.iter().any(|it| nodes.contains(&it.voter.node)))
}

fn stretch(archived: &Tails, manifest: &Manifest, group: GroupId) -> Stretch {
    Stretch { group, after: archived.of(group), upto: manifest.tail_of(group) }
}
