//! Makes a schedule from a seed.
//!
//! Each seed first picks its own few features and its own rates ("swarm testing"). A bug that needs
//! four key changes in a row is then met far sooner than if every schedule drew from everything.

use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::action::{Action, Effect, Predicate, Row, Table};
use crate::features::{self, BEGINNINGS, FEATURES, Feature, Place};
use crate::partitions;
use crate::schedule::{Block, Command, Handler, Level, MAX_SESSIONS, Step, session_name};

/// One seed in this many makes a schedule of [`features::AROUND_AN_INDEX`].
const SEEDS_PER_INDEX_SCHEDULE: u64 = 19;
/// One seed in this many partitions both tables.
const SEEDS_PER_PARTITIONED_SCHEDULE: u64 = 7;

/// The source of a feature's choices. Values come from small ranges, so that sessions collide.
pub struct Draw {
    rng: StdRng,
    /// The label of the action that is being drawn.
    label: i32,
    session: usize,
    /// Keys run from 1 to this.
    keys: i32,
    parent_share: f64,
    /// The tag and the key of each table's rows, if every action so far succeeded. It is only a
    /// guess, which keeps most statements from failing or finding nothing.
    rows: [Vec<(i32, i32)>; 2],
    /// True while the rows that the tables start with are drawn.
    is_filling: bool,
    /// The table of the action that is being drawn.
    table: Table,
    names: BTreeSet<String>,
    /// The indexes that were drawn, whether or not they get built.
    pub indexes: Vec<String>,
}

impl Draw {
    /// Finishes an action, and moves on to the next label.
    pub fn action(&mut self, sql: String, effect: Effect) -> Action {
        self.label += 1;
        Action { label: self.label - 1, sql, effect, restricted: false, replayed: true }
    }

    pub fn label(&self) -> i32 {
        self.label
    }

    pub fn session_name(&self) -> char {
        session_name(self.session)
    }

    /// Notes the name of an object, and tells whether an earlier action has done so.
    pub fn remember(&mut self, name: &str) -> bool {
        !self.names.insert(name.to_owned())
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        self.rng.random_bool(probability)
    }

    pub fn below(&mut self, bound: i32) -> i32 {
        self.rng.random_range(0..bound)
    }

    pub fn one_of<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.rng).expect("there is a choice")
    }

    pub fn table(&mut self) -> Table {
        self.table = if self.chance(self.parent_share) { Table::Parent } else { Table::Child };
        self.table
    }

    /// Divides the tables between the sessions, for writers that should conflict only by their reads.
    pub fn own_and_other_table(&self) -> (Table, Table) {
        (Table::BOTH[self.session % 2], Table::BOTH[(self.session + 1) % 2])
    }

    pub fn id(&mut self) -> i32 {
        1 + self.below(self.keys)
    }

    pub fn k(&mut self) -> i32 {
        self.one_of(&[0, 0, 1, 1, 2])
    }

    pub fn u(&mut self) -> Option<i32> {
        self.chance(0.8).then(|| 1 + self.below(self.keys + 2))
    }

    pub fn reference(&mut self) -> Option<i32> {
        self.chance(0.85).then(|| if self.chance(0.7) { 1 + self.below(2) } else { self.id() })
    }

    pub fn new_row(&mut self, table: Table, id: i32) -> Row {
        let (tag, rows) = (self.label, &mut self.rows[table as usize]);
        if rows.iter().all(|row| row.1 != id) {
            rows.push((tag, id));
        }
        // The first rows satisfy every unique index and foreign key, so that these can be added.
        let (u, reference) = if self.is_filling {
            (Some(id), Some(1 + self.below(2)))
        } else {
            (self.u(), self.reference())
        };
        Row { tag, id, k: Some(self.k()), u, reference, history: tag.to_string() }
    }

    pub fn one_row(&mut self) -> Predicate {
        match (self.rows[self.table as usize].choose(&mut self.rng).copied(), self.below(10)) {
            (Some((tag, _)), 0..4) => Predicate::Tag(tag),
            (Some((_, id)), 4..7) => Predicate::Id(id),
            _ => Predicate::Id(self.id()),
        }
    }

    /// A key that is usually not taken.
    pub fn free_id(&mut self) -> i32 {
        let (rows, any) = (self.rows[self.table as usize].clone(), self.id());
        let free: Vec<i32> =
            (1..=self.keys).filter(|id| rows.iter().all(|row| row.1 != *id)).collect();
        if free.is_empty() || self.chance(0.15) { any } else { self.one_of(&free) }
    }

    /// Notes that the row which `predicate` names should get another key, or be deleted.
    pub fn expect_move(&mut self, predicate: Predicate, to: Option<i32>) {
        let rows = &mut self.rows[self.table as usize];
        let is_named =
            |&(tag, id): &(i32, i32)| [Predicate::Tag(tag), Predicate::Id(id)].contains(&predicate);
        match (rows.iter().position(is_named), to) {
            (Some(at), None) => drop(rows.remove(at)),
            (Some(at), Some(id)) if rows.iter().all(|row| row.1 != id) => rows[at].1 = id,
            _ => {}
        }
    }

    pub fn predicate(&mut self) -> Predicate {
        match self.below(18) {
            0 | 1 => Predicate::All,
            2..=5 => Predicate::K(self.k()),
            6 => Predicate::KFrom(self.k()),
            7 => Predicate::U(self.id()),
            8 => Predicate::UFrom(self.id()),
            9 => Predicate::Ref(self.id()),
            10 => Predicate::IdFrom(self.id()),
            11 if self.chance(0.5) => Predicate::KOneAndUFrom(self.id()),
            11 => Predicate::SumFrom(self.id()),
            12 => Predicate::Overlaps(self.k(), self.id()),
            13 => Predicate::Contains(self.k(), self.id()),
            _ => self.one_row(),
        }
    }
}

