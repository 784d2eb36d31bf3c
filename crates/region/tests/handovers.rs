//! An exhaustive check of the handovers between a source and two standbys (R27).
//!
//! The model supplies the world: the source's log and archive, operators who give any order at any time, and every
//! order of the regions' steps. A region that is dead or cut off takes no step, or only those that need no archive.
//! Every *decision* is made by the shipped `handover.rs`. Time is not modelled: a standby's lease on a stop is a flag,
//! which a source that resumes without its archive outwaits.

use ledgerline_archive::{Handover, Position};
use ledgerline_log::Lsn;
use ledgerline_protocol::archiving::Successor;
use ledgerline_region::{
    Duty, Manner, Promotion, Source, Standing, Stop, Title, Upstream, must_outwait,
};
use stateright::{Checker, HasDiscoveries, Model, Property};

const SOURCE: u64 = 9;

/// A rule that is left out, which the check must notice.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Mutant {
    StandbysIgnoreTheRecord,
    AnyStopPromotes,
    AnAnswerSettlesATakeover,
    RecoveryListsNoClaims,
    NobodyWatchesTheRecord,
}

#[derive(Clone, Copy)]
struct Scope {
    standbys: usize,
    /// How often, in all, operators give orders, and failures strike.
    orders: u8,
    failures: u8,
    mutant: Option<Mutant>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Stage {
    Follows,
    Claimed(Manner),
    /// It has found no objection among so many records.
    Offering(Manner, usize),
    Recorded(Manner),
    Writes(Box<Promotion>),
    Replaced,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Standby {
    cluster: u64,
    upstream: Upstream,
    stage: Stage,
    lease: Option<Lease>,
}

/// Why a standby believes that its source has not resumed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Lease {
    NewClaim,
    NewRound,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    /// The source's standing after each batch. Every batch after which it writes has commits.
    log: Vec<Standing>,
    archived: usize,
    claims: Vec<Successor>,
    decided: Vec<Handover>,
    /// The claims that the source's leader knows of.
    seen: Vec<Successor>,
    /// The source is being forced, and has found so many records.
    calling_off: Option<usize>,
    standbys: Vec<Standby>,
    orders: u8,
    failures: u8,
    has_accepted_loss: bool,
    has_forced: bool,
    /// The source was forced to write although it knew that a standby had taken over.
    has_overruled: bool,
    has_lost_records: bool,
    broken: Option<&'static str>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Round,
    Stop,
    RecordReturn,
    Follow(usize),
    Advance(usize),
    Watch(usize),
    FinishForce,
    Order(usize, Manner),
    BeginForce,
    ForceBlindly,
    PromoteBlindly(usize),
    /// Its metadata may have been rebuilt, so it knows only what its log and its archive say.
    RestartSource,
    RestartStandby(usize),
    /// The bucket is put back to before any claim.
    LoseRecords,
}

impl World {
    fn standing(&self) -> &Standing {
        self.log.last().unwrap()
    }

    fn position(&self) -> Lsn {
        Lsn(self.log.len() as u64)
    }

    fn source_writes(&self) -> bool {
        matches!(self.standing().duty, Duty::Writes(_))
    }

    fn promoted(&self) -> usize {
        self.standbys.iter().filter(|it| matches!(it.stage, Stage::Writes(_))).count()
    }

    fn writers(&self) -> usize {
        self.promoted() + usize::from(self.source_writes())
    }

    fn last(&self) -> Option<Handover> {
        self.decided.last().copied()
    }

    fn read_by_standbys(&self, mutant: Option<Mutant>) -> Vec<Handover> {
        if mutant == Some(Mutant::StandbysIgnoreTheRecord) {
            Vec::new()
        } else {
            self.decided.clone()
        }
    }

    fn leave_claim(&mut self, claim: Successor) -> bool {
        let before = self.claims.clone();
        Successor::merge(&mut self.claims, [claim]);
        self.claims.sort();
        self.claims != before
    }

    fn look(&mut self) {
        Successor::merge(&mut self.seen, self.claims.clone());
        if let Some(Handover::Taken(successor)) = self.last() {
            Successor::merge(&mut self.seen, [successor]);
        }
        self.seen.sort();
    }

