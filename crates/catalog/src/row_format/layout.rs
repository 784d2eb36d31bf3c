//! How a row becomes a key and a value.
//!
//! The key is the primary key's columns, or a row id. The value is every other column in order,
//! and any key column that its key encoding does not give back exactly (`1.0` and `1.00` share one).
//! Nulls at the end are left off, which is also why a column can be added without a rewrite. If
//! it is added with a default, that is its value in shorter rows, and new rows always reach it.
//!
//! An index entry's key is the index's columns. If those are unique, its value is the row's key;
//! if not, the row's key is appended to make them so, and the value is empty.

use ledgerline_engine::{Columns, Error, MAX_VALUE_BYTES, TreeId};
use ledgerline_value::key::{self, Order};
use ledgerline_value::{Result, SqlError, Type, Value, row};

use super::Rows;
use super::long_key::encode_key_part;
use crate::{Column, ColumnId, ColumnMap, Relation};

#[derive(Clone)]
pub struct Layout {
    pub tree: TreeId,
    pub width: usize,
    /// The columns of the primary key. The list is empty if rows are keyed by id.
    pub key: Vec<ColumnId>,
    /// The order of each of those columns, which is ascending.
    pub key_orders: Vec<Order>,
    /// What the key gives back, in order; `None` for a part that it does not.
    from_key: Vec<Option<(ColumnId, Type)>>,
    /// What the value holds, in order; the type is `None` for a dropped column.
    from_value: Vec<(ColumnId, Option<Type>)>,
    /// What the value holds if it ends early, by the same positions, up to the last that is not null.
    missing: Vec<Value>,
    /// Once it is renumbered, the id that each column has in the partition itself.
    own_ids: Vec<ColumnId>,
    /// Whether any column holds values of a composite type.
    has_records: bool,
}

impl Layout {
    pub fn of(relation: &Relation) -> Result<Layout> {
        let table = relation.table().ok_or_else(|| SqlError::internal("not a table"))?;
        let key = table.primary_key.as_ref().and_then(|key| key.key_columns()).unwrap_or_default();
        let mut layout = Layout::new(table.tree, key, &relation.columns)?;
        let parts = table.primary_key.iter().flat_map(|index| &index.keys);
        for (order, part) in layout.key_orders.iter_mut().zip(parts) {
            order.is_in_locale = part.order().is_in_locale;
        }
        Ok(layout)
    }

    /// For rows that are never stored, of which only the width matters. No tree has its id.
    pub fn unstored(relation: &Relation) -> Result<Layout> {
        Layout::new(TreeId(!0), Vec::new(), &relation.columns)
    }

    pub(crate) fn new(tree: TreeId, key: Vec<ColumnId>, columns: &[Column]) -> Result<Layout> {
        let exact = |id: ColumnId| key::is_exact(&columns[id].ty);
        let from_key = key.iter().map(|&id| exact(id).then(|| (id, columns[id].ty.clone())));
        let from_value = (columns.iter().enumerate())
            .filter(|(id, _)| !(key.contains(id) && exact(*id)))
            .map(|(id, column)| (id, (!column.dropped).then(|| column.ty.clone())));
        let from_value: Vec<_> = from_value.collect();
        let mut missing = Vec::new();
        for (at, (id, _)) in from_value.iter().enumerate() {
            if let Column { missing: Some(bytes), ty, .. } = &columns[*id] {
                missing.resize(at, Value::Null);
                missing.push(row::decode(&mut &bytes[..], ty)?);
            }
        }
        Ok(Layout {
            tree,
            width: columns.len(),
            from_key: from_key.collect(),
            from_value,
            missing,
            own_ids: Vec::new(),
            key_orders: vec![Order::ASC; key.len()],
            key,
            has_records: columns.iter().any(|it| matches!(it.ty.innermost(), Type::Composite(_))),
        })
    }

    /// Returns a partition's layout for rows of a table above it, which have `width` columns. The
    /// partition's dropped columns then have ids beyond the end of the row.
    pub fn renumbered(mut self, columns: &ColumnMap, width: usize) -> Layout {
        columns.apply(&mut self.key);
        let in_key = self.from_key.iter_mut().flatten().map(|(id, _)| id);
        for id in in_key.chain(self.from_value.iter_mut().map(|(id, _)| id)) {
            *id = columns.get(*id);
        }
        let mut own_ids = vec![0; width];
        for own in (0..self.width).filter(|&own| columns.get(own) < width) {
            own_ids[columns.get(own)] = own;
        }
        Layout { width, own_ids, ..self }
    }

