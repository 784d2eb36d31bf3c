//! Whether the metadata that a claim is made on could be an old copy which nobody contradicts (R13).
//!
//! Three replaced nodes that missed their replacement agree with the metadata from before it. So three
//! replies are enough only if the store has not started again since a writer confirmed it, or if this
//! node has kept watch since it last heard a writer. A leader that has lost its watch is bound by the same:
//! it may have been cut off with those three, and deposed. Its own clock may have stood still meanwhile,
//! so it holds that against the wall clocks of its machine and of storage.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_meta::{self as meta, Put, Store, Unavailable, Version};
use ledgerline_protocol::feed::MapVersion;
use ledgerline_protocol::layout::{COPIES, READ_QUORUM};
use ledgerline_protocol::message::{ReplyBody, RequestBody};
use ledgerline_protocol::metadata::{
    CLUSTER_KEY, CONFIRMED_KEY, CONFIRMED_LAYOUT_KEY, Registration, STORAGE_PREFIX, VOLUME_KEY,
    VolumeState,
};
use ledgerline_protocol::{NodeId, codec};

use crate::claim::{ClaimId, Registrations, read_registrations};
use crate::node::VolumeNode;

/// Longer than an election in the store. Commits on new seats wait it out if a watcher may have missed them.
pub const LONGEST_GAP: Duration = Duration::from_secs(10);
/// Leaves the look time to be answered, or to fail and be made again.
const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(3);
const COMPARE_CLOCKS_EVERY: Duration = Duration::from_secs(1);
/// A later answer does not say when its clock was read.
const CLOCK_TIMEOUT: Duration = Duration::from_millis(500);
/// A clock that gains this much on ours shows that ours stood still. If it was only set, the watch is
/// lost in vain until the next lease or look.
const SUSPENSION_MICROS: i64 = 2_000_000;
/// The bits that the label of a new store's mark may use. The rest are zero, which tells it from an incarnation.
const LABEL_BITS: u64 = u64::MAX << 32;

#[derive(Clone, Copy, Default)]
pub struct Watch {
    /// The last time up to which this node would have noticed the store going back.
    until: Option<Instant>,
    /// It began on a store that may have been an old copy already. So it shows nothing, but can lapse.
    began_in_doubt: bool,
    /// When this node last learnt that its clock had stood still, or its store was wrong. No watch reaches across that.
    broken: Option<Instant>,
    /// The [`VolumeState::store_mark`] of the value on which it began, until a writer is heard. A volume that
    /// was made in the middle of a restore is behind the old copy, so no look would see the store go back.
    only_for: Option<Option<u64>>,
    /// The latest settled map that this node has learnt of. Its own map may be older, or be that of an old
    /// copy whose layout recoveries have counted up.
    reached: MapVersion,
}

/// How far each wall clock was ahead of this node's own time when it was last read. `None` is this machine.
#[derive(Default)]
pub struct Clocks(BTreeMap<Option<NodeId>, i64>);

impl Clocks {
    /// Whether the clock has leapt since it was last read. The others will show the same, and are forgotten.
    fn has_leapt(&mut self, owner: Option<NodeId>, wall_micros: i64, now: Instant) -> bool {
        let lead = wall_micros.saturating_sub((now.as_nanos() / 1000) as i64);
        let gain = self.0.get(&owner).map_or(0, |&last| lead.saturating_sub(last));
        if gain >= SUSPENSION_MICROS {
            self.0.clear();
        }
        self.0.insert(owner, lead);
        gain >= SUSPENSION_MICROS
    }
}

impl Watch {
    /// For a claimant whose recovery has yet to show that the metadata is current.
    pub fn in_doubt(now: Instant) -> Self {
        Self { until: Some(now), began_in_doubt: true, ..Self::default() }
    }

    /// The metadata was current at that time: storage confirmed a writer's epoch, or the store had not
    /// restarted unseen.
    pub fn renew(&mut self, at: Instant) {
        let known = self.until.filter(|_| !self.began_in_doubt);
        (self.until, self.began_in_doubt, self.only_for) = (known.max(Some(at)), false, None);
    }

    /// This node is about to make the volume. An empty store shows nothing, but a leader needs a watch that can lapse.
    pub fn handle_new_volume(&mut self, now: Instant) {
        if !self.is_unbroken(now) {
            (self.until, self.began_in_doubt) = (Some(now), true);
        }
    }

    /// Looks no longer prolong it. It takes a later lease, writer or confirmed store to begin again.
    pub fn break_off(&mut self, now: Instant) {
        self.broken = Some(now);
    }