    fn stop(&mut self) -> Option<()> {
        let successor = self.standing().unanswered(&self.seen).filter(|_| self.source_writes())?;
        let duty = Duty::Stopped(Stop { successor, last: self.position() });
        let mut standing = Standing { duty, ..self.standing().clone() };
        standing.answer(self.seen.clone());
        self.log.push(standing);
        Some(())
    }

    fn resume(&mut self, known: &[Handover], mutant: Option<Mutant>) {
        let mut standing = Standing { duty: Duty::Writes(None), ..self.standing().clone() };
        standing.overrule(&self.seen, known);
        if mutant == Some(Mutant::AnAnswerSettlesATakeover) {
            standing.answered.iter_mut().for_each(|answer| answer.taken = None);
        }
        self.log.push(standing);
        self.has_forced = true;
        self.has_overruled |= known.iter().any(|handover| handover.successor().is_some())
            || self.seen.iter().any(|claim| claim.taken.is_some());
    }

    fn promote(&mut self, at: usize, is_lossless: bool) {
        let upstream = self.standbys[at].upstream.clone();
        let lacked = &self.log[upstream.position.lsn.0 as usize..];
        if is_lossless && lacked.iter().any(|batch| matches!(batch.duty, Duty::Writes(_))) {
            self.broken = Some("a promotion that says it has every commit lacks some");
        }
        let promotion = Promotion { upstream, at: Lsn::ZERO, is_lossless };
        self.standbys[at].stage = Stage::Writes(Box::new(promotion));
    }

    /// Takes a standby's next step towards its promotion.
    fn advance(&mut self, at: usize, mutant: Option<Mutant>) -> Option<()> {
        let Standby { cluster, upstream, stage, lease } = self.standbys[at].clone();
        let has_lease =
            lease == Some(Lease::NewRound) || lease.is_some() && upstream.has_stopped_on_request();
        let has_stop = upstream.is_handed_to(cluster)
            && (has_lease || mutant == Some(Mutant::AnyStopPromotes));
        let decided = self.read_by_standbys(mutant);
        self.standbys[at].stage = match stage {
            Stage::Claimed(manner) if upstream.objection(cluster, manner, &decided).is_some() => {
                Stage::Follows
            }
            Stage::Claimed(Manner::Planned) if !has_stop => return None,
            Stage::Claimed(manner) => Stage::Offering(manner, self.decided.len()),
            Stage::Offering(manner, seen) if seen != self.decided.len() => Stage::Claimed(manner),
            Stage::Offering(manner, _) => {
                self.standbys[at].lease.take_if(|_| upstream.is_called_off(cluster, &decided));
                let own = Handover::Taken(upstream.takeover(cluster));
                if self.last() != Some(own) {
                    self.decided.push(own);
                }
                Stage::Recorded(manner)
            }
            Stage::Recorded(Manner::Planned) if !has_stop => Stage::Follows,
            Stage::Recorded(_) => {
                self.promote(at, has_stop);
                return Some(());
            }
            Stage::Follows | Stage::Writes(_) | Stage::Replaced => return None,
        };
        Some(())
    }

