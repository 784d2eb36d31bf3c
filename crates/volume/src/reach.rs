//! Whether this node reaches storage and the metadata store.
//!
//! A replica with a warm cache uses neither, so nobody would learn that it cannot until a client
//! missed the cache, or the writer failed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_host::jitter;
use ledgerline_meta::{self as meta, CALL_TIMEOUT, Unavailable};
use ledgerline_protocol::layout::WRITE_QUORUM;
use ledgerline_protocol::message::{ReplyBody, RequestBody};
use ledgerline_protocol::metadata::{DATABASE_PREFIX, DatabaseNode};
use ledgerline_protocol::status::Role;
use ledgerline_protocol::trust::rollback::Revision;
use ledgerline_protocol::{NodeId, codec};

use crate::Config;
use crate::failed_writes::Write;
use crate::node::VolumeNode;

const ASK_STORAGE_EVERY: Duration = Duration::from_millis(500);
/// Logins are refused until storage has first answered, so the first rounds come quickly.
const AWAIT_MAP_EVERY: Duration = Duration::from_millis(20);
/// A copy is out of reach after this many rounds. Rounds, unlike time, do not pass while we are paused.
const SILENT_ROUNDS: u64 = 4;
const ASK_STORE_EVERY: Duration = Duration::from_secs(1);
/// An idle leader has nothing to record, and would not notice a store that takes no writes.
const TRY_WRITE_EVERY: Duration = Duration::from_secs(4);
/// The store counts as unreachable after this many failures in a row, as one may be only an
/// election in the store.
const STORE_FAILURES: u32 = 2;

/// Counts the copies of the first group that answer. They lie in all three zones, and asking no
/// others keeps the cost the same in a fleet of any size.
pub async fn watch_storage(node: Arc<VolumeNode>) {
    let mut question = node.reader.question();
    let mut answered_in_round = BTreeMap::new();
    let mut round: u64 = 0;
    loop {
        let Some(map) = node.reader.map() else {
            node.host.sleep(AWAIT_MAP_EVERY).await;
            continue;
        };
        round += 1;
        answered_in_round.retain(|_, answered| round - *answered <= SILENT_ROUNDS);
        node.shared_status.lock().copies_reached = answered_in_round.len();
        for member in map.layout.groups.first().into_iter().flatten() {
            node.reader.ask(&map, member.voter.node, RequestBody::inquire(question.id));
        }
        let collect = async {
            while let Some((from, _)) = question.answers.recv().await {
                answered_in_round.insert(from, round);
                node.shared_status.lock().copies_reached = answered_in_round.len();
            }
        };
        node.host.timeout(ASK_STORAGE_EVERY, collect).await;
    }
}

/// Asks every voter now. If enough of each group answer for this node to be the writer, gives what
/// they have seen of the metadata.
pub async fn confirm_write_quorum(node: &VolumeNode) -> Option<Revision> {
    let (map, mut question) = (node.reader.map()?, node.reader.question());
    let voters = map.layout.groups.iter().flatten().map(|member| member.voter.node);
    for voter in BTreeSet::from_iter(voters) {
        node.reader.ask(&map, voter, RequestBody::inquire(question.id));
    }
    let collect = async {
        let (mut answered, mut seen_by_all) = (BTreeSet::new(), Revision::default());
        for members in &map.layout.groups {
            while members.iter().filter(|it| answered.contains(&it.voter.node)).count()
                < WRITE_QUORUM
            {
                if let (from, ReplyBody::Hearing { seen, .. }) = question.answers.recv().await? {
                    answered.insert(from);
                    seen_by_all = seen_by_all.join(seen);
                }
            }
        }
        Some(seen_by_all)
    };
    node.host.timeout(ASK_STORAGE_EVERY, collect).await.flatten()
}

/// Asks the whole fleet now. Gives the nodes that answer, and what they have seen of the metadata.
pub async fn call_roll(node: &VolumeNode) -> Option<(BTreeSet<NodeId>, Revision)> {
    let (map, mut question) = (node.reader.map()?, node.reader.question());
    for &asked in map.layout.nodes.keys() {
        node.reader.ask(&map, asked, RequestBody::inquire(question.id));
    }
    let (mut answered, mut seen_by_all) = (BTreeSet::new(), Revision::default());
    let collect = async {
        while let Some((from, answer)) = question.answers.recv().await {
            if let ReplyBody::Hearing { seen, .. } = answer {
                answered.insert(from);
                seen_by_all = seen_by_all.join(seen);
            }
        }
    };
    node.host.timeout(ASK_STORAGE_EVERY, collect).await;
    Some((answered, seen_by_all))
}

/// Keeps this node registered, and notices a store that is away, has been emptied or takes no writes.
pub async fn watch_store(node: Arc<VolumeNode>) {
    let (mut failures, mut next_trial) = (0, node.host.now());
    loop {
        let outcome = node.host.timeout(2 * CALL_TIMEOUT, check_store(&node)).await;
        failures = if matches!(outcome, Some(Ok(()))) { 0 } else { failures + 1 };
        let unreachable = failures >= STORE_FAILURES;
        let before = {
            let status = &mut node.shared_status.lock().status;
            std::mem::replace(&mut status.metadata_unreachable, unreachable)
        };
        match (before, unreachable) {
            (false, true) => tracing::warn!("this node cannot reach the metadata store"),
            (true, false) => tracing::info!("{} reaches the metadata store", node.config.name),
            _ => {}
        }
        if failures == 0 && node.host.now() >= next_trial && try_write(&node).await {
            next_trial = node.host.now() + TRY_WRITE_EVERY;
        }
        node.host.sleep(jitter(ASK_STORE_EVERY, node.host.random())).await;
    }
}

fn registration(node: &VolumeNode) -> (String, DatabaseNode) {
    let Config { name, zone, advertise, sql_address, http_address, .. } = node.config.clone();
    let entry = DatabaseNode { zone, address: advertise, sql_address, http_address };
    (format!("{DATABASE_PREFIX}{name}"), entry)
}

/// Has a leader write its registration again, and says whether that was done.
async fn try_write(node: &VolumeNode) -> bool {
    let status = node.status();
    if status.role == Role::Replica || status.old_metadata.is_some() {
        return false;
    }
    let (key, entry) = registration(node);
    let Ok(stored) = node.meta.get(&key).await else { return false };
    let written = meta::write_if(&*node.meta, &key, stored.map(|it| it.version), &entry).await;
    node.note_write(Write::Trial, written.clone().err().map(|Unavailable(cause)| cause));
    written.is_ok()
}

pub async fn check_store(node: &VolumeNode) -> Result<(), meta::Error> {
    let (key, entry) = registration(node);
    let owns_name = node.shared_status.lock().owns_name;
    let mut listed = BTreeMap::from_iter(node.meta.list(DATABASE_PREFIX).await?);
    let own = listed.remove(&key).and_then(|it| codec::decode_metadata(&it.value).ok());
    let others = listed.keys().filter_map(|key| key.strip_prefix(DATABASE_PREFIX));
    node.shared_status.lock().other_databases = others.map(str::to_owned).collect();
    if owns_name && own.as_ref() != Some(&entry) {
        let register = |stored| (stored != Some(entry.clone())).then(|| entry.clone());
        meta::update(&*node.meta, &key, register).await?;
    }

    let stored = meta::cluster_id(&*node.meta).await?;
    let mut shared = node.shared_status.lock();
    shared.cluster = shared.cluster.or(stored);
    shared.status.metadata_lost = stored != shared.cluster;
    Ok(())
}
