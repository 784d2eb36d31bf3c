//! Calls of users' functions, procedures and triggers.
#![allow(unused)]

use ledgerline_value::{Result, Value};

use crate::catalog::{Function, Relation, Trigger};
use crate::{Command, Context, Rows};

pub async fn call(cx: &mut Context, function: &Function, args: &mut [Value]) -> Result<Value> {
    todo!()
}

pub async fn call_set(
    cx: &mut Context,
    function: &Function,
    args: &mut [Value],
    out: &mut Rows,
) -> Result<()> {
    todo!()
}

pub async fn fire_trigger(
    cx: &mut Context,
    table: &Relation,
    trigger: &Trigger,
    event: Command,
    old: Option<&[Value]>,
    new: Option<&[Value]>,
) -> Result<Option<Vec<Value>>> {
    todo!()
}

/// Checks a body's syntax, for `CREATE FUNCTION`.
pub fn validate(cx: &Context, function: &Function) -> Result<()> {
    Ok(())
}
