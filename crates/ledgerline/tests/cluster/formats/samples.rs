//! A sample of every variant and field of every message and stored struct.
//!
//! Each format has a file. Its first line is the version, and each other line is a type's name, a
//! value as JSON and the value's bytes in hexadecimal. The bytes must still decode to that value.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::path::Path;

use ledgerline_archive as archive;
use ledgerline_catalog as catalog;
use ledgerline_catalog::encoding::CATALOG_VERSION;
use ledgerline_meta::embedded::formats as embedded;
use ledgerline_protocol::codec::{Encoding, Message};
use ledgerline_protocol::reads::feed;
use ledgerline_protocol::trust::doubt;
use ledgerline_protocol::{codec, message, metadata};
use ledgerline_storage::formats as storage;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use super::generator::{Generator, TEXT};
use super::{is_pinning, pinned_file};

/// Enough values to reach every variant of enums that are nested four deep.
const GENERATED_VALUES: usize = 2000;
const WIRE_FILE: &str = "wire.txt";

fn wire() -> Format {
    let mut format = Format::open(WIRE_FILE, "WIRE_VERSION", ledgerline_host::WIRE_VERSION);
    format.message::<message::Request>("Request");
    format.message::<message::Reply>("Reply");
    format.message::<feed::Call>("Call");
    format.message::<feed::Notice>("Notice");
    format.message::<storage::PeerRequest>("PeerAsk");
    format.message::<storage::PeerReply>("PeerAnswer");
    format.message::<embedded::Request>("MetadataRequest");
    format.message::<embedded::Reply>("MetadataReply");
    format.message::<doubt::LocalMark>("LocalMark");
    format
}

#[test]
fn every_message_is_pinned() {
    wire().finish();
}

#[test]
fn every_type_that_can_be_sent_is_in_the_list_of_messages() {
    fn implementations(path: &Path) -> usize {
        if path.is_dir() {
            return path.read_dir().unwrap().map(|it| implementations(&it.unwrap().path())).sum();
        }
        let source = std::fs::read_to_string(path).unwrap_or_default();
        source.lines().filter(|it| it.starts_with("impl") && it.contains("Message for ")).count()
    }
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).join("..").read_dir().unwrap();
    let found: usize = crates.map(|it| implementations(&it.unwrap().path().join("src"))).sum();
    assert_eq!(found, wire().types, "add the new implementation of `Message` to `wire`");
}

#[test]
fn every_metadata_value_is_pinned() {
    fn pin<T: Serialize + DeserializeOwned>(format: &mut Format, name: &str) {
        format.stored::<T, _>(name, |it| codec::encode_metadata(it).into(), codec::decode_metadata);
    }
    let mut format = Format::open("metadata.txt", "METADATA_VERSION", codec::METADATA_VERSION);
    pin::<metadata::VolumeState>(&mut format, "VolumeState");
    pin::<metadata::Registration>(&mut format, "Registration");
    pin::<metadata::DatabaseNode>(&mut format, "DatabaseNode");
    pin::<ledgerline_protocol::archiving::ArchiveProgress>(&mut format, "ArchiveProgress");
    pin::<ledgerline_protocol::origin::RestorePlan>(&mut format, "RestorePlan");
    pin::<ledgerline_protocol::origin::Fetched>(&mut format, "Fetched");
    pin::<ledgerline_server::SessionRegister>(&mut format, "SessionRegister");
    pin::<Vec<embedded::Entry>>(&mut format, "Entries");
    format.finish();
}

fn pin<T: Serialize + DeserializeOwned>(format: &mut Format, name: &str) {
    let encode = |value: &T| {
        let mut bytes = Vec::new();
        codec::write_tagged(&mut bytes, value);
        bytes
    };
    format.stored(name, encode, codec::read_tagged);
}

#[test]
fn every_value_in_the_archive_is_pinned() {
    let mut format = Format::open("archive.txt", "ARCHIVE_VERSION", archive::ARCHIVE_VERSION);
    pin::<archive::Marker>(&mut format, "Marker");
    pin::<archive::Term>(&mut format, "Term");
    pin::<ledgerline_protocol::archiving::Manifest>(&mut format, "Manifest");
    pin::<ledgerline_region::Standing>(&mut format, "Standing");
    pin::<ledgerline_region::Lineage>(&mut format, "Lineage");
    pin::<archive::Handover>(&mut format, "Handover");
    pin::<ledgerline_protocol::origin::Origin>(&mut format, "Origin");
    pin::<archive::SnapshotRecord>(&mut format, "SnapshotRecord");
    format.finish();
}