    pub fn handle_map(&mut self, settled: MapVersion) {
        self.reached = self.reached.max(settled);
    }

    /// Whether the watch can speak for a value that was read after this copy of it was taken.
    pub fn covers(self, state: &VolumeState) -> bool {
        state.settled_map() >= self.reached
            && self.only_for.is_none_or(|mark| mark == state.store_mark)
    }

    /// The volume's value has been read, and held against what this node knows. The answer may have waited
    /// out a pause of this process, so it counts from when it was `asked` for.
    pub fn handle_look(&mut self, now: Instant, asked: Instant) {
        if self.is_kept(now) {
            self.until = self.until.max(Some(asked));
        }
    }

    /// Whether a watch was kept, but no longer is.
    pub fn has_lapsed(self, now: Instant) -> bool {
        self.until.is_some() && !self.is_kept(now)
    }

    /// Whether a look is needed soon, and could still prolong it.
    pub fn is_running_out(self, now: Instant) -> bool {
        self.is_kept(now) && self.until.is_some_and(|last| now.since(last) >= LOOK_AGAIN_AFTER)
    }

    pub fn is_unbroken(self, now: Instant) -> bool {
        self.is_kept(now) && !self.began_in_doubt
    }

    fn is_kept(self, now: Instant) -> bool {
        self.until > self.broken && self.until.is_some_and(|last| now.since(last) < LONGEST_GAP)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Standing {
    Current,
    /// It shows nothing to hold the next value against, and may be restored at any moment.
    Empty,
    InDoubt,
}

/// Whether the store may be an old copy, for all that this node knows. If it is known not to be, the
/// node's watch begins again, unless the node holds the claim `held` and the store names another.
pub async fn judge(node: &VolumeNode, held: Option<ClaimId>) -> Result<Standing, meta::Error> {
    let (store, now) = (&*node.meta, node.host.now());
    let watch = node.shared_status.lock().watch;
    if watch.is_unbroken(now) && watch.only_for.is_none() {
        return Ok(Standing::Current);
    }
    // First, since an empty store lacks a confirmation too.
    let Some(first) = meta::read::<VolumeState>(store, VOLUME_KEY).await? else {
        return Ok(Standing::Empty);
    };
    let mark = first.value.store_mark;
    if watch.is_unbroken(now) && watch.only_for == Some(mark) {
        return Ok(Standing::Current);
    }
    let Some(layout) = confirmed_layout(store, mark).await? else { return Ok(Standing::InDoubt) };
    Ok(match meta::read::<VolumeState>(store, VOLUME_KEY).await?.map(|it| it.value) {
        Some(state) if state.settled_layout() < layout || state.store_mark != mark => {
            Standing::InDoubt
        }
        Some(state) => {
            let watch = &mut node.shared_status.lock().watch;
            watch.handle_map(state.settled_map());
            // A deposed leader would use the watch to write to a copy that still names it.
            if held.is_none_or(|ours| ours == ClaimId::of(&state)) {
                watch.renew(now);
                watch.only_for = Some(mark);
            }
            Standing::Current
        }
        None => Standing::Empty,
    })
}

/// `None` if the store has started again since it was confirmed or marked, if that was for a volume with
/// another `store_mark`, or if the confirmation was written back or left out.
async fn confirmed_layout(
    store: &dyn Store,
    store_mark: Option<u64>,
) -> Result<Option<u64>, meta::Error> {
    let mut confirmed = meta::read::<u64>(store, CONFIRMED_KEY).await?;
    loop {
        let layout = meta::read::<u64>(store, CONFIRMED_LAYOUT_KEY).await?;
        let number = layout.as_ref().map_or(0, |it| it.value);
        let Some(first) = confirmed else { return Ok(None) };
        let present = for_volume(incarnation(store).await?, store_mark);
        let is_tied = layout.as_ref().is_some_and(|it| first.value == tie(present, it.version));
        if first.value == present || is_tied {
            return Ok(Some(number));
        }
        if let Some(label) = layout.and_then(|it| label_of(first.value, it.version))
            && store_mark == Some(name_mark(store, label).await?)
        {
            return Ok(Some(number));
        }
        // A leader may have confirmed another layout between our reads.
        confirmed = meta::read(store, CONFIRMED_KEY).await?;
        if confirmed.as_ref().is_some_and(|it| it.version == first.version) {
            return Ok(None);
        }
    }
}

/// Makes a confirmation speak only for values with that `store_mark`. The mark has an incarnation in it,
/// and is rotated so that the two do not cancel out.
fn for_volume(incarnation: u64, store_mark: Option<u64>) -> u64 {
    incarnation ^ store_mark.unwrap_or(0).rotate_left(16)
}

/// Ties a confirmation to one write of the layout's key, which a restore cannot make again.
fn tie(incarnation: u64, layout_written: Version) -> u64 {
    incarnation ^ layout_written.0
}

/// `None` unless `confirmed` is the mark of a new store, tied to that write of the layout's key.
fn label_of(confirmed: u64, layout_written: Version) -> Option<u64> {
    Some(confirmed ^ layout_written.0).filter(|label| label & !LABEL_BITS == 0)
}

/// Changes when the store starts again. It leaves out the cluster's id, which may be written after the volume.
async fn name_mark(store: &dyn Store, label: u64) -> Result<u64, Unavailable> {
    Ok(label ^ store.incarnation().await?)
}

/// Changes when the store starts again, and when its keys are written back: nothing else writes the
/// cluster's id a second time.
pub async fn incarnation(store: &dyn Store) -> Result<u64, meta::Error> {
    let written = store.get(CLUSTER_KEY).await?.map_or(0, |it| it.version.0);
    Ok(store.incarnation().await?.wrapping_add(written.rotate_left(32)))
}

/// Keeps readings against which a suspension will show.
pub async fn watch_clocks(node: Arc<VolumeNode>) {
    loop {
        compare_clocks(&node, COPIES).await;
        node.host.sleep(COMPARE_CLOCKS_EVERY).await;
    }
}

/// Whether storage has answered, and by its clocks too the watch has not lapsed. To be asked before
/// anything is written that rests on the watch.
pub async fn is_awake(node: &VolumeNode) -> bool {
    compare_clocks(node, READ_QUORUM).await > 0
        && !node.shared_status.lock().watch.has_lapsed(node.host.now())
}

/// Reads this machine's wall clock, and those of `enough` copies of the first group. Gives how many answered.
async fn compare_clocks(node: &VolumeNode, enough: usize) -> usize {
    let host = &node.host;
    let compare = |owner, wall_micros, asked: Instant| {
        let (mut shared_status, now) = (node.shared_status.lock(), host.now());
        let is_prompt = now.since(asked) <= CLOCK_TIMEOUT;
        if is_prompt && shared_status.clocks.has_leapt(owner, wall_micros, now) {
            tracing::info!("this machine was suspended, or a clock has been set");
            shared_status.watch.break_off(now);
        }
        is_prompt
    };
    let (asked, mut answers) = (host.now(), 0);
    compare(None, host.runtime.wall_micros(), asked);
    let (Some(map), mut question) = (node.reader.map(), node.reader.question()) else { return 0 };
    for member in map.layout.groups.first().into_iter().flatten() {
        node.reader.ask(&map, member.voter.node, RequestBody::Inquire { id: question.id });
    }
    let collect = async {
        while answers < enough
            && let Some((from, ReplyBody::Hearing { wall_micros, .. })) =
                question.answers.recv().await
        {
            answers += usize::from(compare(Some(from), wall_micros, asked));
        }
    };
    host.timeout(CLOCK_TIMEOUT, collect).await;
    answers
}

/// For whoever is about to write `state` into a store that has no volume. A value that comes without
/// this, or a confirmation, was copied from somewhere. Like a confirmation, it excuses no earlier layout.
/// Gives the [`VolumeState::store_mark`] to write it with.
pub async fn mark_as_new(
    store: &dyn Store,
    state: &VolumeState,
) -> Result<Option<u64>, Unavailable> {
    if store.get(VOLUME_KEY).await?.is_some() {
        return Ok(None);
    }
    let _: Put = meta::write_if(store, CONFIRMED_LAYOUT_KEY, None, &state.settled_layout()).await?;
    // An earlier attempt or a rival may have written it, but so may a restore of old keys. Their
    // layout is a later one if we have taken the half-filled store for that of a new cluster.
    let stored = match meta::read::<u64>(store, CONFIRMED_LAYOUT_KEY).await {
        Err(meta::Error::Unavailable(cause)) => return Err(cause),
        stored => stored.ok().flatten(),
    };
    let Some(layout) = stored.filter(|it| it.value == state.settled_layout()) else {
        return Ok(None);
    };
    let mark = tie(state.leader.nonce & LABEL_BITS, layout.version);
    let _: Put = meta::write_if(store, CONFIRMED_KEY, None, &mark).await?;
    // The first mark stays, and everyone names that one, since any of them may win the volume's key.
    match stored_label(store).await? {
        Some(label) => Ok(Some(name_mark(store, label).await?)),
        None => Ok(None),
    }
}

/// Reads the mark and the layout's key in one step, as the name of the one begins the other's.
async fn stored_label(store: &dyn Store) -> Result<Option<u64>, Unavailable> {
    let keys = BTreeMap::from_iter(store.list(CONFIRMED_KEY).await?);
    let mark = keys.get(CONFIRMED_KEY).and_then(|it| codec::decode_metadata(&it.value).ok());
    let layout = keys.get(CONFIRMED_LAYOUT_KEY);
    Ok(mark.zip(layout).and_then(|(mark, layout)| label_of(mark, layout.version)))
}

/// For a leader that has kept watch, has read `incarnation`, and since then found the volume's value
/// current, as `state`. The old tie is undone first, so stopping halfway raises no doubt.
/// False if a successor has claimed.
pub async fn confirm(
    store: &dyn Store,
    state: &VolumeState,
    incarnation: u64,
) -> Result<bool, meta::Error> {
    let (ours, layout) = (ClaimId::of(state), state.settled_layout());
    let incarnation = for_volume(incarnation, state.store_mark);
    let set = |key, value| set_as_holder(store, ours, key, value);
    let stored = meta::read::<u64>(store, CONFIRMED_LAYOUT_KEY).await?;
    let mut written = stored.filter(|it| it.value == layout).map(|it| it.version);
    if written.is_none() && set(CONFIRMED_KEY, incarnation).await?.is_some() {
        written = set(CONFIRMED_LAYOUT_KEY, layout).await?;
    }
    let Some(written) = written else { return Ok(false) };
    Ok(set(CONFIRMED_KEY, tie(incarnation, written)).await?.is_some())
}

/// Gives the version that has `value`, or `None` if a successor has claimed. A successor confirms only once,
/// so nothing of ours may land on top of that. The claim is therefore checked after the key is read.
async fn set_as_holder(
    store: &dyn Store,
    ours: ClaimId,
    key: &str,
    value: u64,
) -> Result<Option<Version>, meta::Error> {
    loop {
        let expected = match meta::read::<u64>(store, key).await? {
            Some(stored) if stored.value == value => return Ok(Some(stored.version)),
            stored => stored.map(|it| it.version),
        };
        let volume = meta::read::<VolumeState>(store, VOLUME_KEY).await?;
        if volume.is_none_or(|it| ClaimId::of(&it.value) != ours) {
            return Ok(None);
        }
        if let Put::Written(version) = meta::write_if(store, key, expected, &value).await? {
            return Ok(Some(version));
        }
    }
}

/// What an operator's word is tied to. It changes with the incarnation, and with each layout that a
/// writer confirms, so keys that are written back from before a replacement do not bring it back.
pub async fn stamp(store: &dyn Store) -> Result<u64, meta::Error> {
    let layout = store.get(CONFIRMED_LAYOUT_KEY).await?;
    Ok(tie(incarnation(store).await?, layout.map_or(Version(0), |it| it.version)))
}

/// The registrations for a leader. A word that may have come with a copy no longer speaks for the store.
pub async fn judged_registrations(store: &dyn Store) -> Result<Registrations, meta::Error> {
    let mut registrations = read_registrations(store).await?;
    if registrations.values().any(|entry| entry.vouched_store.is_some()) {
        // Read last, so that a restore between the two reads shows.
        let present = stamp(store).await?;
        for entry in registrations.values_mut() {
            entry.vouched_store.take_if(|given| *given != present);
        }
    }
    Ok(registrations)
}

/// Takes back an operator's word for each boot that `state` records as checked, which has no more need of
/// it. A later copy of the store would otherwise carry that word to a recovery that it was not given for.
pub async fn retire_vouches(
    store: &dyn Store,
    state: &VolumeState,
    registrations: &Registrations,
) -> Result<(), meta::Error> {
    let is_spent = |entry: &Registration| {
        let mark = state.marks.get(&entry.id);
        mark.is_some_and(|mark| mark.checked && entry.vouched_boot == Some(mark.boot))
    };
    let retire = |entry: Option<Registration>| {
        Some(Registration { vouched_boot: None, vouched_store: None, ..entry.filter(is_spent)? })
    };
    for (name, _) in registrations.iter().filter(|(_, entry)| is_spent(entry)) {
        meta::update(store, &format!("{STORAGE_PREFIX}{name}"), retire).await?;
    }
    Ok(())
}
