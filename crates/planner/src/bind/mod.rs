//! From a parse tree to a [`Logical`](crate::logical::Logical) query: names are resolved, types are
//! chosen, and privileges are checked. Every clause is either bound or refused.

mod aggregate;
mod assign_part;
mod before_sort;
mod call;
mod choices;
mod coerce;
pub(crate) mod collations;
mod column_privileges;
mod const_errors;
mod deparse;
mod domain;
mod expr;
mod from;
mod group;
mod held_rows;
mod limits;
mod merge;
mod merged_keys;
mod naming;
mod operator;
mod parameterize;
mod partition_rows;
mod partitions;
mod pulled_up;
mod row_security;
mod sample;
mod scope;
mod select;
mod set_op;
mod shared_keys;
mod stored_sql;
mod subquery;
mod text_order;
mod user_aggregate;
mod window;
mod with;
mod write;
mod write_rules;
mod write_view;

use std::collections::BTreeSet;
use std::sync::Arc;

use ledgerline_catalog::{ColumnId, FIRST_USER_OID, LockMode, Oid, SearchPath};
use ledgerline_value::panics::Mutex;
use ledgerline_value::{Result, SqlError, Type, Value, error};
use pg_query::NodeEnum;
use pg_query::protobuf::Node;
use scope::{Item, Level};

use crate::Definitions;
use crate::expr::{ColId, ColumnSet, Expr};
use crate::logical::{Table, Write};
use crate::{PlanEnv, Variables};

pub use choices::{Choices, ColumnSource, Location, Read, RoutineCall};
pub use coerce::involves_time;
pub use deparse::{deparse, deparse_stored};
pub use domain::{bind_domain_tests, input_domain_tests};
pub use naming::output_name;
pub use parameterize::{Candidate, Parameterization};
pub use partition_rows::partition_row_cast;
pub use partitions::bind_partition_check;
pub use scope::ExprContext;
pub use select::Query;
pub use stored_sql::{
    bind_default, bind_generated, bind_index, bind_stored, bind_trigger_condition,
    formerly_generated,
};
pub use text_order::{inherited_collation, key_sorts_in_locale};
pub use write_view::{is_simple_view, updatable_columns};

pub use group::is_subquery;
pub(crate) use shared_keys::varies;

/// The protocol counts parameters in sixteen bits.
const MAX_PARAMETERS: usize = u16::MAX as usize;

/// Columns, each with its name.
type Outputs = Vec<(String, Expr)>;

pub struct Binder<'a> {
    pub(crate) env: PlanEnv<'a>,
    path: SearchPath,
    /// Whose privileges on tables count; `None` for the statements that enforce foreign keys.
    reader: Option<Oid>,
    /// Whether the current role needs `EXECUTE` on the functions that are being bound.
    checks_execute: bool,
    /// Whether a missing privilege is left in [`Found::denial`], and does not end the binding.
    defers_denials: bool,
    /// The columns in `FROM` that may not be named, with the error for each relation's.
    forbidden: Vec<(ColumnSet, SqlError)>,
    /// The policies' conditions that enclose this point.
    open_policies: Vec<(Oid, row_security::Clause)>,
    variables: Option<&'a dyn Variables>,
    /// The enclosing queries, the innermost last.
    levels: Vec<Level>,
    /// Set where no subquery is allowed, to the name of that place.
    forbids_subqueries: Option<&'static str>,
    /// What encloses this point, which decides whether a recursive query may refer to itself here.
    nesting: with::Nesting,
    subquery_names: naming::SubqueryNames,
    /// The aggregates that were written in a subquery over only an enclosing query's columns, and
    /// so belong to that query: the column that stands for each, the query's level, and the call.
    outer_aggregates: Vec<(ColId, usize, Expr)>,
    usage: limits::Usage,
    /// How many defaults of parameters and checks of domains enclose this point.
    stored_depth: usize,
    volatile_calls: usize,
    /// How many of those are no calls, but tables whose rows are locked.
    locked_tables: usize,
    /// The computed outputs of the subqueries and views that PostgreSQL pulls up into their readers.
    pulled_up: ColumnSet,
    /// The value of each `tableoid` that has been named, which is bound as a constant.
    table_oids: Vec<Value>,
    /// Inside a view or a stored expression, whose dependencies are its own.
    in_stored_sql: bool,
    /// What that SQL named when it was stored. An overload that came later must not take its calls.
    stored_uses: Option<Vec<Oid>>,
    /// Leaves in the casts that change no value, for an expression that is to be written back.
    keeps_casts: bool,
    /// Whether a `COLLATE` has been dropped, so that two expressions may only seem to be alike.
    dropped_collate: bool,
    /// How many `COLLATE`s have been kept for grouping sets. `None` while even those are dropped.
    kept_collates: Option<usize>,
    parameterizing: Parameterization<'a>,
    /// How many expressions enclose this point, and the divisions in them that cannot succeed.
    expression_depth: usize,
    failing: Vec<(Expr, SqlError)>,
    pub found: Found,
}

