//! The steps of a routine that a group can run.

use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;

use ledgerline_catalog::{Function, Relation};
use ledgerline_planner::bind::involves_time;
use ledgerline_value::{Result, SqlError, Type, Volatility, state};

use super::expressions::add_params;
use super::{Callees, Compiler, Rights, Sql, address_of, obstacle, require};
use crate::group::registry::is_passing;
use crate::routine::compiled::Routine;
use crate::routine::fragment::{Form, Fragment, Variant};
use crate::routine::interpreter::Frame;
use crate::routine::program::{Diagnostic, Op, Query, Source};
use crate::routine::{Buffers, ProcedureCall};

/// These bound the stack of a call, and the time that compiling takes.
const MAX_NESTING: usize = 4;
const MAX_BODIES: usize = 64;
const MAX_STEPS: usize = 512;
const MAX_BIAS: u8 = 7;

/// A routine, as one caller runs it.
pub(in crate::group) struct Body {
    pub routine: Arc<Routine>,
    pub is_strict: bool,
    /// One for each of the program's.
    pub steps: Vec<Step>,
    pub callees: Callees,
}

/// What the machine needs beside a step of the program.
pub(in crate::group) enum Step {
    Leave,
    /// It has no expression or statement.
    Bare,
    With(Piece),
    Branch(Branch),
    /// The bounds of a loop over integers.
    Range(Vec<Piece>),
}

/// An expression or a statement of a routine.
pub(in crate::group) struct Piece {
    pub variant: Box<Variant>,
    /// Set if it has a plan.
    pub sql: Option<Sql>,
}

pub(in crate::group) struct Branch {
    pub condition: Piece,
    /// Whether the condition may depend on what the call has read.
    pub follows_rows: bool,
    /// Counts up to [`MAX_BIAS`] as calls jump, and down to 0 as they do not.
    bias: AtomicU8,
}

impl Branch {
    #[inline]
    pub fn usually_jumps(&self) -> bool {
        self.bias.load(Relaxed) > MAX_BIAS / 2
    }

    #[inline]
    pub fn is_predictable(&self) -> bool {
        !(2..=MAX_BIAS - 2).contains(&self.bias.load(Relaxed))
    }

    #[inline]
    pub fn learn(&self, jumps: bool) {
        let bias = self.bias.load(Relaxed);
        let next = if jumps { (bias + 1).min(MAX_BIAS) } else { bias.saturating_sub(1) };
        if next != bias {
            self.bias.store(next, Relaxed);
        }
    }
}

/// What is known of a routine's variables at the step that is being compiled.
struct Variables<'r> {
    /// Its records have the fields that the earlier steps give them.
    frame: Frame<'r>,
    follows_rows: Vec<bool>,
}

impl Compiler {
    pub(super) fn procedure(&mut self, call: &ProcedureCall, rights: Rights) -> Result<()> {
        let arguments = Vec::from_iter(call.arguments.iter().map(|argument| argument.expr()));
        self.values(&arguments, rights.without_writes())?;
        let body = self.routine(&call.procedure, None, rights)?;
        self.callees.routines.push((address_of(call), body));
        Ok(())
    }

    /// Compiles a function under the role and the path that a call gives it. `table` is a trigger's.
    pub(super) fn routine(
        &mut self,
        function: &Arc<Function>,
        table: Option<&Relation>,
        rights: Rights,
    ) -> Result<Body> {
        self.bodies += 1;
        require(self.callers.len() < MAX_NESTING, "routines that are nested so deeply")?;
        require(self.bodies <= MAX_BODIES, "so many routines")?;
        let is_trigger = function.returns == Type::Trigger;
        require(is_trigger == table.is_some() && function.aggregate.is_none(), "such a call")?;
        let sets_only_path = function.settings.iter().all(|(name, _)| name == "search_path");
        require(sets_only_path, "a function that sets anything but search_path")?;

        let cx = &mut self.cx;
        let (settings, was_in_immutable) = (cx.session.settings.mark(), cx.calls.in_immutable);
        let outer = function.security_definer.then(|| cx.set_definer(Some(function.owner)));
        cx.calls.in_immutable |= function.volatility == Volatility::Immutable;
        let callees = std::mem::take(&mut self.callees);
        self.callers.push(function.clone());
        self.needs.reads_time = true;
        let rights = match function.volatility {
            Volatility::Volatile if self.is_ahead_of_writes => Rights::NONE,
            Volatility::Volatile => rights,
            Volatility::Stable | Volatility::Immutable => rights.only_reads(),
        };
        let body = self.body(function, table, rights);
        self.callers.pop();
        self.callees = callees;

        let cx = &mut self.cx;
        cx.calls.in_immutable = was_in_immutable;
        if let Some(outer) = outer {
            cx.set_definer(outer);
        }
        cx.session.settings.return_to(settings);
        cx.resolve_path();
        body
    }

