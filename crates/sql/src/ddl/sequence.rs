//! `CREATE SEQUENCE` and `ALTER SEQUENCE`, and the sequences behind serial and identity columns.

use ledgerline_catalog::{
    Column, ColumnId, EngineResult, Identity, Namer, Oid, Relation, RelationKind, Sequence,
    StoredSql, altered_concurrently,
};
use ledgerline_engine::LockMode;
use ledgerline_value::builtin::quote_literal;
use ledgerline_value::{FullType, Result, SqlError, Type, bail};
use pg_query::NodeEnum;
use pg_query::protobuf::{AlterSeqStmt, CreateSeqStmt, DefElem, Node};

use super::access::column_of;
use super::syntax::{
    Name, argument, flag_option, integer_option, options, parts, refuse, required,
};
use super::table::new_relation;
use crate::Context;
use crate::sequence::position;

pub(super) async fn create(cx: &mut Context, statement: &CreateSeqStmt) -> Result<()> {
    let target = required(&statement.sequence)?;
    let name = Name::of(cx, target)?;
    let schema = cx.relation_schema(name.schema, target.relpersistence == "t").await?;
    if !cx.should_create(statement.if_not_exists, |cx| cx.require_free(schema, name.name))? {
        return Ok(());
    }
    let options = options(&statement.options)?;
    let (mut sequence, _) = configure(cx, None, Type::Int8, &options)?;
    sequence.unlogged = super::table::unlogged::is_declared(cx, target, schema)?;
    let mut relation = new_sequence(cx, schema, name.name, sequence)?;
    set_owning_column(cx, &mut relation, &options)?;
    cx.save(relation).await
}

fn new_sequence(cx: &mut Context, schema: Oid, name: &str, sequence: Sequence) -> Result<Relation> {
    let column = |name, ty| Column { not_null: true, ..Column::new(name, FullType::plain(ty)) };
    let columns = vec![
        column("last_value", Type::Int8),
        column("log_cnt", Type::Int8),
        column("is_called", Type::Bool),
    ];
    new_relation(cx, schema, name, columns, RelationKind::Sequence(sequence))
}

fn bounds(ty: &Type) -> (i64, i64) {
    match ty {
        Type::Int2 => (i16::MIN.into(), i16::MAX.into()),
        Type::Int4 => (i32::MIN.into(), i32::MAX.into()),
        _ => (i64::MIN, i64::MAX),
    }
}

/// Applies options to a sequence, or to the defaults. Also tells whether they restart it.
fn configure(
    cx: &Context,
    old: Option<&Sequence>,
    mut ty: Type,
    options: &[&DefElem],
) -> Result<(Sequence, bool)> {
    let find = |name: &str| options.iter().copied().find(|option| option.defname == name);
    let number = |name: &str| find(name).map(integer_option).transpose();
    let known = ["as", "increment", "minvalue", "maxvalue", "start", "restart", "cache", "cycle"];
    let handled =
        |name: &str| known.contains(&name) || matches!(name, "owned_by" | "sequence_name");
    if let Some(option) = options.iter().find(|option| !handled(&option.defname)) {
        return Err(SqlError::unsupported(format_args!("sequence option {}", option.defname)));
    }
    if let Some(NodeEnum::TypeName(name)) = find("as").and_then(argument) {
        ty = cx.catalog.resolve_type(&cx.path, name)?.0;
    }
    if !ty.is_integer() {
        bail!(INVALID_PARAMETER_VALUE, "sequence type must be smallint, integer, or bigint");
    }
    let increment = number("increment")?.flatten().or(old.map(|old| old.increment)).unwrap_or(1);
    let (least, most) = bounds(&ty);
    let (default_min, default_max) = if increment > 0 { (1, most) } else { (least, -1) };
    // A bound that was the old type's own follows the type.
    let old_min = old.map(|old| if old.min == bounds(&old.ty).0 { least } else { old.min });
    let old_max = old.map(|old| if old.max == bounds(&old.ty).1 { most } else { old.max });
    let min = number("minvalue")?.unwrap_or(old_min).unwrap_or(default_min);
    let max = number("maxvalue")?.unwrap_or(old_max).unwrap_or(default_max);
    let start = number("start")?.flatten().or(old.map(|old| old.start));
    let start = start.unwrap_or(if increment > 0 { min } else { max });
    let restart = number("restart")?;
    let sequence = Sequence {
        ty,
        start,
        increment,
        min,
        max,
        cache: number("cache")?.flatten().or(old.map(|old| old.cache)).unwrap_or(1),
        cycle: find("cycle").map(flag_option).or(old.map(|old| old.cycle)).unwrap_or(false),
        owned_by: old.and_then(|old| old.owned_by),
        counter: rand::random(),
        first: restart.flatten().unwrap_or(start),
        lap: old.map_or(0, |old| old.lap),
        unlogged: old.is_some_and(|old| old.unlogged),
    };
    check(&sequence)?;
    Ok((sequence, restart.is_some()))
}

