//! Writes that name a view.
//!
//! A simple view has one source, so a write goes down through such views to a *base*: a table, or a view with
//! an `INSTEAD OF` trigger. The statement is bound as a write to the base, in which the view's columns
//! stand for expressions over the base's row. So it locks, tests again and routes as any other write does.

use std::sync::Arc;

use ledgerline_catalog::parse::parse;
use ledgerline_catalog::{CheckOption, ColumnId, LockMode, Oid, Relation};
use ledgerline_value::stack::with_stack;
use ledgerline_value::{Coercion, Result, SqlError, Type, bail, error};
use pg_query::NodeEnum;
use pg_query::protobuf::{Alias, Node, RangeVar, SelectStmt, SetOperation};

use super::from::{aliased, item_of};
use super::limits::check_depth;
use super::write_rules::has_instead_trigger;
use super::{Binder, ExprContext, Item, each, inner, malformed, required, subquery};
use crate::expr::{ColId, Expr, Kind, is_leakproof};
use crate::logical::{Logical, Table, ViewCheck};
use crate::write_rules::PolicyCheck;
use crate::{Command, PlanEnv};

/// The way from the relation that a write names to its base.
#[derive(Default)]
pub(super) struct WritePath {
    /// For each relation on the way, the named one first, the role whose privileges on it count.
    readers: Vec<Option<Oid>>,
    /// The outermost first.
    layers: Vec<Layer>,
    depth: Depth,
}

/// How far down a [`WritePath`] goes. Where it stops counts as the base, whatever that is.
#[derive(Clone, Copy, Default)]
pub(super) enum Depth {
    Named,
    /// To the named view's source.
    Source,
    #[default]
    Base,
}

/// One `SELECT` between the named view and the base.
struct Layer {
    view: Arc<Relation>,
    /// False for a subquery in the view's `FROM`.
    is_whole_view: bool,
    select: SelectStmt,
    source_alias: Option<Alias>,
    reader: Option<Oid>,
}

/// The views of a [`WritePath`], bound over one row of the base.
pub(super) struct WrittenViews {
    path: Arc<WritePath>,
    /// The innermost first.
    views: Vec<BoundView>,
}

struct BoundView {
    relation: Arc<Relation>,
    /// For each of its columns, the base's column that it shows unchanged.
    origins: Vec<Option<ColumnId>>,
    terms: Vec<Expr>,
}

impl BoundView {
    fn is_barrier(&self) -> bool {
        self.relation.view().is_some_and(|view| view.is_security_barrier())
    }
}

/// What a write changes in the end.
pub(super) struct Base {
    pub table: Arc<Table>,
    /// All of its rows.
    pub rows: Logical,
}

fn not_updatable(view: &Relation, command: Command, why: &str) -> SqlError {
    let (verb, doing, event) = match command {
        Command::Insert => ("insert into", "inserting into", "INSERT"),
        Command::Update => ("update", "updating", "UPDATE"),
        _ => ("delete from", "deleting from", "DELETE"),
    };
    error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "cannot {verb} view \"{}\"", view.name)
        .with_detail(format!("Views {why} are not automatically updatable."))
        .with_hint(format!("To enable {doing} the view, provide an INSTEAD OF {event} trigger."))
}

const NOT_ONE_SOURCE: &str = "that do not select from a single table or view";

/// Says which of its clauses keeps a query from being written through, if one does.
fn obstacle(select: &SelectStmt) -> Option<&'static str> {
    let is_plain = matches!(select.op(), SetOperation::SetopNone | SetOperation::Undefined);
    let is_limited = select.limit_count.is_some() || select.limit_offset.is_some();
    let obstacles = [
        (!select.distinct_clause.is_empty(), "containing DISTINCT"),
        (!select.group_clause.is_empty(), "containing GROUP BY"),
        (select.having_clause.is_some(), "containing HAVING"),
        (!is_plain, "containing UNION, INTERSECT, or EXCEPT"),
        (select.with_clause.is_some(), "containing WITH"),
        (is_limited, "containing LIMIT or OFFSET"),
        (select.from_clause.len() != 1, NOT_ONE_SOURCE),
    ];
    obstacles.into_iter().find_map(|(applies, why)| applies.then_some(why))
}

