//! Binding the SQL that the catalog keeps: views, defaults, checks and index expressions.

use ledgerline_catalog::parse::{parse, parse_expression, too_deep};
use ledgerline_catalog::{
    BOOTSTRAP_SUPERUSER, Column, ColumnId, ColumnMap, Index, KeySource, Oid, Relation, SearchPath,
    StoredSql, View,
};
use ledgerline_value::{Coercion, Result, SqlError, Type};
use pg_query::NodeEnum;
use pg_query::protobuf::Node;

use super::from::item_of;
use super::select::LockRequest;
use super::{Binder, ExprContext, Item, malformed};
use crate::PlanEnv;
use crate::expr::{ColId, Expr};
use crate::logical::{BoundIndex, Branch, Logical};

const MAX_STORED_DEPTH: usize = 16;

/// Returns the search path for stored SQL, which names all but built-in objects with their schemas,
/// and was allowed to when it was stored.
pub(super) fn path() -> SearchPath {
    SearchPath { role: BOOTSTRAP_SUPERUSER, is_stored: true, ..SearchPath::default() }
}

impl Binder<'_> {
    /// Binds SQL that can see nothing of the statement that uses it.
    pub(super) fn apart<T>(
        &mut self,
        stored: &StoredSql,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let saved = (
            std::mem::take(&mut self.levels),
            std::mem::replace(&mut self.path, path()),
            self.variables.take(),
            std::mem::replace(&mut self.in_stored_sql, true),
            self.stored_uses.replace(stored.uses.clone()),
        );
        let result = self.in_level(bind);
        (self.levels, self.path, self.variables, self.in_stored_sql, self.stored_uses) = saved;
        result.map_err(|mut error| {
            error.position = None;
            error
        })
    }

    pub(super) fn stored_expr(&mut self, stored: &StoredSql, items: Vec<Item>) -> Result<Expr> {
        self.apart(stored, |binder| {
            binder.level().items = items;
            binder
                .expr_in(ExprContext::plain("a stored expression"), &parse_expression(&stored.sql)?)
        })
    }

    /// Binds a parameter's default, which may call a function that has defaults, even the same one.
    pub fn default_argument(&mut self, stored: &StoredSql) -> Result<Expr> {
        self.stored_depth = self.deeper_in_stored_sql()?;
        let bound = self.stored_expr(stored, Vec::new());
        self.stored_depth -= 1;
        // It is nowhere in the statement's text.
        bound.map(|it| it.at(-1))
    }

    pub(super) fn deeper_in_stored_sql(&self) -> Result<usize> {
        if self.stored_depth == MAX_STORED_DEPTH {
            return Err(too_deep());
        }
        Ok(self.stored_depth + 1)
    }

    /// Returns whose privileges count for what a view reads or writes.
    pub(super) fn reader_within(&self, relation: &Relation, view: &View) -> Option<Oid> {
        let role = if view.is_security_invoker() { self.env.path.role } else { relation.owner };
        self.reader.and(Some(role))
    }

    /// Binds some of a view's query, with the privileges of `reader`.
    pub(super) fn within_view<T>(
        &mut self,
        view: &View,
        reader: Option<Oid>,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        self.as_reader(reader, |binder| binder.apart(&view.query, bind))
    }

    pub(super) fn view(
        &mut self,
        relation: &Relation,
        view: &View,
        lock: Option<LockRequest>,
    ) -> Result<Branch> {
        let mut branch = self.within_view(view, self.reader_within(relation, view), |binder| {
            let node = parse(&view.query.sql)?.pop().ok_or_else(malformed)?.node;
            let (mut query, is_staged) =
                binder.staged_select_node(&Node { node: Some(node) }, lock)?;
            if query.outputs.len() < relation.columns.len() {
                return Err(SqlError::internal(format!(
                    "view \"{}\" has lost columns",
                    relation.name
                )));
            }
            for ((_, output), column) in query.outputs.iter_mut().zip(&relation.columns) {
                *output = binder.coerce(output.clone(), &column.ty, Coercion::Assignment)?;
            }
            Ok(binder.pulled_up_branch(query, is_staged)?.0)
        })?;
        if view.is_security_barrier() {
            branch.query = Logical::Barrier { input: Box::new(branch.query) };
        }
        Ok(branch)
    }

    /// Binds the stored definition of an index. `ids` are those of the table's columns.
    pub(super) fn index(
        &mut self,
        relation: &Relation,
        index: &Index,
        ids: &[ColId],
    ) -> Result<BoundIndex> {
        let items = || vec![item_of(relation, &relation.name, ids)];
        let mut keys = Vec::new();
        for key in &index.keys {
            let value = match &key.source {
                KeySource::Column(id) => Expr::column(ids[*id], key.ty.base().clone()),
                KeySource::Expression(stored) => self.stored_expr(stored, items())?.into_base(),
            };
            keys.push((value, key.order()));
        }
        let predicate = match &index.predicate {
            Some(stored) => self.stored_condition(stored, items())?.into_conjuncts(),
            None => Vec::new(),
        };
        let may_drift =
            |stored: &StoredSql| super::write_rules::may_drift(self.env.catalog, stored);
        Ok(BoundIndex {
            name: index.name.clone(),
            tree: index.tree,
            primary: relation.table().is_some_and(|table| table.tree == index.tree),
            unique: index.unique,
            nulls_not_distinct: index.nulls_not_distinct,
            may_have_leftovers: index.predicate.iter().any(may_drift)
                && index.expressions().filter(|it| may_drift(it)).count() > 1,
            withheld: self.env.withholds(index),
            keys,
            gin_keys: index.gin_keys(),
            predicate,
        })
    }

    pub(super) fn stored_condition(
        &mut self,
        stored: &StoredSql,
        items: Vec<Item>,
    ) -> Result<Expr> {
        let condition = self.stored_expr(stored, items)?;
        self.coerce(condition, &Type::Bool, Coercion::Assignment)
    }

    /// For a binder that has bound nothing else.
    pub(super) fn condition_over_row(
        &mut self,
        relation: &Relation,
        stored: &StoredSql,
    ) -> Result<Expr> {
        self.forbids_subqueries = Some("a stored expression");
        let ids = self.row_columns(relation);
        self.stored_condition(stored, vec![item_of(relation, &relation.name, &ids)])
    }

    /// Returns what a column gets when a write gives it no value. A generated one is computed
    /// later.
    pub(super) fn default(&mut self, relation: &Relation, id: ColumnId) -> Result<Expr> {
        let column = &relation.columns[id];
        if column.generated || column.dropped {
            return Ok(Expr::null(column.ty.clone()));
        }
        let domain = self.env.catalog.domains_of(&column.ty).next();
        match column.default.as_ref().or(domain.and_then(|it| it.default.as_ref())) {
            Some(stored) => {
                let value = self.stored_expr(stored, Vec::new())?;
                self.assign(value, column)
            }
            None if domain.is_some() => self.assign(Expr::null(Type::Unknown), column),
            None => Ok(Expr::null(column.ty.clone())),
        }
    }

    /// Gives ids to a relation's columns. Before any other column has one, they are their places in its row.
    pub(super) fn row_columns(&mut self, relation: &Relation) -> Vec<ColId> {
        relation.columns.iter().map(|column| self.new_column(&column.name)).collect()
    }

    /// Binds an expression that stands alone, over a table's row or over nothing.
    pub fn lone_expr(
        &mut self,
        node: &Node,
        table: Option<&Relation>,
        place: &'static str,
    ) -> Result<Expr> {
        self.forbids_subqueries = Some(place);
        self.in_level(|binder| {
            if let Some(table) = table {
                let ids = binder.row_columns(table);
                binder.level().items = vec![binder.relation_item(table, &ids)];
            } else if let Some(NodeEnum::ColumnRef(reference)) = &node.node
                && super::scope::is_star(reference)
            {
                binder.found.needs_plan = true;
                return Err(SqlError::unsupported(format!("* in {place}")));
            }
            binder.expr_in(ExprContext::plain(place), node)
        })
    }
}

