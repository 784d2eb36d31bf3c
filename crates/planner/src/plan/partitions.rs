//! Reading and writing a partitioned table.
//!
//! The access path is chosen once, among the partitioned table's indexes, and is copied for each leaf.
//! Pruning is a search of the bounds, so a run costs nothing for the leaves that it does not read.

use std::sync::Arc;

use ledgerline_catalog::row_format::Layout;
use ledgerline_catalog::{ColumnId, ColumnMap, Index, Relation, TreeId};
use ledgerline_value::interrupt::checkpoint;
use ledgerline_value::{Context, Result, Type, Value, datetime, error};

use super::key_lists::Lists;
use super::key_match::Matcher;
use super::{KeyBound, KeyTerm, Need, Planner, Scan, SlotOrder};
use crate::expr::{ColId, ColumnSet, Expr};
use crate::logical::{SortKey, Table};
use crate::partitions::{Member, Partitions};
use crate::write_rules::Target;

/// What a scan of a partitioned table reads in place of that table's own tree.
pub struct PartitionScans {
    pub pruning: Pruning,
    /// One for each leaf, or `None` if constants alone rule that leaf out.
    pub scans: Vec<Option<Scan>>,
    /// The order in which the leaves' rows are merged. If it is empty, they are read in turn.
    pub order: Vec<SlotOrder>,
}

pub struct Pruning {
    partitions: Arc<Partitions>,
    /// The values with which the conditions compare partition keys. None reads the table.
    pub operands: Vec<Expr>,
    /// One for each of [`Partitions::levels`].
    conditions: Vec<Conditions>,
}

/// What is known of one level's key. The numbers are positions in [`Pruning::operands`].
struct Conditions {
    equal: Vec<Equality>,
    /// The low and the high end of the part that follows those.
    ends: [Option<End>; 2],
}

enum Equality {
    Value(usize),
    Null,
    Any(usize),
}

/// See [`KeyBound`].
struct End {
    operand: usize,
    is_high: bool,
    inclusive: bool,
    local: Option<Type>,
}

impl Pruning {
    /// Returns the leaves that may have matching rows, in order. `operands` has `None` for a value
    /// that is not known yet.
    pub fn leaves(&self, operands: &[Option<Value>], env: &Context) -> Vec<usize> {
        let (mut leaves, mut pending) = (Vec::new(), vec![Member::Level(0)]);
        while let Some(member) = pending.pop() {
            match member {
                Member::Leaf(leaf) => leaves.push(leaf),
                Member::Level(at) => {
                    let (level, conditions) = (&self.partitions.levels[at], &self.conditions[at]);
                    let mut found = Vec::new();
                    for prefix in conditions.prefixes(operands) {
                        checkpoint();
                        let follows = prefix.len() == conditions.equal.len();
                        let ends = conditions
                            .ends
                            .each_ref()
                            .map(|end| end.as_ref().filter(|_| follows)?.value(operands, env));
                        if !ends.iter().flatten().any(|(value, _)| value.is_null()) {
                            level.map.search(&prefix, &ends, &mut found);
                        }
                    }
                    found.sort_unstable();
                    found.dedup();
                    pending.extend(found.iter().rev().map(|&at| level.members[at]));
                }
            }
        }
        leaves
    }
}

impl Conditions {
    /// Returns each way in which a matching key can begin, as far as the operands are known.
    fn prefixes(&self, operands: &[Option<Value>]) -> Vec<Vec<Value>> {
        let mut prefixes = vec![Vec::new()];
        for equality in &self.equal {
            let choices: Vec<&Value> = match *equality {
                Equality::Null => vec![&Value::Null],
                Equality::Value(at) | Equality::Any(at) => {
                    let values = match (&operands[at], equality) {
                        (None, _) => break,
                        (Some(Value::Array(array)), Equality::Any(_)) => array.items(),
                        (Some(value), _) => std::slice::from_ref(value),
                    };
                    values.iter().filter(|value| !value.is_null()).collect()
                }
            };
            let longer = choices.into_iter().flat_map(|value| {
                checkpoint();
                prefixes.iter().map(move |prefix| [prefix, std::slice::from_ref(value)].concat())
            });
            prefixes = longer.collect();
        }
        prefixes
    }
}

impl End {
    fn value(&self, operands: &[Option<Value>], env: &Context) -> Option<(Value, bool)> {
        let value = operands[self.operand].clone()?;
        let value = match self.local.as_ref().filter(|_| !value.is_null()) {
            Some(ty) => datetime::local_bound(&env.time_zone, value, ty, self.is_high),
            None => value,
        };
        Some((value, self.inclusive))
    }
}