/// Whether a query only picks and renames columns. The catalog puts such a query around a view's own, or
/// around its source, to keep names as they were.
fn only_renames(select: &SelectStmt) -> bool {
    let mut outputs = each!(select.target_list, ResTarget).flat_map(|it| &it.val);
    select.where_clause.is_none()
        && outputs.all(|it| matches!(it.node, Some(NodeEnum::ColumnRef(_))))
}

/// Whether a view was defined over a subquery, other than the one in which the catalog gives a query the
/// list of the view's names.
fn has_own_subquery(select: &SelectStmt) -> bool {
    let Some(source) = each!(select.from_clause, RangeSubselect).next() else { return false };
    match (&source.alias, source.subquery.as_ref().and_then(|query| query.node.as_ref())) {
        (Some(alias), Some(NodeEnum::SelectStmt(inside)))
            if alias.aliasname == "view" && !alias.colnames.is_empty() =>
        {
            with_stack(|| has_own_subquery(inside))
        }
        _ => true,
    }
}

fn parse_select(sql: &str) -> Result<Box<SelectStmt>> {
    match parse(sql)?.pop().map(|it| it.node) {
        Some(NodeEnum::SelectStmt(select)) => Ok(select),
        _ => Err(malformed()),
    }
}

impl Binder<'_> {
    /// Finds the base of a write to `relation`, and makes `relation` the level's first item.
    pub(super) fn open_written(
        &mut self,
        relation: &Arc<Relation>,
        name: &RangeVar,
        command: Command,
        depth: Depth,
    ) -> Result<Base> {
        let mut path = WritePath { depth, ..WritePath::default() };
        let base = self.find_base(relation, name, command, &mut path)?;
        let Table { relation: bottom, columns, .. } = &*base.table;
        let table = bottom.table().map(|_| base.table.clone());
        let mut item = Item { table, ..self.relation_item(bottom, columns) };
        if !path.layers.is_empty() {
            let views;
            (item, views) = self.bind_layers(&path, item, &base.table, columns, command)?;
            self.forbid_written_columns(relation, &mut item);
            let ids = item.columns.iter().map(|(_, value)| value.as_column());
            self.found.views.push((relation.clone(), ids.collect()));
            self.level().written = Some(Arc::new(WrittenViews { path: Arc::new(path), views }));
        }
        self.level().items.push(aliased(item, name.alias.as_ref())?);
        Ok(base)
    }

    fn find_base(
        &mut self,
        relation: &Arc<Relation>,
        name: &RangeVar,
        command: Command,
        path: &mut WritePath,
    ) -> Result<Base> {
        path.readers.push(self.reader);
        let alias = name.alias.as_ref().map_or(&name.relname, |alias| &alias.aliasname);
        let Some(view) = relation.view() else {
            let table = self.table(relation, alias, LockMode::RowExclusive, name.inh)?;
            return Ok(Base { rows: Logical::Scan(table.clone()), table });
        };
        self.note_lock(relation.oid, LockMode::RowExclusive);
        self.found.reads_views = true;
        let is_base = match path.depth {
            Depth::Named => true,
            Depth::Source => !path.layers.is_empty(),
            Depth::Base => has_instead_trigger(relation, command),
        };
        if is_base {
            let (rows, columns) = match command {
                Command::Insert => (Logical::unit(), self.row_columns(relation)),
                _ => self.view(relation, view, None).map(|it| (it.query, it.columns))?,
            };
            let table = Table {
                relation: relation.clone(),
                alias: alias.clone(),
                columns,
                key: self.new_column("row key"),
                indexes: Vec::new(),
                partitions: None,
                has_row_security: false,
            };
            return Ok(Base { table: Arc::new(table), rows });
        }
        let select = parse_select(&view.query.sql)?;
        if obstacle(&select).is_none() && has_own_subquery(&*parse_select(&view.original)?) {
            return Err(not_updatable(relation, command, NOT_ONE_SOURCE));
        }
        let reader = self.reader_within(relation, view);
        self.within_view(view, reader, |binder| binder.enter_view(relation, &select, command, path))
    }

    /// Adds a view's layers to `path`, and goes on to the relation that it reads.
    fn enter_view(
        &mut self,
        view: &Arc<Relation>,
        whole: &SelectStmt,
        command: Command,
        path: &mut WritePath,
    ) -> Result<Base> {
        let mut select = whole;
        loop {
            if let Some(why) = obstacle(select) {
                return Err(not_updatable(view, command, why));
            }
            let reader = self.reader;
            let layer = |alias: &Option<Alias>| Layer {
                view: view.clone(),
                is_whole_view: std::ptr::eq(select, whole),
                select: select.clone(),
                source_alias: alias.clone(),
                reader,
            };
            match inner(&select.from_clause[0])? {
                NodeEnum::RangeVar(name) => {
                    path.layers.push(layer(&name.alias));
                    let source = self.relation(name)?;
                    if source.takes_writes() {
                        return self.find_base(&source, name, command, path);
                    }
                }
                NodeEnum::RangeSubselect(source) => {
                    path.layers.push(layer(&source.alias));
                    let has_names = source.alias.as_ref().is_some_and(|it| !it.colnames.is_empty());
                    if let NodeEnum::SelectStmt(next) = inner(required(&source.subquery)?)?
                        && (only_renames(next) || has_names && only_renames(select))
                    {
                        select = next;
                        continue;
                    }
                }
                _ => {}
            }
            return Err(not_updatable(view, command, NOT_ONE_SOURCE));
        }
    }

    /// Binds the layers from the base outwards. `item` is a row of the base, whose columns have these `ids`.
    /// Returns the same row as the named view shows it.
    fn bind_layers(
        &mut self,
        path: &WritePath,
        mut item: Item,
        base: &Table,
        ids: &[ColId],
        command: Command,
    ) -> Result<(Item, Vec<BoundView>)> {
        let (mut views, mut terms) = (Vec::new(), Vec::new());
        for layer in path.layers.iter().rev() {
            let (relation, source) = (&layer.view, aliased(item, layer.source_alias.as_ref())?);
            let view = relation.view().ok_or_else(malformed)?;
            let outputs = self.within_view(view, layer.reader, |binder| {
                binder.level().items = vec![source];
                let filter = layer.select.where_clause.as_deref();
                terms.extend(binder.condition(ExprContext::plain("WHERE"), filter)?);
                binder.row_outputs(layer, command)
            })?;
            if !layer.is_whole_view {
                item = Item::new("", outputs);
                continue;
            }
            let (mut columns, mut origins) = (Vec::new(), Vec::new());
            for ((_, value), column) in outputs.into_iter().zip(&relation.columns) {
                origins.push(ids.iter().position(|id| value.as_column() == Some(*id)));
                let mut value = self.coerce(value, &column.ty, Coercion::Assignment)?;
                // A statement needs SELECT if it reads the base's row, so each column must read that.
                if let Some((id, first)) = base.relation.live_columns().next()
                    && value.columns().is_empty()
                {
                    value = computed(Expr::column(ids[id], first.ty.clone()), value);
                }
                columns.push((column.name.clone(), value.with_typmod(column.typmod).at(-1)));
            }
            if command != Command::Delete && origins.iter().all(Option::is_none) {
                return Err(not_updatable(relation, command, "that have no updatable columns"));
            }
            item = Item {
                schema: Some(self.env.catalog.schema_name(relation.schema).to_owned()),
                row_type: Some(relation.row_type()),
                ..Item::new(&relation.name, columns)
            };
            let terms = std::mem::take(&mut terms);
            views.push(BoundView { relation: relation.clone(), origins, terms });
        }
        Ok((item, views))
    }

    /// Binds a select list that must give one row for each of its source's. Only an output that is
    /// written as a column comes back as one.
    fn row_outputs(&mut self, layer: &Layer, command: Command) -> Result<Vec<(String, Expr)>> {
        let windows = each!(layer.select.window_clause, WindowDef);
        self.level().windows = windows.map(|it| (**it).clone()).collect();
        let kept_casts = std::mem::replace(&mut self.keeps_casts, true);
        let outputs = layer.select.target_list.iter().map(|target| self.row_output(target));
        let outputs = outputs.collect::<Result<Vec<_>>>();
        self.keeps_casts = kept_casts;
        let outputs = outputs?.concat();
        let obstacle = |it: &Expr| match it.kind {
            Kind::Aggregate(_) => Some("that return aggregate functions"),
            Kind::Window(_) => Some("that return window functions"),
            Kind::Column(id) if self.outer_aggregates.iter().any(|it| it.0 == id) => {
                Some("that return aggregate functions")
            }
            _ => it.returns_set().then_some("that return set-returning functions"),
        };
        for (_, value) in &outputs {
            check_depth(value.depth())?;
            if let Some(why) = value.find(&|it| obstacle(it).is_some()).and_then(obstacle) {
                return Err(not_updatable(&layer.view, command, why));
            }
        }
        Ok(outputs)
    }

    /// Binds one item of that list. `COLLATE` leaves no trace in an expression, but makes a column read-only.
    fn row_output(&mut self, target: &Node) -> Result<Vec<(String, Expr)>> {
        let list = std::slice::from_ref(target);
        let mut outputs = self.outputs(ExprContext::OUTPUT, list)?;
        let mut written = each!(list, ResTarget).flat_map(|it| &it.val);
        if let [(_, value)] = &mut outputs[..]
            && written.any(|it| matches!(it.node, Some(NodeEnum::CollateClause(_))))
        {
            *value = computed(Expr::null(Type::Bool), value.clone());
        }
        Ok(outputs)
    }

    /// Returns `excluded`, in the columns of the relation that the statement names.
    pub(super) fn excluded_item(&mut self, base: &Table, ids: &[ColId]) -> Result<Item> {
        let Some(written) = self.level().written.clone() else {
            return Ok(item_of(&base.relation, "excluded", ids));
        };
        let row = self.relation_item(&base.relation, ids);
        let (mut item, _) = self.bind_layers(&written.path, row, base, ids, Command::Insert)?;
        self.forbid_written_columns(written.named(), &mut item);
        Ok(Item { name: "excluded".into(), schema: None, ..item })
    }

    /// Returns what `DEFAULT` means for a column of the base. An insert takes the first default on the way
    /// down, be it only that of a view's column's domain.
    /// As in PostgreSQL, an update looks only at the relation that it names.
    pub(super) fn written_default(
        &mut self,
        base: &Relation,
        id: ColumnId,
        command: Command,
    ) -> Result<Expr> {
        let written = self.level().written.clone();
        for view in written.iter().flat_map(|it| it.views.iter().rev()) {
            let has_say = |at: &usize| {
                let column = &view.relation.columns[*at];
                let domain = self.env.catalog.domains_of(&column.ty).next();
                let has_default = column.default.is_some()
                    || domain.is_some_and(|it| it.default.is_some()) && !base.columns[id].generated;
                view.origins[*at] == Some(id) && (command == Command::Update || has_default)
            };
            if let Some(at) = (0..view.origins.len()).find(has_say) {
                super::write::require_assignable(&base.columns[id])?;
                return self.default(&view.relation, at);
            }
        }
        self.default(base, id)
    }
}

