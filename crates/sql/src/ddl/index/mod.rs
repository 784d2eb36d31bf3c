//! `CREATE INDEX`, and the indexes behind keys.

pub(super) mod concurrently;
pub(super) mod gin;

use ledgerline_catalog::parse::parse_expression;
use ledgerline_catalog::{
    Collation, ColumnId, EngineResult, Index, IndexKey, IndexMethod, IndexState, KeySource,
    Relation,
};
use ledgerline_engine::{LockMode, TreeId};
use ledgerline_planner::bind;
use ledgerline_planner::bind::output_name;
use ledgerline_value::{Result, SqlError, Type, bail, error};
use pg_query::NodeEnum;
use pg_query::protobuf::{IndexElem, IndexStmt, Node, SortByDir, SortByNulls};

use super::access::{table_mut, table_of};
use super::definition::stored_sql;
use super::syntax::{Name, each, options, refuse, required, strings, text_option};
use super::table::constraint::Contents;
use super::table::{partition, rewrite};
use crate::Context;
use crate::exec::modify::build_index;
use crate::statement::scalar::Scalar;

/// PostgreSQL's limit.
const MAX_KEYS: usize = 32;

/// Returns an index that has no oid or tree until [`add`] gives it them, and no name if `name` is
/// empty.
pub(super) fn unbuilt(name: &str, keys: Vec<IndexKey>) -> Index {
    Index {
        oid: 0,
        name: name.to_owned(),
        tree: TreeId(0),
        keys,
        include: Vec::new(),
        unique: false,
        nulls_not_distinct: false,
        valid: true,
        deletes_only: false,
        functions_version: 0,
        has_failed_upgrade: false,
        predicate: None,
        constraint: None,
        options: Vec::new(),
        comment: None,
        constraint_comment: None,
        inherits: None,
        method: IndexMethod::BTree,
    }
}

pub(super) fn column_key(table: &Relation, id: ColumnId) -> IndexKey {
    plain_key(KeySource::Column(id), table.columns[id].ty.clone())
}

fn plain_key(source: KeySource, ty: Type) -> IndexKey {
    IndexKey {
        source,
        ty,
        descending: false,
        nulls_first: false,
        operator_class: None,
        collation: None,
        order_version: None,
    }
}

/// Checks an index's storage options, and returns those to be stored. They
/// tune PostgreSQL's pages, and can change no answer.
pub(super) fn storage_options(
    method: IndexMethod,
    tablespace: &str,
    storage: &[Node],
) -> Result<Vec<String>> {
    refuse(!matches!(tablespace, "" | "pg_default"), "TABLESPACE")?;
    let mut kept = Vec::new();
    for option in options(storage)? {
        let name = &option.defname;
        let value = text_option(option).unwrap_or("true".into());
        match (method, name.as_str()) {
            (IndexMethod::BTree, "fillfactor") => check_fillfactor(&value)?,
            (IndexMethod::BTree, "deduplicate_items") | (IndexMethod::Gin, "fastupdate") => refuse(
                !matches!(&*value.to_lowercase(), "on" | "off" | "true" | "false" | "1" | "0"),
                &format!("this value of {name}"),
            )?,
            (IndexMethod::Gin, "gin_pending_list_limit") => {
                if !value.trim().parse().is_ok_and(|kilobytes: i32| kilobytes >= 64) {
                    bail!(
                        INVALID_PARAMETER_VALUE,
                        "value {value} out of bounds for option \"{name}\""
                    );
                }
            }
            _ => bail!(INVALID_PARAMETER_VALUE, "unrecognized parameter \"{name}\""),
        }
        kept.push(format!("{name}={value}"));
    }
    Ok(kept)
}

pub(super) fn check_fillfactor(value: &str) -> Result<()> {
    if !value.trim().parse().is_ok_and(|percent: f64| (10.0..=100.0).contains(&percent.round())) {
        bail!(INVALID_PARAMETER_VALUE, "value {value} out of bounds for option \"fillfactor\"");
    }
    Ok(())
}