    fn take(&mut self, step: Step, mutant: Option<Mutant>) -> Option<()> {
        match step {
            Step::Round => {
                self.archived = self.log.len();
                self.look();
            }
            Step::Stop => self.stop()?,
            Step::RecordReturn => {
                let owed = self.standing().owed(self.position(), self.last());
                self.decided.push(owed.filter(|_| self.source_writes())?);
            }
            Step::Follow(at) => {
                let standby = &mut self.standbys[at];
                if !matches!(standby.stage, Stage::Follows | Stage::Claimed(_)) {
                    return None;
                }
                for batch in &self.log[standby.upstream.position.lsn.0 as usize..self.archived] {
                    standby.upstream.note_source(standby.cluster, Some(batch));
                }
                standby.upstream.position.lsn = Lsn(self.archived as u64);
                // A round that has just begun and ended shows that the source has logged nothing more.
                if self.archived == self.log.len()
                    && standby.stage != Stage::Follows
                    && standby.upstream.is_handed_to(standby.cluster)
                {
                    standby.lease = Some(Lease::NewRound);
                }
            }
            Step::Advance(at) => self.advance(at, mutant)?,
            Step::Watch(at) => {
                let Standby { cluster, stage: Stage::Writes(promotion), .. } = &self.standbys[at]
                else {
                    return None;
                };
                let takeover = promotion.upstream.takeover(*cluster);
                match promotion.upstream.as_predecessor(*cluster).title(&self.decided) {
                    Title::Holds => _ = self.leave_claim(takeover),
                    Title::Unrecorded => self.decided.push(Handover::Taken(takeover)),
                    Title::Lost(_) if mutant == Some(Mutant::NobodyWatchesTheRecord) => {}
                    Title::Lost(_) => self.standbys[at].stage = Stage::Replaced,
                }
            }
            Step::Order(at, manner) => {
                let Standby { cluster, upstream, stage, .. } = self.standbys[at].clone();
                let decided = self.read_by_standbys(mutant);
                if stage != Stage::Follows
                    || upstream.objection(cluster, manner, &decided).is_some()
                {
                    return None;
                }
                let is_new = self.leave_claim(upstream.claim(cluster));
                self.standbys[at].lease =
                    (is_new && !self.has_lost_records).then_some(Lease::NewClaim);
                self.standbys[at].stage = Stage::Claimed(manner);
                self.has_accepted_loss |= manner != Manner::Planned;
                self.has_forced |= manner == Manner::Forced;
            }
            Step::BeginForce | Step::ForceBlindly
                if self.source_writes() || self.calling_off.is_some() =>
            {
                return None;
            }
            Step::BeginForce => self.calling_off = Some(self.decided.len()),
            Step::FinishForce => {
                if self.calling_off.take()? == self.decided.len() {
                    let found = self.decided.clone();
                    self.decided.push(Handover::Kept { after: self.position() });
                    if must_outwait(Some(&found)) {
                        self.standbys.iter_mut().for_each(|standby| standby.lease = None);
                    }
                    self.resume(&found, mutant);
                }
            }
            Step::ForceBlindly => {
                self.standbys.iter_mut().for_each(|standby| standby.lease = None);
                self.resume(&[], mutant);
            }
            Step::PromoteBlindly(at) => {
                matches!(self.standbys[at].stage, Stage::Follows).then_some(())?;
                self.promote(at, false);
                (self.has_accepted_loss, self.has_forced) = (true, true);
            }
            Step::RestartSource => {
                (self.seen, self.calling_off) = (Vec::new(), None);
                if mutant != Some(Mutant::RecoveryListsNoClaims) {
                    self.look();
                }
                self.stop();
                let is_succeeded = self.standbys.iter().any(|it| {
                    let own = Handover::Taken(it.upstream.takeover(it.cluster));
                    matches!(it.stage, Stage::Writes(_)) && self.last() == Some(own)
                });
                if self.source_writes() && is_succeeded && !self.has_overruled {
                    self.broken = Some("a region that returns opens beside its successor");
                }
            }
            Step::RestartStandby(at) => {
                let standby = &mut self.standbys[at];
                matches!(
                    standby.stage,
                    Stage::Claimed(_) | Stage::Offering(..) | Stage::Recorded(_)
                )
                .then(|| (standby.stage, standby.lease) = (Stage::Follows, None))?;
            }
            Step::LoseRecords => {
                (self.claims, self.decided, self.has_lost_records) = (Vec::new(), Vec::new(), true);
                // A standby finds such a store to be an older copy, and is promoted no further.
                for at in 0..self.standbys.len() {
                    self.take(Step::RestartStandby(at), mutant);
                }
            }
        }
        Some(())
    }
}

impl Scope {
    /// Returns the steps that the regions take by themselves, while they run and reach the archive.
    fn own_steps(&self) -> impl Iterator<Item = Step> {
        let of_standby = |at| [Step::Follow(at), Step::Advance(at), Step::Watch(at)];
        let of_source = [Step::Round, Step::Stop, Step::RecordReturn, Step::FinishForce];
        of_source.into_iter().chain((0..self.standbys).flat_map(of_standby))
    }