/// What binding learns about a statement as a whole.
#[derive(Default)]
pub struct Found {
    pub params: Vec<Option<Type>>,
    /// The [`Candidate`] that each of the last parameters stands for.
    pub parameterized: Vec<usize>,
    /// The name that belongs to each id. Subqueries and CTEs draw their ids from the same series as
    /// columns.
    pub names: Vec<String>,
    pub tables: Vec<Arc<Table>>,
    /// Each mention of a view, after those inside it, with the id that each of its columns has, if any.
    pub views: Vec<(Arc<ledgerline_catalog::Relation>, Vec<Option<ColId>>)>,
    pub locks: Vec<(Oid, LockMode)>,
    pub uses: Vec<Oid>,
    /// Unlike `uses`, these include what stored SQL names, and types that nothing names.
    pub definitions: Definitions,
    /// What its names stand for, in order and with repeats. Built-in functions are left out.
    pub resolved: Vec<Oid>,
    /// What the query refers to, which is collected only for a view's query.
    pub references: Option<Box<References>>,
    /// Only for SQL that will be stored.
    pub choices: Option<Box<Choices>>,
    /// The writes in `WITH`, in order, each with its CTE's id.
    pub writes: Vec<(usize, Write)>,
    /// How the statement is named when a read-only transaction refuses it.
    pub modifies: Option<&'static str>,
    /// Whether it reads a view that a user defined.
    pub reads_views: bool,
    /// Whether it reads a system relation.
    pub reads_catalog: bool,
    /// The name of the first table whose policies limit it.
    pub secured_table: Option<String>,
    pub calls_routines: bool,
    pub calls_stable_routines: bool,
    /// Set if binding stopped at something that a lone expression cannot hold.
    pub needs_plan: bool,
    /// What every run must fail with, whatever the rows.
    pub failure: Option<SqlError>,
    /// The first privilege that was missing. Only set by [`Binder::deferring_denials`].
    pub denial: Option<SqlError>,
}

/// Which columns of which relations a query's own text refers to.
#[derive(Default)]
pub struct References {
    /// Each mention of a relation, with the ids of its columns.
    relations: Vec<(Oid, Vec<ColId>)>,
    columns: ColumnSet,
    /// The fields that are taken from values of a user's row type, by the type's oid. One that has a
    /// column counts only if that column is read.
    fields: Vec<(Oid, String, Option<ColId>)>,
}

impl References {
    pub fn row_types(&self) -> BTreeSet<Oid> {
        self.fields.iter().map(|(ty, ..)| *ty).collect()
    }

    pub fn contains_field(&self, row_type: Oid, name: &str) -> bool {
        let mut taken =
            self.fields.iter().filter(|(ty, field, _)| *ty == row_type && field == name);
        taken.any(|(.., column)| column.is_none_or(|id| self.columns.contains(id)))
    }

    pub fn contains(&self, relation: Oid, column: ColumnId) -> bool {
        let mut mentions = self.relations.iter().filter(|(oid, _)| *oid == relation);
        mentions.any(|(_, ids)| ids.get(column).is_some_and(|id| self.columns.contains(*id)))
    }
}

