//! Binding `WITH`.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use ledgerline_value::{Reason, Result, SqlError, bail, error};
use pg_query::NodeEnum;
use pg_query::protobuf::{CommonTableExpr, CteMaterialize, SelectStmt, SetOperation, WithClause};

use super::{Binder, Query, each, inner, required, strings};
use crate::expr::{ColId, Expr};
use crate::logical::{Cte, Logical};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Nesting {
    pub subqueries: usize,
    pub nullable_sides: usize,
    /// The sides of set operations whose rows must all be known at once.
    pub counted_sides: usize,
    ctes: usize,
}

#[derive(Clone)]
pub(super) struct NamedQuery {
    name: String,
    /// The CTE's columns. Only their names and types count: each mention has columns of its own.
    columns: Vec<(String, Expr)>,
    meaning: Meaning,
}

#[derive(Clone)]
enum Meaning {
    Query(Arc<Cte>),
    WriteWithoutReturning,
    /// The name of a query of a `WITH RECURSIVE` that has not been bound yet.
    Later,
    /// A recursive query, where it may not refer to itself.
    Unfinished,
    WorkTable {
        id: usize,
        nesting: Nesting,
        mentioned: bool,
    },
}

fn renamed(
    definition: &CommonTableExpr,
    mut columns: Vec<(String, Expr)>,
) -> Result<Vec<(String, Expr)>> {
    let aliases = strings(&definition.aliascolnames);
    if aliases.len() > columns.len() {
        bail!(
            INVALID_COLUMN_REFERENCE,
            "WITH query \"{}\" has {} columns available but {} columns specified",
            definition.ctename,
            columns.len(),
            aliases.len()
        );
    }
    for ((name, _), alias) in columns.iter_mut().zip(aliases) {
        *name = alias.to_owned();
    }
    Ok(columns)
}