impl Planner<'_> {
    /// Copies the scan of a partitioned table for its leaves. `given` are the table's columns in each
    /// of its rows, whose ids are `layout`.
    pub(super) fn scan_partitions(
        &mut self,
        scan: &Scan,
        need: &Need,
        order: &[SortKey],
        given: &[ColumnId],
        layout: &[ColId],
    ) -> Result<Option<Box<PartitionScans>>> {
        let table = &scan.table;
        let Some(partitions) = &table.partitions else { return Ok(None) };
        let pruning = self.pruning(table, partitions, need)?;
        let mut constants: Vec<_> =
            pruning.operands.iter().map(|it| it.as_constant().cloned()).collect();
        // A plan is used in every time zone.
        for end in pruning.conditions.iter().flat_map(|it| it.ends.iter().flatten()) {
            constants[end.operand].take_if(|_| end.local.is_some());
        }

        let mut scans: Vec<_> = partitions.leaves.iter().map(|_| None).collect();
        for position in pruning.leaves(&constants, self.env.eval) {
            checkpoint();
            self.count_nodes(1)?;
            let leaf = &partitions.leaves[position];
            let columns = ColumnMap::new(leaf, &table.relation);
            let stored = Layout::of(leaf)?.renumbered(&columns, table.columns.len());
            let index =
                scan.index.as_ref().map(|_| self.leaf_index(&table.relation, scan.tree, leaf));
            let secondary = index.transpose()?.filter(|index| index.tree != stored.tree);
            let keys = secondary.filter(|index| !index.is_gin()).map(|index| {
                let ids = index.keys.iter().map(|key| {
                    key.column().filter(|_| !scan.may_have_leftovers).map(|id| columns.get(id))
                });
                ids.zip(scan.range.orders.iter().copied()).collect::<Vec<_>>()
            });
            let with_key = layout.contains(&table.key);
            let (decoder, decoded) =
                stored.decoder(&|id| given.contains(&id), keys.as_deref(), with_key);
            scans[position] = Some(Scan {
                table: table.clone(),
                index: secondary.map(|index| index.name.clone()),
                tree: secondary.map_or(stored.tree, |index| index.tree),
                range: scan.range.clone(),
                direction: scan.direction,
                decoder: decoder.for_leaf(position, decoded, given),
                may_have_leftovers: scan.may_have_leftovers,
                invariants: scan.invariants.clone(),
                filter: scan.filter.clone(),
                partitions: None,
            });
        }
        let slot = |id| layout.iter().position(|other| other == id);
        let order = order.iter().filter_map(|(id, order)| Some((slot(id)?, *order))).collect();
        Ok(Some(Box::new(PartitionScans { pruning, scans, order })))
    }

    /// Reads the filters as conditions on each level's key, as if that were an index.
    fn pruning(
        &mut self,
        table: &Table,
        partitions: &Arc<Partitions>,
        need: &Need,
    ) -> Result<Pruning> {
        let own: ColumnSet = table.columns.iter().copied().chain([table.key]).collect();
        let (mut operands, mut conditions) = (Vec::<Expr>::new(), Vec::new());
        // Levels with the same key share their operands, so that each is computed once.
        let mut place = |operand: Expr| {
            operands.iter().position(|known| *known == operand).unwrap_or_else(|| {
                operands.push(operand);
                operands.len() - 1
            })
        };
        for level in 0..partitions.levels.len() {
            checkpoint();
            let key = partitions.key_over(level, &table.columns).into_iter();
            let key: Vec<_> =
                key.zip(partitions.levels[level].map.orders.iter().copied()).collect();
            let range = self.range_over(&key, &mut Matcher::new(&need.filters, &own), Lists::One);
            // Of a list of rows, only the first field is used. The bounds then follow no known prefix.
            let terms = range.equal.len();
            let equal = range.equal.into_iter().map_while(|term| match term {
                KeyTerm::Value(value) => Some(Equality::Value(place(value))),
                KeyTerm::Null => Some(Equality::Null),
                KeyTerm::Any(array) => Some(Equality::Any(place(array))),
                KeyTerm::Beside(_) | KeyTerm::Every => None,
            });
            let equal: Vec<_> = equal.collect();
            let ends = [(range.low, false), (range.high, true)].map(|(bound, is_high)| {
                let KeyBound { mut values, inclusive, local } =
                    bound.filter(|_| equal.len() == terms)?;
                // Only the first field of a comparison of rows is used, and a row may tie on that.
                let inclusive = inclusive || values.len() > 1;
                Some(End { operand: place(values.swap_remove(0)), is_high, inclusive, local })
            });
            conditions.push(Conditions { equal, ends });
        }
        let operands = self.lower_all(&operands, &[])?;
        Ok(Pruning { partitions: partitions.clone(), operands, conditions })
    }

    /// Returns a leaf's part of the index of `root` that has this tree.
    fn leaf_index<'l>(
        &self,
        root: &Relation,
        tree: TreeId,
        leaf: &'l Relation,
    ) -> Result<&'l Index> {
        let index = root.indexes().find(|index| index.tree == tree);
        index.and_then(|index| self.env.catalog.attached_index(leaf, index.oid)).ok_or_else(|| {
            error!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "partition \"{}\" lacks an index of \"{}\"", leaf.name, root.name
            )
        })
    }

    /// Returns each leaf's arbiters for `ON CONFLICT`: its parts of the table's or, if the clause
    /// `takes_any` conflict, all its unique indexes.
    pub(super) fn leaf_arbiters(
        &self,
        target: &Target,
        arbiters: &[TreeId],
        takes_any: bool,
    ) -> Result<Vec<Vec<TreeId>>> {
        let of_leaf = |Target { relation: leaf, .. }: &Target| match takes_any {
            true => {
                Ok(leaf.indexes().filter(|it| it.refuses_duplicates()).map(|it| it.tree).collect())
            }
            false => arbiters
                .iter()
                .map(|&tree| Ok(self.leaf_index(&target.relation, tree, leaf)?.tree))
                .collect(),
        };
        target.leaves().iter().map(of_leaf).collect()
    }
}
