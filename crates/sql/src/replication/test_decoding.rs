//! `test_decoding`: each change as a line of text, as PostgreSQL's plugin of that name writes it.

use std::sync::Arc;

use ledgerline_catalog::ColumnDescription;
use ledgerline_engine::{Change, StoredRow, Truncation};
use ledgerline_value::builtin::quote_ident;
use ledgerline_value::{self as value, Result, Type, Value, wire};

use super::plugin::{
    CommitInfo, Messages, Options, Plugin, Table, check_length, flag, unknown_option,
};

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
    fn row(
        &self,
        table: &Table,
        stored: StoredRow<'_>,
        is_old: bool,
        line: &mut Vec<u8>,
    ) -> Result<()> {
        let mut row = Vec::new();
        table.decode(stored, &mut row)?;
        for (id, (column, value)) in table.description.columns.iter().zip(row).enumerate() {
            let is_left_out =
                is_old && (value.is_null() || !table.description.identity.contains(&id));
            if !column.dropped && !is_left_out {
                let name = quote_ident(&column.name);
                line.extend(format!(" {name}[{}]:", type_name(column)).bytes());
                self.literal(&column.ty, value, line);
                check_length(line)?;
            }
        }
        Ok(())
    }

    fn literal(&self, ty: &Type, value: Value, line: &mut Vec<u8>) {
        use Type::{Float4, Float8, Int2, Int4, Int8, Numeric, Oid};
        match (&value, ty) {
            (Value::Null, _) => line.extend(b"null"),
            (Value::Text(bits), Type::Bit | Type::VarBit) => {
                line.extend(format!("B'{bits}'").bytes())
            }
            (Value::Bool(truth), _) => line.extend(truth.to_string().bytes()),
            (_, Int2 | Int4 | Int8 | Oid | Float4 | Float8 | Numeric) => {
                wire::write_text(&self.env, &value, line)
            }
            _ => {
                let text = wire::to_text(&self.env, &value);
                drop(value);
                line.reserve(text.len() + 2);
                // Where two parts meet, their quotes stand for the one that was between them.
                for part in text.split('\'') {
                    line.push(b'\'');
                    line.extend(part.as_bytes());
                    line.push(b'\'');
                }
            }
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
        let name = [&description.schema, &description.name].map(|it| quote_ident(it)).join(".");
        let (action, old, new) = match change {
            Change::Insert(new) => ("INSERT:", None, Some(new)),
            Change::Update { old: None, new } => ("UPDATE:", None, Some(new)),
            Change::Update { old, new } => ("UPDATE: old-key:", old, Some(new)),
            Change::Delete(None) => ("DELETE: (no-tuple-data)", None, None),
            Change::Delete(old) => ("DELETE:", old, None),
            Change::Truncate(Truncation { cascades, restarts_sequences, is_last }) => {
                self.truncated.push(name);
                if is_last {
                    let names = std::mem::take(&mut self.truncated).join(", ");
                    let flags = match (restarts_sequences, cascades) {
                        (false, false) => "(no-flags)",
                        (false, true) => "cascade",
                        (true, false) => "restart_seqs",
                        (true, true) => "restart_seqs cascade",
                    };
                    out.add(position).extend(format!("table {names}: TRUNCATE: {flags}").bytes());
                }
                return Ok(());
            }
        };
        let line = out.add(position);
        line.extend(format!("table {name}: {action}").bytes());
        if let Some(old) = old {
            self.row(table, old, true, line)?;
            if new.is_some() {
                line.extend(b" new-tuple:");
            }
        }
        new.map_or(Ok(()), |new| self.row(table, new, false, line))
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
