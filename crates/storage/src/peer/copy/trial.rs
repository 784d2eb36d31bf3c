//! Times a trial copy now and then, so that `status` can say how long commits would wait for a real one.
//!
//! The node fetches pieces of one of its own segments from that group's other copies, checks them, and writes
//! them to a scratch file, all as an urgent copy would. So the rate is bound by whichever is slowest: the sources'
//! disks, the links, the processors or its own disk.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use ledgerline_host::Instant;
use ledgerline_log::{Lsn, PageId};

use super::budget;
use super::by_pages::{common_end, ranges, release_all};
use super::team::{Team, Terms};
use crate::layer::Output;
use crate::peer::Peer;
use crate::queue::Queue;
use crate::store::{Event, Store};

/// A trial ends after this many steps or this long. Commits share the links and disks with it meanwhile.
const TRIAL_STEPS: usize = 256;
const LONGEST_TRIAL: Duration = Duration::from_millis(250);
/// It draws on as many sources as a group has left when commits wait for a copy.
const URGENT_SOURCES: usize = 3;
/// It asks for this many pieces ahead.
const PIECES_AHEAD: usize = 12;
/// It writes as if it were one of so many copies. With larger writes, much of so short a trial would be the last.
const SUPPOSED_COPIES: usize = 2;
/// After a real loss all the nodes of a zone copy at once, and each is a source for the others too. A node
/// therefore counts on only this share of what it reached alone.
const SHARE_IN_A_STORM: f64 = 0.6;
/// How often the node looks whether a trial is due.
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Nodes fill in step and may share a disk, so each puts its trial off by up to this.
const MOST_DELAY: Duration = Duration::from_secs(5);
/// A node under load makes a trial this often. An idle one starts with the shortest pause, and lengthens
/// it steeply, since its sources may be busy.
const LONGEST_PAUSE: Duration = Duration::from_secs(60 * 60);
const SHORTEST_PAUSE: Duration = Duration::from_secs(5);
const PAUSE_GROWTH: u32 = 4;
/// Other work only ever slows a trial, so the best of so many counts.
const REMEMBERED_TRIALS: usize = 6;

pub async fn run(store: Arc<Store>, sources: Arc<Queue<Vec<Peer>>>) {
    let host = &store.host;
    let metrics = &store.metrics;
    // A node that holds less than a trial's worth is copied in next to no time.
    let least_held = TRIAL_STEPS * store.limits.step_bytes;
    let counters = [
        &metrics.record_bytes,
        &metrics.blocks_read,
        &metrics.copy_written,
        &metrics.donated_bytes,
    ];
    let work = || counters.iter().map(|counter| counter.get()).sum::<u64>();
    let (mut last, mut idle_pause) = (None::<Instant>, SHORTEST_PAUSE);
    let mut rates = VecDeque::new();
    while !store.is_stopped() {
        let before = work();
        host.sleep(LOOK_EVERY).await;
        // Commits stop during an urgent copy, so a trial without them is the truer one.
        let is_due = |has_rate: bool| {
            let pause = if work() == before || !has_rate { idle_pause } else { LONGEST_PAUSE };
            last.is_none_or(|at| host.now().since(at) >= pause)
        };
        if metrics.live_bytes.get() < least_held as i64 || !is_due(!rates.is_empty()) {
            continue;
        }
        host.sleep(MOST_DELAY.mul_f64((host.random() % 1000) as f64 / 1000.0)).await;
        let is_needed_elsewhere = metrics.holes.get() > 0 || store.short_of_room.load(Relaxed);
        if !is_due(!rates.is_empty()) || is_needed_elsewhere || store.is_stopped() {
            continue;
        }
        if let Some(rate) = try_copy(&store, &sources).await {
            rates.truncate(REMEMBERED_TRIALS - 1);
            rates.push_front((rate * SHARE_IN_A_STORM) as u64);
            store.trial_bytes_per_second.store(rates.iter().copied().max().unwrap_or(0), Relaxed);
        }
        last = Some(host.now());
        idle_pause = LONGEST_PAUSE.min(PAUSE_GROWTH * idle_pause);
    }
}

/// Returns the bytes a second of one trial, or `None` if it found too few sources or the disk refused it.
async fn try_copy(store: &Store, sources: &Queue<Vec<Peer>>) -> Option<f64> {
    let segments = store.segments();
    let group = segments.values().max_by_key(|segment| segment.stack().bytes())?.group;
    store.events.push(Event::TrialDue(group));
    let peers = sources.pop().await?;

    let piece_bytes = budget::step_bytes(store, store.metrics.live_bytes.get() as u64) as u32;
    let terms = Terms { pin: store.host.random(), group, after: Lsn::ZERO, piece_bytes };
    let mut output = store.new_output(&store.metrics.probe_written, || true);
    let rate = fetch(store, terms, &peers, &mut output).await;
    release_all(store, &peers, terms.pin);
    output.discard().await;
    rate
}

async fn fetch(store: &Store, terms: Terms, peers: &[Peer], file: &mut Output<'_>) -> Option<f64> {
    let mut offers = terms.survey(store, peers).await;
    offers.truncate(URGENT_SOURCES);
    let upto = common_end(&offers, |lsn| lsn > Lsn::ZERO)?;
    let team = Team::new(store, (terms, upto), peers, &offers);
    file.make_resumable(SUPPOSED_COPIES);

    // A small segment is fetched several times over.
    let pieces: Vec<_> = ranges(PageId(0), &offers[0].1.starts).collect();
    let began = store.host.now();
    let most_pieces = TRIAL_STEPS * store.limits.step_bytes / terms.piece_bytes as usize;
    let has_time = |_: &_| store.host.now().since(began) < LONGEST_TRIAL;
    let wanted = pieces.into_iter().cycle().take(most_pieces).take_while(has_time);
    let team = &team;
    let asked = wanted.map(|pages| async move { team.fetch(&pages).await });
    let mut answers = futures::stream::iter(asked).buffered(PIECES_AHEAD);
    while let Some(piece) = answers.next().await {
        file.buffer().extend_from_slice(&piece?.piece.blocks);
        file.spill().await.ok()?;
    }
    file.finish().await.ok()?;
    Some(file.position() as f64 / store.host.now().since(began).as_secs_f64().max(1e-6))
}