    /// Names columns to the engine, which compares those that are read with those that are written (R2).
    /// So a partition's must be the same through whichever table a statement reaches them.
    #[inline]
    pub fn columns(&self, ids: impl Iterator<Item = ColumnId>) -> Columns {
        ids.map(|id| self.own_ids.get(id).copied().unwrap_or(id)).collect()
    }

    /// Returns the columns that a value holds, in order, dropped ones included.
    pub fn stored_columns(&self) -> impl Iterator<Item = ColumnId> {
        self.from_value.iter().map(|(id, _)| *id)
    }

    /// A key that is far too long for any tree is cut short, and is still too long.
    #[inline]
    pub fn encode_key(&self, row: &[Value], out: &mut Vec<u8>) {
        out.clear();
        for (&id, &order) in self.key.iter().zip(&self.key_orders) {
            encode_key_part(out, &row[id], order);
        }
    }

    /// Columns may share one large value, so it stops once the row is too long to be stored.
    #[inline]
    pub fn encode_value(&self, row: &[Value], out: &mut Vec<u8>) -> Result<()> {
        out.clear();
        if self.has_records {
            self.check_records(row)?;
        }
        let value = |id: &ColumnId| row.get(*id).unwrap_or(&Value::Null);
        let stored = self.from_value.iter().rposition(|(id, _)| !value(id).is_null());
        for (id, _) in &self.from_value[..stored.map_or(0, |last| last + 1).max(self.missing.len())]
        {
            row::encode(out, value(id));
            if out.len() > MAX_VALUE_BYTES {
                let (what, limit) = ("the size of a row", MAX_VALUE_BYTES);
                return Err(crate::engine_error(Error::TooLarge { what, limit }));
            }
        }
        Ok(())
    }

    /// A routine's variable may have kept a record while its type gained or lost a field.
    #[inline(never)]
    fn check_records(&self, row: &[Value]) -> Result<()> {
        for (id, ty) in &self.from_value {
            if let (Some(ty), Some(value)) = (ty, row.get(*id))
                && !ty.has_fields_of(value)
            {
                return Err(SqlError::unsupported(format_args!(
                    "storing a value that was made before type {ty} was altered"
                )));
            }
        }
        Ok(())
    }

    /// Sets every live column of `row`.
    #[inline]
    pub fn decode(&self, mut key: &[u8], mut value: &[u8], row: &mut [Value]) -> Result<()> {
        for part in &self.from_key {
            match part {
                Some((id, ty)) => row[*id] = key::decode(&mut key, ty, Order::ASC)?,
                None => key::skip(&mut key, Order::ASC)?,
            }
        }
        for (at, (id, ty)) in self.from_value.iter().enumerate() {
            match ty {
                None if value.is_empty() => {}
                Some(_) if value.is_empty() => {
                    row[*id] = self.missing.get(at).cloned().unwrap_or_default()
                }
                Some(ty) => row[*id] = row::decode(&mut value, ty)?,
                None => drop(row::skip(&mut value)?),
            }
        }
        Ok(())
    }

    /// Returns a decoder for some columns, and the order in which it gives them. `index` has the
    /// column, if any, and the order of each key of the secondary index that is being read.
    pub fn decoder(
        &self,
        wanted: &dyn Fn(ColumnId) -> bool,
        index: Option<&[(Option<ColumnId>, Order)]>,
        with_key: bool,
    ) -> (Decoder, Vec<ColumnId>) {
        let mut given = Vec::new();
        let mut take = |column: Option<(ColumnId, &Type)>| {
            let (id, ty) = column.filter(|(id, _)| wanted(*id) && !given.contains(id))?;
            given.push(id);
            Some(ty.clone())
        };
        let exact_type = |column: Option<ColumnId>| {
            let (id, ty) = self.from_value.iter().find(|(id, _)| Some(*id) == column)?;
            Some((*id, ty.as_ref().filter(|ty| key::is_exact(ty))?))
        };
        let index = index.map(|keys| {
            keys.iter().map(|&(column, order)| (take(exact_type(column)), order)).collect()
        });
        let mut key: Vec<_> = self
            .from_key
            .iter()
            .map(|part| take(part.as_ref().map(|(id, ty)| (*id, ty))))
            .collect();
        let mut value: Vec<_> =
            self.from_value.iter().map(|(id, ty)| take(ty.as_ref().map(|ty| (*id, ty)))).collect();
        for steps in [&mut key, &mut value] {
            steps.truncate(steps.iter().rposition(Option::is_some).map_or(0, |last| last + 1));
        }
        let missing = self.missing.clone();
        let columns = self.columns(given.iter().copied());
        (
            Decoder { table: self.tree, columns, index, key, value, missing, with_key, leaf: None },
            given,
        )
    }
}

