//! Functions whose bodies are written as `RETURN …` or `BEGIN ATOMIC`.
//!
//! PostgreSQL binds such a body once. Here it is kept as text with qualified names, which means the
//! same for as long as what it names is unchanged; DDL that could change its meaning is refused.

use std::collections::BTreeSet;

use ledgerline_catalog::parse::{Mode, parse, parse_expression};
use ledgerline_catalog::{BoundBody, Catalog, ColumnId, Function, Namer, Oid, mentions};
use ledgerline_planner::bind::{Binder, involves_time};
use ledgerline_planner::{Variable, Variables};
use ledgerline_value::{NO_TYPMOD, Result, SqlError, Type, bail};
use pg_query::protobuf::a_const::Val;
use pg_query::protobuf::{AConst, ScanToken};
use pg_query::{Node, NodeEnum};

use super::deparse::{deparse, deparse_expression};
use super::pin::{confirm_same, pin, type_for_cast};
use super::stored_sql::{all_uses, freeze};
use crate::Context;
use crate::ddl::syntax::{refuse, required};
use crate::statement::{Plan, compile_bound, compile_stored};

pub(in crate::ddl) struct Parameters<'a>(pub &'a Function);

impl Variables for Parameters<'_> {
    fn find(&self, label: Option<&str>, name: &str) -> Option<Variable> {
        let (slot, input) = self.0.inputs().enumerate().find(|(_, input)| input.name == name)?;
        label.is_none_or(|label| label == self.0.name).then(|| Variable {
            slot,
            ty: input.ty.clone(),
            typmod: NO_TYPMOD,
        })
    }

    fn yields_to_columns(&self) -> bool {
        true
    }
}

fn statements(body: &Node, texts: &mut Vec<String>) -> Result<()> {
    match &body.node {
        None => {}
        Some(NodeEnum::List(list)) => list.items.iter().try_for_each(|it| statements(it, texts))?,
        Some(NodeEnum::ReturnStmt(it)) => {
            texts.push(format!("SELECT {}", deparse_expression(required(&it.returnval)?)?))
        }
        Some(statement) => {
            refuse(!Plan::accepts(statement), "this statement in an unquoted function body")?;
            texts.push(deparse(statement)?);
        }
    }
    Ok(())
}

/// Casts a `statement` that is one bare literal to the function's result, if settings decide how that is read.
/// Each call would otherwise convert it, by its own session's.
fn with_result_cast(cx: &Context, function: &Function, statement: &str) -> Result<Option<String>> {
    let ty = function.result_type();
    if !involves_time(&ty) && !ty.innermost().is_reg() || ty.oid() == Type::Record.oid() {
        return Ok(None);
    }
    let Some(NodeEnum::SelectStmt(mut select)) = parse(statement)?.pop().map(|it| it.node.clone())
    else {
        return Ok(None);
    };
    let [Node { node: Some(NodeEnum::ResTarget(output)) }] = &mut select.target_list[..] else {
        return Ok(None);
    };
    let Some(value) = output.val.as_deref_mut() else { return Ok(None) };
    if !matches!(&value.node, Some(NodeEnum::AConst(AConst { val: Some(Val::Sval(_)), .. }))) {
        return Ok(None);
    }
    let ty = type_for_cast(&Namer::qualifying(&cx.catalog), &ty);
    *value = parse_expression(&format!("{}::{ty}", deparse_expression(value)?))?;
    deparse(&NodeEnum::SelectStmt(select)).map(Some)
}

/// Whether release 0.3.0 stored a body that returns a literal which sessions read in different ways.
pub(super) fn returns_loose_literal(cx: &Context, function: &Function) -> Result<bool> {
    if function.bound.is_none() {
        return Ok(false);
    }
    let Some(cast) = with_result_cast(cx, function, &function.body)? else { return Ok(false) };
    let types: Vec<_> = function.input_types().into_iter().map(Some).collect();
    let plan =
        compile_stored(cx, &required(&parse(&cast)?.pop())?.node, &types, &Parameters(function));
    Ok(plan.ok().and_then(|plan| plan.choices).is_none_or(|choices| choices.has_local_time))
}

