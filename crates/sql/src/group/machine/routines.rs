//! Running a routine's steps. Its variables are in an ordinary [`Frame`], which does every assignment.

use std::sync::Arc;

use ledgerline_catalog::row_format::Rows;
use ledgerline_planner::write_rules::{Target, TriggerRule};
use ledgerline_planner::{Command, ResultColumn};
use ledgerline_value::{Type, Value};
use smallvec::SmallVec;

use super::{FAILS, Halt, Machine, Mode, Outcome, Site, at_once, bounded};
use crate::exec::modify::trigger_applies;
use crate::group::Reason;
use crate::group::compile::{Body, Branch, Piece, Step};
use crate::routine::fragment::Form;
use crate::routine::interpreter::Frame;
use crate::routine::program::{Into, Iteration, Op, Source};
use crate::routine::{
    Items, ProcedureCall, ReturnedSet, convert, row_from_trigger, trigger_arguments,
};

impl<'c> Machine<'c> {
    pub(super) fn procedure(
        &mut self,
        call: &'c ProcedureCall,
        site: Site<'c, '_>,
    ) -> Outcome<Value> {
        let args =
            call.arguments.iter().map(|argument| self.eval(argument.expr(), site, site.params));
        let mut args = args.collect::<Outcome<SmallVec<[Value; 8]>>>()?;
        self.routine(site.callees.routine(call), &mut args)
    }

    /// Whether a row's trigger is to fire.
    pub(super) fn applies(
        &mut self,
        (target, rule): (&Target, &TriggerRule),
        [old, new]: [Option<&[Value]>; 2],
    ) -> Outcome<bool> {
        Ok(at_once(trigger_applies(target, &mut self.run(&[]), rule, old, new))?)
    }

    /// Gives the row that the trigger returns, by its own table's column ids.
    pub(super) fn fire(
        &mut self,
        rule: &Arc<TriggerRule>,
        site: Site<'c, '_>,
        rows: [Option<&[Value]>; 2],
    ) -> Outcome<Option<Vec<Value>>> {
        let [old, new] = rows.map(|row| row.map(|row| rule.own_row(row)));
        let (table, rows) = ((&*rule.relation, &rule.row_type), [old.as_deref(), new.as_deref()]);
        let mut args = trigger_arguments(self.cx, table, &rule.trigger, rule.event, rows)?;
        let returned = self.routine(site.callees.trigger(rule), &mut args)?;
        Ok(row_from_trigger(&rule.relation, returned)?)
    }

    #[inline]
    pub(super) fn routine(&mut self, body: &'c Body, args: &mut [Value]) -> Outcome<Value> {
        self.invoke(body, args, None)
    }

    /// A function that returns a set adds its items to `set`.
    pub(super) fn invoke(
        &mut self,
        body: &'c Body,
        args: &mut [Value],
        set: Option<&mut ReturnedSet>,
    ) -> Outcome<Value> {
        if body.is_strict && args.iter().any(Value::is_null) {
            return Ok(Value::Null);
        }
        self.spend()?;
        let buffers = self.spare.frames.pop().unwrap_or_default();
        let mut frame = Frame::new(&body.routine, buffers, args, set, None);
        let mut rows = self.take_rows();
        let (outer, locked_rows) = (std::mem::take(&mut self.state.outer), self.locked_rows);
        let result = self.steps(body, &mut frame, &mut rows);
        (self.state.outer, self.locked_rows) = (outer, locked_rows);
        self.put_rows(rows);
        let is_tested =
            result.is_err() || self.mode != Mode::Real || frame.passes_domains_at_once(self.cx);
        self.spare.frames.push(frame.into_buffers());
        // Nothing is kept of a call that leaves, so it does no harm to have gone on with such a value.
        if is_tested { result } else { Err(Halt::Leave(Reason::Domain)) }
    }