    fn is_settled(&self, world: &World) -> bool {
        self.own_steps().all(|step| self.next_state(world, step).is_none())
    }
}

impl Model for Scope {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let upstream = Upstream {
            source: Source { url: String::new(), key_file: None, volume: format!("{SOURCE:x}-1") },
            since: Lsn(1),
            position: Position { lsn: Lsn(1), lineage: None },
            as_of: None,
            stopped_for: None,
            source_follows: false,
        };
        let standby = |cluster| Standby {
            cluster: cluster as u64,
            upstream: upstream.clone(),
            stage: Stage::Follows,
            lease: None,
        };
        vec![World {
            log: vec![Standing::ordinary(SOURCE)],
            archived: 1,
            claims: Vec::new(),
            decided: Vec::new(),
            seen: Vec::new(),
            calling_off: None,
            standbys: (1..=self.standbys).map(standby).collect(),
            orders: self.orders,
            failures: self.failures,
            has_accepted_loss: false,
            has_forced: false,
            has_overruled: false,
            has_lost_records: false,
            broken: None,
        }]
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        steps.extend(self.own_steps());
        steps.extend([
            Step::BeginForce,
            Step::ForceBlindly,
            Step::RestartSource,
            Step::LoseRecords,
        ]);
        for at in 0..self.standbys {
            let manners = [Manner::Planned, Manner::Disaster, Manner::Forced];
            steps.extend(manners.map(|manner| Step::Order(at, manner)));
            steps.extend([Step::PromoteBlindly(at), Step::RestartStandby(at)]);
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        match step {
            Step::Order(..) | Step::BeginForce | Step::ForceBlindly | Step::PromoteBlindly(_) => {
                world.orders = world.orders.checked_sub(1)?;
            }
            Step::RestartSource | Step::RestartStandby(_) | Step::LoseRecords => {
                world.failures = world.failures.checked_sub(1)?;
            }
            _ => {}
        }
        world.take(step, self.mutant)?;
        (world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("no step breaks its promise", |_, world| {
                world.broken.is_none()
            }),
            Property::<Self>::always("planned moves never have two writers", |_, world| {
                world.writers() <= 1 || world.has_accepted_loss || world.has_forced
            }),
            Property::<Self>::always("only force promotes a second standby", |_, world| {
                world.promoted() <= 1 || world.has_forced || world.has_lost_records
            }),
            Property::<Self>::always(
                "with the archive in reach, one writer is left",
                |scope, world| world.writers() <= 1 || !scope.is_settled(world),
            ),
            Property::<Self>::sometimes(
                "a move that was called off is made later",
                |scope, world| {
                    let is_lossless =
                        |it: &Standby| matches!(&it.stage, Stage::Writes(it) if it.is_lossless);
                    (scope.orders < 3 || world.log.len() > 3)
                        && world.standbys.iter().any(is_lossless)
                },
            ),
        ]
    }
}

const SCOPE: Scope = Scope { standbys: 2, orders: 3, failures: 1, mutant: None };

fn check(scope: Scope) {
    let checker = scope.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    println!("{} distinct states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn of_a_source_and_two_standbys_at_most_one_takes_commits() {
    check(Scope { orders: 2, ..SCOPE });
    check(Scope { failures: 0, ..SCOPE });
}

#[test]
fn of_a_source_and_one_standby_at_most_one_takes_commits_however_often_they_are_forced() {
    check(Scope { standbys: 1, orders: 5, failures: 1, ..SCOPE });
}

#[test]
fn each_rule_is_needed() {
    for (mutant, property) in [
        (Mutant::StandbysIgnoreTheRecord, "only force promotes a second standby"),
        (Mutant::AnyStopPromotes, "no step breaks its promise"),
        (Mutant::RecoveryListsNoClaims, "no step breaks its promise"),
        (Mutant::AnAnswerSettlesATakeover, "no step breaks its promise"),
        (Mutant::NobodyWatchesTheRecord, "with the archive in reach, one writer is left"),
    ] {
        let scope = Scope { mutant: Some(mutant), ..SCOPE };
        let checker = scope
            .checker()
            .finish_when(HasDiscoveries::AnyOf([property].into()))
            .spawn_bfs()
            .join();
        assert!(checker.discovery(property).is_some(), "{mutant:?} goes unnoticed");
    }
}
