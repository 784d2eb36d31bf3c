//! A partitioned table as one statement sees it: its levels, and the leaves that hold its rows.
//!
//! A statement is bound and planned once, over the columns of the table that it names. Each leaf's
//! scans and rules are renumbered to those columns, so only the choice of a leaf is left to run time.

use std::sync::Arc;

use ledgerline_catalog::{ColumnId, PartitionMap, Relation};
use ledgerline_value::{Result, Value};

use crate::expr::{Expr, Kind, Scope};

pub struct Partitions {
    /// The partitioned tables. The one that the statement names is first.
    pub levels: Vec<Level>,
    /// The tables that hold rows, in the order of their bounds. A leaf is known by its position here.
    pub leaves: Vec<Arc<Relation>>,
    /// The columns that the key of any level reads.
    pub columns: Vec<ColumnId>,
}

pub struct Level {
    pub relation: Arc<Relation>,
    /// The parts of its key, over the named table's columns, which are numbered by their places.
    pub bound_key: Vec<Expr>,
    /// The same, ready to be evaluated over that table's row.
    pub key: Vec<Expr>,
    pub map: Arc<PartitionMap>,
    /// One for each of [`PartitionMap::oids`].
    pub members: Vec<Member>,
}

/// A position in [`Partitions::leaves`] or in [`Partitions::levels`].
#[derive(Clone, Copy)]
pub enum Member {
    Leaf(usize),
    Level(usize),
}

impl Level {
    pub fn key_of(&self, scope: &Scope<'_>) -> Result<Vec<Value>> {
        self.key.iter().map(|part| part.eval(scope)).collect()
    }
}

impl Partitions {
    /// Returns the leaf for the scope's row, or else the level that has no partition for it.
    #[inline]
    pub fn route(&self, scope: &Scope<'_>) -> Result<Result<usize, &Level>> {
        let mut level = &self.levels[0];
        loop {
            let found = match level.key[..] {
                [Expr { kind: Kind::Slot(at), .. }] => level.map.find(&scope.row[at..=at]),
                _ => level.map.find(&level.key_of(scope)?),
            };
            match found.map(|at| level.members[at]) {
                Some(Member::Leaf(leaf)) => return Ok(Ok(leaf)),
                Some(Member::Level(next)) => level = &self.levels[next],
                None => return Ok(Err(level)),
            }
        }
    }
}