pub(super) async fn create(cx: &mut Context, statement: &IndexStmt) -> Result<()> {
    let name = &statement.access_method;
    let Some(method) = IndexMethod::ALL.into_iter().find(|it| it.name() == name) else {
        return Err(SqlError::unsupported(format_args!("index method {name}")));
    };
    if method == IndexMethod::Gin {
        gin::check_clauses(statement)?;
    }
    let options = storage_options(method, &statement.table_space, &statement.options)?;
    // Find and lock the table, and check that it may be indexed.
    let found = cx.look_up_relation(Name::of(cx, required(&statement.relation)?)?)?;
    let mode = if statement.concurrent { LockMode::ShareUpdateExclusive } else { LockMode::Share };
    cx.claim(&found, mode).await?;
    cx.require_idle(&found, "CREATE INDEX")?;
    table_of(&found)?;
    cx.require_create_in(found.schema)?;
    if statement.concurrent && found.is_partitioned() {
        let name = &found.name;
        let error = error!(
            FEATURE_NOT_SUPPORTED,
            "cannot create index on partitioned table \"{name}\" concurrently"
        );
        return Err(
            error.with_hint("Build one on each partition first. CREATE INDEX attaches those.")
        );
    }
    let mut table = Relation::clone(&found);

    // Define the index. One that is built concurrently is not valid until the build ends.
    let keys =
        each!(statement.index_params, IndexElem).map(|element| key(cx, &table, method, element));
    let mut index = unbuilt(&statement.idxname, keys.collect::<Result<_>>()?);
    index.method = method;
    index.options = options;
    index.unique = statement.unique;
    index.nulls_not_distinct = statement.nulls_not_distinct;
    if statement.concurrent {
        index.set_state(IndexState::DeletesOnly);
    }
    for element in each!(statement.index_including_params, IndexElem) {
        refuse(element.expr.is_some(), "an expression in INCLUDE")?;
        index.include.push(column(&table, &element.name)?);
    }
    if let Some(node) = &statement.where_clause {
        let (scalar, predicate) =
            stored_sql::condition(cx, node, &table, "index predicate", "WHERE")?;
        require_immutable(&scalar, "predicate")?;
        index.predicate = Some(predicate);
    }
    if !cx
        .should_create(statement.if_not_exists, |cx| cx.require_free(table.schema, &index.name))?
    {
        return Ok(());
    }

    // Add the index. A concurrent build adds it empty, and fills it afterwards.
    let contents = if statement.concurrent { Contents::Empty } else { Contents::Unknown };
    add(cx, &mut table, index, false, contents).await?;
    if !required(&statement.relation)?.inh {
        partition::settle_new_indexes(cx, &found).await?;
    }
    partition::pass_down(cx, table.oid).await?;
    if statement.concurrent {
        concurrently::build(cx, table.oid, required(&table_of(&table)?.indexes.last())?.oid)
            .await?;
    }
    Ok(())
}

fn column(table: &Relation, name: &str) -> Result<ColumnId> {
    table
        .column_id(name)
        .ok_or_else(|| error!(UNDEFINED_COLUMN, "column \"{name}\" does not exist"))
}

pub(super) fn require_immutable(scalar: &Scalar, part: &str) -> Result<()> {
    if !scalar.has_fixed_value {
        bail!(INVALID_OBJECT_DEFINITION, "functions in index {part} must be marked IMMUTABLE");
    }
    Ok(())
}

