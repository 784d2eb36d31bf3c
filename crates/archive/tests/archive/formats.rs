//! Archives that an earlier build wrote, which every build must read (`docs/internals/formats.md`).

use std::collections::BTreeMap;
use std::fmt::Write;
use std::path::Path;

use bytes::Bytes;
use ledgerline_archive::{ARCHIVE_VERSION, Key};

use crate::model::{BATCHES_PER_ROUND, Model, run};

const ROUNDS: u64 = 7;

/// Writes runs, bases and parts, some of each in several pieces.
async fn write_sample(model: &mut Model) {
    model.rounds(ROUNDS as usize - 2).await;
    model.merge(1).await;
    model.write_bases().await;
    model.collect().await;
    model.rounds(2).await;
    assert!(model.count("/pieces/") > 0 && model.count("/packs/") > 0);
}

fn encode(objects: &BTreeMap<String, Bytes>) -> String {
    let mut text = format!("version {ARCHIVE_VERSION}\n");
    for (name, bytes) in objects {
        text += &format!("{name}\t");
        bytes.iter().for_each(|byte| write!(text, "{byte:02x}").unwrap());
        text += "\n";
    }
    text
}

fn decode(line: &str) -> (String, Bytes) {
    let (name, hex) = line.split_once('\t').unwrap();
    let byte = |at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap();
    (name.to_owned(), (0..hex.len()).step_by(2).map(byte).collect())
}

#[test]
fn the_pinned_archives_restore() {
    let key: Key = "00112233445566778899aabbccddeeff".repeat(2).parse().unwrap();
    for (file, key) in [("plain.txt", None), ("encrypted.txt", Some(key))] {
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/formats").join(file);
        let read = || {
            let text = std::fs::read_to_string(&path).ok()?;
            Some(text.strip_prefix(&format!("version {ARCHIVE_VERSION}\n"))?.to_owned())
        };
        if read().is_none() && std::env::var_os("PIN_FORMATS").is_some() {
            run(0, key.clone(), async |model| {
                write_sample(model).await;
                std::fs::write(&path, model.bucket.with_objects(|all| encode(all))).unwrap();
            });
        }
        let sample = read().expect("ARCHIVE_VERSION has changed: run `make pin-formats`");
        run(0, key, async |model| {
            model.bucket.with_objects(|all| all.extend(sample.lines().map(decode)));
            model.check(1..=ROUNDS * BATCHES_PER_ROUND).await;
        });
    }
}
