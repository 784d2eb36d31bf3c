//! Measures this node's machine, and takes the trials that the writer sets. The rules are in
//! `protocol::sickness`.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_host::{Instant, ProcessorTimes};
use ledgerline_protocol::message::RequestBody;
use ledgerline_protocol::sickness::vitals::{SAMPLE_EVERY, Sample, Samples};
use ledgerline_protocol::sickness::{Checkup, Sickness, TRIAL_TIME, Task, Trial, Vitals};
use ledgerline_protocol::status::Role;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::links::WeakLinks;
use crate::node::VolumeNode;

/// A verdict stands for this long unless it is renewed, so that a replica does not go in and out of service.
const VERDICT_LIFE: Duration = Duration::from_secs(5);
/// A replica that has lost a packet sends storage so many more in each sample, to learn how many it loses.
const EXTRA_INQUIRIES: u32 = 5;
/// A trial's bytes go in so many messages, which are enough to show a loss of one in fifty.
const TRIAL_MESSAGES: u64 = 600;
/// Each storage node has this many of them on their way, so that a long round trip does not fail the trial.
const TRIAL_WINDOW: usize = 16;
/// Bounds what a writer can have this node allocate for one message.
const MAX_PADDING_BYTES: u64 = 128 << 10;

/// What the measuring task shares with the node's roles.
#[derive(Default)]
pub struct Examination {
    state: Mutex<State>,
    trial_set: Notify,
}

#[derive(Default)]
struct State {
    vitals: Option<Vitals>,
    /// The last verdict, and when it was given.
    sickness: Option<(Instant, Sickness)>,
    /// The links that carry the log, if this node is the leader.
    log_links: WeakLinks,
    /// The last trial that was set, and whether it has been passed.
    trial: Option<(Trial, bool)>,
}

impl Examination {
    pub fn vitals(&self) -> Option<Vitals> {
        self.state.lock().vitals.clone()
    }

    pub fn sickness(&self, now: Instant) -> Option<Sickness> {
        let (given, sickness) = self.state.lock().sickness.clone()?;
        (now.since(given) < VERDICT_LIFE).then_some(sickness)
    }

    pub fn passed_trial(&self) -> Option<u64> {
        let (trial, is_passed) = self.state.lock().trial?;
        is_passed.then_some(trial.id)
    }

    pub fn set_log_links(&self, links: WeakLinks) {
        self.state.lock().log_links = links;
    }

    pub fn set_sickness(&self, now: Instant, sickness: Sickness) {
        if self.sickness(now).is_none() {
            tracing::warn!("this node is {sickness}, and another database node is not");
        }
        self.state.lock().sickness = Some((now, sickness));
    }

    pub fn handle_checkup(&self, now: Instant, checkup: Checkup) {
        if let Some(sickness) = checkup.sickness {
            self.set_sickness(now, sickness);
        }
        let mut state = self.state.lock();
        if let Some(trial) = checkup.trial
            && state.trial.is_none_or(|(known, _)| known != trial)
        {
            state.trial = Some((trial, false));
            self.trial_set.notify_one();
        }
    }
}

/// Cuts the machine's running totals into samples.
struct Sampler<'a> {
    node: &'a VolumeNode,
    read: Instant,
    times: ProcessorTimes,
}

impl Sampler<'_> {
    fn take(&mut self) -> Sample {
        let (now, times) = (self.node.host.now(), self.node.host.runtime.processor_times());
        let processor = ProcessorTimes {
            used: times.used.saturating_sub(self.times.used),
            waited: times.waited.saturating_sub(self.times.waited),
        };
        let mut sample = Sample { elapsed: now.since(self.read), processor, ..Sample::default() };
        (self.read, self.times) = (now, times);
        let log_links = self.node.examination.state.lock().log_links.clone();
        for (peer, link) in log_links.into_iter().chain(self.node.reader.links()) {
            if let Some(transfer) = link.upgrade().and_then(|link| link.take_transfer()) {
                sample.add_transfer(peer, transfer);
            }
        }
        sample
    }
}

/// Runs for the life of the process, on a thread of its own so that the node's load does not delay it.
pub async fn watch(node: Arc<VolumeNode>) {
    let (host, examination) = (&node.host, &node.examination);
    let mut sampler =
        Sampler { node: &node, read: host.now(), times: host.runtime.processor_times() };
    let mut samples = Samples::default();
    loop {
        let wants_packets = samples.has_resent() && node.status().role == Role::Replica;
        let is_tried = tokio::select! {
            biased;
            () = examination.trial_set.notified() => true,
            () = pass_one_sample(&node, wants_packets) => false,
        };
        // A trial is this node's own doing, so it is kept out of the samples.
        if is_tried {
            let (trial, _) = examination.state.lock().trial.expect("a trial has been set");
            let is_passed = passes(&mut sampler, trial.task).await;
            tracing::debug!(?trial, is_passed, "took a trial");
            if let Some(known) = examination.state.lock().trial.as_mut().filter(|it| it.0 == trial)
            {
                known.1 = is_passed;
            }
        } else {
            samples.push(sampler.take());
            examination.state.lock().vitals = samples.vitals(host.runtime.cores());
        }
    }
}

async fn pass_one_sample(node: &VolumeNode, wants_packets: bool) {
    let Some(map) = node.reader.map().filter(|_| wants_packets) else {
        return node.host.sleep(SAMPLE_EVERY).await;
    };
    let question = node.reader.question();
    for _ in 0..EXTRA_INQUIRIES {
        for member in map.layout.groups.first().into_iter().flatten() {
            node.reader.ask(&map, member.voter.node, RequestBody::inquire(question.id));
        }
        node.host.sleep(SAMPLE_EVERY / EXTRA_INQUIRIES).await;
    }
}

async fn passes(sampler: &mut Sampler<'_>, task: Task) -> bool {
    let (node, runtime) = (sampler.node, &sampler.node.host.runtime);
    sampler.take();
    match task {
        Task::Compute { millicores } => {
            let threads = millicores.div_ceil(1000) as usize + 1;
            runtime.keep_busy(threads.min(runtime.cores()), TRIAL_TIME);
            node.host.sleep(TRIAL_TIME).await;
            sampler.take().used_millicores() >= millicores
        }
        Task::Send { bytes, most_resent_permille } => {
            let sent = node.host.timeout(TRIAL_TIME, send_to_storage(node, bytes)).await;
            let resent_permille = sampler.take().resent_permille();
            sent.flatten().is_some() && resent_permille <= most_resent_permille
        }
    }
}

/// Sends the first group's voters so many bytes between them, and ends once those have arrived.
async fn send_to_storage(node: &VolumeNode, bytes: u64) -> Option<()> {
    let (map, mut question) = (node.reader.map()?, node.reader.question());
    let padding = Bytes::from(vec![0; (bytes / TRIAL_MESSAGES).min(MAX_PADDING_BYTES) as usize]);
    let id = question.id;
    let send =
        |to| node.reader.ask(&map, to, RequestBody::Inquire { id, padding: padding.clone() });
    for member in map.layout.groups.first()? {
        for _ in 0..TRIAL_WINDOW {
            send(member.voter.node);
        }
    }
    for _ in 0..TRIAL_MESSAGES {
        let (from, _) = question.answers.recv().await?;
        send(from);
    }
    Some(())
}
