//! Takes an empty cluster through a restore: this does the waiting, and says what it waits for.

use std::time::{Duration, Instant};

use ledgerline_meta::{self as meta, Store};
use ledgerline_protocol::origin::{Fetched, Origin, Standing};
use ledgerline_volume::origin::{self, Error, Reports, Stage};
use tokio::time::sleep;

use super::progress::Progress;
use crate::config::Role;
use crate::status::Observer;
use crate::status::control::{ControlReply, ControlRequest};

const POLL: Duration = Duration::from_millis(100);
/// The store may take this long to answer before the command gives up. It may be just starting.
const STORE_PATIENCE: Duration = Duration::from_secs(60);
/// If no node has reported anything new for this long, the volume opens without those that have not
/// finished, provided that it can. Repair then does their work.
const STRAGGLER_GRACE: Duration = Duration::from_secs(30);
const CALL_LIMIT: Duration = Duration::from_secs(10);
/// A larger number of nodes is counted, and not named.
const NAMED_NODES: usize = 5;

pub struct Rollout {
    observer: Observer,
    origin: Origin,
}

impl Rollout {
    pub fn new(observer: Observer, origin: Origin) -> Self {
        Self { observer: observer.lasting(), origin }
    }

    /// Returns the origin of the restore that has been begun on a cluster and not finished.
    pub async fn under_way(observer: &Observer) -> anyhow::Result<Option<Origin>> {
        patiently(|| origin::under_way(&*observer.meta)).await
    }

    pub async fn has_volume(observer: &Observer) -> anyhow::Result<bool> {
        patiently(|| origin::has_volume(&*observer.meta)).await
    }

    fn store(&self) -> &dyn Store {
        &*self.observer.meta
    }

    pub async fn begin(&self) -> anyhow::Result<()> {
        patiently(|| origin::begin(self.store(), &self.origin)).await
    }

    /// Begins, unless an earlier run in a store that is the restore's own has made the volume.
    pub async fn begin_or_resume(&self) -> anyhow::Result<()> {
        match patiently(|| origin::is_recorded(self.store(), &self.origin)).await? {
            true => Ok(()),
            false => self.begin().await,
        }
    }

    /// Waits for the storage nodes to fetch the volume, and records it.
    pub async fn fetch(&self) -> anyhow::Result<()> {
        let nodes = self.observer.cluster.with_role(Role::Storage).map(|node| node.name.clone());
        let (nodes, progress) = (nodes.collect::<Vec<_>>(), Progress::new("fetched"));
        let (mut reports, mut last_news) = (Reports::new(), Instant::now());
        loop {
            let asked = Instant::now();
            let is_stalled = !reports.is_empty() && last_news.elapsed() > STRAGGLER_GRACE;
            let what = (&self.origin, &nodes[..]);
            match patiently(|| {
                origin::advance(
                    (&self.observer.host, self.store()),
                    what,
                    is_stalled,
                    rand::random(),
                )
            })
            .await?
            {
                Stage::Registering(absent) => {
                    progress.say(format!("waiting for {} to start", name_some(absent.iter())));
                }
                Stage::Fetching(latest) => {
                    if latest != reports {
                        (reports, last_news) = (latest, Instant::now());
                    }
                    show(&reports, is_stalled, &progress);
                }
                Stage::Recorded if is_stalled => {
                    eprintln!("warning: opening without {}", unfinished(&reports));
                    return Ok(());
                }
                Stage::Recorded => return Ok(()),
            }
            // A large fleet's reports take the store a while to list.
            sleep(POLL.max(4 * asked.elapsed())).await;
        }
    }

    /// Waits for a writer, has it give the superuser this cluster's password, and drops the plan.
    pub async fn finish(&self) -> anyhow::Result<()> {
        let progress = Progress::new("");
        while Self::under_way(&self.observer).await?.is_some() {
            let status = self.observer.observe(false).await;
            // A standby can change no role. The plan is needed until its volume has recorded its source.
            if self.origin.follows && status.region.is_some() {
                return patiently(|| origin::end(self.store())).await;
            }
            let reply = match status.writer().filter(|_| status.writable) {
                Some(writer) => {
                    let request = ControlRequest::AdoptSuperuser;
                    self.observer.caller.call(&writer.address, &request, CALL_LIMIT).await
                }
                None => None,
            };
            progress.say(match (reply, status.problems.first()) {
                (Some(ControlReply::Adopted), _) => {
                    return patiently(|| origin::end(self.store())).await;
                }
                (Some(ControlReply::Refused(why)), _) => format!("waiting: {why}"),
                (_, Some(problem)) => format!("waiting: {problem}"),
                (_, None) => "waiting for a writer".to_owned(),
            });
            sleep(POLL).await;
        }
        Ok(())
    }
}

fn show(reports: &Reports, is_stalled: bool, progress: &Progress) {
    let hindrance = reports.iter().find_map(|(name, report)| match &report.as_ref()?.standing {
        Standing::Retrying(why) => Some(format!("{name} is waiting: {why}")),
        _ => None,
    });
    let silence = is_stalled.then(|| format!("waiting for {}", unfinished(reports)));
    let sum = |part: fn(&Fetched) -> u64| reports.values().flatten().map(part).sum();
    match hindrance.or(silence) {
        Some(line) => progress.say(line),
        None => progress.show(sum(|it| it.done_bytes), sum(|it| it.all_bytes)),
    }
}

fn unfinished(reports: &Reports) -> String {
    let is_unfinished =
        |report: &Option<Fetched>| !report.as_ref().is_some_and(Fetched::is_finished);
    name_some(reports.iter().filter(|(_, report)| is_unfinished(report)).map(|(name, _)| name))
}

fn name_some<'a>(names: impl Iterator<Item = &'a String>) -> String {
    let names: Vec<_> = names.map(String::as_str).collect();
    match names.len() {
        ..=NAMED_NODES => names.join(", "),
        many => format!("{many} storage nodes"),
    }
}

async fn patiently<T, Step>(step: impl Fn() -> Step) -> anyhow::Result<T>
where
    Step: Future<Output = Result<T, Error>>,
{
    let began = Instant::now();
    loop {
        match step().await {
            Err(Error::Meta(meta::Error::Unavailable(_))) if began.elapsed() < STORE_PATIENCE => {}
            outcome => return Ok(outcome?),
        }
        sleep(POLL).await;
    }
}
