//! Rows into the three formats of `COPY`.

use ledgerline_memory::meter::Filling;
use ledgerline_planner::ResultColumn;
use ledgerline_value::{self as value, Result, Value, bail, wire};

use super::options::{Format, Options};

pub const BINARY_SIGNATURE: &[u8] = b"PGCOPY\n\xff\r\n\0";
/// The longest line that is written or read, as in PostgreSQL. Columns may share one large value, so a row
/// can be far larger written out than it is in memory.
pub(super) const MAX_LINE_BYTES: usize = 1 << 30;

pub struct Encoder {
    pub options: Options,
    field: Vec<u8>,
}

impl Encoder {
    pub fn new(options: Options) -> Encoder {
        Encoder { options, field: Vec::new() }
    }

    pub fn header(&self, columns: &[ResultColumn], line: &mut Vec<u8>) {
        for (index, column) in columns.iter().enumerate() {
            line.extend((index > 0).then_some(self.options.delimiter));
            self.escape(column.name.as_bytes(), false, columns.len(), line);
        }
        line.push(b'\n');
    }

    pub fn row(
        &mut self,
        env: &value::Context,
        columns: &[ResultColumn],
        row: &[Value],
        line: &mut Vec<u8>,
    ) -> Result<()> {
        if self.options.format == Format::Binary {
            return binary_row(columns, row, line);
        }
        let mut memory = Filling::default();
        for (index, value) in row.iter().enumerate() {
            line.extend((index > 0).then_some(self.options.delimiter));
            if value.is_null() {
                line.extend(self.options.null.as_bytes());
            } else {
                self.field.clear();
                wire::write_result(env, value, &mut self.field)?;
                self.escape(&self.field, self.options.force_quote[index], row.len(), line);
                check_length(line, &mut memory)?;
            }
        }
        line.push(b'\n');
        Ok(())
    }

    fn escape(&self, field: &[u8], force_quote: bool, width: usize, line: &mut Vec<u8>) {
        let Options { format, delimiter, quote, escape, ref null, .. } = self.options;
        if format == Format::Text {
            for &byte in field {
                match byte {
                    8..=13 => line.extend([b'\\', b"btnvfr"[usize::from(byte - 8)]]),
                    _ if byte == b'\\' || byte == delimiter => line.extend([b'\\', byte]),
                    _ => line.push(byte),
                }
            }
        } else if force_quote
            || field == null.as_bytes()
            || (width == 1 && field == b"\\.")
            || field.iter().any(|byte| [delimiter, quote, b'\n', b'\r'].contains(byte))
        {
            line.push(quote);
            for &byte in field {
                line.extend((byte == quote || byte == escape).then_some(escape));
                line.push(byte);
            }
            line.push(quote);
        } else {
            line.extend(field);
        }
    }
}

fn binary_row(columns: &[ResultColumn], row: &[Value], line: &mut Vec<u8>) -> Result<()> {
    let mut memory = Filling::default();
    line.extend((row.len() as i16).to_be_bytes());
    for (column, value) in columns.iter().zip(row) {
        line.extend((-1i32).to_be_bytes());
        if !value.is_null() {
            let start = line.len();
            wire::write_binary(&column.ty, value, line)?;
            let length = (line.len() - start) as i32;
            line[start - 4..start].copy_from_slice(&length.to_be_bytes());
            check_length(line, &mut memory)?;
        }
    }
    Ok(())
}

fn check_length(line: &[u8], memory: &mut Filling) -> Result<()> {
    if line.len() > MAX_LINE_BYTES {
        bail!(PROGRAM_LIMIT_EXCEEDED, "a row of COPY exceeds 1 GB");
    }
    Ok(memory.cover(line.len())?)
}