fn check(sequence: &Sequence) -> Result<()> {
    let Sequence { ty, min, max, cache, .. } = sequence;
    let (least, most) = bounds(ty);
    if sequence.increment == 0 {
        bail!(INVALID_PARAMETER_VALUE, "INCREMENT must not be zero");
    }
    for (name, bound) in [("MAXVALUE", max), ("MINVALUE", min)] {
        if !(least..=most).contains(bound) {
            bail!(
                INVALID_PARAMETER_VALUE,
                "{name} ({bound}) is out of range for sequence data type {ty}"
            );
        }
    }
    if min >= max {
        bail!(INVALID_PARAMETER_VALUE, "MINVALUE ({min}) must be less than MAXVALUE ({max})");
    }
    for (name, value) in [("START", sequence.start), ("RESTART", sequence.first)] {
        if value < *min {
            bail!(
                INVALID_PARAMETER_VALUE,
                "{name} value ({value}) cannot be less than MINVALUE ({min})"
            );
        }
        if value > *max {
            bail!(
                INVALID_PARAMETER_VALUE,
                "{name} value ({value}) cannot be greater than MAXVALUE ({max})"
            );
        }
    }
    if *cache <= 0 {
        bail!(INVALID_PARAMETER_VALUE, "CACHE ({cache}) must be greater than zero");
    }
    Ok(())
}

fn set_owning_column(cx: &Context, relation: &mut Relation, options: &[&DefElem]) -> Result<()> {
    let Some(option) = options.iter().find(|option| option.defname == "owned_by") else {
        return Ok(());
    };
    refuse(cx.catalog.is_identity_sequence(relation), "changing an identity sequence's owner")?;
    let owned_by = match parts(required(&option.arg)?)[..] {
        ["none"] => None,
        ref parts => {
            let (table, column) = Name::with_member(cx, parts)?;
            let table = cx.find_relation(table)?;
            if table.owner != relation.owner || table.schema != relation.schema {
                let message = "sequence must have same owner and schema as table it is linked to";
                bail!(OBJECT_NOT_IN_PREREQUISITE_STATE, "{message}");
            }
            Some((table.oid, column_of(&table, column)?))
        }
    };
    if let RelationKind::Sequence(sequence) = &mut relation.kind {
        sequence.owned_by = owned_by;
    }
    Ok(())
}

pub(super) async fn alter(cx: &mut Context, statement: &AlterSeqStmt) -> Result<()> {
    let found = cx.look_up_relation(Name::of(cx, required(&statement.sequence)?)?);
    let Some(relation) = cx.or_skip(statement.missing_ok, found)? else { return Ok(()) };
    cx.claim(&relation, LockMode::ShareRowExclusive).await?;
    change(cx, relation.oid, None, &options(&statement.options)?).await
}

