//! `CREATE VIEW`, and keeping a view's meaning fixed while the tables under it change.

pub(super) mod materialized;

use ledgerline_catalog::mentions::{self, Kind, Mention};
use ledgerline_catalog::parse::{Mode, parse, parse_expression};
use ledgerline_catalog::{
    Catalog, CheckOption, Column, Namer, Oid, Relation, RelationKind, TEMPORARY_PREFIX, View,
    ViewSource,
};
use ledgerline_engine::LockMode;
use ledgerline_planner::bind::{Binder, References, is_simple_view, output_name};
use ledgerline_value::builtin::quote_ident;
use ledgerline_value::{Result, bail};
use pg_query::NodeEnum;
use pg_query::protobuf::{Node, ResTarget, SelectStmt, ViewCheckOption, ViewStmt};

use super::access::triggers_mut;
use super::definition::deparse::deparse;
use super::definition::pin::{alias_namesakes, confirm_same, pin};
use super::definition::{stored_sql, view_columns, view_groups, view_rows};
use super::syntax::{Name, each, options, refuse, required, strings, text_option};
use super::table::{columns_of_query, new_relation};
use crate::Context;
use crate::statement::{compile_bound, compile_view};

pub(super) async fn create(cx: &mut Context, statement: &ViewStmt) -> Result<()> {
    let target = required(&statement.view)?;
    if target.relpersistence == "u" {
        bail!(SYNTAX_ERROR, "views cannot be unlogged because they do not have storage");
    }
    let name = Name::of(cx, target)?;

    let (mut view, columns) =
        define(cx, required(&required(&statement.query)?.node)?, &strings(&statement.aliases))?;
    set_options(&mut view, &statement.options)?;
    let scope = match statement.with_check_option() {
        ViewCheckOption::LocalCheckOption => Some("local"),
        ViewCheckOption::CascadedCheckOption => Some("cascaded"),
        _ => None,
    };
    if scope.is_some() && view.check_option().is_some() {
        bail!(INVALID_PARAMETER_VALUE, "parameter \"check_option\" specified more than once");
    }
    view.options.extend(scope.map(|scope| format!("{}={scope}", View::CHECK_OPTION)));
    let temporary = target.relpersistence == "t" || reads_temporary(&view);
    let schema = cx.relation_schema(name.schema, temporary).await?;
    let kind = RelationKind::View(view);
    match cx.catalog.class_in(schema, name.name).filter(|_| statement.replace) {
        Some(oid) => replace(cx, oid, name.name, columns, kind).await,
        None => {
            cx.look_up(|cx| cx.require_free(schema, name.name))?;
            let view = new_relation(cx, schema, name.name, columns, kind)?;
            confirm_check_option(cx, &view)?;
            cx.save(view).await
        }
    }
}

pub(super) fn confirm_check_option(cx: &Context, view: &Relation) -> Result<()> {
    if view.view().and_then(View::check_option).is_some() && !is_simple_view(cx.plan_env(), view) {
        bail!(
            FEATURE_NOT_SUPPORTED,
            "WITH CHECK OPTION is supported only on automatically updatable views"
        );
    }
    Ok(())
}

/// Applies the options of `WITH (…)`, or `ALTER VIEW … SET (…)`.
pub(super) fn set_options(view: &mut View, list: &[Node]) -> Result<()> {
    reset_options(view, list);
    for option in options(list)? {
        let name = &option.defname;
        let value = text_option(option).unwrap_or("true".into());
        let is_known = [View::CHECK_OPTION, View::SECURITY_BARRIER, View::SECURITY_INVOKER]
            .contains(&name.as_str());
        if !is_known || !option.defnamespace.is_empty() {
            bail!(INVALID_PARAMETER_VALUE, "unrecognized parameter \"{name}\"");
        } else if name == View::CHECK_OPTION {
            if CheckOption::parse(&value).is_none() {
                bail!(INVALID_PARAMETER_VALUE, "invalid value for enum option \"{name}\": {value}");
            }
        } else if View::parse_flag(&value).is_none() {
            bail!(INVALID_PARAMETER_VALUE, "invalid value for boolean option \"{name}\": {value}");
        }
        view.options.push(format!("{name}={value}"));
    }
    Ok(())
}

