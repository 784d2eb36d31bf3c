//! Before a node condemns its own disk, it makes sure that the volume can do without it.
//!
//! The verdict is for good, and is right for one bad disk. But if many disks fail their check at
//! once, the fault is more likely in the check: a wrong build, say. With fewer than three other
//! copies nothing can be recovered anyway (P5), so waiting costs nothing and keeps what is left.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_host::{BadFrames, Host, Inbox, Link, jitter};
use ledgerline_meta as meta;
use ledgerline_protocol::layout::{Members, READ_QUORUM};
use ledgerline_protocol::message::{Reply, ReplyBody, Request, RequestBody};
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
    // A node counts as sound once it has answered with its description.
    let sound = Arc::<Mutex<BTreeSet<NodeId>>>::default();
    let heard = sound.clone();
    let bad_frames = BadFrames::new(host);
    let inbox: Inbox = Arc::new(move |_, frame| {
        let reply = bad_frames.check(codec::decode(&frame));
        if let Some(Reply { from, body: ReplyBody::Description(_), .. }) = reply {
            heard.lock().insert(from);
        }
    });
    let (mut links, mut pause) = (BTreeMap::<String, Link>::new(), PAUSES[0]);
    let mut fleet_pause = Duration::ZERO;
    loop {
        // Find the voters that have yet to answer, and ask each of them again.
        let volume = meta::read::<VolumeState>(store, VOLUME_KEY).await;
        let registrations = meta::read_all::<Registration>(store, STORAGE_PREFIX).await;
        if let (Ok(volume), Ok(registrations)) = (volume, registrations) {
            fleet_pause = PAUSE_PER_NODE * registrations.len() as u32;
            let groups = volume.map(|it| it.value.layout.groups).unwrap_or_default();
            let wanted = unheard_voters(&groups, disk, &sound.lock());
            if wanted.is_empty() {
                return;
            }
            let entries = registrations.into_iter().map(|(_, entry)| entry.value);
            for Registration { id, address, .. } in entries.filter(|it| wanted.contains(&it.id)) {
                let request =
                    Request { to: id, view: Default::default(), body: RequestBody::Describe };
                let dial = |address: &String| host.network.dial(address, inbox.clone());
                links.entry(address).or_insert_with_key(dial).send(codec::encode(&request));
            }
        }
        // Back off, and tell the operator once, when the pause is about to reach its limit.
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

/// Returns the voters not yet known to be sound, in the groups that cannot yet do without `disk`.
/// If there are any, `disk` is among them.
fn unheard_voters(groups: &[Members], disk: NodeId, sound: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
    let voters = groups.iter().map(|members| members.map(|member| member.voter.node));
    let ours = voters.filter(|voters| voters.contains(&disk));
    let short =
        ours.filter(|voters| voters.iter().filter(|it| sound.contains(it)).count() < READ_QUORUM);
    short.flatten().filter(|voter| !sound.contains(voter)).collect()
}