#[test]
fn every_small_file_of_a_storage_node_is_pinned() {
    let mut format = Format::open("disk.txt", "DISK_VERSION", storage::DISK_VERSION);
    pin::<storage::Identity>(&mut format, "Identity");
    pin::<storage::Manifest>(&mut format, "Manifest");
    pin::<storage::Surroundings>(&mut format, "Surroundings");
    pin::<storage::FilterChunk>(&mut format, "FilterChunk");
    pin::<storage::ScrubPlace>(&mut format, "ScrubPlace");
    pin::<storage::CopyPlan>(&mut format, "CopyPlan");
    pin::<storage::HardState>(&mut format, "Orders");
    format.finish();
}

#[test]
fn every_catalog_object_is_pinned() {
    let mut format = Format::open("catalog.txt", "CATALOG_VERSION", CATALOG_VERSION);
    format.stored::<catalog::Object, _>(
        "Object",
        catalog::encoding::encode,
        catalog::encoding::decode,
    );
    format.stored::<catalog::Slot, _>("Slot", catalog::encoding::encode, catalog::encoding::decode);
    format.stored::<catalog::SourcePosition, _>(
        "SourcePosition",
        catalog::encoding::encode,
        catalog::encoding::decode,
    );
    format.stored::<catalog::SourceHistory, _>(
        "SourceHistory",
        catalog::encoding::encode,
        catalog::encoding::decode,
    );
    format.stored::<ledgerline_server::Home, _>(
        "SubscriptionHome",
        catalog::encoding::encode,
        catalog::encoding::decode,
    );
    format.stored::<catalog::IdHorizon, _>(
        "IdHorizon",
        catalog::encoding::encode,
        catalog::encoding::decode,
    );
    format.stored::<catalog::TableDescription, _>(
        "TableDescription",
        catalog::encoding::encode,
        catalog::encoding::decode,
    );
    format.finish();
}

struct Sample {
    type_name: String,
    json: String,
    bytes: Vec<u8>,
    is_positional: bool,
}

impl Sample {
    fn new(file: &str, type_name: &str, json: String, bytes: Vec<u8>) -> Self {
        let is_positional = file == WIRE_FILE && bytes[0] == Encoding::Positional as u8;
        Self { type_name: type_name.into(), json, bytes, is_positional }
    }

    fn parse(file: &str, line: &str) -> Self {
        let [type_name, json, hex] = line.split('\t').collect::<Vec<_>>()[..] else {
            panic!("this line is not a sample: {line}");
        };
        let byte = |at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap();
        let bytes = (0..hex.len()).step_by(2).map(byte).collect();
        Self::new(file, type_name, json.into(), bytes)
    }

    fn line(&self) -> String {
        let hex: String = self.bytes.iter().map(|byte| format!("{byte:02x}")).collect();
        format!("{}\t{}\t{hex}\n", self.type_name, self.json)
    }

    fn value(&self) -> Value {
        serde_json::from_str(&self.json).unwrap()
    }

    /// The fields and variants that this sample pins. A tagged message pins no positional one.
    fn paths(&self) -> BTreeSet<String> {
        let root = if self.is_positional { "positional " } else { "" };
        let mut paths = BTreeSet::new();
        collect_paths(&self.value(), format!("{root}{}", self.type_name), &mut paths);
        paths
    }
}

struct Format {
    file: &'static str,
    /// The name of the constant that holds `version`.
    constant: &'static str,
    version: u16,
    /// Those of the file, unless the version was raised, and then any that it lacks.
    samples: Vec<Sample>,
    types: usize,
    /// How this build misreads the file's samples.
    breaks: Vec<String>,
    /// The fields and variants of which the file has no sample.
    unpinned: BTreeSet<String>,
}

impl Format {
    fn open(file: &'static str, constant: &'static str, version: impl Into<u16>) -> Self {
        let version = version.into();
        let text = std::fs::read_to_string(pinned_file(file)).expect(file);
        let mut lines = text.lines();
        let pinned: u16 =
            lines.next().and_then(|it| it.strip_prefix("version ")?.parse().ok()).expect(file);
        assert!(version >= pinned, "{constant} was {pinned}, and must never fall");
        let samples = if version == pinned {
            lines.map(|line| Sample::parse(file, line)).collect()
        } else {
            Vec::new()
        };
        Self {
            file,
            constant,
            version,
            samples,
            types: 0,
            breaks: Vec::new(),
            unpinned: BTreeSet::new(),
        }
    }

    fn message<T: Message + DeserializeOwned>(&mut self, name: &str) {
        self.check::<T, _>(name, |message| codec::encode(message).into(), codec::decode);
    }