pub(super) fn reset_options(view: &mut View, list: &[Node]) {
    for option in each!(list, DefElem) {
        view.options.retain(|known| known.split('=').next() != Some(&option.defname));
    }
}

pub(super) fn reads_temporary(view: &View) -> bool {
    view.sources.iter().any(|source| source.schema.starts_with(TEMPORARY_PREFIX))
}

pub(super) fn define(
    cx: &Context,
    query: &NodeEnum,
    aliases: &[&str],
) -> Result<(View, Vec<Column>)> {
    let NodeEnum::SelectStmt(select) = query else {
        bail!(SYNTAX_ERROR, "a view must be a SELECT")
    };
    refuse(select.into_clause.is_some(), "SELECT INTO in a view")?;
    refuse(modifies_data(select), "a data-modifying statement in a view's WITH")?;
    let plan = compile_view(cx, query)?;
    if !plan.param_types.is_empty() {
        bail!(UNDEFINED_PARAMETER, "there is no parameter $1");
    }
    let columns = columns_of_query(&plan, aliases)?;
    let choices = required(&plan.choices)?;
    if !required(&plan.references)?.row_types().is_empty()
        && let Some(expanded) = view_rows::without_stars(query, choices)
    {
        return define(cx, &expanded, aliases);
    }
    if (!choices.names_by_star.is_empty()
        || plan.uses.iter().any(|oid| cx.catalog.index(*oid).is_some()))
        && let Some(expanded) = view_groups::without_stars(query, choices)
    {
        return define(cx, &expanded, aliases);
    }
    if !aliases.is_empty() {
        let mut expanded = mentions::with_walk_stack(query.encoded_len(), || select.clone());
        if view_groups::expand_outputs(&mut expanded, choices) {
            return define(cx, &NodeEnum::SelectStmt(expanded), aliases);
        }
    }
    let mut pinned = pin(cx, query, choices)?;
    alias_namesakes(&mut pinned, choices)?;
    let uses = stored_sql::all_uses(&plan.uses, choices);
    let mut query = stored_sql::freeze(cx, &deparse(&pinned)?, Mode::Statements, &uses, 2)?;
    let node = required(&parse(&query.sql)?.pop())?.node.clone();
    let binder = Binder::new(cx.plan_env(), &[], None).describing().for_stored_sql(&query.uses);
    confirm_same(choices, compile_bound(cx, binder, &node).map(|again| again.choices))?;
    if !aliases.is_empty() {
        query.sql = with_names(&node, &columns)?;
    }
    let sources = sources(&cx.catalog, &query.sql, required(&plan.references)?)?;
    let row_sources = view_rows::sources(&cx.catalog, required(&plan.references)?);
    let original = query.sql.clone();
    let (options, triggers) = Default::default();
    Ok((View { query, original, sources, row_sources, options, triggers }, columns))
}

fn modifies_data(select: &SelectStmt) -> bool {
    select.with_clause.iter().flat_map(|with| each!(with.ctes, CommonTableExpr)).any(|cte| {
        !matches!(
            cte.ctequery.as_ref().and_then(|q| q.node.as_ref()),
            Some(NodeEnum::SelectStmt(_))
        )
    })
}