/// Binds over a table's row, for [`crate::expr::lower_over_table`].
fn over_row<T>(
    env: PlanEnv<'_>,
    relation: &Relation,
    bind: impl FnOnce(&mut Binder<'_>, Vec<ColId>) -> Result<T>,
) -> Result<T> {
    let mut binder = Binder::new(env, &[], None);
    binder.forbids_subqueries = Some("a stored expression");
    let ids = binder.row_columns(relation);
    bind(&mut binder, ids)
}

/// Binds a stored condition over a relation's row, such as a `CHECK`.
pub fn bind_stored(env: PlanEnv<'_>, relation: &Relation, stored: &StoredSql) -> Result<Expr> {
    Binder::new(env, &[], None).condition_over_row(relation, stored)
}

/// Binds a stored expression of any type over a relation's row, such as an index's key.
pub(super) fn bind_stored_value(
    env: PlanEnv<'_>,
    relation: &Relation,
    stored: &StoredSql,
) -> Result<Expr> {
    over_row(env, relation, |binder, ids| {
        binder.stored_expr(stored, vec![item_of(relation, &relation.name, &ids)])
    })
}

/// Returns what a generated column has in the rows that were written under each of its former types.
pub fn formerly_generated(env: PlanEnv<'_>, relation: &Relation, id: ColumnId) -> Vec<Expr> {
    let column = &relation.columns[id];
    let Some(stored) = &column.default else { return Vec::new() };
    let former = Vec::from_iter(column.former_types.iter().filter_map(|&(oid, typmod)| {
        let ty = env.catalog.type_by_oid(oid)?;
        Some(Column { ty, typmod, ..column.clone() })
    }));
    let converted_from = |first: usize| {
        over_row(env, relation, |binder, ids| {
            let value =
                binder.stored_expr(stored, vec![item_of(relation, &relation.name, &ids)])?;
            let mut steps = former[first..].iter().chain([column]);
            steps.try_fold(value, |value, step| binder.assign(value, step))
        })
    };
    let bound = (0..former.len()).filter_map(|first| converted_from(first).ok());
    bound.map(|value| crate::expr::lower_over_table(env, &value)).collect()
}

pub fn bind_generated(
    env: PlanEnv<'_>,
    relation: &Relation,
    id: ColumnId,
    stored: &StoredSql,
) -> Result<Expr> {
    over_row(env, relation, |binder, ids| {
        let value = binder.stored_expr(stored, vec![item_of(relation, &relation.name, &ids)])?;
        binder.assign(value, &relation.columns[id])
    })
}

pub fn bind_default(env: PlanEnv<'_>, relation: &Relation, id: ColumnId) -> Result<Expr> {
    over_row(env, relation, |binder, _| binder.default(relation, id))
}

pub fn bind_index(env: PlanEnv<'_>, relation: &Relation, index: &Index) -> Result<BoundIndex> {
    over_row(env, relation, |binder, ids| binder.index(relation, index, &ids))
}

/// Binds the partition key of `table` over the row of `other`, which is above or below it.
pub(super) fn bind_partition_key(
    env: PlanEnv<'_>,
    table: &Relation,
    other: &Relation,
) -> Result<Vec<Expr>> {
    let columns = ColumnMap::new(table, other);
    over_row(env, other, |binder, ids| {
        let parts = table.partition_key().into_iter().flat_map(|key| &key.parts);
        let parts = parts.map(|part| match &part.source {
            KeySource::Column(id) => {
                Ok(Expr::column(ids[columns.get(*id)], part.ty.base().clone()))
            }
            KeySource::Expression(stored) => {
                binder.stored_expr(stored, vec![item_of(other, &table.name, &ids)])
            }
        });
        parts.collect()
    })
}

/// Binds a trigger's condition, over the old row followed by the new.
pub fn bind_trigger_condition(
    env: PlanEnv<'_>,
    relation: &Relation,
    stored: &StoredSql,
) -> Result<Expr> {
    over_row(env, relation, |binder, old| {
        let new = binder.row_columns(relation);
        binder.stored_condition(
            stored,
            vec![item_of(relation, "old", &old), item_of(relation, "new", &new)],
        )
    })
}