/// Makes an expression that has the value of `value`, and also reads `other`.
pub(super) fn computed(other: Expr, value: Expr) -> Expr {
    let ty = value.ty.clone();
    Expr::new(Kind::Let, vec![other, value], ty)
}

impl WrittenViews {
    fn outermost(&self) -> &BoundView {
        self.views.last().expect("it is only made for a write through a view")
    }

    /// The view that the statement names.
    pub fn named(&self) -> &Relation {
        &self.outermost().relation
    }

    /// Returns the base's column for a column of the named view.
    pub fn origin(&self, id: ColumnId, command: Command) -> Result<ColumnId> {
        let BoundView { relation, origins, .. } = self.outermost();
        let Some(origin) = origins[id] else {
            let verb = if command == Command::Insert { "insert into" } else { "update" };
            let (column, view) = (&relation.columns[id].name, &relation.name);
            bail!(FEATURE_NOT_SUPPORTED, "cannot {verb} column \"{column}\" of view \"{view}\"");
        };
        Ok(origin)
    }

    /// Lists the views from the named one down, each with the role that uses it and its columns' origins.
    pub fn steps(&self) -> impl Iterator<Item = (&Relation, Option<Oid>, &[Option<ColumnId>])> {
        let views = self.views.iter().rev().zip(&self.path.readers);
        views.map(|(view, reader)| (&*view.relation, *reader, &view.origins[..]))
    }