pub(super) fn key(
    cx: &Context,
    table: &Relation,
    method: IndexMethod,
    element: &IndexElem,
) -> Result<IndexKey> {
    refuse(!element.opclassopts.is_empty(), "an operator class with options")?;
    let key = match element.expr.as_deref() {
        None => column_key(table, column(table, &element.name)?),
        Some(node) => expression_key(cx, table, node)?,
    };
    let operator_class = match strings(&element.opclass).last() {
        None => None,
        Some(class) if method == IndexMethod::Gin => gin::stored_class(cx, class, &key.ty)?,
        Some(class) if class.strip_suffix("_ops") == Some(&key.ty.name()) => None,
        Some(&class @ ("text_pattern_ops" | "varchar_pattern_ops" | "bpchar_pattern_ops")) => {
            check_pattern_class(class, &key.ty)?;
            Some(class.to_owned())
        }
        Some(class) => return Err(SqlError::unsupported(format_args!("operator class {class}"))),
    };
    let descending = element.ordering() == SortByDir::SortbyDesc;
    let nulls_first = match element.nulls_ordering() {
        SortByNulls::SortbyNullsFirst => true,
        SortByNulls::SortbyNullsLast => false,
        _ => descending,
    };
    let mut collation = Collation::named(&strings(&element.collation), &key.ty)?;
    if collation.is_some()
        && collation == Some(bind::inherited_collation(cx.plan_env(), table, &key)?)
    {
        collation = None;
    }
    Ok(IndexKey { descending, nulls_first, operator_class, collation, ..key })
}

/// Gives each key the order in which queries will ask for it. Its tree must be built afterwards. A record keeps the
/// order of bytes, since its type may gain text between a table's index and a later partition's.
pub(super) fn choose_orders(cx: &Context, table: &Relation, index: &mut Index) -> Result<()> {
    let is_btree = !index.is_gin();
    for key in &mut index.keys {
        let may_follow = is_btree && !matches!(key.ty.innermost(), Type::Composite(_));
        key.set_in_locale(may_follow && bind::key_sorts_in_locale(cx.plan_env(), table, key)?);
    }
    Ok(())
}

pub(super) fn check_pattern_class(class: &str, ty: &Type) -> Result<()> {
    let ty = ty.base();
    let is_padded = *ty == Type::BpChar && class == "bpchar_pattern_ops";
    if !matches!(ty, Type::Text | Type::Varchar) && !is_padded {
        bail!(DATATYPE_MISMATCH, "operator class \"{class}\" does not accept data type {ty}");
    }
    Ok(())
}

/// The entries of an index that takes the whole row as one value rest on all the columns that the
/// table had. So none may be added, and none `dropped` unless the index names it, and so goes with it.
pub(super) fn refuse_if_on_whole_row(
    cx: &Context,
    table: &Relation,
    dropped: Option<ColumnId>,
) -> Result<()> {
    for index in table.indexes().filter(|index| index.expressions().next().is_some()) {
        let expressions =
            index.expressions().map(|it| stored_sql::rebind(cx, it, (Some(table), None)));
        let expressions = expressions.collect::<Result<Vec<_>>>()?;
        let names = |id| {
            index.include.contains(&id)
                || index.keys.iter().any(|key| key.column() == Some(id))
                || expressions.iter().any(|it| it.names_column(id))
        };
        if expressions.iter().any(Scalar::takes_whole_row) && !dropped.is_some_and(names) {
            let what = format_args!(
                "changing the columns under \"{}\", an index on the whole row",
                index.name
            );
            return Err(SqlError::unsupported(what)
                .with_hint("Drop that first, and add it again afterwards, in one transaction."));
        }
    }
    Ok(())
}

pub(super) fn expression_key(cx: &Context, table: &Relation, node: &Node) -> Result<IndexKey> {
    let scalar = Scalar::compile_for_table(cx, node, Some(table), "index expression")?;
    require_immutable(&scalar, "expression")?;
    if let (Some(NodeEnum::ColumnRef(_)), [id]) = (&node.node, &scalar.columns[..])
        && scalar.names_column(*id)
    {
        return Ok(column_key(table, *id));
    }
    let expression = stored_sql::expression(cx, node, &scalar, Some(table))?;
    Ok(plain_key(KeySource::Expression(expression), scalar.ty))
}

