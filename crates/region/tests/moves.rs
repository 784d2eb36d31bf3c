//! An exhaustive check of several moves among three regions (R27): onwards, back, called off and forced.
//!
//! `handovers.rs` takes one move apart, step by step. Here each of an operator's orders is one step, every region has an
//! archive, and any region may be source or standby. Every *decision* is made by the shipped `handover.rs` and `lineage.rs`.

use ledgerline_archive::{Handover, Position};
use ledgerline_log::Lsn;
use ledgerline_protocol::archiving::Successor;
use ledgerline_region::{Duty, Manner, Promotion, Source, Standing, Stop, Title, Upstream};
use stateright::{Checker, HasDiscoveries, Model, Property};

/// A rule that is left out, which the check must notice.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Mutant {
    AStopForgetsThePromotion,
    AStandbyInheritsNothing,
    ForceRenewsNothing,
    NobodyReadsAnOldReleasesLog,
}

#[derive(Clone, Copy)]
struct Scope {
    orders: u8,
    /// Operators may also accept a loss, and force a region that reaches no archive.
    has_disasters: bool,
    /// An order may come before the regions have acted on the last, as when one of them is down or slow.
    may_overlap: bool,
    /// Region 0 runs release 0.3.0, which makes no handovers, and whose answer to a request settles a takeover too.
    has_old_source: bool,
    mutant: Option<Mutant>,
}

/// A region's cluster id is its place in the world.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Region {
    standing: Standing,
    position: Lsn,
    /// What its own archive holds.
    claims: Vec<Successor>,
    decided: Vec<Handover>,
    promotion: Option<Promotion>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    regions: Vec<Region>,
    orders: u8,
    has_lost_commits: bool,
    has_overlap: bool,
    /// The last order has made this region write, and it must go on doing so.
    chosen: Option<usize>,
    planned_moves: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Follow(usize),
    Stop(usize),
    /// The region looks into the archive of one of its predecessors.
    Watch(usize, usize),
    RecordReturn(usize),
    Rejoin(usize),
    Ask(usize),
    TakeOver(usize, Manner),
    Resume(usize, Manner),
}

fn upstream(source: usize, since: Lsn, lsn: Lsn) -> Upstream {
    Upstream {
        source: Source { url: String::new(), key_file: None, volume: format!("{source:x}-1") },
        since,
        position: Position { lsn, lineage: None },
        as_of: None,
        stopped_for: None,
        source_follows: false,
    }
}

impl Region {
    fn writes(&self) -> bool {
        matches!(self.standing.duty, Duty::Writes(_))
    }

    fn upstream(&self) -> Option<Upstream> {
        let Duty::Follows(upstream) = &self.standing.duty else { return None };
        Some(upstream.clone())
    }

    fn log(&mut self, duty: Duty) {
        self.standing.assume(duty);
        self.position = self.position.next();
    }

    /// Returns the claims that a round of its archive finds.
    fn seen(&self) -> Vec<Successor> {
        let mut seen = self.claims.clone();
        Successor::merge(&mut seen, self.decided.last().and_then(|last| last.successor()));
        seen
    }

    fn leave_claim(&mut self, claim: Successor) {
        Successor::merge(&mut self.claims, [claim]);
        self.claims.sort();
    }
}

impl Scope {
    fn is_old(&self, region: usize) -> bool {
        self.has_old_source && region == 0
    }

    fn title(&self, world: &World, predecessor: &ledgerline_region::Predecessor) -> Title {
        let at = predecessor.source.cluster() as usize;
        let theirs = &world.regions[at];
        let reads_log = self.is_old(at) && self.mutant != Some(Mutant::NobodyReadsAnOldReleasesLog);
        match predecessor.title(&theirs.decided) {
            Title::Holds if reads_log && predecessor.is_overruled_by(&theirs.standing) => {
                Title::Lost(at as u64)
            }
            title => title,
        }
    }

    fn stop(&self, region: &mut Region, successor: Successor) {
        region.standing.answer(region.seen().into_iter().chain([successor]));
        if self.is_old(region.standing.cluster as usize) {
            region.standing.answered.iter_mut().for_each(|answer| answer.taken = None);
        }
        if self.mutant == Some(Mutant::AStopForgetsThePromotion) {
            region.standing.duty = Duty::Writes(None);
        }
        region.log(Duty::Stopped(Stop { successor, last: region.position }));
    }