/// The rates that hold throughout one schedule.
struct Mix {
    features: Vec<&'static Feature>,
    levels: &'static [Level],
    /// The chance that a session outside a transaction block begins one.
    begin: f64,
    /// The chances that a step in a transaction block ends it, or is about a savepoint.
    end: f64,
    savepoint: f64,
    do_block: f64,
    /// The chance that an action takes the restricted role for its own length.
    restricted: f64,
    /// A session that has the restricted role throughout.
    restricted_session: Option<usize>,
    /// The chance that a step is from the same session as the one before.
    stay: f64,
    /// Whether each table starts with the index on `k`, and with nothing else.
    is_around_an_index: bool,
}

impl Mix {
    fn around_an_index() -> Mix {
        Mix {
            features: features::AROUND_AN_INDEX.iter().collect(),
            levels: &[Level::Serializable],
            begin: 0.3,
            end: 0.2,
            savepoint: 0.0,
            do_block: 0.0,
            restricted: 0.0,
            restricted_session: None,
            stay: 0.3,
            is_around_an_index: true,
        }
    }

    fn draw(draw: &mut Draw) -> Mix {
        use Level::*;
        let mut features = Vec::new();
        let density = draw.one_of(&[0.4, 0.7, 1.0]);
        while features.iter().filter(|it: &&&Feature| it.place == Place::Anywhere).count() < 2 {
            features = FEATURES.iter().filter(|it| draw.chance(it.share * density)).collect();
        }
        let (restricted, restricted_session) = match draw.below(10) {
            0 => (0.4, None),
            1 => (0.0, Some(1)),
            _ => (0.0, None),
        };
        if restricted > 0.0 || restricted_session.is_some() {
            features.push(&features::PRIVILEGES);
        }
        Mix {
            features,
            levels: draw.one_of::<&[Level]>(&[
                &[ReadCommitted],
                &[ReadCommitted, RepeatableRead],
                &[ReadCommitted, RepeatableRead, Serializable],
                &[Serializable],
            ]),
            begin: draw.one_of(&[0.3, 0.6, 0.9]),
            end: draw.one_of(&[0.1, 0.2, 0.3]),
            savepoint: draw.one_of(&[0.0, 0.0, 0.2, 0.35]),
            do_block: draw.one_of(&[0.0, 0.0, 0.15, 0.5]),
            restricted,
            restricted_session,
            stay: draw.one_of(&[0.0, 0.4, 0.7]),
            is_around_an_index: false,
        }
    }
}

struct Generator {
    draw: Draw,
    mix: Mix,
    /// For each session in a transaction block, how many savepoints it has if none of them failed.
    open: [Option<usize>; MAX_SESSIONS],
    steps: Vec<Step>,
}