async fn replace(
    cx: &mut Context,
    oid: Oid,
    name: &str,
    mut columns: Vec<Column>,
    kind: RelationKind,
) -> Result<()> {
    let Some(old) = cx.catalog.relation(oid).filter(|old| old.view().is_some()).cloned() else {
        bail!(WRONG_OBJECT_TYPE, "\"{name}\" is not a view");
    };
    cx.claim(&old, LockMode::AccessExclusive).await?;
    if columns.len() < old.columns.len() {
        bail!(INVALID_TABLE_DEFINITION, "cannot drop columns from view");
    }
    let miscollated = super::definition::meaning::miscollated_columns(cx, &old)?;
    for (at, (old, new)) in old.columns.iter().zip(&mut columns).enumerate() {
        let name = &old.name;
        let ty = old.ty.with_typmod(old.typmod);
        if old.name != new.name {
            let new = &new.name;
            bail!(
                INVALID_TABLE_DEFINITION,
                "cannot change name of view column \"{name}\" to \"{new}\""
            );
        }
        if (&old.ty, old.typmod) != (&new.ty, new.typmod) {
            bail!(
                INVALID_TABLE_DEFINITION,
                "cannot change data type of view column \"{name}\" from {ty} to {}",
                new.ty.with_typmod(new.typmod)
            );
        }
        if !cx.catalog.have_same_letters(old, new) && !miscollated.contains(&at) {
            bail!(INVALID_TABLE_DEFINITION, "cannot change collation of view column \"{name}\"");
        }
        new.comment = old.comment.clone();
        new.grants = old.grants.clone();
        new.default = old.default.clone();
    }
    let mut new = Relation { columns, kind, ..Relation::clone(&old) };
    *triggers_mut(&mut new)? = old.triggers().to_vec();
    refuse(reads_view(&cx.catalog, &new, oid), "a view that refers to itself")?;
    confirm_check_option(cx, &new)?;
    let before = cx.catalog.clone();
    cx.save(new).await?;
    stored_sql::follow_changes(cx, &before).await
}

fn reads_view(catalog: &Catalog, relation: &Relation, view: Oid) -> bool {
    let mut reached: Vec<&Relation> = vec![relation];
    let mut next = 0;
    while let Some(relation) = reached.get(next) {
        next += 1;
        for source in relation.view().into_iter().flat_map(|view| &view.sources) {
            if source.relation == view {
                return true;
            }
            if reached.iter().all(|seen| seen.oid != source.relation) {
                reached.extend(catalog.relation(source.relation).map(|source| &**source));
            }
        }
    }
    false
}

/// Returns the query's text, changed so that its outputs have the columns' names. A dump needs
/// that.
fn with_names(query: &NodeEnum, columns: &[Column]) -> Result<String> {
    let mut renamed = query.clone();
    if let NodeEnum::SelectStmt(select) = &mut renamed
        && select.target_list.len() == columns.len()
        // These clauses may refer to an output by its old name.
        && select.group_clause.is_empty()
        && select.distinct_clause.is_empty()
        && !each!(select.target_list, ResTarget).any(|it| is_star(it))
        && sort_by_positions(select, columns)?
    {
        for (target, column) in select.target_list.iter_mut().zip(columns) {
            if let Some(NodeEnum::ResTarget(target)) = &mut target.node {
                target.name = column.name.clone();
            }
        }
        return deparse(&renamed);
    }
    let names: Vec<_> = columns.iter().map(|column| quote_ident(&column.name)).collect();
    let names = names.join(", ");
    Ok(format!("SELECT {names} FROM ({}) AS view({names})", deparse(query)?))
}

fn is_star(output: &ResTarget) -> bool {
    let parts = match output.val.as_ref().and_then(|it| it.node.as_ref()) {
        Some(NodeEnum::ColumnRef(reference)) => &reference.fields,
        Some(NodeEnum::AIndirection(path)) => &path.indirection,
        _ => return false,
    };
    each!(parts, AStar).next().is_some()
}