    fn body(
        &mut self,
        function: &Function,
        table: Option<&Relation>,
        rights: Rights,
    ) -> Result<Body> {
        for (name, value) in &function.settings {
            self.cx.session.settings.set(name, Some(value), true)?;
            self.cx.resolve_path();
        }
        let routine = Routine::cached(&self.cx, function, table)?;
        let program = &routine.program;
        require(routine.scope.is_some(), "a routine that has just been replaced")?;
        require(program.steps.len() <= MAX_STEPS, "so long a routine")?;
        let frame = Frame::new(&routine, Buffers::default(), &mut [], None, None);
        let mut variables = Variables { follows_rows: vec![false; frame.values.len()], frame };
        variables.follows_rows[program.found] = true;

        // A handler is never reached, since an error makes the call leave.
        let mut is_reached = vec![false; program.steps.len() + 1];
        is_reached[0] = true;
        let (mut steps, mut can_return, mut first_obstacle) = (Vec::new(), false, None);
        for (at, step) in program.steps.iter().enumerate() {
            let compiled = match is_reached[at] {
                true => self.step(&step.op, &mut variables, rights),
                false => Ok(Step::Leave),
            };
            let compiled = match compiled {
                Err(error) if is_passing(&error) => return Err(error),
                Err(error) => {
                    let place =
                        format!("{} ({}, line {})", error.message, function.name, step.line);
                    first_obstacle.get_or_insert(place);
                    Step::Leave
                }
                Ok(compiled) => compiled,
            };
            match &step.op {
                _ if matches!(compiled, Step::Leave) => {}
                Op::Return(_) | Op::ReturnFirst(_) | Op::End => can_return = true,
                Op::Jump(to) => is_reached[*to] = true,
                Op::JumpUnless(_, to) | Op::Next { done: to, .. } => {
                    (is_reached[*to], is_reached[at + 1]) = (true, true)
                }
                _ => is_reached[at + 1] = true,
            }
            steps.push(compiled);
        }
        drop(variables);
        if !can_return {
            let only_raises = || obstacle(format_args!("{}, which never returns", function.name));
            let with_place = |text| SqlError::new(state::FEATURE_NOT_SUPPORTED, text);
            return Err(first_obstacle.map_or_else(only_raises, with_place));
        }
        self.first_obstacle = self.first_obstacle.take().or(first_obstacle);
        Ok(Body {
            is_strict: function.strict && table.is_none(),
            steps,
            callees: std::mem::take(&mut self.callees),
            routine,
        })
    }

    /// It names each kind of step and each field, so a new one does not compile until it is judged here.
    fn step(&mut self, op: &Op, variables: &mut Variables<'_>, rights: Rights) -> Result<Step> {
        let routine = variables.frame.routine;
        // If the step fails, its expressions are dropped, and their addresses may be used again.
        let known = self.callees.routines.len();
        let checks_asserts = self.cx.session.settings.is_on("plpgsql.check_asserts");
        let mut piece = |fragment| self.piece(fragment, &variables.frame, rights);
        let step = match op {
            Op::End if !routine.may_fall_off => Ok(Step::Leave),
            Op::Raise(raise) if raise.severity.is_none() => Ok(Step::Leave),
            Op::Raise(_) => Err(obstacle("RAISE with a level below EXCEPTION")),
            Op::Assert { .. } if !checks_asserts => Ok(Step::Bare),
            Op::Assign(_, None)
            | Op::Jump(_)
            | Op::Return(None)
            | Op::ReturnNext(None)
            | Op::End
            | Op::EnterProtected { handlers: _, state: _, message: _ }
            | Op::LeaveProtected
            | Op::Next { iteration: _, targets: _, done: _ }
            | Op::Finish(_)
            | Op::Diagnostics(_, Diagnostic::RowCount) => Ok(Step::Bare),
            Op::Assign(_, Some(fragment))
            | Op::AssignSubject(_, fragment)
            | Op::Return(Some(fragment))
            | Op::ReturnFirst(fragment)
            | Op::ReturnNext(Some(fragment))
            | Op::ReturnQuery(Query::Static(fragment))
            | Op::Assert { condition: fragment, message: _ }
            | Op::Start(_, Source::Array(fragment))
            | Op::Call { statement: fragment, outputs: _ }
            | Op::Run { query: Query::Static(fragment), into: _, discard: _ } => {
                piece(fragment).map(Step::With)
            }
            Op::JumpUnless(condition, _) => piece(condition).map(|condition| {
                let follows_rows = variables.are_read_by(&condition);
                Step::Branch(Branch { condition, follows_rows, bias: AtomicU8::new(MAX_BIAS - 1) })
            }),
            Op::Start(_, Source::Range { from, to, by, reverse: _ }) => {
                [from, to].into_iter().chain(by).map(piece).collect::<Result<_>>().map(Step::Range)
            }
            Op::Start(_, Source::Query(Query::Static(query))) => self
                .ahead_of_writes(|it| it.piece(query, &variables.frame, rights.only_reads()))
                .map(Step::With),
            Op::Run { query: Query::Dynamic { .. }, .. }
            | Op::ReturnQuery(Query::Dynamic { .. })
            | Op::Start(_, Source::Query(Query::Dynamic { .. })) => Err(obstacle("EXECUTE")),
            Op::Start(_, Source::Cursor { .. }) | Op::Fetch(..) | Op::Close(_) => {
                Err(obstacle("a cursor"))
            }
            Op::AssignFields { .. }
            | Op::ReturnVoid(_)
            | Op::Reraise
            | Op::Diagnostics(..)
            | Op::LeaveHandler
            | Op::EndTransaction { .. } => Err(obstacle("this kind of statement")),
        };
        let step = step.and_then(|step| self.note_assignments(op, step, variables));
        if step.is_err() {
            self.callees.routines.truncate(known);
        }
        step
    }