/// Takes the columns that a scan needs out of stored rows. A step is `None` to pass one over.
pub struct Decoder {
    pub table: TreeId,
    /// All that it gives, since replies wait only for changes to those (R2).
    pub columns: Columns,
    index: Option<Vec<(Option<Type>, Order)>>,
    key: Vec<Option<Type>>,
    value: Vec<Option<Type>>,
    missing: Vec<Value>,
    /// Whether the row's key follows its columns.
    with_key: bool,
    leaf: Option<Box<Leaf>>,
}

/// What makes a partition's rows look like those of the partitioned table that is being read.
struct Leaf {
    /// The partition's position among that table's leaves. It ends each row's key, since two
    /// partitions may have the same key in their trees.
    position: [u8; 4],
    /// The exchanges that put a row's columns in that table's order.
    swaps: Vec<(usize, usize)>,
}

/// Splits the key of a partitioned table's row into its leaf's position and its key in that leaf.
pub fn split_leaf_key(key: &[u8]) -> (usize, &[u8]) {
    let (key, position) = key.split_last_chunk().expect("a leaf's decoder made it");
    (u32::from_be_bytes(*position) as usize, key)
}

impl Decoder {
    /// Adapts a decoder that gives the columns `decoded` to a partitioned table whose scan gives the
    /// same ones in the order `wanted`.
    pub fn for_leaf(
        self,
        position: usize,
        mut decoded: Vec<ColumnId>,
        wanted: &[ColumnId],
    ) -> Decoder {
        let mut swaps = Vec::new();
        for (to, id) in wanted.iter().enumerate() {
            let from = to + decoded[to..].iter().position(|it| it == id).expect("it has them all");
            decoded.swap(from, to);
            swaps.extend((from != to).then_some((from, to)));
        }
        let position = (position as u32).to_be_bytes();
        Decoder { leaf: Some(Box::new(Leaf { position, swaps })), ..self }
    }

    fn end_leaf_row(&self, leaf: &Leaf, key: &[u8], out: &mut Rows) {
        if self.with_key {
            out.push_value(Value::Bytea(key.iter().copied().chain(leaf.position).collect()));
        }
        out.end_row();
        let row = out.row_mut(out.len() - 1);
        for &(from, to) in &leaf.swaps {
            row.swap(from, to);
        }
    }

    pub fn reads_index(&self) -> bool {
        self.index.is_some()
    }

    /// Tells whether any column is read from the stored value. If none is, an index alone can
    /// answer the scan.
    pub fn needs_value(&self) -> bool {
        !self.value.is_empty()
    }

    /// Starts a row from an index entry, and gives the row's key.
    #[inline]
    pub fn entry<'a>(
        &self,
        mut key: &'a [u8],
        value: &'a [u8],
        out: &mut Rows,
    ) -> Result<&'a [u8]> {
        for (ty, order) in self.index.iter().flatten() {
            match ty {
                Some(ty) => out.push_value(key::decode(&mut key, ty, *order)?),
                None => key::skip(&mut key, *order)?,
            }
        }
        Ok(if value.is_empty() { key } else { value })
    }

    /// Gives the row's key as [`Decoder::entry`] does, and decodes nothing.
    pub fn row_key<'a>(&self, mut key: &'a [u8], value: &'a [u8]) -> Result<&'a [u8]> {
        self.index.iter().flatten().try_for_each(|(_, order)| key::skip(&mut key, *order))?;
        Ok(if value.is_empty() { key } else { value })
    }

    /// Decodes a stored key and value into `out`, which completes a row there.
    #[inline]
    pub fn row(&self, whole_key: &[u8], mut value: &[u8], out: &mut Rows) -> Result<()> {
        let mut key = whole_key;
        for ty in &self.key {
            match ty {
                Some(ty) => out.push_value(key::decode(&mut key, ty, Order::ASC)?),
                None => key::skip(&mut key, Order::ASC)?,
            }
        }
        for (at, ty) in self.value.iter().enumerate() {
            match ty {
                Some(_) if value.is_empty() => {
                    out.push_value(self.missing.get(at).cloned().unwrap_or_default())
                }
                Some(ty) => out.push_value(row::decode_lazily(&mut value, ty)?),
                None if value.is_empty() => {}
                None => drop(row::skip(&mut value)?),
            }
        }
        if let Some(leaf) = &self.leaf {
            self.end_leaf_row(leaf, whole_key, out);
            return Ok(());
        }
        if self.with_key {
            out.push_value(Value::Bytea(whole_key.into()));
        }
        out.end_row();
        Ok(())
    }
}
