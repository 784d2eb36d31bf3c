//! `test_decoding`: each change as a line of text, as PostgreSQL's plugin of that name writes it.

use std::sync::Arc;

use ledgerline_catalog::ColumnDescription;
use ledgerline_engine::{Change, StoredRow, Truncation};
use ledgerline_value::builtin::quote_ident;
use ledgerline_value::{self as value, Result, Type, Value, wire};

use super::plugin::{CommitInfo, Messages, Options, Plugin, Table, flag, unknown_option};

pub(super) struct TestDecoding {
    env: value::Context,
    shows_xids: bool,
    shows_time: bool,
    has_begun: bool,
    /// The tables so far of the `TRUNCATE` at hand.
    truncated: Vec<String>,
}

impl TestDecoding {
    pub fn new(options: &Options, env: value::Context) -> Result<TestDecoding> {
        let (mut shows_xids, mut shows_time) = (true, false);
        for option @ (name, _) in options {
            match name.as_str() {
                "include-xids" => shows_xids = flag(option)?,
                "include-timestamp" => shows_time = flag(option)?,
                // No transaction here is empty, comes from elsewhere, or is sent before its commit.
                "skip-empty-xacts" | "only-local" | "stream-changes" => _ = flag(option)?,
                "force-binary" | "include-rewrites" if !flag(option)? => {}
                "force-binary" | "include-rewrites" => {
                    return Err(value::SqlError::unsupported(format_args!(
                        "the option \"{name}\""
                    )));
                }
                _ => return Err(unknown_option(name)),
            }
        }
        Ok(TestDecoding { env, shows_xids, shows_time, has_begun: false, truncated: Vec::new() })
    }

    fn with_xid(&self, word: &str, commit: &CommitInfo) -> String {
        if self.shows_xids { format!("{word} {}", commit.xid()) } else { word.to_owned() }
    }

    /// An old row shows only its replica identity, and no nulls.
    fn row(&self, table: &Table, stored: StoredRow<'_>, is_old: bool) -> Result<String> {
        let (mut row, mut line) = (Vec::new(), String::new());
        table.decode(stored, &mut row)?;
        for (id, (column, value)) in table.description.columns.iter().zip(&row).enumerate() {
            let is_left_out =
                is_old && (value.is_null() || !table.description.identity.contains(&id));
            if !column.dropped && !is_left_out {
                let (name, literal) = (quote_ident(&column.name), self.literal(&column.ty, value));
                line += &format!(" {name}[{}]:{literal}", type_name(column));
            }
        }
        Ok(line)
    }

    fn literal(&self, ty: &Type, value: &Value) -> String {
        use Type::{Float4, Float8, Int2, Int4, Int8, Numeric, Oid};
        match (value, ty) {
            (Value::Null, _) => "null".into(),
            (Value::Text(bits), Type::Bit | Type::VarBit) => format!("B'{bits}'"),
            (Value::Bool(truth), _) => truth.to_string(),
            (_, Int2 | Int4 | Int8 | Oid | Float4 | Float8 | Numeric) => {
                wire::to_text(&self.env, value)
            }
            _ => format!("'{}'", wire::to_text(&self.env, value).replace('\'', "''")),
        }
    }
}

impl Plugin for TestDecoding {
    fn change(
        &mut self,
        commit: &CommitInfo,
        position: u64,
        table: &Arc<Table>,
        change: Change<'_>,
        out: &mut Messages,
    ) -> Result<()> {
        if !std::mem::replace(&mut self.has_begun, true) {
            out.add(commit.start).extend(self.with_xid("BEGIN", commit).bytes());
        }
        let description = &table.description;
        let mut name = [&description.schema, &description.name].map(|it| quote_ident(it)).join(".");
        let what = match change {
            Change::Insert(new) => format!("INSERT:{}", self.row(table, new, false)?),
            Change::Update { old: None, new } => format!("UPDATE:{}", self.row(table, new, false)?),
            Change::Update { old: Some(old), new } => {
                let (old, new) = (self.row(table, old, true)?, self.row(table, new, false)?);
                format!("UPDATE: old-key:{old} new-tuple:{new}")
            }
            Change::Delete(None) => "DELETE: (no-tuple-data)".into(),
            Change::Delete(Some(old)) => format!("DELETE:{}", self.row(table, old, true)?),
            Change::Truncate(Truncation { cascades, restarts_sequences, is_last }) => {
                self.truncated.push(name);
                if !is_last {
                    return Ok(());
                }
                name = std::mem::take(&mut self.truncated).join(", ");
                match (restarts_sequences, cascades) {
                    (false, false) => "TRUNCATE: (no-flags)",
                    (false, true) => "TRUNCATE: cascade",
                    (true, false) => "TRUNCATE: restart_seqs",
                    (true, true) => "TRUNCATE: restart_seqs cascade",
                }
                .into()
            }
        };
        out.add(position).extend(format!("table {name}: {what}").bytes());
        Ok(())
    }

    fn commit(&mut self, commit: &CommitInfo, out: &mut Messages) {
        if !std::mem::take(&mut self.has_begun) {
            return;
        }
        let mut line = self.with_xid("COMMIT", commit);
        if self.shows_time {
            line +=
                &format!(" (at {})", wire::to_text(&self.env, &Value::TimestampTz(commit.time)));
        }
        out.add(commit.end).extend(line.bytes());
    }
}

fn type_name(column: &ColumnDescription) -> String {
    let Some(schema) = &column.type_schema else { return column.ty.to_string() };
    let element = column.ty.element();
    let name = quote_ident(&element.unwrap_or(&column.ty).name()) + element.map_or("", |_| "[]");
    if schema == "public" { name } else { format!("{}.{name}", quote_ident(schema)) }
}
