//! Deciding what a group can run of a statement, and of all that it calls.
//!
//! Nothing is translated. A group runs the ordinary plans and programs, and this only checks them against
//! lists of what the machine knows, which fail closed. A routine's step that is not on them becomes
//! [`Step::Leave`], so a call that does not come to it can still be grouped.

mod expressions;
mod routines;
mod statements;

use std::fmt::Display;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use ledgerline_catalog::{DatabaseId, Function, Oid, SearchPath, Sequence};
use ledgerline_engine::Isolation;
use ledgerline_planner::write_rules::TriggerRule;
use ledgerline_value::{self as value, Result, SqlError, state};

pub(crate) use self::expressions::is_repeatable;
pub(super) use self::routines::{Body, Branch, Piece, Step};
pub(super) use self::statements::{Sql, needs_operators, routine_set};
use super::rests::Rests;
use crate::Context;
use crate::monitor::Label;
use crate::routine::ProcedureCall;
use crate::session::{Scope, Statement};
use crate::statement::plan_cache::statement::Kind;

/// A client's statement, with all that its calls may run in a group.
pub(crate) struct Compiled {
    pub(super) kind: Kind,
    pub(super) entry: Entry,
    pub(super) callees: Callees,
    pub(crate) needs: Needs,
    pub(crate) database: DatabaseId,
    pub(super) scope: Scope,
    /// It is good while the catalog has this generation for this path.
    pub(super) generation: u64,
    pub(super) path: SearchPath,
    /// The settings under which values are read, computed and written.
    pub(super) env: value::Context,
    pub(super) label: Label,
    /// What the first step that makes a call leave has against it, apart from those that raise errors.
    pub(super) first_obstacle: Option<String>,
    /// Its rests from groups.
    pub(crate) rests: Rests,
    /// Whether the rehearsals of its last cold group missed many of the cold rows, as when one row gives another's key.
    pub(super) has_hidden_keys: AtomicBool,
}

pub(super) enum Entry {
    Plan(Sql),
    Procedure(Arc<ProcedureCall>),
}

/// What a group must provide for any call of a statement.
#[derive(Default)]
pub(crate) struct Needs {
    /// Whether it may write, lock a row or draw from a sequence.
    pub(crate) modifies: bool,
    /// Whether it may call `clock_timestamp()`.
    pub(super) reads_clock: bool,
    /// Whether it may depend on when it began, as anything but an immutable expression may.
    pub(super) reads_time: bool,
}

/// What the statements of one routine, or the client's own, call. Each is compiled for that caller's role.
#[derive(Default)]
pub(super) struct Callees {
    /// By the address of the expression or the `CALL`.
    routines: Vec<(usize, Body)>,
    triggers: Vec<(Arc<TriggerRule>, Body)>,
    sequences: Vec<(Oid, Sequence)>,
    /// What `current_user` gives, if they ask.
    pub user: value::Value,
}

impl Callees {
    #[inline]
    pub fn routine<T>(&self, call: &T) -> &Body {
        let found = self.routines.iter().find(|(address, _)| *address == address_of(call));
        &found.expect("every call was compiled").1
    }

    pub fn trigger(&self, rule: &Arc<TriggerRule>) -> &Body {
        let found = self.triggers.iter().find(|(known, _)| Arc::ptr_eq(known, rule));
        &found.expect("every trigger was compiled").1
    }

    pub fn sequence(&self, oid: Oid) -> &Sequence {
        let found = self.sequences.iter().find(|(known, _)| *known == oid);
        &found.expect("every sequence was compiled").1
    }
}

pub(super) fn address_of<T>(call: &T) -> usize {
    std::ptr::from_ref(call).addr()
}

/// What an expression, with all that it calls, may do at its place.
///
/// A group has no snapshots, so each read sees all earlier writes. That is only right where the
/// statement itself can have written nothing yet.
#[derive(Clone, Copy, PartialEq)]
struct Rights {
    reads: bool,
    writes: bool,
    draws: bool,
}

