//! Messages between nodes, changed on arrival while a cluster opens, loses a storage node, repairs
//! and fails over. Every kind of node is on the receiving end.
#![no_main]

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::mem::discriminant;
use std::sync::Arc;

use bytes::Bytes;
use ledgerline_fuzz::cluster::{Cluster, Way};
use ledgerline_fuzz::edit::Edit;
use ledgerline_protocol::codec::decode;
use ledgerline_protocol::reads::feed::{Notice};
use ledgerline_protocol::message::{Reply, ReplyBody, Request, RequestBody};
use ledgerline_volume::FanOut;
use libfuzzer_sys::fuzz_target;
use parking_lot::Mutex;

/// A little more than a run has.
const KINDS: u8 = 40;

/// A node that finds that it has served what was never committed stops on purpose. Only a lie about
/// the log itself, by the writer or by a quorum, can lead there.
const DELIBERATE_STOP: &str = "a replica applied a batch that recovery cut (P3)";

fuzz_target!(init: abort_on_other_panics(), |input: &[u8]| {
    _ = std::panic::catch_unwind(|| run(input));
});

fn abort_on_other_panics() {
    let abort = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        if !panic.payload_as_str().is_some_and(|text| text.contains(DELIBERATE_STOP)) {
            abort(panic);
        }
    }));
}

fn run(input: &[u8]) {
    let fan_out = if input.len() % 8 == 1 { FanOut::Relays } else { FanOut::Direct };
    let edits = Edit::list(input);
    // Each kind's number, by first appearance, and how many of it have come.
    let seen = Mutex::new(HashMap::<u64, (u8, usize)>::new());
    let tamper = move |way, mut message: Bytes| {
        let mut seen = seen.lock();
        let next = seen.len() as u8;
        let (subject, count) = seen.entry(kind(way, &message)).or_insert((next, 0));
        for edit in edits.iter().filter(|edit| edit.subject % KINDS == *subject) {
            // Some kinds come twice and some by the thousand.
            let first = usize::from(edit.turn % 16) << (edit.turn / 16 % 8).saturating_sub(2);
            if (first..first + (1 << (edit.turns % 8))).contains(count) {
                let mut bytes = message.to_vec();
                edit.apply(&mut bytes);
                message = bytes.into();
            }
        }
        *count += 1;
        message
    };
    let cluster = Cluster::new(fan_out, Arc::new(tamper));
    cluster.start_all();
    cluster.run_for(1200);
    cluster.machine("b1").kill();
    cluster.machine("db2").pause();
    cluster.run_for(300);
    cluster.machine("db2").resume();
    cluster.start("b1");
    cluster.run_for(600);
    cluster.machine("c1").drive().wipe();
    cluster.start("c1");
    cluster.run_for(900);
    cluster.start("db1");
    cluster.run_for(900);
    cluster.start("db2");
    cluster.run_for(900);
}

fn kind(way: Way, message: &[u8]) -> u64 {
    let hasher = &mut DefaultHasher::new();
    discriminant(&way).hash(hasher);
    match way {
        Way::ToStorage => match decode(message).map(|request: Request| request.body) {
            Ok(RequestBody::Append(append)) => append.batches.is_empty().hash(hasher),
            Ok(RequestBody::Peer(inner)) => inner.get(1).hash(hasher),
            other => other.ok().as_ref().map(discriminant).hash(hasher),
        },
        Way::FromStorage => match decode(message).map(|reply: Reply| reply.body) {
            Ok(ReplyBody::Ack(ack)) => ack.segments.is_empty().hash(hasher),
            Ok(ReplyBody::Peer(inner)) => inner.len().max(1).ilog(16).hash(hasher),
            other => other.ok().as_ref().map(discriminant).hash(hasher),
        },
        Way::FromDatabase => decode::<Notice>(message).ok().as_ref().map(discriminant).hash(hasher),
        Way::ToMeta | Way::FromMeta => message.len().max(1).ilog(4).hash(hasher),
        Way::ToDatabase => {}
    }
    hasher.finish()
}