    /// An unfenced order stands for one that reaches no archive.
    fn renew_titles(&self, world: &mut World, at: usize, manner: Manner) {
        let mut predecessors = world.regions[at].standing.lineage.predecessors.clone();
        for predecessor in &mut predecessors {
            let is_recorded = manner == Manner::Forced
                && self.mutant != Some(Mutant::ForceRenewsNothing)
                && matches!(self.title(world, predecessor), Title::Lost(_));
            if is_recorded || predecessor.takeover.is_none() {
                predecessor.renew(at as u64, world.regions[at].position);
            }
            if is_recorded {
                let theirs = &mut world.regions[predecessor.source.cluster() as usize];
                theirs.decided.push(Handover::Taken(predecessor.takeover.unwrap()));
            }
        }
        world.regions[at].standing.lineage.predecessors = predecessors;
    }

    fn take_over(&self, world: &mut World, at: usize, manner: Manner) -> Option<()> {
        let (upstream, cluster) = (world.regions[at].upstream()?, at as u64);
        let source = upstream.source.cluster() as usize;
        let theirs = &world.regions[source];
        let is_lossless =
            upstream.is_handed_to(cluster) && upstream.position.lsn == theirs.position;
        let inherited = &world.regions[at].standing.lineage.predecessors;
        let is_replaced =
            inherited.iter().any(|it| matches!(self.title(world, it), Title::Lost(_)));
        if upstream.objection(cluster, manner, &theirs.decided).is_some()
            || manner == Manner::Planned && !is_lossless
            || is_replaced && !manner.is_forced()
        {
            return None;
        }
        if manner != Manner::Unfenced {
            world.regions[source].decided.push(Handover::Taken(upstream.takeover(cluster)));
        }
        if manner.is_forced() {
            self.renew_titles(world, at, manner);
        }
        let region = &mut world.regions[at];
        region.standing.answer(region.seen().into_iter().filter(|it| it.taken.is_none()));
        // The maker of a takeover that this volume never followed may have been forced to write.
        let is_claimed = region.standing.unanswered(&region.seen()).is_some();
        region.promotion = Some(Promotion { upstream, at: region.position, is_lossless });
        region.log(Duty::Writes(region.promotion.clone()));
        world.chosen = Some(at).filter(|_| !is_claimed || !world.has_lost_commits);
        world.planned_moves += u8::from(manner == Manner::Planned);
        Some(())
    }

