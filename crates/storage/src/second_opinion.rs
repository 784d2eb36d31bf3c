//! Before a node gives its disk up, on whosever word, it makes sure that the volume can do without it.
//!
//! The verdict is for good, and is right for one bad disk. But if many disks fail their check at
//! once, the fault is more likely in the check: a wrong build, say. With fewer than three other
//! copies nothing can be recovered anyway (P5), so waiting costs nothing and keeps what is left.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_host::{BadFrames, Host, Inbox, Link, jitter};
use ledgerline_meta as meta;
use ledgerline_protocol::layout::{READ_QUORUM, Seats};
use ledgerline_protocol::message::{Answer, Ask, Reply, Request};
use ledgerline_protocol::metadata::{Registration, STORAGE_PREFIX, VOLUME_KEY, VolumeState};
use ledgerline_protocol::{NodeId, codec};
use parking_lot::Mutex;

/// The pause between two rounds of questions doubles between these.
const PAUSES: [Duration; 2] = [Duration::from_millis(20), Duration::from_secs(1)];
/// Each round lists the whole fleet, and all of the fleet may be doing so.
const PAUSE_PER_NODE: Duration = Duration::from_millis(10);

/// Returns once each group in which `disk` votes has three other voters that have passed their own
/// checks, which they show by listening.
pub async fn wait(host: &Host, store: &dyn meta::Store, disk: NodeId, reason: &str) {
    let sound = Arc::<Mutex<BTreeSet<NodeId>>>::default();
    let heard = sound.clone();
    let bad_frames = BadFrames::new(host);
    let inbox: Inbox = Arc::new(move |_, frame| {
        let reply = bad_frames.check(codec::decode(&frame));
        if let Some(Reply { from, body: Answer::Description(_), .. }) = reply {
            heard.lock().insert(from);
        }
    });
    let (mut links, mut pause) = (BTreeMap::<String, Link>::new(), PAUSES[0]);
    let mut fleet_pause = Duration::ZERO;
    loop {
        let volume = meta::read::<VolumeState>(store, VOLUME_KEY).await;
        let registrations = meta::read_all::<Registration>(store, STORAGE_PREFIX).await;
        if let (Ok(volume), Ok(registrations)) = (volume, registrations) {
            fleet_pause = PAUSE_PER_NODE * registrations.len() as u32;
            let groups = volume.map(|it| it.value.layout.groups).unwrap_or_default();
            // One that is condemned may still answer, but is about to go too.
            for id in registrations.iter().flat_map(|(_, entry)| &entry.value.condemned) {
                sound.lock().remove(id);
            }
            let wanted = unheard_voters(&groups, disk, &sound.lock());
            if wanted.is_empty() {
                return;
            }
            let entries = registrations.into_iter().map(|(_, entry)| entry.value);
            for Registration { id, address, .. } in entries.filter(|it| wanted.contains(&it.id)) {
                let request = Request { to: id, view: Default::default(), body: Ask::Describe };
                let dial = |address: &String| host.network.dial(address, inbox.clone());
                links.entry(address).or_insert_with_key(dial).send(codec::encode(&request));
            }
        }
        host.sleep(jitter(pause.max(fleet_pause), host.random())).await;
        if pause < PAUSES[1] && pause * 2 >= PAUSES[1] {
            tracing::error!(
                "the disk fails its check, as {reason}; it is left as it is until three other \
                 copies of each of its groups answer. If many nodes say this, suspect the build"
            );
        }
        pause = PAUSES[1].min(pause * 2);
    }
}

/// Those of the groups that cannot yet do without `disk`. It is among them if there are any.
fn unheard_voters(groups: &[Seats], disk: NodeId, sound: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
    let voters = groups.iter().map(|seats| seats.map(|seat| seat.voter.node));
    let ours = voters.filter(|voters| voters.contains(&disk));
    let short =
        ours.filter(|voters| voters.iter().filter(|it| sound.contains(it)).count() < READ_QUORUM);
    short.flatten().filter(|voter| !sound.contains(voter)).collect()
}
