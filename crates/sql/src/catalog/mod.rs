//! The catalog: every schema, table, function and role, as an immutable snapshot.

pub type Oid = u32;
pub type ColumnId = usize;
pub struct Catalog;
pub struct SearchPath;
pub struct Relation;
pub struct Index;
pub struct ForeignKey;
