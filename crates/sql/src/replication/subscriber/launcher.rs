//! Keeping one run of each enabled subscription going, for as long as this node is the writer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use ledgerline_catalog::{Catalog, Database, Oid, Role, Subscription};
use ledgerline_engine::Isolation;
use ledgerline_host::Gauge;
use ledgerline_source::is_passing;
use ledgerline_value::panics::Mutex;
use ledgerline_value::{Reason, Result, SqlError};

use super::progress::Progress;
use super::receiver;
use super::views::spell_out;
use super::worker::{self, Status, Worker};
use crate::ddl;
use crate::session::{Interrupt, Session, SharedState};

/// The pause before another run doubles between these, for as long as the runs get no further.
const RETRY_PAUSE: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(5)];

pub(super) type Spawn = Arc<dyn Fn(BoxFuture<'static, ()>) + Send + Sync>;

/// What this node knows of each subscription that it has run.
#[derive(Default)]
pub(crate) struct Registry(pub(super) Mutex<BTreeMap<Oid, History>>);

#[derive(Default)]
pub(super) struct History {
    /// Every worker holds the run, so another starts only once all of them have ended.
    pub run: Weak<Run>,
    pub apply_errors: i64,
    pub copy_errors: i64,
    /// What ended the last run, until one has got further.
    pub failure: Option<Failure>,
}

pub(super) struct Failure {
    pub error: SqlError,
    /// The end of the last transaction that the run had applied in full, and perhaps not committed.
    position: u64,
    revision: u64,
    pause: Duration,
    at: Instant,
}

/// The work for one definition of a subscription, from connecting until the first error.
pub(super) struct Run {
    pub node: Arc<SharedState>,
    pub subscription: Arc<Subscription>,
    pub database: Arc<Database>,
    pub owner: Arc<Role>,
    pub spawn: Spawn,
    /// A commit must end here, so that a transaction that fails again holds back no earlier one.
    pub failed_after: Option<u64>,
    pub state: Mutex<RunState>,
}

#[derive(Default)]
pub(super) struct RunState {
    pub is_stopped: bool,
    /// By their sessions' pids.
    pub workers: BTreeMap<i32, Status>,
    /// The end of the last transaction that was applied in full. `None` until the stream has begun.
    pub position: Option<u64>,
    /// Whether whole transactions were rolled back with the one that failed. The next run commits them.
    pub has_undone_others: bool,
    pub is_copying: bool,
}

impl Registry {
    pub fn stop(&self, subscription: Oid) {
        let run = self.0.lock().get(&subscription).and_then(|history| history.run.upgrade());
        if let Some(run) = run {
            run.stop();
        }
    }
}

impl Run {
    fn stop(&self) {
        let mut state = self.state.lock();
        state.is_stopped = true;
        for status in state.workers.values() {
            status.backend.interrupt(Interrupt::Terminate);
        }
    }

    pub fn forget_failure(&self) {
        if let Some(history) = self.node.subscribers.0.lock().get_mut(&self.subscription.oid) {
            history.failure = None;
        }
    }

    fn record(&self, error: SqlError) {
        let mut histories = self.node.subscribers.0.lock();
        let Some(history) = histories.get_mut(&self.subscription.oid) else { return };
        let state = self.state.lock();
        *if state.is_copying { &mut history.copy_errors } else { &mut history.apply_errors } += 1;
        let pause = history.failure.as_ref().map_or(Duration::ZERO, |last| last.pause * 2);
        history.failure = Some(Failure {
            error,
            position: state.position.or(self.failed_after).unwrap_or_default(),
            revision: self.subscription.revision,
            pause: pause.clamp(RETRY_PAUSE[0], RETRY_PAUSE[1]),
            at: Instant::now(),
        });
    }
}

pub struct Launcher {
    node: Arc<SharedState>,
    spawn: Spawn,
    report: fn(&str, &str),
    failing: Gauge,
}

impl Launcher {
    /// `spawn` is given tasks that compute as statements do. `report` is told of each subscription's errors.
    pub fn new(
        node: Arc<SharedState>,
        spawn: impl Fn(BoxFuture<'static, ()>) + Send + Sync + 'static,
        report: fn(&str, &str),
    ) -> Launcher {
        let failing = (node.engine.host().metrics)
            .gauge("subscriptions_failing", "Subscriptions that an error has stopped");
        Launcher { node, spawn: Arc::new(spawn), report, failing }
    }

    /// Makes one pass. Call it several times a second.
    pub async fn run(&self) -> Result<()> {
        let (mut defined, mut failing) = (BTreeMap::new(), BTreeSet::new());
        if self.node.engine.is_writer() {
            let mut txn = self.node.engine.connect(0).begin(Isolation::ReadCommitted);
            let first = self.node.catalogs.newest(&mut txn).await?;
            for database in first.databases().filter(|it| it.has_subscribed) {
                let catalog = self.node.catalogs_of(database.id).newest(&mut txn).await?;
                defined.extend(
                    catalog.subscriptions().map(|it| (it.oid, (it.clone(), catalog.clone()))),
                );
            }
            for (&subscription, _) in defined.iter().filter(|(_, (it, _))| !it.is_enabled) {
                let error = Progress { subscription, table: None }.read_error(&mut txn).await?;
                failing.extend(error.map(|_| subscription));
            }
        }
        let mut histories = self.node.subscribers.0.lock();
        histories.retain(|&oid, history| {
            let revision = defined.get(&oid).map(|(it, _)| it.revision);
            let Some(run) = history.run.upgrade() else { return revision.is_some() };
            if revision != Some(run.subscription.revision) {
                run.stop();
            }
            true
        });
        for (subscription, catalog) in defined.values().filter(|(it, _)| it.is_enabled) {
            let history = histories.entry(subscription.oid).or_default();
            let failure = history.failure.as_ref();
            let must_pause = failure.is_some_and(|it| {
                it.revision == subscription.revision && it.at.elapsed() < it.pause
            });
            if history.run.strong_count() == 0 && !must_pause {
                history.run = self.start(catalog, subscription, failure.map(|it| it.position));
            }
        }
        failing
            .extend(histories.iter().filter(|(_, it)| it.failure.is_some()).map(|(&oid, _)| oid));
        self.failing.set(failing.len() as i64);
        Ok(())
    }

    fn start(
        &self,
        catalog: &Catalog,
        subscription: &Arc<Subscription>,
        failed_after: Option<u64>,
    ) -> Weak<Run> {
        let run = Arc::new(Run {
            node: self.node.clone(),
            subscription: subscription.clone(),
            database: catalog.database().clone(),
            owner: catalog.role(subscription.owner).expect("an owner cannot be dropped").clone(),
            spawn: self.spawn.clone(),
            failed_after,
            state: Mutex::default(),
        });
        let (started, report) = (Arc::downgrade(&run), self.report);
        (self.spawn)(Box::pin(async move {
            let ended = worker::work(&run, |worker: &mut Worker| Box::pin(receiver::run(worker)));
            let Err(error) = ended.await else { return };
            if run.state.lock().is_stopped {
                return;
            }
            report(&run.subscription.name, &for_log(&error));
            let stands_at_error = !is_passing(&error) && !run.state.lock().has_undone_others;
            if run.subscription.disables_on_error && stands_at_error {
                let cx = &mut Session::in_background(&run.node, run.database.id).cx;
                // If this fails, the next run meets the same error and tries again.
                ddl::replication::subscription::disable(cx, &run.subscription, &spell_out(&error))
                    .await
                    .ok();
            }
            run.record(error);
        }));
        started
    }
}

/// An error about a row may quote its values, which only superusers may see.
fn for_log(error: &SqlError) -> String {
    let hint = "see last_error in pg_stat_subscription_stats";
    let is_ours = is_passing(error) && error.reason != Some(Reason::Raised);
    format!("{}: {}", error.state, if is_ours { &error.message } else { hint })
}