    /// The outermost view that has a `WHERE`.
    pub fn first_to_filter(&self) -> Option<&Relation> {
        self.views.iter().rfind(|it| !it.terms.is_empty()).map(|it| &*it.relation)
    }

    /// The role that uses the base.
    pub fn writer(&self) -> Option<Oid> {
        *self.path.readers.last().expect("a path ends at its base")
    }

    /// Filters the base's `rows` as far as the outermost `security_barrier` view does. Also returns the
    /// conditions of the views outside that.
    pub fn beneath_barriers(&self, mut rows: Logical) -> (Logical, Vec<Expr>) {
        let mut terms = Vec::new();
        for view in &self.views {
            terms.extend(view.terms.iter().cloned());
            if view.is_barrier() {
                let input = Box::new(subquery::filtered(rows, &std::mem::take(&mut terms)));
                rows = Logical::Barrier { input };
            }
        }
        (rows, terms)
    }

    /// Returns the test of a row that has changed: the conditions of the views, and the statement's `own`. One
    /// that could tell of a row which a `security_barrier` view hides is put in a `CASE`, behind that view's.
    pub fn recheck(&self, own: Vec<Expr>) -> Vec<Expr> {
        let of_views = self.views.iter().map(|it| (it.terms.clone(), it.is_barrier()));
        // Each barrier's conditions, which are tested in this order.
        let (mut all, mut guards, mut pending) = (Vec::new(), Vec::<Expr>::new(), Vec::new());
        for (terms, is_barrier) in of_views.chain([(own, false)]) {
            for term in &terms {
                let may_leak = !is_leakproof(term);
                let guards = guards.iter().rev().filter(|_| may_leak);
                all.push(guards.fold(term.clone(), |term, guard| {
                    let hidden = Expr::constant(false, Type::Bool);
                    Expr::test(Kind::Case, vec![guard.clone(), term, hidden])
                }));
            }
            pending.extend(terms);
            if is_barrier {
                guards.extend(Expr::all_of(std::mem::take(&mut pending)));
            }
        }
        all
    }

