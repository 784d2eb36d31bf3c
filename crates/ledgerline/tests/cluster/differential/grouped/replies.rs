//! Replies as lines of text, in the two forms that are compared.

use std::collections::BTreeMap;

use bytes::Buf;

use super::schema::FIRST_DRAWN;
use super::wire::Reply;

/// Objects that users make have OIDs from here on, which differ between databases.
const FIRST_USER_OID: u32 = 16_384;

impl Reply {
    pub fn is_success(&self) -> bool {
        self.ended.is_some() && self.state().is_none()
    }

    /// The SQLSTATE of its first error.
    pub fn state(&self) -> Option<String> {
        self.error_field('C')
    }

    pub fn error_field(&self, code: char) -> Option<String> {
        self.messages.iter().find(|(kind, _)| *kind == b'E').map(|(_, body)| field(body, code))
    }

    pub fn rows(&self) -> Vec<String> {
        self.messages.iter().filter(|(kind, _)| *kind == b'D').map(|(_, body)| row(body)).collect()
    }

    /// All of it, for comparing two runs on Ledgerline.
    pub fn exactly(&self) -> Vec<String> {
        let line = |(kind, body): &(u8, bytes::BytesMut)| match kind {
            b'D' => format!("D {}", row(body)),
            b'T' => format!("T {}", columns(body)),
            _ => format!(
                "{} {}",
                char::from(*kind),
                String::from_utf8_lossy(body).replace('\0', "·")
            ),
        };
        self.messages.iter().map(line).collect()
    }

    /// What PostgreSQL must give too. A statement with several faults may name any of them, so of an error
    /// only that of a `RAISE` is shown.
    pub fn portably(&self) -> Vec<String> {
        let mut lines = Vec::new();
        for (kind, body) in &self.messages {
            let state = field(body, 'C');
            match kind {
                b'D' if self.state().is_none() => lines.push(format!("D {}", row(body))),
                b'C' if self.state().is_none() => {
                    lines.push(String::from_utf8_lossy(body).replace('\0', ""))
                }
                b'N' if field(body, 'M').starts_with("at ") => {
                    lines.push(format!("N {}", field(body, 'M')))
                }
                b'E' if state == "P0001" || state == "LL001" => {
                    lines.push(format!("E {state} {} {}", field(body, 'M'), field(body, 'D')));
                }
                b'E' if state.starts_with("XX") || state == "0A000" => {
                    lines.push(format!("E {state}"))
                }
                b'E' => lines.push("E".into()),
                _ => {}
            }
        }
        lines
    }
}

fn field(body: &[u8], code: char) -> String {
    let text = String::from_utf8_lossy(body);
    text.split('\0').find_map(|field| field.strip_prefix(code)).unwrap_or_default().to_owned()
}

fn row(mut body: &[u8]) -> String {
    let cells = (0..body.get_u16()).map(|_| {
        let Ok(length) = usize::try_from(body.get_i32()) else { return "null".to_owned() };
        let cell;
        (cell, body) = body.split_at(length);
        match (std::str::from_utf8(cell), <[u8; 8]>::try_from(cell)) {
            (Ok(text), _) if !text.contains(char::is_control) => text.to_owned(),
            (_, Ok(number)) => format!("binary {}", i64::from_be_bytes(number)),
            _ => format!("binary {cell:?}"),
        }
    });
    cells.collect::<Vec<_>>().join(", ")
}

fn columns(mut body: &[u8]) -> String {
    let columns = (0..body.get_u16()).map(|_| {
        let name = take_text(&mut body);
        let (has_table, number, oid) =
            (body.get_u32() != 0, body.get_i16(), body.get_u32().min(FIRST_USER_OID));
        let (size, modifier, format) = (body.get_i16(), body.get_i32(), body.get_i16());
        format!("{name} {has_table} {number} {oid} {size} {modifier} {format}")
    });
    columns.collect::<Vec<_>>().join(", ")
}

pub fn take_text(bytes: &mut &[u8]) -> String {
    let end = bytes.iter().position(|&byte| byte == 0).unwrap();
    let text = String::from_utf8_lossy(&bytes[..end]).into_owned();
    bytes.advance(end + 1);
    text
}

/// Cuts the long values out of a report.
pub fn shortened(text: &str) -> String {
    let short = |word: &str| match word.char_indices().nth(60) {
        Some((cut, _)) if word.len() > 200 => format!("{}…({} bytes)", &word[..cut], word.len()),
        _ => word.to_owned(),
    };
    text.split(' ').map(short).collect::<Vec<_>>().join(" ")
}

/// A sequence may skip values. So each drawn value is shown by the order in which it first appeared, which still
/// shows whether replies, tables and the stream agree on it.
#[derive(Default)]
pub struct DrawnValues(BTreeMap<i64, usize>);

impl DrawnValues {
    pub fn rename(&mut self, text: &str) -> String {
        replace_drawn(text, |value| {
            let next = self.0.len();
            format!("drawn#{}", self.0.entry(value).or_insert(next))
        })
    }
}

pub fn hide_drawn(text: &str) -> String {
    replace_drawn(text, |_| "drawn".to_owned())
}

fn replace_drawn(mut text: &str, mut name: impl FnMut(i64) -> String) -> String {
    let mut out = String::new();
    while let Some(start) = text.find(|c: char| c.is_ascii_digit()) {
        let digits = text[start..].bytes().take_while(u8::is_ascii_digit).count();
        let (number, rest) = text[start..].split_at(digits);
        out += &text[..start];
        match number.parse().ok().filter(|it| (FIRST_DRAWN..FIRST_DRAWN + 9_000_000).contains(it)) {
            Some(value) => out += &name(value),
            None => out += number,
        }
        text = rest;
    }
    out + text
}
