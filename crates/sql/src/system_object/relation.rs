//! How a system relation is declared.

use std::sync::Arc;

use futures::future::BoxFuture;
use ledgerline_catalog::{
    BOOTSTRAP_SUPERUSER, Column, Grant, INFORMATION_SCHEMA, Oid, PG_CATALOG, PUBLIC, Privileges,
    Relation, RelationKind,
};
use ledgerline_memory::meter::Footprint;
use ledgerline_value::interrupt::checkpoint;
use ledgerline_value::panics::metered;
use ledgerline_value::{self as value, Array, FullType, Result, Type, Value, wire};

use super::Key;
use crate::Context;

pub(crate) type Row = Vec<Value>;

/// A [`Row`] from anything that converts to values.
macro_rules! row {
    ($($value:expr),* $(,)?) => {{
        ledgerline_value::interrupt::checkpoint();
        vec![$(ledgerline_value::Value::from($value)),*]
    }};
}
pub(crate) use row;

/// PostgreSQL's catalog tables have oids below this, and its system views have the rest.
pub(crate) const FIRST_VIEW_OID: Oid = 12000;

enum Source {
    Now(fn(&Context) -> Vec<Row>),
    ByKey(fn(&Context, Key<'_>) -> Vec<Row>),
    Later(for<'a> fn(&'a mut Context) -> BoxFuture<'a, Result<Vec<Row>>>),
}

pub(crate) struct SystemRelation {
    pub oid: Oid,
    name: &'static str,
    /// Each with its value, if that is the same in every row.
    columns: Vec<(Column, Option<Value>)>,
    source: Source,
    public: bool,
    is_metered: bool,
    /// Whether it shows state that no snapshot fixes, to those who have a right to it.
    pub(crate) is_live: bool,
}

impl SystemRelation {
    /// `columns` reads `name type, name type=constant, …`, where a constant is `null` or in the
    /// type's text form. `rows` gives the other columns, in order. Oids above that of
    /// `information_schema` are in that schema.
    pub fn new(
        oid: Oid,
        name: &'static str,
        columns: &str,
        rows: fn(&Context) -> Vec<Row>,
    ) -> Self {
        let columns = columns.split(',').map(|column| declare(column.trim())).collect();
        SystemRelation {
            oid,
            name,
            columns,
            source: Source::Now(rows),
            public: true,
            is_metered: false,
            is_live: false,
        }
    }

    /// For a feature that Ledgerline lacks, of which tools ask all the same.
    pub fn empty(oid: Oid, name: &'static str, columns: &str) -> Self {
        SystemRelation::new(oid, name, columns, |_| Vec::new())
    }

    /// For a catalog that can leave out the rows of all objects but one.
    pub fn by_key(
        oid: Oid,
        name: &'static str,
        columns: &str,
        rows: fn(&Context, Key<'_>) -> Vec<Row>,
    ) -> Self {
        SystemRelation { source: Source::ByKey(rows), ..SystemRelation::empty(oid, name, columns) }
    }

    /// For rows that have to be read from the volume.
    pub fn reading(
        oid: Oid,
        name: &'static str,
        columns: &str,
        rows: for<'a> fn(&'a mut Context) -> BoxFuture<'a, Result<Vec<Row>>>,
    ) -> Self {
        SystemRelation { source: Source::Later(rows), ..SystemRelation::empty(oid, name, columns) }
    }

    pub fn for_superusers(self) -> Self {
        SystemRelation { public: false, ..self }
    }

    /// For rows that can be far larger than the catalog, as with one for each column and grant. They must be
    /// made under no lock, since a checkpoint may pause or end that.
    pub fn metered(self) -> Self {
        SystemRelation { is_metered: true, ..self }
    }

    /// For rows that show the present even to an old snapshot, so that the newest rights must decide
    /// who sees them.
    pub fn live(self) -> Self {
        SystemRelation { is_live: true, ..self }
    }

    pub(crate) fn describe(&self) -> Relation {
        let owner = Grant::new(BOOTSTRAP_SUPERUSER, Privileges::ALL_ON_TABLE);
        let public = Grant::new(PUBLIC, Privileges::SELECT);
        Relation {
            oid: self.oid,
            schema: if self.oid > INFORMATION_SCHEMA { INFORMATION_SCHEMA } else { PG_CATALOG },
            name: self.name.into(),
            owner: BOOTSTRAP_SUPERUSER,
            acl: self.public.then(|| vec![owner, public]),
            comment: None,
            columns: self.columns.iter().map(|(column, _)| column.clone()).collect(),
            kind: RelationKind::System,
        }
    }

    pub(crate) async fn rows(
        &self,
        cx: &mut Context,
        key: Key<'_>,
    ) -> Result<(Vec<Row>, Footprint)> {
        let rows = match self.source {
            Source::Now(rows) if self.is_metered => {
                return metered(|| Ok(self.with_constants(rows(cx))));
            }
            Source::ByKey(rows) => return metered(|| Ok(self.with_constants(rows(cx, key)))),
            Source::Now(rows) => rows(cx),
            Source::Later(rows) => rows(cx).await?,
        };
        Ok((self.with_constants(rows), Footprint::default()))
    }

    fn with_constants(&self, rows: Vec<Row>) -> Vec<Row> {
        let varying = self.columns.iter().filter(|(_, constant)| constant.is_none()).count();
        let complete = |row: Row| {
            checkpoint();
            assert_eq!(row.len(), varying, "a row of {} has the wrong width", self.name);
            let mut given = row.into_iter();
            let value = |(_, constant): &(_, Option<Value>)| match constant {
                Some(constant) => constant.clone(),
                None => given.next().unwrap_or_default(),
            };
            self.columns.iter().map(value).collect()
        };
        rows.into_iter().map(complete).collect()
    }
}

fn declare(text: &str) -> (Column, Option<Value>) {
    let (name, rest) = text.split_once(' ').expect("a system column has a type");
    let (ty, constant) = rest.split_once('=').map_or((rest, None), |(ty, text)| (ty, Some(text)));
    let ty = Type::from_name(ty).expect("a system column's type is built in");
    let constant = constant.map(|text| match text {
        "null" => Value::Null,
        "-" => no_function(),
        _ if ty.is_integer() || matches!(ty, Type::Oid | Type::Xid) => {
            Value::Int(text.parse().expect("an integer constant"))
        }
        _ => wire::parse_text(&value::Context::new(), &ty, text).expect("a constant of its type"),
    });
    (Column::new(name, FullType::plain(ty)), constant)
}

pub(crate) fn no_function() -> Value {
    Value::Reg(0, Arc::new("-".into()))
}

/// An `int2vector` or an `oidvector`.
pub(crate) fn vector<T: Into<Value>>(items: impl IntoIterator<Item = T>) -> Value {
    Array::vector(items.into_iter().map(Into::into).collect()).into()
}

/// An array, or null in place of an empty one.
pub(crate) fn list<T: Into<Value>>(items: impl IntoIterator<Item = T>) -> Value {
    let items: Vec<Value> = items.into_iter().map(Into::into).collect();
    if items.is_empty() { Value::Null } else { Value::array(items) }
}

/// A column's `attnum`.
pub(crate) fn attnum(id: usize) -> i64 {
    id as i64 + 1
}

pub(crate) fn settings(pairs: &[(String, String)]) -> Value {
    list(pairs.iter().map(|(name, value)| format!("{name}={value}")))
}