    /// Returns what the views demand of a row that they show. The innermost is first, so that no
    /// condition sees a row that a `security_barrier` view beneath it hides.
    pub fn visibility_checks(&self) -> Vec<PolicyCheck> {
        let check = |view: &BoundView| {
            let condition = Expr::all_of(view.terms.clone())?;
            Some(PolicyCheck { name: Some(view.relation.name.clone()), condition })
        };
        self.views.iter().filter_map(check).collect()
    }

    /// Returns what `CHECK OPTION` demands of a new row, the innermost view first.
    pub fn checks(&self) -> Vec<ViewCheck> {
        let (mut checks, mut is_cascaded) = (Vec::new(), false);
        for BoundView { relation, terms, .. } in self.views.iter().rev() {
            let option = relation.view().and_then(|view| view.check_option());
            is_cascaded |= option == Some(CheckOption::Cascaded);
            if is_cascaded || option.is_some() {
                let check = |condition| ViewCheck { view: relation.name.clone(), condition };
                checks.extend(Expr::all_of(terms.clone()).map(check));
            }
        }
        checks.reverse();
        checks
    }
}

/// Tells for each column of a view whether it can be written with no trigger's help. `None` if none can.
pub fn updatable_columns(env: PlanEnv<'_>, view: &Relation) -> Option<Vec<bool>> {
    let mut binder = Binder::new(env, &[], None).describing().trusted().calling_anything();
    let mut bare = Relation::clone(view);
    bare.triggers_mut()?.clear();
    let written = binder.in_level(|binder| {
        let base = binder.open_written(
            &Arc::new(bare),
            &RangeVar::default(),
            Command::Update,
            Depth::Base,
        )?;
        Ok(binder.level().written.take().filter(|_| base.table.relation.table().is_some()))
    });
    Some(written.ok()??.outermost().origins.iter().map(Option::is_some).collect())
}

/// Whether a view's own query lets writes through, whatever the views beneath it do.
pub fn is_simple_view(env: PlanEnv<'_>, view: &Relation) -> bool {
    let mut binder = Binder::new(env, &[], None).describing().trusted().calling_anything();
    let (view, command) = (Arc::new(view.clone()), Command::Insert);
    let mut path = WritePath { depth: Depth::Source, ..WritePath::default() };
    let bound = binder.in_level(|binder| {
        let base = binder.find_base(&view, &RangeVar::default(), command, &mut path)?.table;
        let row = binder.relation_item(&base.relation, &base.columns);
        binder.bind_layers(&path, row, &base, &base.columns, command)
    });
    bound.is_ok()
}