impl<'a> Binder<'a> {
    pub fn new(
        env: PlanEnv<'a>,
        params: &[Option<Type>],
        variables: Option<&'a dyn Variables>,
    ) -> Binder<'a> {
        let params = params.iter().map(|ty| ty.clone().filter(|ty| *ty != Type::Unknown)).collect();
        Binder {
            env,
            path: env.path.clone(),
            reader: Some(env.path.role),
            checks_execute: true,
            defers_denials: false,
            forbidden: Vec::new(),
            open_policies: Vec::new(),
            variables,
            levels: Vec::new(),
            forbids_subqueries: None,
            nesting: with::Nesting::default(),
            subquery_names: naming::SubqueryNames::new(),
            outer_aggregates: Vec::new(),
            usage: limits::Usage::default(),
            stored_depth: 0,
            volatile_calls: 0,
            locked_tables: 0,
            pulled_up: ColumnSet::default(),
            table_oids: Vec::new(),
            in_stored_sql: false,
            stored_uses: None,
            keeps_casts: false,
            dropped_collate: false,
            kept_collates: Some(0),
            parameterizing: Parameterization::default(),
            expression_depth: 0,
            failing: Vec::new(),
            found: Found { params, ..Found::default() },
        }
    }

    /// Sets the binder up for a view's plan, which will not be run: it checks no privileges on
    /// tables, and notes references.
    pub fn describing(mut self) -> Binder<'a> {
        self.reader = None;
        self.found.references = Some(Box::default());
        self.storing()
    }

    /// Reads every literal now, and notes what it and each name meant.
    pub fn storing(mut self) -> Binder<'a> {
        self.found.choices = Some(Box::default());
        self
    }

    /// Sets the binder up for SQL that the catalog keeps, and that named `uses` when it was stored.
    /// The session's search path plays no part, or its owner could put a function of their own in a
    /// built-in's place.
    pub fn for_stored_sql(mut self, uses: &[Oid]) -> Binder<'a> {
        self.path = stored_sql::path();
        self.stored_uses = Some(uses.to_vec());
        self
    }

    /// Sets the binder up for a statement that may be prepared now and run later. As in PostgreSQL,
    /// a privilege that it lacks on a table or a function fails its runs, and not its preparation.
    pub fn deferring_denials(mut self) -> Binder<'a> {
        self.defers_denials = true;
        self
    }

    /// Sets the binder up to check no privileges, and to ignore the session's search path.
    pub fn trusted(mut self) -> Binder<'a> {
        self.reader = None;
        self.path = stored_sql::path();
        self
    }

    /// For SQL that is only examined, on behalf of a role that need not be allowed to run it.
    pub fn calling_anything(mut self) -> Binder<'a> {
        self.checks_execute = false;
        self
    }

    /// Has all that it relies on noted here, with the rules of tables, which have binders of their own.
    pub fn noting_in(mut self, relied_on: &'a Mutex<Definitions>) -> Binder<'a> {
        self.env.relied_on = Some(relied_on);
        self
    }

    fn new_id(&mut self, name: &str) -> usize {
        self.found.names.push(name.to_owned());
        self.found.names.len() - 1
    }

    fn new_column(&mut self, name: &str) -> ColId {
        ColId(self.new_id(name))
    }

    fn note_use(&mut self, oid: Oid) {
        self.found.resolved.push(oid);
        if !self.in_stored_sql && !self.found.uses.contains(&oid) {
            self.found.uses.push(oid);
        }
    }

    fn rely_on(&mut self, add: impl Fn(&mut Definitions)) {
        add(&mut self.found.definitions);
        if let Some(relied_on) = self.env.relied_on {
            add(&mut relied_on.lock());
        }
    }

    fn references(&mut self) -> Option<&mut References> {
        self.found.references.as_deref_mut().filter(|_| !self.in_stored_sql)
    }

    fn note_references<'e>(&mut self, exprs: impl IntoIterator<Item = &'e Expr>) {
        if let Some(references) = self.references() {
            references.columns = references.columns.and_read_by(exprs);
        }
    }

    fn note_field(&mut self, row_type: &Type, name: &str, column: Option<ColId>) {
        if let Some(references) = self.references()
            && matches!(row_type, Type::Composite(row) if row.oid >= FIRST_USER_OID)
        {
            references.fields.push((row_type.oid(), name.to_owned(), column));
        }
    }

    fn deny(&mut self, denial: SqlError) -> Result<()> {
        if !self.defers_denials {
            return Err(denial);
        }
        self.found.denial.get_or_insert(denial);
        Ok(())
    }

    fn note_lock(&mut self, oid: Oid, mode: LockMode) {
        match self.found.locks.iter_mut().find(|(other, _)| *other == oid) {
            Some((_, held)) => *held = mode.max(*held),
            None => self.found.locks.push((oid, mode)),
        }
    }
}

impl Found {
    pub fn param_types(&self) -> Result<Vec<Type>> {
        let known = |(at, ty): (usize, &Option<Type>)| {
            ty.clone().ok_or_else(|| {
                error!(
                    INDETERMINATE_DATATYPE,
                    "could not determine data type of parameter ${}",
                    at + 1
                )
            })
        };
        self.params.iter().enumerate().map(known).collect()
    }
}

fn malformed() -> SqlError {
    SqlError::internal("the parse tree lacks a part that the grammar requires")
}

fn inner(node: &Node) -> Result<&NodeEnum> {
    node.node.as_ref().ok_or_else(malformed)
}

fn required<T>(part: &Option<T>) -> Result<&T> {
    part.as_ref().ok_or_else(malformed)
}

/// The nodes of a list that the grammar fills with one kind.
macro_rules! each {
    ($list:expr, $kind:ident) => {
        $list.iter().filter_map(|node| match &node.node {
            Some(pg_query::NodeEnum::$kind(found)) => Some(found),
            _ => None,
        })
    };
}
use each;

fn strings(list: &[Node]) -> Vec<&str> {
    each!(list, String).map(|string| string.sval.as_str()).collect()
}
