//! Reads what `pgoutput` gives for the publication `p`.

use std::collections::BTreeMap;

use bytes::Buf;

use super::replies::take_text;
use super::wire::Connection;

/// One change, or the beginning or end of a transaction. Positions, times and OIDs are left out.
#[derive(Debug)]
pub struct Change {
    /// `pgoutput`'s letter.
    pub kind: char,
    pub table: String,
    /// The values of the replica identity, before the change if it has an old row.
    pub key: Vec<String>,
    /// Its old key or old row if it has one, and then its new row.
    pub rows: Vec<Vec<String>>,
}

pub async fn create_slot(connection: &mut Connection, slot: &str) {
    connection
        .must(&format!("SELECT pg_create_logical_replication_slot('{slot}', 'pgoutput')"))
        .await;
}

/// Takes all the changes, and drops the slot.
pub async fn drain(connection: &mut Connection, slot: &str) -> Vec<Change> {
    let sql = format!(
        "SELECT encode(data, 'hex') FROM pg_logical_slot_peek_binary_changes('{slot}', NULL, NULL,
            'proto_version', '1', 'publication_names', 'p')"
    );
    let messages = connection.must(&sql).await;
    connection.must(&format!("SELECT pg_drop_replication_slot('{slot}')")).await;
    let (mut tables, mut changes) = (BTreeMap::new(), Vec::new());
    for hex in messages {
        let byte = |at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap();
        let bytes: Vec<u8> = (0..hex.len()).step_by(2).map(byte).collect();
        let (kind, mut body) = (char::from(bytes[0]), &bytes[1..]);
        match kind {
            'R' => {
                let (oid, _schema) = (body.get_u32(), take_text(&mut body));
                let (name, _identity) = (take_text(&mut body), body.get_u8());
                let count = body.get_u16();
                let is_key = |_| {
                    let (flags, _name, _type) =
                        (body.get_u8(), take_text(&mut body), body.get_u64());
                    flags == 1
                };
                tables.insert(oid, (name, (0..count).map(is_key).collect::<Vec<bool>>()));
            }
            'I' | 'U' | 'D' => {
                let (table, is_key) = tables[&body.get_u32()].clone();
                let mut rows: Vec<Vec<String>> = Vec::new();
                while body.try_get_u8().is_ok() {
                    rows.push((0..body.get_u16()).map(|_| take_cell(&mut body)).collect());
                }
                let key = rows[0]
                    .iter()
                    .zip(is_key)
                    .filter(|(_, is_key)| *is_key)
                    .map(|(cell, _)| cell.clone())
                    .collect();
                changes.push(Change { kind, table, key, rows });
            }
            'Y' => {}
            _ => changes.push(Change {
                kind,
                table: String::new(),
                key: Vec::new(),
                rows: Vec::new(),
            }),
        }
    }
    changes
}

/// A transaction's changes as lines, in a form that does not show how its increments of commutative columns were sent.
/// They come in no promised order, and either one by one or as one update of each row.
pub fn without_increments(transaction: &[Change]) -> Vec<String> {
    let is_superseded = |at: usize, change: &Change| {
        let has_same_row = |later: &Change| later.table == change.table && later.key == change.key;
        change.kind == 'U'
            && change.rows.len() == 1
            && transaction[at + 1..].iter().any(has_same_row)
    };
    let kept = transaction.iter().enumerate().filter(|(at, change)| !is_superseded(*at, change));
    let mut lines: Vec<String> = kept.map(|(_, change)| format!("{change:?}")).collect();
    lines.sort();
    lines
}

fn take_cell(body: &mut &[u8]) -> String {
    match body.get_u8() {
        b't' => {
            let length = body.get_u32() as usize;
            String::from_utf8_lossy(&body.copy_to_bytes(length)).into_owned()
        }
        b'n' => "null".into(),
        _ => "unchanged".into(),
    }
}
