//! Before a node gives its disk up, on whosever word, it makes sure that the volume can do without it.
//!
//! The verdict is for good, and is right for one bad disk. But if many disks fail their check at
//! once, the fault is more likely in the check: a wrong build, say. With fewer than three other
//! copies nothing can be recovered anyway (P5), so waiting costs nothing and keeps what is left.
//! The others may also be old copies that pass old marks, so they must have what the disk knows to be durable.
//! So may the metadata be old (R13). Neither a disk's want of a seat in it, nor a complete point that is past a cut
//! which it lacks, shows that the volume has anything. Or it may be newer than all the disks, and is then rebuilt
//! from them, which needs even those that it has no seat for.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_host::{Host, jitter};
use ledgerline_log::Lsn;
use ledgerline_meta as meta;
use ledgerline_protocol::history::{Cut, View};
use ledgerline_protocol::layout::READ_QUORUM;
use ledgerline_protocol::message::Progress;
use ledgerline_protocol::metadata::{Registration, STORAGE_PREFIX, VOLUME_KEY, VolumeState};
use ledgerline_protocol::trust::rollback::LostCommits;
use ledgerline_protocol::{History, Layout, NodeId};

use crate::canvass::Canvass;
use crate::holdings::Prefix;

/// The pause between two rounds of questions doubles between these.
const PAUSES: [Duration; 2] = [Duration::from_millis(20), Duration::from_secs(1)];
/// Each round lists the whole fleet, and all of the fleet may be doing so.
const PAUSE_PER_NODE: Duration = Duration::from_millis(10);
/// The wait may take days, and a copy that has answered may be damaged or lost meanwhile. So all
/// answers are forgotten after this many rounds.
const ROUNDS_PER_POLL: u64 = 8;

/// The complete points of the disks that have passed their own checks, which they show by listening.
type Answers = BTreeMap<NodeId, (View, Vec<Progress>)>;

/// Returns once each group in which `disk` votes or has a segment has three other sound voters, and some
/// voter of every group has the disk's `log`, and gives the history under which that is so. Fails if the volume has
/// gone on without those.
///
/// If the verdict `rests_on` a cut, this also returns any history that lacks it, which voids the verdict.
pub async fn wait(
    host: &Host,
    store: &dyn meta::Store,
    disk: NodeId,
    log: &Prefix,
    rests_on: Option<Cut>,
    reason: &str,
) -> Result<History, LostCommits> {
    let mut canvass = Canvass::new(host, |view, description| (view, description.segments));
    let mut pause = PAUSES[0];
    let (mut fleet_pause, mut round) = (Duration::ZERO, 0);
    loop {
        round += 1;
        if round % ROUNDS_PER_POLL == 0 {
            canvass.answers.lock().clear();
        }
        // Taken first, so that the history has any cut by which a complete point has leapt over ours.
        let mut sound = canvass.answers.lock().clone();
        // Find the voters that have yet to answer, and ask each of them again.
        let volume = meta::read::<VolumeState>(store, VOLUME_KEY).await;
        let registrations = meta::read_all::<Registration>(store, STORAGE_PREFIX).await;
        if matches!(volume, Ok(None)) && log.end == Lsn::ZERO {
            return Ok(History::default());
        }
        if let (Ok(Some(volume)), Ok(registrations)) = (volume, registrations) {
            fleet_pause = PAUSE_PER_NODE * registrations.len() as u32;
            let VolumeState { layout, history, .. } = volume.value;
            if let Some(lost) = LostCommits::find(disk, log.end, &log.history, &history) {
                return Err(lost);
            }
            // One that is condemned may still answer, but is about to go too.
            for id in registrations.iter().flat_map(|(_, entry)| &entry.value.condemned) {
                sound.remove(id);
            }
            sound.retain(|_, &mut (view, _)| {
                view.history_len <= history.length()
                    && !history.has_outrun(view.history_len)
                    && !history.contradicts(view)
            });
            let wanted = voters_to_ask(&layout, disk, log, &sound);
            if wanted.is_empty() || rests_on.is_some_and(|cut| history.lacks(cut)) {
                return Ok(history);
            }
            let entries = registrations.into_iter().map(|(_, entry)| entry.value);
            for Registration { id, address, .. } in entries.filter(|it| wanted.contains(&it.id)) {
                canvass.ask(id, address);
            }
        }
        // Back off, and tell the operator once, when the pause is about to reach its limit.
        host.sleep(jitter(pause.max(fleet_pause), host.random())).await;
        if pause < PAUSES[1] && pause * 2 >= PAUSES[1] {
            tracing::error!(
                "the disk fails its check, as {reason}; it is left as it is until three other \
                 copies of each of its groups answer, and have its commits. If many nodes say this, \
                 suspect the build, or that old copies have run in place of these disks"
            );
        }
        pause = PAUSES[1].min(pause * 2);
    }
}

/// Those of the groups that cannot yet do without `disk`. Empty only if there is no such group.
fn voters_to_ask(layout: &Layout, disk: NodeId, log: &Prefix, sound: &Answers) -> BTreeSet<NodeId> {
    let mut wanted = BTreeSet::new();
    // Old metadata may lack the later stripes.
    let known = layout.groups.len().max(layout.geometry.stripe_groups as usize);
    if log.tails.iter().any(|(group, &tail)| tail > Lsn::ZERO && group.index() >= known) {
        wanted.insert(disk);
    }
    for (group, members) in layout.iter() {
        let voters = members.map(|member| member.voter);
        let votes = voters.iter().any(|voter| voter.node == disk);
        // The first group stands for the volume, for a disk that has no part in any.
        if !votes && !log.tails.contains_key(&group) && group.index() > 0 {
            continue;
        }
        let ours = log.tails.get(&group).copied().unwrap_or_default();
        let answering = voters.iter().filter_map(|voter| {
            let progress = sound.get(&voter.node)?.1.iter().find(|it| it.segment == voter.id);
            Some(progress.map_or(Lsn::ZERO, |it| it.complete))
        });
        let complete = Vec::from_iter(answering);
        // Without its cut, the disk's epoch cannot be told from another of that number, whose batches
        // never reach it. Such a disk's files are kept, with an alarm, once it is given up.
        let is_beyond_reach =
            |theirs| ours.is_far_beyond(theirs) && log.history.opener(ours.epoch()).is_none();
        let is_unmatched = complete.iter().all(|&theirs| theirs < ours && !is_beyond_reach(theirs));
        if is_unmatched || complete.len() < READ_QUORUM {
            let nodes = voters.iter().map(|voter| voter.node);
            wanted.extend(nodes.filter(|node| is_unmatched || !sound.contains_key(node)));
        }
    }
    wanted
}