impl Rights {
    const ALL: Rights = Rights { reads: true, writes: true, draws: true };
    const NONE: Rights = Rights { reads: false, writes: false, draws: false };

    fn without_writes(self) -> Rights {
        Rights { writes: false, ..self }
    }

    fn only_reads(self) -> Rights {
        Rights { reads: self.reads, ..Rights::NONE }
    }

    fn only_draws(self) -> Rights {
        Rights { draws: self.draws, ..Rights::NONE }
    }
}

struct Compiler {
    /// A copy of the session, which takes the role and the path of each routine in turn.
    cx: Context,
    needs: Needs,
    /// Those of the routine that is being compiled.
    callees: Callees,
    first_obstacle: Option<String>,
    /// The routines that are being compiled, outermost first.
    callers: Vec<Arc<Function>>,
    bodies: usize,
    /// Set within [`Compiler::ahead_of_writes`].
    is_ahead_of_writes: bool,
}

impl Compiler {
    /// Checks a query whose rows the machine computes all at once, while the ordinary operators give each only after the last
    /// has led to its writes. The query's own reads have its snapshot either way. But a row lock or a volatile
    /// function would see those writes. So here nothing may lock or read the clock, and no such function may read a table.
    fn ahead_of_writes<T>(&mut self, check: impl FnOnce(&mut Compiler) -> T) -> T {
        let outer = std::mem::replace(&mut self.is_ahead_of_writes, true);
        let checked = check(self);
        self.is_ahead_of_writes = outer;
        checked
    }
}

/// Says what keeps a statement or a step out of groups.
pub(crate) fn obstacle(what: impl Display) -> SqlError {
    SqlError::new(state::FEATURE_NOT_SUPPORTED, format!("a group cannot run {what}"))
}

fn require(holds: bool, otherwise: &str) -> Result<()> {
    if holds { Ok(()) } else { Err(obstacle(otherwise)) }
}

impl Compiled {
    /// Fails with the reason if no call of the statement could stay in a group.
    pub(super) fn new(cx: &Context, statement: &Statement) -> Result<Compiled> {
        let mut fork = cx.fork(cx.session.node.engine.connect(0).begin(Isolation::ReadCommitted));
        fork.apply_settings();
        fork.resolve_path();
        let mut compiler = Compiler {
            cx: fork,
            needs: Needs::default(),
            callees: Callees::default(),
            first_obstacle: None,
            callers: Vec::new(),
            bodies: 0,
            is_ahead_of_writes: false,
        };
        let kind = statement.kind.clone();
        let entry = match &kind {
            Kind::Plan(plan) => Entry::Plan(compiler.statement(plan, Rights::ALL)?),
            Kind::Call(call, _) => {
                compiler.procedure(call, Rights::ALL)?;
                Entry::Procedure(call.clone())
            }
            _ => return Err(obstacle("this kind of statement")),
        };
        let Compiler { needs, callees, first_obstacle, .. } = compiler;
        if needs.modifies {
            cx.require_open()?;
        }
        let mut env = cx.env.clone();
        // The names would keep a whole catalog alive for as long as the statement is cached.
        (env.holdings, env.names) = (Arc::default(), None);
        Ok(Compiled {
            kind,
            entry,
            callees,
            needs,
            database: cx.session.tally.database,
            scope: cx.scope(),
            generation: cx.catalog.plan_generation(&cx.path),
            path: cx.path.clone(),
            env,
            label: statement.label.clone(),
            first_obstacle,
            rests: Rests::default(),
            has_hidden_keys: AtomicBool::new(false),
        })
    }

    /// Whether it is what compiling under this catalog would give.
    #[inline]
    pub(super) fn suits(&self, catalog: &ledgerline_catalog::Catalog) -> bool {
        catalog.plan_generation(&self.path) == self.generation
    }
}