/// Applies options, or a new type, to a sequence.
pub(super) async fn change(
    cx: &mut Context,
    oid: Oid,
    ty: Option<Type>,
    options: &[&DefElem],
) -> Result<()> {
    cx.lock_object(oid, LockMode::ShareRowExclusive).await?;
    let mut relation = cx.draft(oid)?;
    let Some(old) = relation.sequence().cloned() else {
        bail!(WRONG_OBJECT_TYPE, "\"{}\" is not a sequence", relation.name);
    };
    // A rollback takes a new counter back, with all that was drawn from it. As in PostgreSQL, a
    // change of owner alone keeps the old one.
    if ty.is_some() || options.iter().any(|option| option.defname != "owned_by") {
        let (mut new, restarts) = configure(cx, Some(&old), ty.unwrap_or(old.ty.clone()), options)?;
        if !restarts {
            let position = position(cx, oid).await?.ok_or_else(altered_concurrently)?;
            new.first = position.last;
            check(&new)?;
            if position.called {
                cx.txn.set_counter(new.counter, position).await.sql()?;
            }
        }
        cx.txn.drop_counter(old.counter).await.sql()?;
        relation.kind = RelationKind::Sequence(new);
    }
    set_owning_column(cx, &mut relation, options)?;
    cx.save(relation).await
}

pub(super) async fn restart(cx: &mut Context, oid: Oid) -> Result<()> {
    change(cx, oid, None, &[&DefElem { defname: "restart".into(), ..Default::default() }]).await
}

/// Creates the sequence of a serial column, or of an identity column, and makes it the default.
pub(super) async fn attach(
    cx: &mut Context,
    table: &mut Relation,
    column: ColumnId,
    identity: Option<Identity>,
    list: &[Node],
) -> Result<()> {
    let ty = table.columns[column].ty.clone();
    if !ty.is_integer() {
        bail!(INVALID_PARAMETER_VALUE, "identity column type must be smallint, integer, or bigint");
    }
    let mut options = options(list)?;
    // A dump names the sequence's persistence where that is not its table's.
    let named = options.extract_if(.., |it| matches!(&*it.defname, "logged" | "unlogged")).last();
    let unlogged = named.map_or(table.is_unlogged(), |it| it.defname == "unlogged");
    if options.iter().any(|option| option.defname == "as") {
        bail!(SYNTAX_ERROR, "conflicting or redundant options");
    }
    let (sequence, _) = configure(cx, None, ty, &options)?;
    let name = match options.iter().find(|option| option.defname == "sequence_name") {
        Some(option) => Some(Name::from_parts(cx, &parts(required(&option.arg)?))?.name),
        None => None,
    };
    bind(cx, table, column, identity, name, Sequence { unlogged, ..sequence }).await
}

/// Gives `column` a sequence of its own, with the options of the sequence of the column `model`.
pub(super) async fn attach_like(
    cx: &mut Context,
    table: &mut Relation,
    column: ColumnId,
    model: (Oid, ColumnId),
    identity: Option<Identity>,
) -> Result<()> {
    let model = cx.catalog.sequence_of(model.0, model.1).and_then(|model| model.sequence());
    let model = *required(&model)?;
    let sequence = Sequence {
        counter: rand::random(),
        first: model.start,
        unlogged: table.is_unlogged(),
        ..model.clone()
    };
    bind(cx, table, column, identity, None, sequence).await
}

async fn bind(
    cx: &mut Context,
    table: &mut Relation,
    id: ColumnId,
    identity: Option<Identity>,
    name: Option<&str>,
    sequence: Sequence,
) -> Result<()> {
    let chosen = || cx.choose_name(table, &[&table.columns[id].name], "seq");
    let name = name.map_or_else(chosen, str::to_owned);
    cx.require_create_in(table.schema)?;
    cx.require_free(table.schema, &name)?;
    let sequence = Sequence { owned_by: Some((table.oid, id)), ..sequence };
    let mut relation = new_sequence(cx, table.schema, &name, sequence)?;
    super::rights::owner::give(&mut relation.owner, &mut relation.acl, table.owner);
    let name = quote_literal(&Namer::qualifying(&cx.catalog).qualified(table.schema, &name));
    let column = &mut table.columns[id];
    column.not_null = true;
    column.identity = identity;
    column.default = Some(StoredSql {
        sql: format!("nextval({name}::regclass)"),
        uses: vec![relation.oid],
        columns: Vec::new(),
    });
    cx.save(relation).await
}
