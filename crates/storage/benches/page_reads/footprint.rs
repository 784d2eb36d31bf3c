//! Measures a node's start and its memory at sizes for which the machine has no disk.
//!
//! The folder of an earlier run is given more segments, whose layer files are hard links to those
//! that it has. The node cannot tell: it opens each file, and caches each index, separately.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use ledgerline_host::real::Folder;
use ledgerline_host::{Host, Link};
use ledgerline_log::{GroupId, Page, PageId};
use ledgerline_protocol::message::{Assigned, ReadPage, Reply, ReplyBody, Request, RequestBody};
use ledgerline_protocol::{SegmentId, codec};
use ledgerline_storage::formats::{HardState, Identity, Manifest, read_small, seal};
use tokio::sync::mpsc;

use crate::writer::GROUPS;

/// Each round of links gets file numbers of its own, this far apart.
const FILES_PER_ROUND: u64 = 10_000;
/// One in so many of a segment's pages is read. A page of an index lists well over that many.
const SWEEP_STRIDE: usize = 512;
const READS_IN_FLIGHT: usize = 128;

/// What a stopped node's small files say.
pub struct Stored {
    identity: Identity,
    hard_state: HardState,
    manifest: Manifest,
}

impl Stored {
    pub async fn read(path: &Path) -> Self {
        let folder = Folder::read_only(path).unwrap();
        let identity: Identity = read_small(&folder, "identity").await.unwrap();
        let mut both: Vec<HardState> = Vec::new();
        for turn in 0..2 {
            both.extend(read_small(&folder, &identity.hard_state_file(turn)).await);
        }
        let hard_state = both.into_iter().max_by_key(|hard_state| hard_state.generation).unwrap();
        let manifest = read_small(&folder, &identity.manifest_file()).await.unwrap();
        Self { identity, hard_state, manifest }
    }

    /// Gives the node `times` as many segments as its first run had.
    pub fn multiply(&mut self, path: &Path, times: u32) {
        let Self { identity, hard_state, manifest } = self;
        let assigned = &mut hard_state.assignment.as_mut().unwrap().segments;
        assigned.truncate(GROUPS);
        manifest.segments.truncate(GROUPS);
        let originals = manifest.segments.clone();
        let files: BTreeSet<_> = originals.iter().flat_map(|it| &it.1).map(|it| it.file).collect();
        let first_free = files.last().unwrap() + FILES_PER_ROUND;
        for round in 1..times {
            let renumber =
                |file| first_free + u64::from(round) * FILES_PER_ROUND + file % FILES_PER_ROUND;
            for &file in &files {
                let link = path.join(identity.layer_file(renumber(file)));
                fs::remove_file(&link).ok();
                fs::hard_link(path.join(identity.layer_file(file)), link).unwrap();
            }
            for (original, mut layers) in originals.iter().cloned() {
                let number = original.0 + round * GROUPS as u32;
                let (group, segment) = (GroupId(number), SegmentId(number));
                assigned.push(Assigned {
                    group,
                    segment,
                    voting: true,
                    is_standby: false,
                    peers: Vec::new(),
                });
                for layer in &mut layers {
                    layer.file = renumber(layer.file);
                }
                manifest.segments.push((segment, layers));
            }
        }
        fs::write(path.join(identity.hard_state_file(hard_state.generation % 2)), seal(hard_state))
            .unwrap();
        fs::write(path.join(identity.manifest_file()), seal(manifest)).unwrap();
    }

    /// Reads pages from all over every segment, which brings all of every index into memory.
    pub async fn sweep(&self, host: &Host, address: &str, pages: u64) {
        let (inbox, mut replies) = mpsc::unbounded_channel::<Bytes>();
        let link = host.network.dial(address, Arc::new(move |_: &Link, it| _ = inbox.send(it)));
        let (to, view) = (self.identity.id, self.hard_state.history.view(self.hard_state.epoch));
        let mut reads = self.manifest.segments.iter().flat_map(|(segment, layers)| {
            let (group, upto) = (GroupId(segment.0), layers.last().unwrap().info.upto);
            let first = u64::from(segment.0) % GROUPS as u64;
            let sample = (first..pages).step_by(GROUPS * SWEEP_STRIDE).map(PageId);
            sample.map(move |page| ReadPage { id: page.0, group, page, upto })
        });
        let mut in_flight = 0;
        loop {
            for read in reads.by_ref().take(READS_IN_FLIGHT - in_flight) {
                link.send(codec::encode(&Request { to, view, body: RequestBody::ReadPage(read) }));
                in_flight += 1;
            }
            if in_flight == 0 {
                return;
            }
            match codec::decode::<Reply>(&replies.recv().await.unwrap()).unwrap().body {
                ReplyBody::Page { page: Ok(packed), .. } => drop(Page::unpack(&packed).unwrap()),
                // A busy machine makes the node shed some, and their neighbours do as well.
                ReplyBody::Page { page: Err(_), .. } => {}
                other => panic!("unexpected answer: {other:?}"),
            }
            in_flight -= 1;
        }
    }
}