    fn take(&self, world: &mut World, step: Step) -> Option<()> {
        match step {
            Step::Follow(at) => {
                let mut upstream = world.regions[at].upstream()?;
                let theirs = world.regions[upstream.source.cluster() as usize].clone();
                (upstream.position.lsn < theirs.position).then_some(())?;
                upstream.position.lsn = theirs.position;
                upstream.note_source(at as u64, Some(&theirs.standing));
                if self.mutant != Some(Mutant::AStandbyInheritsNothing) {
                    world.regions[at].standing.inherit(&upstream.source, &theirs.standing);
                }
                world.regions[at].log(Duty::Follows(upstream));
            }
            Step::Stop(at) => {
                let region = Some(&mut world.regions[at]).filter(|region| region.writes())?;
                self.stop(region, region.standing.unanswered(&region.seen())?);
            }
            Step::Watch(at, which) => {
                let region =
                    Some(&world.regions[at]).filter(|it| it.writes() && !self.is_old(at))?;
                let predecessor = region.standing.predecessors().into_iter().nth(which)?;
                let (title, takeover) = (self.title(world, &predecessor), predecessor.takeover?);
                let theirs = &mut world.regions[predecessor.source.cluster() as usize];
                match title {
                    Title::Holds => theirs.leave_claim(takeover),
                    Title::Unrecorded => theirs.decided.push(Handover::Taken(takeover)),
                    Title::Lost(rival) => {
                        self.stop(&mut world.regions[at], Successor::outsider(rival))
                    }
                }
            }
            Step::RecordReturn(at) => {
                let region =
                    Some(&mut world.regions[at]).filter(|it| it.writes() && !self.is_old(at))?;
                region
                    .decided
                    .push(region.standing.owed(region.position, region.decided.last().copied())?);
            }
            Step::Rejoin(at) => {
                let Duty::Stopped(stop) = world.regions[at].standing.duty else { return None };
                let successor = stop.successor.cluster as usize;
                let Promotion { upstream: theirs, at: from, .. } =
                    world.regions[successor].promotion.clone()?;
                let is_same_history = theirs.source.cluster() == at as u64
                    && theirs.since == stop.successor.since
                    && theirs.position.lsn >= stop.last;
                // An old region is upgraded before it rejoins.
                let region =
                    Some(&mut world.regions[at]).filter(|_| is_same_history && !self.is_old(at))?;
                region.standing.answer([theirs.takeover(successor as u64)]);
                region.log(Duty::Follows(upstream(successor, region.position.next(), from)));
            }
            Step::Ask(at) => {
                let upstream = world.regions[at].upstream()?;
                let theirs = &mut world.regions[upstream.source.cluster() as usize];
                upstream
                    .objection(at as u64, Manner::Planned, &theirs.decided)
                    .is_none()
                    .then_some(())?;
                theirs.leave_claim(upstream.claim(at as u64));
                world.chosen = None;
            }
            Step::TakeOver(at, manner) => self.take_over(world, at, manner)?,
            Step::Resume(at, manner) => {
                let region = &mut world.regions[at];
                matches!(region.standing.duty, Duty::Stopped(_)).then_some(())?;
                let mut known = Vec::new();
                if manner == Manner::Forced && !self.is_old(at) {
                    region.decided.push(Handover::Kept { after: region.position });
                    known = region.decided.clone();
                }
                let claims = if manner == Manner::Forced { region.seen() } else { Vec::new() };
                region.standing.overrule(&claims, &known);
                self.renew_titles(world, at, manner);
                world.regions[at].log(Duty::Writes(None));
                world.chosen = Some(at);
            }
        }
        Some(())
    }

    /// Returns the steps that regions which take commits take by themselves, while they reach the archives.
    fn fencing_steps() -> impl Iterator<Item = Step> {
        (0..3).flat_map(|at| {
            [Step::Stop(at), Step::RecordReturn(at), Step::Watch(at, 0), Step::Watch(at, 1)]
        })
    }

    fn is_settled(&self, world: &World) -> bool {
        Self::fencing_steps().all(|step| self.next_state(world, step).is_none())
    }
}

impl World {
    fn writers(&self) -> usize {
        self.regions.iter().filter(|region| region.writes()).count()
    }
}

impl Model for Scope {
    type State = World;
    type Action = Step;

