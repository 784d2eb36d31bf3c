//! The bounds on what the binder builds.
//!
//! The parser bounds the depth and the size of one text. A bound statement can far exceed both: a
//! flat list may become a chain, views and CTEs put one text inside another, and stars, defaults and
//! `BETWEEN` make copies. So each tree is measured as it is built.

use ledgerline_catalog::parse::too_deep;
use ledgerline_value::stack::with_stack;
use ledgerline_value::{Result, bail};

use super::Binder;
use crate::expr::Expr;

/// The greatest depth of operators and expressions together, counted through subqueries, views and
/// CTEs. `stack.rs` leaves room for a recursion of this depth.
const MAX_DEPTH: usize = 4096;
/// Planning takes time that grows with the square of this.
const MAX_FROM_ITEMS: usize = 1000;
/// Bounds the memory of a statement's expressions, at about 100 bytes each.
const MAX_EXPRESSION_NODES: usize = 5_000_000;
/// The most columns that all of a statement's relations may have together. Each set of columns
/// takes a bit for each.
const MAX_COLUMNS: usize = 200_000;
/// PostgreSQL's limit on a select list, with its sort and group keys, and on a row.
const MAX_WIDTH: usize = 1664;

pub(super) fn check_depth(depth: usize) -> Result<()> {
    if depth > MAX_DEPTH { Err(too_deep()) } else { Ok(()) }
}

/// Fails if a list has too many entries. `lists` is the plural that the error begins with.
pub(super) fn check_width(lists: &str, width: usize) -> Result<()> {
    if width > MAX_WIDTH {
        bail!(TOO_MANY_COLUMNS, "{lists} can have at most {MAX_WIDTH} entries");
    }
    Ok(())
}

/// What a statement has used of its bounds.
#[derive(Default)]
pub(super) struct Usage {
    from_items: usize,
    nodes: usize,
    /// How many expressions and queries enclose the point that is being bound.
    recursion: usize,
}

impl Binder<'_> {
    /// Binds something one level further down. A tree is measured only on the way back up, which
    /// would be too late for the binder's own stack.
    pub(super) fn descend<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        check_depth(self.usage.recursion)?;
        self.usage.recursion += 1;
        let bound = with_stack(|| bind(self));
        self.usage.recursion -= 1;
        bound
    }

    /// Binds an expression, and checks its depth, its size and its type.
    pub(super) fn measured(
        &mut self,
        bind: impl FnOnce(&mut Self) -> Result<Expr>,
    ) -> Result<Expr> {
        let before = self.usage.nodes;
        let expr = self.descend(bind)?;
        check_depth(expr.depth())?;
        let counted = self.usage.nodes - before;
        self.count_nodes(expr.size().saturating_sub(counted))?;
        // A column's type was checked where the column was made.
        if expr.as_column().is_none() {
            expr.ty.check_nesting()?;
        }
        Ok(expr)
    }

    pub(super) fn count_nodes(&mut self, count: usize) -> Result<()> {
        self.usage.nodes += count;
        if self.usage.nodes > MAX_EXPRESSION_NODES {
            bail!(STATEMENT_TOO_COMPLEX, "the statement's expressions are too large");
        }
        Ok(())
    }

    pub(super) fn copy(&mut self, expr: &Expr) -> Result<Expr> {
        self.count_nodes(expr.size())?;
        Ok(expr.clone())
    }

    pub(super) fn count_from_item(&mut self) -> Result<()> {
        self.usage.from_items += 1;
        if self.usage.from_items > MAX_FROM_ITEMS {
            bail!(STATEMENT_TOO_COMPLEX, "a statement can read at most {MAX_FROM_ITEMS} relations");
        }
        self.check_columns()
    }

    pub(super) fn check_columns(&self) -> Result<()> {
        if self.found.names.len() > MAX_COLUMNS {
            bail!(STATEMENT_TOO_COMPLEX, "a statement can have at most {MAX_COLUMNS} columns");
        }
        Ok(())
    }
}