/// Puts positions in place of the sort keys that name outputs. Returns false if some other key would
/// name one, once the outputs have the names of `columns`.
fn sort_by_positions(select: &mut SelectStmt, columns: &[Column]) -> Result<bool> {
    for key in &mut select.sort_clause {
        let Some(NodeEnum::SortBy(key)) = &mut key.node else { continue };
        let Some(NodeEnum::ColumnRef(reference)) = &required(&key.node)?.node else { continue };
        let ([_], &[name]) = (&reference.fields[..], &strings(&reference.fields)[..]) else {
            continue;
        };
        let has_it = |output: &ResTarget| match &output.val {
            Some(value) if output.name.is_empty() => output_name(value) == name,
            _ => output.name == name,
        };
        match each!(select.target_list, ResTarget).position(|it| has_it(it)) {
            Some(at) => key.node = Some(Box::new(parse_expression(&(at + 1).to_string())?)),
            None if columns.iter().any(|it| it.name == name) => return Ok(false),
            None => {}
        }
    }
    Ok(true)
}

/// Call after changing the name of one of a view's own columns.
pub(super) fn rename_outputs(cx: &mut Context, relation: &mut Relation) -> Result<()> {
    let columns = relation.columns.clone();
    if let Some(view) = relation.definition_mut() {
        if let NodeEnum::SelectStmt(select) = &required(&parse(&view.original)?.pop())?.node
            && each!(select.target_list, ResTarget).any(|it| is_star(it))
            && let Some(expanded) = view_columns::respelled(cx, view, &cx.catalog.clone())?
        {
            *view = expanded;
        }
        for sql in [&mut view.original, &mut view.query.sql] {
            *sql = with_names(&required(&parse(sql)?.pop())?.node, &columns)?;
        }
    }
    Ok(())
}

/// Returns what each relation that a qualified query names looks like now.
pub(super) fn sources(
    catalog: &Catalog,
    sql: &str,
    references: &References,
) -> Result<Vec<ViewSource>> {
    let mentions = mentions::find(sql, Mode::Statements)?;
    let mut sources: Vec<ViewSource> = Vec::new();
    for mention in mentions.iter().filter(|m| matches!(m.kind, Kind::Relation { .. })) {
        let path = Default::default();
        let schema = catalog.schema_named(mention.qualifier()).map(|schema| schema.oid);
        let relation = match schema.and_then(|schema| catalog.class_in(schema, mention.name())) {
            Some(oid) => required(&catalog.relation(oid)).copied()?,
            None => catalog.resolve_relation(&path, "", mention.name())?,
        };
        // Aliases go by position, so no column under them can go.
        let is_renamed = matches!(mention.kind, Kind::Relation { renames_columns: true, .. });
        let columns = relation.live_columns().map(|(id, _)| id);
        let read = columns.filter(|id| is_renamed || references.contains(relation.oid, *id));
        match sources.iter_mut().find(|source| source.relation == relation.oid) {
            Some(source) => source.read.extend(read),
            None => sources.push(ViewSource {
                relation: relation.oid,
                schema: mention.qualifier().to_owned(),
                name: relation.name.clone(),
                columns: relation.live_columns().map(|(id, c)| (id, c.name.clone())).collect(),
                read: read.collect(),
            }),
        }
    }
    Ok(sources)
}

/// Whether any column reference could reach a column of this name in `source`. It goes by
/// spelling alone, and so errs towards yes.
pub(super) fn may_read(mentions: &[Mention], source: &Mention, column: &str) -> bool {
    let Kind::Relation { renames_columns, .. } = &source.kind else { return false };
    *renames_columns
        || mentions.iter().filter(|mention| mention.kind == Kind::Column).any(|mention| {
            let name = mention.name();
            !mention.is_whole_row
                && (name == column || name == "*")
                && may_reach(mentions, source, mention)
        })
}

/// False if the reference is qualified by the name of another relation than `source`.
pub(super) fn may_reach(mentions: &[Mention], source: &Mention, reference: &Mention) -> bool {
    let is_named = |relation: &Mention| match &relation.kind {
        Kind::Relation { alias, .. } => {
            alias.as_deref().unwrap_or(relation.name()) == reference.qualifier()
        }
        _ => false,
    };
    is_named(source) || !mentions.iter().any(is_named)
}