    /// The third region follows the first, or the second.
    fn init_states(&self) -> Vec<World> {
        let world = |thirds_source| {
            let mut regions: Vec<Region> = Vec::new();
            for (cluster, source) in [None, Some(0), Some(thirds_source)].into_iter().enumerate() {
                let mut standing = Standing::ordinary(cluster as u64);
                if let Some(source) = source {
                    let (mut upstream, theirs) =
                        (upstream(source, Lsn(1), Lsn(1)), &regions[source].standing);
                    upstream.note_source(cluster as u64, Some(theirs));
                    if self.mutant != Some(Mutant::AStandbyInheritsNothing) {
                        standing.inherit(&upstream.source, theirs);
                    }
                    standing.assume(Duty::Follows(upstream));
                }
                let (claims, decided) = (Vec::new(), Vec::new());
                regions.push(Region {
                    standing,
                    position: Lsn(1),
                    claims,
                    decided,
                    promotion: None,
                });
            }
            World {
                regions,
                orders: self.orders,
                has_lost_commits: false,
                has_overlap: false,
                chosen: None,
                planned_moves: 0,
            }
        };
        vec![world(0), world(1)]
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        steps.extend(Self::fencing_steps());
        for at in 0..3 {
            steps.extend([Step::Follow(at), Step::Rejoin(at), Step::Ask(at)]);
            steps
                .extend([Manner::Planned, Manner::Forced].map(|manner| Step::TakeOver(at, manner)));
            steps.push(Step::Resume(at, Manner::Forced));
            if self.has_disasters {
                steps.extend(
                    [Manner::Disaster, Manner::Unfenced].map(|manner| Step::TakeOver(at, manner)),
                );
                steps.push(Step::Resume(at, Manner::Unfenced));
            }
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        // A planned move is one order, which its request pays for.
        let manner = match step {
            Step::Ask(_) => Some(Manner::Planned),
            Step::TakeOver(_, Manner::Planned) => None,
            Step::TakeOver(_, manner) | Step::Resume(_, manner) => Some(manner),
            _ => None,
        };
        let orders = before.orders.checked_sub(manner.is_some().into())?;
        let mut world = before.clone();
        self.take(&mut world, step)?;
        let overlaps = manner.is_some() && !self.is_settled(before);
        (self.may_overlap || !overlaps).then_some(())?;
        (world.regions != before.regions).then_some(())?;
        world.orders = orders;
        world.has_lost_commits |= manner.is_some_and(|manner| manner != Manner::Planned);
        // Orders that overlap may stop each other's regions, and one without its archives yields to what it finds there.
        world.has_overlap |= overlaps || manner == Some(Manner::Unfenced);
        world.chosen.take_if(|_| world.has_overlap);
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("planned moves never have two writers", |_, world| {
                world.writers() <= 1 || world.has_lost_commits
            }),
            Property::<Self>::always(ONE_IS_LEFT, |scope, world| {
                world.writers() <= 1 || !scope.is_settled(world)
            }),
            Property::<Self>::always(THE_CHOSEN_STAYS, |scope, world| {
                let yields = |at: usize| matches!(world.regions[at].standing.duty, Duty::Stopped(it) if it.successor.has_taken_over());
                scope.has_old_source || !world.chosen.is_some_and(yields)
            }),
            Property::<Self>::sometimes("a region is forced after a move back", |scope, world| {
                let is_back = matches!(world.regions[0].standing.duty, Duty::Writes(Some(_)));
                scope.has_old_source
                    || scope.orders < 3
                    || is_back && world.planned_moves == 2 && world.has_lost_commits
            }),
        ]
    }
}

const ONE_IS_LEFT: &str = "with the archives in reach, one writer is left";
const THE_CHOSEN_STAYS: &str = "the last order's region yields only to a request";
const SCOPE: Scope = Scope {
    orders: 4,
    has_disasters: false,
    may_overlap: false,
    has_old_source: false,
    mutant: None,
};

fn check(scope: Scope) {
    let checker =
        scope.checker().threads(4).finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    println!("{} distinct states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn after_any_moves_among_three_regions_one_is_left_taking_commits() {
    check(SCOPE);
}

#[test]
fn after_disasters_and_orders_without_the_archives_one_region_is_left_taking_commits() {
    check(Scope { orders: 3, has_disasters: true, ..SCOPE });
}

#[test]
fn after_orders_that_overlap_at_most_one_region_is_left_taking_commits() {
    check(Scope { orders: 3, may_overlap: true, ..SCOPE });
    check(Scope { orders: 2, has_disasters: true, may_overlap: true, ..SCOPE });
}

#[test]
fn one_region_is_left_taking_commits_if_the_first_runs_the_last_release() {
    check(Scope {
        orders: 3,
        has_disasters: true,
        may_overlap: true,
        has_old_source: true,
        ..SCOPE
    });
}

#[test]
fn each_rule_is_needed() {
    for (mutant, property) in [
        (Mutant::AStopForgetsThePromotion, ONE_IS_LEFT),
        (Mutant::AStandbyInheritsNothing, ONE_IS_LEFT),
        (Mutant::ForceRenewsNothing, THE_CHOSEN_STAYS),
        (Mutant::NobodyReadsAnOldReleasesLog, ONE_IS_LEFT),
    ] {
        let has_old_source = mutant == Mutant::NobodyReadsAnOldReleasesLog;
        let scope = Scope { mutant: Some(mutant), has_old_source, ..SCOPE };
        let checker = scope.checker().finish_when(HasDiscoveries::AnyOf([property].into()));
        assert!(
            checker.spawn_bfs().join().discovery(property).is_some(),
            "{mutant:?} goes unnoticed"
        );
    }
}
