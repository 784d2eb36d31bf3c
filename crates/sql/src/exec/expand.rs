//! Set-returning functions, in `FROM` and in a select list.

use std::sync::Arc;

use ledgerline_catalog::Function;
use ledgerline_catalog::row_format::Rows;
use ledgerline_planner::expr::{Expr, Kind};
use ledgerline_planner::logical::SetCall;
use ledgerline_planner::plan::PlanNode;
use ledgerline_value::panics::pure;
use ledgerline_value::{Body, Result, Type, Value, apply_typmod, bail};

use super::evaluate::Args;
use super::{Operator, Reader, Run};
use crate::routine;
use crate::routine::ReturnedSet;

type Items = ledgerline_value::Rows;

/// One call's items for one input row.
struct Set {
    items: std::iter::Fuse<Items>,
    /// Set while a SQL function has more to give. `items` then holds one at a time.
    paused: Option<Box<ReturnedSet>>,
}

impl Set {
    fn of(items: Items) -> Set {
        Set { items: items.fuse(), paused: None }
    }
}

pub(super) struct Expand<'p> {
    input: Reader<'p>,
    calls: &'p [SetCall],
    ordinality: bool,
    /// Each call's set for the current input row. It is empty between rows.
    sets: Vec<Set>,
    /// The number of the last row made from the current input row, for `WITH ORDINALITY`.
    number: i64,
}

impl<'p> Expand<'p> {
    pub fn new(input: &'p PlanNode, calls: &'p [SetCall], ordinality: bool) -> Self {
        Expand { input: Reader::open(input), calls, ordinality, sets: Vec::new(), number: 0 }
    }

    /// Adds a row made of the input row and each set's next item, with nulls for sets that have
    /// ended. Returns false, and adds nothing, once all have.
    fn emit(&mut self, out: &mut Rows) -> Result<bool> {
        for value in self.input.row().iter() {
            out.push_value(value.clone());
        }
        let mut any = false;
        for (call, set) in self.calls.iter().zip(&mut self.sets) {
            let item = set.items.next().transpose()?;
            any |= item.is_some();
            add_item(call, item.unwrap_or_default(), out)?;
        }
        self.number += 1;
        if self.ordinality {
            out.push_value(Value::Int(self.number));
        }
        out.end_row();
        if !any {
            out.pop();
        }
        Ok(any)
    }
}

/// Adds the columns that one item of a call gives to the row that is being made.
pub(crate) fn add_item(call: &SetCall, item: Value, out: &mut Rows) -> Result<()> {
    match (&call.fields, item) {
        (None, item) => out.push_value(item),
        (Some(fields), Value::Null) => fields.iter().for_each(|_| out.push_value(Value::Null)),
        (Some(fields), item) => match item.as_record() {
            Some(record)
                if record.fields.iter().map(|f| &f.ty).eq(fields.iter().map(|f| &f.ty)) =>
            {
                // The binder trusts the modifiers, which may be only a column list's.
                for (value, field) in record.values.iter().zip(fields.iter()) {
                    out.push_value(apply_typmod(value.clone(), &field.ty, field.typmod, false)?);
                }
            }
            _ => bail!(
                DATATYPE_MISMATCH,
                "function return row and query-specified return row do not match"
            ),
        },
    }
    Ok(())
}

impl Operator for Expand<'_> {
    async fn next(&mut self, run: &mut Run<'_>, out: &mut Rows, want: usize) -> Result<()> {
        while out.has_room(want) {
            if self.sets.is_empty() {
                if !self.input.has_row(run, want - out.len()).await? {
                    break;
                }
                for call in self.calls {
                    self.sets.push(start(run, call, self.input.row()).await?);
                }
                self.number = 0;
            } else {
                for (SetCall { call, .. }, set) in self.calls.iter().zip(&mut self.sets) {
                    if let Some(paused) = set.paused.take()
                        && let Kind::Routine(function) = &call.kind
                    {
                        *set = call_routine(run, function, call, &mut [], *paused).await?;
                    }
                }
            }
            if !self.emit(out)? {
                self.sets.clear();
                self.input.advance();
            }
        }
        run.cx.spend(out.len()).await
    }
}

/// Calls one function for an input row. One that returns no set gives a set of one item.
async fn start(
    run: &mut Run<'_>,
    SetCall { call, on_demand, .. }: &SetCall,
    row: &[Value],
) -> Result<Set> {
    let all = |items: Vec<Value>| Set::of(Box::new(items.into_iter().map(Ok)));
    if !call.returns_set() {
        return Ok(all(vec![run.eval(call, row).await?]));
    }
    let mut args = Args::new();
    for arg in &call.args {
        args.push(run.eval(arg, row).await?);
    }
    let has_null = args.iter().any(Value::is_null);
    match &call.kind {
        Kind::Call(function) if !(function.strict && has_null) => match function.body {
            Body::Set(body) if call.fills_rows() && call.ty.holds_domain() => {
                let rows: Vec<_> = pure(|| body(&run.cx.env, &args)?.collect())?;
                for row in &rows {
                    Box::pin(run.cx.test_domains(row, Type::Unknown, call.ty.clone())).await?;
                }
                Ok(all(rows))
            }
            Body::Set(body) => pure(|| body(&run.cx.env, &args)).map(Set::of),
            _ => unreachable!("it returns a set"),
        },
        Kind::System(function) if !(function.strict && has_null) => {
            let array = crate::pg_catalog::call(function, run.cx, &args).await?;
            Ok(all(array.as_array().map_or(Vec::new(), |array| array.items().to_vec())))
        }
        Kind::Routine(function) => {
            call_routine(run, function, call, &mut args, ReturnedSet::new(*on_demand)).await
        }
        _ => Ok(all(Vec::new())),
    }
}

/// Starts a user's function, or goes on with it if `returned` is paused.
async fn call_routine(
    run: &mut Run<'_>,
    function: &Function,
    call: &Expr,
    args: &mut [Value],
    mut returned: ReturnedSet,
) -> Result<Set> {
    let (caller, _open) = run.pin_for(function).await?;
    let was_unfenced = run.enter_routine(function, call);
    let result = routine::call_set(run.cx, function, args, &mut returned).await;
    (run.cx.calls.pinned, run.cx.calls.is_unfenced) = (caller, was_unfenced);
    result?;
    let (ty, is_declared) = (call.ty.clone(), matches!(function.returns, Type::Composite(_)));
    let items = std::mem::take(&mut returned.items).into_iter();
    let items = items.map(move |item| if is_declared { as_bound(item, &ty) } else { Ok(item) });
    let paused = returned.is_paused().then(|| Box::new(returned));
    Ok(Set { paused, ..Set::of(Box::new(items)) })
}

/// Gives a row from a user's function the fields that its type had when the call was bound.
pub(crate) fn as_bound(item: Value, ty: &Type) -> Result<Value> {
    match (item, ty) {
        (Value::Record(record), Type::Composite(ty)) => {
            if record.values.len() != ty.fields.len() {
                bail!(DATATYPE_MISMATCH, "structure of query does not match function result type");
            }
            Ok(Value::record(ty.fields.clone(), Arc::unwrap_or_clone(record).values))
        }
        (item, _) => Ok(item),
    }
}