pub fn generate(seed: u64) -> Vec<Step> {
    let mut rng = StdRng::seed_from_u64(seed);
    let mut draw = Draw {
        label: 1,
        session: 0,
        keys: rng.random_range(4..=6),
        parent_share: *[0.5, 0.5, 0.1, 1.0].choose(&mut rng).expect("there is a choice"),
        rows: Default::default(),
        is_filling: true,
        table: Table::Parent,
        names: BTreeSet::new(),
        indexes: Vec::new(),
        rng,
    };
    let sessions = draw.one_of(&[2, 2, 3, 3, 4]);
    let mix = if seed.is_multiple_of(SEEDS_PER_INDEX_SCHEDULE) {
        Mix::around_an_index()
    } else {
        Mix::draw(&mut draw)
    };
    let mut generator = Generator { draw, mix, open: [None; MAX_SESSIONS], steps: Vec::new() };
    if seed.is_multiple_of(SEEDS_PER_PARTITIONED_SCHEDULE) && !generator.mix.is_around_an_index {
        let actions = Table::BOTH.map(|table| partitions::partition(&mut generator.draw, table));
        generator.push(0, Command::Statements(actions.into()));
        generator.mix.features.push(&partitions::DDL);
    }
    generator.begin(sessions);
    for _ in 0..12 + generator.draw.below(24) {
        if !generator.draw.chance(generator.mix.stay) {
            generator.draw.session = generator.draw.below(sessions as i32) as usize;
        }
        let command = generator.command();
        generator.push(generator.draw.session, command);
    }
    for session in 0..sessions {
        if generator.open[session].is_some() {
            generator.push(session, Command::Commit);
        }
    }
    generator.steps
}

impl Generator {
    fn push(&mut self, session: usize, command: Command) {
        self.steps.push(Step { session, command });
    }

    /// Fills the tables, and gives them their first indexes, constraints, triggers and grants.
    fn begin(&mut self, sessions: usize) {
        if let [level @ Level::Serializable] = *self.mix.levels {
            for session in 0..sessions {
                self.push(session, Command::DefaultLevel(level));
            }
        }
        let draw = &mut self.draw;
        let mut actions = Vec::new();
        for table in Table::BOTH {
            for id in 1..=2 + draw.below(2) {
                actions.push(features::insert_row(draw, table, id));
            }
        }
        draw.is_filling = false;
        if self.mix.is_around_an_index {
            actions.extend(Table::BOTH.map(|table| features::create_index_on_k(draw, table)));
        } else {
            for &(beginning, share) in BEGINNINGS {
                if draw.chance(share) {
                    actions.push(beginning(draw));
                }
            }
        }
        if self.mix.restricted > 0.0 || self.mix.restricted_session.is_some() {
            actions.extend([features::grant(draw), features::grant(draw)]);
            if draw.chance(0.5) {
                actions.push(features::policy(draw));
            }
        }
        self.push(0, Command::Statements(actions));
        if let Some(session) = self.mix.restricted_session {
            self.push(session, Command::SetRole);
        }
    }

    fn command(&mut self) -> Command {
        let (draw, mix) = (&mut self.draw, &self.mix);
        let open = &mut self.open[draw.session];
        match open {
            None if draw.chance(mix.begin) => {
                *open = Some(0);
                Command::Begin(draw.one_of(mix.levels))
            }
            None => self.work(Place::Alone),
            Some(_) if draw.chance(mix.end) => {
                *open = None;
                if draw.chance(0.85) { Command::Commit } else { Command::Rollback }
            }
            Some(savepoints) if draw.chance(mix.savepoint) => match draw.below(6) {
                0 if *savepoints > 0 => {
                    *savepoints -= 1;
                    Command::ReleaseSavepoint
                }
                1..=4 if *savepoints > 0 => Command::RollbackToSavepoint,
                _ => {
                    *savepoints += 1;
                    Command::Savepoint
                }
            },
            Some(_) => self.work(Place::InTransaction),
        }
    }

    fn work(&mut self, place: Place) -> Command {
        if !self.draw.chance(self.mix.do_block) {
            return Command::Statements(vec![self.action(place)]);
        }
        let blocks = (0..1 + self.draw.below(3)).map(|_| Block {
            actions: (0..1 + self.draw.below(2)).map(|_| self.action(Place::Anywhere)).collect(),
            handler: self.draw.one_of(&[Handler::None, Handler::Catches, Handler::CatchesOwnError]),
        });
        Command::Do(blocks.collect())
    }

    fn action(&mut self, place: Place) -> Action {
        let is_restricted = self.mix.restricted_session == Some(self.draw.session);
        let weight = |feature: &&Feature| {
            let fits = match feature.place {
                Place::Anywhere => true,
                Place::TopLevel => place != Place::Anywhere,
                only => place == only,
            };
            if fits { feature.weight } else { 0 }
        };
        let mut draw_one = || {
            let feature = self.mix.features.choose_weighted(&mut self.draw.rng, weight);
            (feature.expect("a mix has features that go anywhere").draw)(&mut self.draw)
        };
        let mut action = draw_one();
        // Most DDL is refused to the restricted role, so its session draws a second time.
        if is_restricted && action.is_ddl() {
            action = draw_one();
        }
        action.restricted = action.table().is_some() && self.draw.chance(self.mix.restricted);
        action
    }
}