/// Derives the view's query again. A source that is no longer as the view first saw it is
/// replaced by a subquery that has its old name and its old columns, or is given those as aliases.
pub(super) fn follow_changes(view: &mut View, from: &Namer, to: &Namer) -> Result<()> {
    view.original = mentions::rewrite(&view.original, Mode::Statements, |mention| {
        if matches!(mention.kind, Kind::Relation { .. }) {
            return Ok(None);
        }
        Ok(mentions::translate(mention, &view.query.uses, from, to)?.map(|(_, name)| name))
    })?;
    let all = mentions::find(&view.original, Mode::Statements)?;
    // `NATURAL` reads only the columns that it joins by, and each source lists those.
    let mut beside_natural = mentions::find(&view.original, Mode::Statements)?;
    beside_natural.retain(|it| !(it.span.is_empty() && it.parts == ["*"]));
    let mut aliased = Vec::new();
    let sql = mentions::rewrite(&view.original, Mode::Statements, |mention| {
        let Kind::Relation { alias, renames_columns, .. } = &mention.kind else { return Ok(None) };
        let named = |s: &&ViewSource| s.schema == mention.qualifier() && s.name == mention.name();
        let source = *required(&view.sources.iter().find(named))?;
        let now = *required(&to.catalog.relation(source.relation))?;
        // A stored view may lack its dependency on a column under a join's aliases, which would then shift.
        let was = from.catalog.relation(source.relation).unwrap_or(now);
        let has_gone = |(id, _): &(usize, _)| now.columns[*id].dropped && !was.columns[*id].dropped;
        if *renames_columns && source.columns.iter().any(has_gone) {
            return Err(view_rows::refusal(now));
        }
        let known_as = alias.as_deref().unwrap_or(&source.name);
        let whole_rows = view_rows::whole_rows(&all, &view.sources, source, known_as);
        let noticed = now.live_columns().any(|(id, column)| {
            // A column with the relation's own name would take the place of its whole row.
            let takes_a_name = column.name == known_as || may_read(&all, mention, &column.name);
            match source.columns.iter().find(|(old, _)| *old == id) {
                None => takes_a_name,
                Some((_, old)) if *old == column.name => false,
                // A whole row reads every column, but by no name.
                Some((_, old)) if !whole_rows.is_empty() => {
                    takes_a_name || may_read(&all, mention, old)
                }
                Some(_) => takes_a_name || source.read.contains(&id),
            }
        });
        let mut text = mention.naming(now, to.relation(now));
        if noticed && view_groups::needs_aliases(view, now, &all, mention) {
            aliased.push((source, known_as.to_owned()));
        } else if noticed {
            // Reading any other column would take a right that the view did not need.
            let kept = source.columns.iter().filter(|(id, old)| {
                !now.columns[*id].dropped
                    && (source.read.contains(id) || may_read(&beside_natural, mention, old))
            });
            let outputs = kept.map(|(id, old)| match &now.columns[*id].name {
                new if new == old => quote_ident(old),
                new => format!("{} AS {}", quote_ident(new), quote_ident(old)),
            });
            let mut outputs: Vec<_> = outputs.collect();
            // The subquery's own rows would not be the relation's, so it passes those on as one more
            // column, which has the name that the query knows them by.
            if !whole_rows.is_empty() {
                if may_read(&all, mention, "*") || whole_rows.iter().any(|it| it.is_whole_row) {
                    return Err(view_rows::refusal(now));
                }
                outputs.push(format!(
                    "COALESCE({}.*) AS {}",
                    quote_ident(&now.name),
                    quote_ident(known_as)
                ));
            }
            text = format!("(SELECT {} FROM {text})", outputs.join(", "));
        }
        if alias.is_none() && (noticed || now.name != source.name) {
            text = format!("{text} {}", quote_ident(&source.name));
        }
        Ok(Some(text))
    })?;
    view.query.sql = view_groups::alias_columns(sql, &aliased, &to.catalog)?;
    Ok(())
}
