//! What a check finds, and how it names a row.

use ledgerline_catalog::{ColumnId, Relation};
use ledgerline_value::builtin::quote_ident;
use ledgerline_value::key::{self, Order};
use ledgerline_value::{Type, Value, wire};

use crate::Context;
use crate::system_object::row;

/// `docs/operate/verify.md` lists these under the names that [`Kind::name`] gives them.
#[derive(Clone, Copy)]
pub(super) enum Kind {
    BadPage,
    BadRow,
    MissingEntry,
    ExtraEntry,
    WrongEntry,
    Duplicate,
    NotNull,
    Check,
    ForeignKey,
    Generated,
    BadDefinition,
    Incomplete,
}

impl Kind {
    fn name(self) -> &'static str {
        match self {
            Kind::BadPage => "bad_page",
            Kind::BadRow => "bad_row",
            Kind::MissingEntry => "missing_entry",
            Kind::ExtraEntry => "extra_entry",
            Kind::WrongEntry => "wrong_entry",
            Kind::Duplicate => "duplicate",
            Kind::NotNull => "not_null",
            Kind::Check => "check",
            Kind::ForeignKey => "foreign_key",
            Kind::Generated => "generated",
            Kind::BadDefinition => "bad_definition",
            Kind::Incomplete => "incomplete",
        }
    }
}

pub(super) struct Problem {
    kind: Kind,
    /// The name of the table, index, constraint or column that is at fault.
    pub object: String,
    /// `None` if the problem is not that of one row.
    row_key: Option<String>,
    detail: String,
}

impl Problem {
    pub fn new(kind: Kind, object: &str, row_key: Option<String>, detail: impl ToString) -> Self {
        Problem { kind, object: object.into(), row_key, detail: detail.to_string() }
    }

    pub fn row(self) -> Vec<Value> {
        row![self.kind.name(), self.object, self.row_key, self.detail]
    }
}

/// Formats some of a row's columns, as PostgreSQL shows a key: `(a, b)=(1, x)`. Long values are cut
/// short.
pub(super) fn show_columns(
    cx: &Context,
    table: &Relation,
    columns: &[ColumnId],
    values: &[Value],
) -> String {
    let names: Vec<_> = columns.iter().map(|&id| quote_ident(&table.columns[id].name)).collect();
    let values: Vec<_> = values.iter().map(|value| show_value(cx, value)).collect();
    format!("({})=({})", names.join(", "), values.join(", "))
}

pub(super) fn show_value(cx: &Context, value: &Value) -> String {
    const SHOWN_BYTES: usize = 200;
    wire::excerpt(&cx.env, value, SHOWN_BYTES)
}

/// Names a row that can be read: by its primary key, or by all its columns if it has none.
pub(super) fn show_row(cx: &Context, table: &Relation, key: &[ColumnId], row: &[Value]) -> String {
    let columns = match key {
        [] => table.live_columns().map(|(id, _)| id).collect(),
        key => key.to_vec(),
    };
    let values: Vec<_> = columns.iter().map(|&id| row[id].clone()).collect();
    show_columns(cx, table, &columns, &values)
}

/// Names a row of which only the stored key is known.
pub(super) fn show_key(cx: &Context, table: &Relation, key: &[ColumnId], bytes: &[u8]) -> String {
    let mut rest = bytes;
    let mut take =
        |ty: &Type| key::is_exact(ty).then(|| key::decode(&mut rest, ty, Order::ASC).ok())?;
    let shown = if key.is_empty() {
        take(&Type::Int8).map(|id| format!("row id {}", show_value(cx, &id)))
    } else {
        let values: Option<Vec<_>> = key.iter().map(|&id| take(&table.columns[id].ty)).collect();
        values.map(|values| show_columns(cx, table, key, &values))
    };
    shown.unwrap_or_else(|| format!("stored key {}", show_value(cx, &Value::Bytea(bytes.into()))))
}