pub(super) fn check_key_types(index: &Index) -> Result<()> {
    if index.is_gin() {
        return index.keys.iter().try_for_each(gin::check_key_type);
    }
    match index.keys.iter().find(|key| !key.ty.is_ordered() || key.ty == Type::Unknown) {
        Some(IndexKey { ty, .. }) => bail!(
            UNDEFINED_OBJECT,
            "data type {ty} has no default operator class for access method \"btree\""
        ),
        None => Ok(()),
    }
}

/// Names and numbers an index, fills it, and saves the table with it. A primary key is the order
/// of the rows, so adding one rewrites the table.
pub(super) async fn add(
    cx: &mut Context,
    table: &mut Relation,
    mut index: Index,
    primary: bool,
    contents: Contents,
) -> Result<()> {
    check_key_types(&index)?;
    choose_orders(cx, table, &mut index)?;
    partition::check_index(table, &index)?;
    if index.keys.len() + index.include.len() > MAX_KEYS {
        bail!(TOO_MANY_COLUMNS, "cannot use more than {MAX_KEYS} columns in an index");
    }
    if index.name.is_empty() {
        index.name = default_name(cx, table, &index, primary);
    }
    index.oid = cx.new_oids(2)?;
    index.constraint = index.constraint.map(|_| index.oid + 1);
    let name = index.name.clone();
    if primary {
        let old = table.clone();
        set_primary_key(table, index)?;
        cx.require_free(table.schema, &name)?;
        if contents == Contents::Unknown {
            cx.lock_object(table.oid, LockMode::AccessExclusive).await?;
            rewrite::rewrite(cx, &old, table, &[]).await?;
        }
    } else {
        cx.require_free(table.schema, &name)?;
        index.tree = cx.txn.create_tree().await.sql()?;
        table_mut(table)?.indexes.push(index.clone());
        if contents == Contents::Unknown {
            cx.as_owner_of_rules(table, async |cx| build_index(cx, table, &index).await).await?;
        }
    }
    cx.save(table.clone()).await
}

pub(super) fn set_primary_key(relation: &mut Relation, key: Index) -> Result<()> {
    if table_of(relation)?.primary_key.is_some() {
        let name = &relation.name;
        bail!(
            INVALID_TABLE_DEFINITION,
            "multiple primary keys for table \"{name}\" are not allowed"
        );
    }
    for id in key.key_columns().unwrap_or_default() {
        relation.columns[id].not_null = true;
    }
    let table = table_mut(relation)?;
    table.primary_key = Some(Index { tree: table.tree, ..key });
    Ok(())
}

fn default_name(cx: &Context, table: &Relation, index: &Index, primary: bool) -> String {
    if primary {
        return cx.choose_name(table, &[], "pkey");
    }
    let names = column_names(table, index);
    let names: Vec<&str> = names.iter().map(String::as_str).collect();
    cx.choose_name(table, &names, if index.constraint.is_some() { "key" } else { "idx" })
}

/// Returns what PostgreSQL calls the columns of an index.
pub(crate) fn column_names(table: &Relation, index: &Index) -> Vec<String> {
    let keys = index.keys.iter().map(|key| match &key.source {
        KeySource::Column(id) => table.columns[*id].name.clone(),
        KeySource::Expression(expression) => {
            match parse_expression(&expression.sql).as_ref().map(output_name) {
                Ok("?column?") | Err(_) => "expr".into(),
                Ok(name) => name.into(),
            }
        }
    });
    let mut names: Vec<String> = Vec::new();
    for name in keys.chain(index.include.iter().map(|id| table.columns[*id].name.clone())) {
        let numbered = (1..).map(|number| format!("{name}{number}"));
        names.extend([name.clone()].into_iter().chain(numbered).find(|name| !names.contains(name)));
    }
    names
}