    fn steps(&mut self, body: &'c Body, frame: &mut Frame<'_>, rows: &mut Rows) -> Outcome<Value> {
        let mut next = 0;
        // The rows of the loops over queries. To the frame, each is a loop over the numbers of those rows.
        let mut looped: Vec<(Iteration, &[ResultColumn], Rows)> = Vec::new();
        loop {
            let at = next;
            next += 1;
            match (&body.routine.program.steps[at].op, &body.steps[at]) {
                (Op::Run { into, discard, .. }, Step::With(piece)) => {
                    let locked = self.locked_rows;
                    let count = self.run_piece(piece, body, frame, rows)?;
                    if into.as_ref().is_some_and(|into| !into.strict) {
                        self.confirm_locks_were_due(locked, rows.len(), 1)?;
                    }
                    self.take_result((piece, count), (into.as_ref(), *discard), frame, rows)?;
                }
                (Op::Assign(target, _), Step::With(piece)) => {
                    let (value, ty) = self.value(piece, body, frame, rows)?;
                    frame.assign(self.cx, target, value, ty)?;
                }
                (Op::JumpUnless(_, to), Step::Branch(branch)) => {
                    if self.jumps(branch, (body, next), frame, rows)? {
                        next = *to;
                    }
                }
                (Op::Return(_), Step::With(piece)) => {
                    let (value, ty) = self.value(piece, body, frame, rows)?;
                    return Ok(frame.result(self.cx, value, ty)?);
                }
                (Op::Jump(to), Step::Bare) => next = *to,
                (Op::Return(None) | Op::End, Step::Bare) => return Ok(frame.outputs(self.cx)?),
                (Op::ReturnFirst(_), Step::With(piece)) => {
                    return self.first(piece, body, frame, rows);
                }
                (Op::Next { iteration, targets, done }, Step::Bare) => {
                    let number = frame.iterations[*iteration].as_mut().ok_or(FAILS)?.next_number();
                    let query = looped.iter_mut().find(|(at, ..)| at == iteration);
                    let has_item = match (number, query) {
                        (Some((number, has_row)), Some((_, columns, rows))) => {
                            // A loop that ran leaves its last row in the variables.
                            if has_row || number == 0 {
                                let row = has_row.then(|| rows.row_mut(number as usize));
                                frame.assign_row(self.cx, targets, columns, row, None)?;
                            }
                            has_row
                        }
                        (Some((number, has_item)), None) => {
                            frame.values[targets[0].slot] = Value::Int(number);
                            has_item
                        }
                        (None, _) => at_once(frame.advance(self.cx, *iteration, targets, false))?,
                    };
                    if !has_item {
                        next = *done;
                    }
                }
                (Op::Start(at, Source::Query(_)), Step::With(piece)) => {
                    let count = self.run_piece(piece, body, frame, rows)? as i64;
                    let columns = piece.sql.as_ref().and_then(|sql| sql.plan.columns.as_deref());
                    looped.retain(|(known, ..)| known != at);
                    looped.push((*at, columns.ok_or(FAILS)?, std::mem::take(rows)));
                    frame.begin_items(*at, Items::of_range([0, count - 1, 1], false)?, None);
                }
                (op, step) => self.rarer_step((op, step), body, frame, rows)?,
            }
            if next <= at {
                self.spend()?;
            }
        }
    }