pub(in crate::ddl) fn bind(cx: &Context, function: &mut Function, body: &Node) -> Result<()> {
    let mut texts = Vec::new();
    let mut uses = BTreeSet::new();
    statements(body, &mut texts)?;
    if let Some(last) = texts.last_mut()
        && let Some(cast) = with_result_cast(cx, function, last)?
    {
        *last = cast;
    }
    let types: Vec<_> = function.input_types().into_iter().map(Some).collect();
    for text in &mut texts {
        let parameters = Parameters(function);
        let node = required(&parse(text)?.pop())?.node.clone();
        let plan = compile_stored(cx, &node, &types, &parameters)?;
        let choices = required(&plan.choices)?;
        let pinned = deparse(&pin(cx, &node, choices)?)?;
        let stored =
            freeze(cx, &pinned, Mode::Statements, &all_uses(&plan.uses, choices), usize::MAX)?;
        let binder = Binder::new(cx.plan_env(), &types, Some(&parameters)).describing();
        let node = required(&parse(&stored.sql)?.pop())?.node.clone();
        let again = compile_bound(cx, binder.for_stored_sql(&stored.uses), &node);
        confirm_same(choices, again.map(|again| again.choices))?;
        uses.extend(stored.uses);
        *text = stored.sql;
    }
    let is_expression = matches!(body.node, Some(NodeEnum::ReturnStmt(_)));
    function.body = texts.join(";\n ");
    function.bound = Some(BoundBody { is_expression, uses: uses.into_iter().collect() });
    Ok(())
}

/// Lists the columns that a body names. The catalog does not keep them, so it is bound again.
pub(crate) fn columns_read(cx: &Context, function: &Function) -> Result<BTreeSet<(Oid, ColumnId)>> {
    let types: Vec<_> = function.input_types().into_iter().map(Some).collect();
    let mut read = BTreeSet::new();
    for statement in parse(&function.body)? {
        // The binder notes no columns that are written, and the current role may lack its author's rights.
        let plan = compile_stored(cx, &statement.node, &types, &Parameters(function)).ok();
        let Some(references) = plan.filter(|it| it.modifies.is_none()).and_then(|it| it.references)
        else {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "listing the columns that {} uses is not supported",
                function.name
            );
        };
        let uses = function.bound.iter().flat_map(|body| &body.uses);
        for table in uses.filter_map(|oid| cx.catalog.relation(*oid)) {
            let columns = table.live_columns().map(|(id, _)| (table.oid, id));
            read.extend(columns.filter(|&(table, id)| references.contains(table, id)));
        }
    }
    Ok(read)
}

/// Fails if the step from one catalog to the other may have changed what a body means.
pub(in crate::ddl) fn confirm_unaffected(
    function: &Function,
    from: &Namer,
    to: &Namer,
) -> Result<()> {
    let columns = |catalog: &Catalog, oid: Oid| -> BTreeSet<_> {
        let all = catalog.relation(oid).into_iter().flat_map(|it| it.live_columns());
        all.map(|(_, column)| (column.name.clone(), column.ty.oid())).collect()
    };
    // It goes by spelling alone, and so errs towards yes. `meaning.rs` then binds what passes.
    let body = function.body.to_lowercase();
    let names = |column: &str| -> Result<bool> {
        let mentions = mentions::find(&function.body, Mode::Statements)?;
        let word = |it: &ScanToken| &function.body[it.start as usize..it.end as usize];
        let is_it = |word: &str| word.trim_matches('"') == column;
        Ok(mentions.iter().any(|it| it.name() == "*" && !it.is_join_alias())
            || column.contains('"')
            || mentions::tokens_of(&function.body)?.iter().map(word).any(is_it))
    };
    for &oid in function.bound.iter().flat_map(|bound| &bound.uses) {
        let old = columns(&from.catalog, oid);
        let new = columns(&to.catalog, oid);
        let by_position = body.contains("insert ") && !old.is_subset(&new);
        let mut is_affected = by_position || from.object(oid) != to.object(oid);
        for (column, _) in old.symmetric_difference(&new) {
            is_affected = is_affected || names(column)?;
        }
        if is_affected {
            let what = format!("changing what the body of {} refers to", to.function(function));
            return Err(SqlError::unsupported(what)
                .with_hint("Drop that first, and create it again afterwards."));
        }
    }
    Ok(())
}