impl Binder<'_> {
    pub(super) fn with(&mut self, clause: Option<&WithClause>) -> Result<()> {
        let Some(clause) = clause else { return Ok(()) };
        let mut waiting: Vec<&CommonTableExpr> =
            each!(clause.ctes, CommonTableExpr).map(|cte| &**cte).collect();
        for (at, CommonTableExpr { ctename: name, location, .. }) in waiting.iter().enumerate() {
            if waiting[..at].iter().any(|earlier| earlier.ctename == *name) {
                return Err(error!(
                    DUPLICATE_ALIAS,
                    "WITH query name \"{name}\" specified more than once"
                )
                .at(*location));
            }
            self.count_from_item()?;
            if clause.recursive {
                let name = name.clone();
                let meaning = Meaning::Later;
                self.level().ctes.push(NamedQuery { name, columns: Vec::new(), meaning });
            }
        }
        // Under RECURSIVE a query may read a later one. It is then put off until that is bound.
        let outside = self.nesting;
        let mut at = 0;
        while let Some(definition) = waiting.get(at) {
            self.nesting.ctes += 1;
            let named = self
                .named_query(definition, clause.recursive)
                .map_err(|e| e.at(definition.location));
            self.nesting = outside;
            match named {
                Ok(named) => {
                    self.level().ctes.push(named);
                    waiting.remove(std::mem::take(&mut at));
                }
                Err(error)
                    if error.reason == Some(Reason::UnboundWithQuery) && at + 1 < waiting.len() =>
                {
                    at += 1
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    fn named_query(&mut self, definition: &CommonTableExpr, recursive: bool) -> Result<NamedQuery> {
        let name = definition.ctename.clone();
        if definition.search_clause.is_some() || definition.cycle_clause.is_some() {
            return Err(SqlError::unsupported("SEARCH or CYCLE"));
        }
        let id = self.new_id(&name);
        let calls = self.volatile_calls;
        let locks = self.found.modifies;
        // Bind the body. A write is set aside, to run before the main query.
        let (body, columns) = match inner(required(&definition.ctequery)?)? {
            NodeEnum::SelectStmt(select) => {
                let (query, is_staged) = if recursive {
                    (self.recursive(definition, select)?, true)
                } else {
                    self.staged_select_node(required(&definition.ctequery)?, None)?
                };
                let first = self.found.names.len();
                let (body, columns) = self.branch(query)?;
                self.note_pulled_up(first, is_staged);
                (Some(body), columns)
            }
            NodeEnum::MergeStmt(_) => return Err(SqlError::unsupported("MERGE in WITH")),
            _ if self.levels.len() > 1 || self.in_stored_sql => bail!(
                FEATURE_NOT_SUPPORTED,
                "WITH clause containing a data-modifying statement must be at the top level"
            ),
            statement => {
                let (write, returned) = self.write(statement)?;
                self.found.writes.push((id, write));
                let Some(columns) = returned else {
                    return Ok(NamedQuery {
                        name,
                        columns: Vec::new(),
                        meaning: Meaning::WriteWithoutReturning,
                    });
                };
                (None, columns)
            }
        };
        // A body that calls a volatile function or has effects is materialized, whatever was asked.
        let materialized = match definition.ctematerialized() {
            _ if self.volatile_calls > calls || self.found.modifies != locks => Some(true),
            CteMaterialize::Always => Some(true),
            CteMaterialize::Never => Some(false),
            _ => None,
        };
        let params =
            body.iter().flat_map(|body| body.query.free().iter().collect::<Vec<_>>()).collect();
        let cte = Cte {
            depth: body.as_ref().map_or(0, |body| body.query.depth()),
            id,
            name: name.clone(),
            body,
            params,
            materialized,
            mentions: AtomicUsize::new(0),
        };
        Ok(NamedQuery {
            name,
            columns: renamed(definition, columns)?,
            meaning: Meaning::Query(Arc::new(cte)),
        })
    }

    fn recursive(&mut self, definition: &CommonTableExpr, select: &SelectStmt) -> Result<Query> {
        let name = definition.ctename.clone();
        self.in_level(|binder| {
            binder.level().ctes.push(NamedQuery {
                name,
                columns: Vec::new(),
                meaning: Meaning::Unfinished,
            });
            let is_bare = select.sort_clause.is_empty()
                && select.locking_clause.is_empty()
                && select.limit_count.is_none()
                && select.limit_offset.is_none();
            if select.op() != SetOperation::SetopUnion || !is_bare {
                return binder.select(select);
            }
            binder.with(select.with_clause.as_ref())?;
            let first = binder.select(required(&select.larg)?)?;
            let first = binder.settled(first)?;
            let id = binder.new_id("work table");
            let nesting = binder.nesting;
            let itself = &mut binder.level().ctes[0];
            itself.columns = renamed(definition, first.outputs.clone())?;
            itself.meaning = Meaning::WorkTable { id, nesting, mentioned: false };
            let repeated = binder.select(required(&select.rarg)?)?;
            if !matches!(binder.level().ctes[0].meaning, Meaning::WorkTable { mentioned: true, .. })
            {
                return binder.combine(select, first, repeated);
            }
            binder.recursion(definition, id, [first, repeated], !select.all)
        })
    }

    fn recursion(
        &mut self,
        definition: &CommonTableExpr,
        id: usize,
        terms: [Query; 2],
        distinct: bool,
    ) -> Result<Query> {
        // Refuse an aggregate at the top of the recursive term.
        let mut tops =
            std::iter::successors(Some(&terms[1].logical), |node| match node.inputs()[..] {
                [only] => Some(only),
                _ => None,
            });
        // Those over an `Append` are the counts of `EXCEPT` and `INTERSECT`.
        let aggregates = |node: &Logical| {
            matches!(node, Logical::Aggregate { calls, input, .. }
                if !calls.is_empty() && !matches!(**input, Logical::Append { .. }))
        };
        if tops.any(aggregates) {
            bail!(
                INVALID_RECURSION,
                "aggregate functions are not allowed in a recursive query's recursive term"
            );
        }
        // Bring both terms to common types, which must be those of the non-recursive term.
        let declared: Vec<_> = terms[0].outputs.iter().map(|(_, first)| first.clone()).collect();
        let (branches, outputs) = self.align("UNION", terms)?;
        for (at, ((_, column), first)) in outputs.iter().zip(declared).enumerate() {
            let (ty, typmod) = (&first.ty, first.typmod);
            if (&column.ty, column.typmod) != (ty, typmod) {
                return Err(error!(
                    DATATYPE_MISMATCH,
                    "recursive query \"{}\" column {} has type {} in non-recursive term but type {} overall",
                    definition.ctename,
                    at + 1,
                    ty.with_typmod(typmod),
                    column.ty.with_typmod(column.typmod)
                )
                .with_hint("Cast the output of the non-recursive term to the correct type."));
            }
            // The recursive term has read the column with the first term's collation.
            let [within, overall] =
                [&first, column].map(|it| self.has_other_letters(std::slice::from_ref(it)));
            if within != overall && self.stored_uses.is_none() {
                return Err(error!(
                    COLLATION_MISMATCH,
                    "recursive query \"{}\" column {} has another collation in its non-recursive term than overall",
                    definition.ctename,
                    at + 1
                )
                .with_hint("Use the COLLATE clause to set the collation of the non-recursive term."));
            }
            if distinct {
                self.comparable(column.clone(), "equality")?;
            }
        }
        let columns = outputs.iter().filter_map(|(_, column)| column.as_column()).collect();
        Ok(Query {
            logical: Logical::Recursive { id, branches: Box::new(branches), distinct, columns },
            outputs,
        })
    }

    /// Binds a mention of the `WITH` query of this name, if there is one.
    pub(super) fn mention(&mut self, name: &str) -> Result<Option<Query>> {
        let here = self.nesting;
        let mut all = self.levels.iter_mut().rev().flat_map(|level| level.ctes.iter_mut().rev());
        let Some(named) = all.find(|named| named.name == name) else { return Ok(None) };
        let NamedQuery { columns: mut outputs, meaning, .. } = named.clone();
        if let Meaning::WorkTable { mentioned, .. } = &mut named.meaning {
            *mentioned = true;
        }
        let mut columns: Vec<ColId> = Vec::new();
        for (name, column) in &mut outputs {
            columns.push(self.new_column(name));
            *column = column.stored_in(columns[columns.len() - 1]);
        }
        let misplaced = |place: &str| {
            error!(
                INVALID_RECURSION,
                "recursive reference to query \"{name}\" must not appear {place}"
            )
        };
        let logical = match meaning {
            Meaning::Query(cte) => {
                // Running it in place in a subquery could run it many times.
                cte.mentions.fetch_add(1 + here.subqueries, Ordering::Relaxed);
                Logical::Cte { cte, columns }
            }
            Meaning::Later => {
                let message = "mutual recursion between WITH items is not implemented";
                return Err(error!(FEATURE_NOT_SUPPORTED, "{message}")
                    .with_reason(Reason::UnboundWithQuery));
            }
            Meaning::WriteWithoutReturning => {
                bail!(
                    FEATURE_NOT_SUPPORTED,
                    "WITH query \"{name}\" does not have a RETURNING clause"
                )
            }
            Meaning::Unfinished => {
                return Err(misplaced("outside the second term of a plain UNION"));
            }
            Meaning::WorkTable { mentioned: true, .. } => return Err(misplaced("more than once")),
            Meaning::WorkTable { nesting, .. } if nesting.subqueries != here.subqueries => {
                return Err(misplaced("within a subquery"));
            }
            Meaning::WorkTable { nesting, .. } if nesting.nullable_sides != here.nullable_sides => {
                return Err(misplaced("within an outer join"));
            }
            Meaning::WorkTable { nesting, .. } if nesting.counted_sides != here.counted_sides => {
                return Err(misplaced("within EXCEPT or INTERSECT"));
            }
            Meaning::WorkTable { nesting, .. } if nesting != here => {
                return Err(SqlError::unsupported(
                    "a recursive reference within another WITH query",
                ));
            }
            Meaning::WorkTable { id, .. } => Logical::WorkTable { id, columns },
        };
        Ok(Some(Query { logical, outputs }))
    }
}