    fn note_assignments(
        &mut self,
        op: &Op,
        step: Step,
        variables: &mut Variables<'_>,
    ) -> Result<Step> {
        let Step::With(piece) = &step else { return Ok(step) };
        let (frame, form) = (&mut variables.frame, &piece.variant.form);
        match (op, form) {
            (Op::Assign(target, _), _) => {
                require(target.subscripts.is_empty(), "an assignment to an element")?;
                // The session keeps what such a literal first meant.
                let ty = &frame.routine.program.namespace.variables[target.slot].ty;
                let is_literal = form.lone_type() == Some(&Type::Unknown);
                let may_be_time = involves_time(ty) || target.field.is_some();
                let is_kept = is_literal && target.reads_literals.is_some() && may_be_time;
                require(!is_kept, "an assignment of a literal that may be a time")?;
                variables.follows_rows[target.slot] |= variables.are_read_by(piece);
            }
            (Op::AssignSubject(slot, _), _) => {
                let ty = form.lone_type().ok_or_else(|| obstacle("such a CASE"))?;
                frame.assign_subject(*slot, Default::default(), ty.clone())?;
                variables.follows_rows[*slot] |= variables.are_read_by(piece);
            }
            (Op::Run { into: Some(into), .. }, Form::Plan(plan)) => {
                let columns =
                    plan.columns.as_deref().ok_or_else(|| obstacle("INTO without rows"))?;
                frame.assign_row(&mut self.cx, &into.targets, columns, None, None).ok();
                into.targets.iter().for_each(|target| variables.follows_rows[target.slot] = true);
            }
            (Op::Start(at, Source::Query(_)), _) => {
                let columns = piece.sql.as_ref().and_then(|sql| sql.plan.columns.as_deref());
                let columns = columns.ok_or_else(|| obstacle("a loop over no query"))?;
                for step in &frame.routine.program.steps {
                    if let Op::Next { iteration, targets, .. } = &step.op
                        && iteration == at
                    {
                        frame.assign_row(&mut self.cx, targets, columns, None, None).ok();
                        targets
                            .iter()
                            .for_each(|target| variables.follows_rows[target.slot] = true);
                    }
                }
            }
            (Op::Call { .. }, Form::Call(call)) => {
                require(call.output_positions.is_empty(), "a nested CALL that has outputs")?
            }
            (_, Form::Call(_)) => return Err(obstacle("such a CALL")),
            _ => {}
        }
        Ok(step)
    }

    fn piece(&mut self, fragment: &Fragment, frame: &Frame<'_>, rights: Rights) -> Result<Piece> {
        let names = &frame.routine.program.namespace;
        let variant = fragment.compile_to_share(&self.cx, names, &frame.values)?;
        let variant =
            variant.ok_or_else(|| obstacle("a literal that depends on the time or its zone"))?;
        let mut sql = None;
        match &variant.form {
            Form::Scalar(scalar) => self.values(&[scalar.expr()], rights)?,
            Form::Plan(plan) => sql = Some(self.statement(plan, rights)?),
            Form::Call(call) => {
                require(rights.writes, "a CALL in this place")?;
                self.procedure(call, rights)?
            }
            Form::Utility => return Err(obstacle("a statement that is no query or write")),
        }
        Ok(Piece { variant, sql })
    }
}

impl Variables<'_> {
    /// Whether its value may depend on rows. A mistake here only makes a rehearsal worse.
    fn are_read_by(&self, piece: &Piece) -> bool {
        let Form::Scalar(scalar) = &piece.variant.form else { return true };
        let mut slots = Vec::new();
        add_params(scalar.expr(), &mut slots);
        scalar.expr().waits || slots.iter().any(|&slot| self.follows_rows[slot])
    }
}