    fn rarer_step(
        &mut self,
        step: (&Op, &'c Step),
        body: &'c Body,
        frame: &mut Frame<'_>,
        rows: &mut Rows,
    ) -> Outcome<()> {
        match step {
            (Op::Raise(_) | Op::End, Step::Leave) => return Err(FAILS),
            (Op::EnterProtected { .. } | Op::LeaveProtected | Op::Assert { .. }, Step::Bare) => {}
            (Op::Assign(target, _), Step::Bare) => {
                frame.assign(self.cx, target, Value::Null, &Type::Unknown)?
            }
            (Op::AssignSubject(slot, _), Step::With(piece)) => {
                let (value, ty) = self.value(piece, body, frame, rows)?;
                frame.assign_subject(*slot, value, ty.clone())?
            }
            (Op::Diagnostics(target, item), Step::Bare) => {
                let (value, ty) = frame.diagnostic(*item);
                frame.assign(self.cx, target, value, &ty)?
            }
            (Op::Assert { .. }, Step::With(piece)) => {
                let holds = self.value_as(&Type::Bool, piece, body, frame, rows)?.is_true();
                if !holds && !self.has_guessed {
                    return Err(FAILS);
                }
            }
            (Op::Call { .. }, Step::With(piece)) => {
                let Form::Call(call) = fitting(piece, frame)? else { return Err(FAILS) };
                self.procedure(call, Site { callees: &body.callees, params: &frame.values })?;
            }
            (Op::Start(at, Source::Array(_)), Step::With(piece)) => {
                let (value, ty) = self.value(piece, body, frame, rows)?;
                frame.begin_items(*at, Items::of_array((value, ty.clone()))?, None)
            }
            (Op::Start(at, Source::Range { reverse, .. }), Step::Range(bounds)) => {
                let mut numbers = [1; 3];
                for (number, bound) in numbers.iter_mut().zip(bounds) {
                    let value = self.value_as(&Type::Int4, bound, body, frame, rows)?;
                    *number = value.as_int().ok_or(FAILS)?;
                }
                frame.begin_items(*at, Items::of_range(numbers, *reverse)?, None)
            }
            (Op::ReturnNext(None), Step::Bare) => {
                frame.return_next(bounded(frame.outputs(self.cx)?)?)?
            }
            (Op::ReturnNext(_), Step::With(piece)) => {
                let (value, ty) = self.value(piece, body, frame, rows)?;
                let item = frame.result(self.cx, value, ty)?;
                frame.return_next(item)?
            }
            (Op::ReturnQuery(_), Step::With(piece)) => {
                let columns =
                    piece.sql.as_ref().and_then(|sql| sql.plan.columns.as_deref()).ok_or(FAILS)?;
                frame.row_count = self.run_piece(piece, body, frame, rows)?;
                frame.check_shape(self.cx, columns)?;
                for row in 0..rows.len() {
                    let item = frame.item(self.cx, columns, rows.take_row(row).collect())?;
                    frame.return_next(item)?;
                }
                frame.set_found(!rows.is_empty());
            }
            (Op::Finish(at), Step::Bare) => frame.finish_loop(*at),
            _ => return Err(Halt::Leave(Reason::Step)),
        }
        Ok(())
    }

    /// `next` is the step that follows if it does not.
    #[inline]
    fn jumps(
        &mut self,
        branch: &'c Branch,
        (body, next): (&'c Body, usize),
        frame: &mut Frame<'_>,
        rows: &mut Rows,
    ) -> Outcome<bool> {
        let is_blind = |machine: &Self| machine.has_guessed && branch.follows_rows;
        // A subquery is run all the same, for the keys that it names.
        if !is_blind(self) || branch.condition.sql.is_some() {
            let holds = self.value_as(&Type::Bool, &branch.condition, body, frame, rows)?.is_true();
            if self.mode == Mode::Real {
                branch.learn(!holds);
            }
            if !is_blind(self) {
                return Ok(!holds);
            }
        }
        // Naming a row costs little, but fetching one for a branch that is not taken holds the group up.
        match self.mode {
            _ if matches!(body.steps[next], Step::Leave) => Ok(true),
            Mode::Scouting if self.seems_to_repeat || !branch.is_predictable() => Err(Halt::Cold),
            _ => Ok(branch.usually_jumps()),
        }
    }

    /// Runs a statement of the routine, leaves its rows in `rows`, and gives its count.
    #[inline]
    fn run_piece(
        &mut self,
        piece: &'c Piece,
        body: &'c Body,
        frame: &Frame<'_>,
        rows: &mut Rows,
    ) -> Outcome<u64> {
        fitting(piece, frame)?;
        rows.clear();
        let site = Site { callees: &body.callees, params: &frame.values };
        self.statement(piece.sql.as_ref().ok_or(FAILS)?, site, rows)
    }

    /// Sets `FOUND`, `ROW_COUNT` and the variables of `INTO`.
    #[inline]
    fn take_result(
        &mut self,
        (piece, mut count): (&Piece, u64),
        (into, discards): (Option<&Into>, bool),
        frame: &mut Frame<'_>,
        rows: &mut Rows,
    ) -> Outcome<()> {
        let plan = &piece.sql.as_ref().ok_or(FAILS)?.plan;
        match (into, plan.columns.as_deref()) {
            (None, None) => {}
            (None, Some(_)) if discards => {}
            (Some(into), Some(columns)) => {
                let wants_one = into.strict || plan.command != Command::Select;
                if (wants_one && count > 1 || into.strict && count == 0) && !self.has_guessed {
                    return Err(FAILS);
                }
                count = count.min(1);
                let row = (!rows.is_empty()).then(|| rows.row_mut(0));
                frame.assign_row(self.cx, &into.targets, columns, row, None)?;
            }
            _ => return Err(FAILS),
        }
        frame.row_count = count;
        frame.set_found(count > 0);
        Ok(())
    }

    #[inline]
    fn value(
        &mut self,
        piece: &'c Piece,
        body: &'c Body,
        frame: &mut Frame<'_>,
        rows: &mut Rows,
    ) -> Outcome<(Value, &'c Type)> {
        let form = fitting(piece, frame)?;
        if let Form::Scalar(scalar) = form {
            let site = Site { callees: &body.callees, params: &frame.values };
            return Ok((bounded(self.eval(scalar.expr(), site, site.params)?)?, &scalar.ty));
        }
        let ty = form.lone_type().ok_or(FAILS)?;
        frame.row_count = self.run_piece(piece, body, frame, rows)?;
        match rows.len() {
            0 => Ok((Value::Null, ty)),
            1 => Ok((std::mem::take(&mut rows.row_mut(0)[0]), ty)),
            _ => Err(FAILS),
        }
    }

    #[inline]
    fn value_as(
        &mut self,
        ty: &Type,
        piece: &'c Piece,
        body: &'c Body,
        frame: &mut Frame<'_>,
        rows: &mut Rows,
    ) -> Outcome<Value> {
        let (value, from) = self.value(piece, body, frame, rows)?;
        Ok(convert(self.cx, value, from, ty)?)
    }

    /// Gives the result of a SQL function, from its last statement.
    fn first(
        &mut self,
        piece: &'c Piece,
        body: &'c Body,
        frame: &mut Frame<'_>,
        rows: &mut Rows,
    ) -> Outcome<Value> {
        let Some(sql) = &piece.sql else {
            let (value, ty) = self.value(piece, body, frame, rows)?;
            return Ok(frame.lone_item(self.cx, value, ty)?);
        };
        let columns: &[ResultColumn] = sql.plan.columns.as_deref().ok_or(FAILS)?;
        let locked = self.locked_rows;
        self.run_piece(piece, body, frame, rows)?;
        self.confirm_locks_were_due(locked, rows.len(), 1)?;
        frame.check_shape(self.cx, columns)?;
        if rows.is_empty() {
            return Ok(Value::Null);
        }
        Ok(frame.item(self.cx, columns, rows.take_row(0).collect())?)
    }
}

/// Gives what a piece was compiled to, unless a record now has other fields than it was expected to.
#[inline]
fn fitting<'p>(piece: &'p Piece, frame: &Frame<'_>) -> Outcome<&'p Form> {
    match piece.variant.fits_frame(&frame.values) {
        true => Ok(&piece.variant.form),
        false => Err(Halt::Leave(Reason::Record)),
    }
}