    /// A build that skipped a stored field would act without it, and drop it when it next wrote.
    fn stored<T: Serialize + DeserializeOwned, E: Display>(
        &mut self,
        name: &str,
        encode: impl Fn(&T) -> Vec<u8>,
        decode: impl Fn(&[u8]) -> Result<T, E>,
    ) {
        self.check(name, encode, decode);
        for sample in self.samples.iter().filter(|it| it.type_name == name) {
            let value = sample.value();
            // The hard state keeps a copy of a message, which is read as it would be from the wire.
            for pointer in objects(&value, String::new()) {
                if name == "Orders" && pointer.starts_with("/assignment") {
                    continue;
                }
                let mut later = value.clone();
                later.pointer_mut(&pointer).unwrap()["a_later_field"] = true.into();
                let is_refused = serde_json::from_value::<T>(later).is_err();
                assert!(
                    is_refused,
                    "the struct at {name}{pointer} needs #[serde(deny_unknown_fields)]"
                );
            }
        }
    }

    fn check<T: Serialize + DeserializeOwned, E: Display>(
        &mut self,
        name: &str,
        encode: impl Fn(&T) -> Vec<u8>,
        decode: impl Fn(&[u8]) -> Result<T, E>,
    ) {
        self.types += 1;
        self.add_missing_samples(name, &encode);
        for sample in self.samples.iter().filter(|it| it.type_name == name) {
            let read = match decode(&sample.bytes) {
                Ok(value) => {
                    let json = serde_json::to_string(&value).unwrap();
                    // JSON text keeps the order of fields, which is all that positional bytes have.
                    let is_same = if sample.is_positional {
                        json == sample.json && encode(&value) == sample.bytes
                    } else {
                        includes(&serde_json::from_str(&json).unwrap(), &sample.value())
                    };
                    if is_same {
                        continue;
                    }
                    json
                }
                Err(error) => error.to_string(),
            };
            self.breaks.push(format!("{name}\n  written: {}\n  read:    {read}", sample.json));
        }
    }

    fn add_missing_samples<T: Serialize + DeserializeOwned>(
        &mut self,
        name: &str,
        encode: impl Fn(&T) -> Vec<u8>,
    ) {
        let mut covered: BTreeSet<_> = self.samples.iter().flat_map(Sample::paths).collect();
        let mut generator = Generator::default();
        for _ in 0..GENERATED_VALUES {
            let value: T = generator.make();
            let json = serde_json::to_string(&value).unwrap();
            let sample = Sample::new(self.file, name, json, encode(&value));
            let fresh: Vec<_> = sample.paths().difference(&covered).cloned().collect();
            if !fresh.is_empty() {
                self.samples.push(sample);
                self.unpinned.extend(fresh.iter().cloned());
                covered.extend(fresh);
            }
        }
    }

    fn finish(self) {
        assert!(
            self.breaks.is_empty(),
            "This build misreads samples in {}. Keep the old names and give new fields defaults; or, \
             to break the format on purpose, raise {} and run `make pin-formats`.\n{}",
            self.file,
            self.constant,
            self.breaks.join("\n")
        );
        if self.unpinned.is_empty() {
            return;
        }
        assert!(is_pinning(), "Run `make pin-formats`: {} lacks {:#?}", self.file, self.unpinned);
        let lines: String = self.samples.iter().map(Sample::line).collect();
        std::fs::write(pinned_file(self.file), format!("version {}\n{lines}", self.version))
            .unwrap();
    }
}

/// Whether `read` is `written`, but for fields that were added since.
fn includes(read: &Value, written: &Value) -> bool {
    match (read, written) {
        (Value::Object(read), Value::Object(written)) => {
            written.iter().all(|(key, old)| read.get(key).is_some_and(|new| includes(new, old)))
        }
        (Value::Array(read), Value::Array(written)) => {
            read.len() == written.len() && read.iter().zip(written).all(|(a, b)| includes(a, b))
        }
        _ => read == written,
    }
}

fn collect_paths(value: &Value, path: String, paths: &mut BTreeSet<String>) {
    match value {
        Value::Object(fields) => {
            for (key, field) in fields {
                // The keys of a map are generated values, and not part of the format.
                let is_name = key.starts_with(char::is_alphabetic) && !key.starts_with(TEXT);
                collect_paths(field, format!("{path}.{}", if is_name { key } else { "*" }), paths);
            }
        }
        Value::Array(items) => {
            for item in items {
                collect_paths(item, path.clone(), paths);
            }
        }
        Value::String(variant) if !variant.starts_with(TEXT) => {
            paths.insert(format!("{path}.{variant}"));
        }
        _ => {
            paths.insert(path);
        }
    }
}

/// A JSON pointer to each object within `value`.
fn objects(value: &Value, pointer: String) -> Vec<String> {
    match value {
        Value::Object(fields) => {
            let inner = fields.iter().flat_map(|(key, it)| objects(it, format!("{pointer}/{key}")));
            inner.chain([pointer.clone()]).collect()
        }
        Value::Array(items) => items
            .iter()
            .enumerate()
            .flat_map(|(at, it)| objects(it, format!("{pointer}/{at}")))
            .collect(),
        _ => Vec::new(),
    }
}
