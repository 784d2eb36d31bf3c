//! A session that works for a subscription, and has no client.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicI64;

use futures::future::BoxFuture;
use ledgerline_catalog::{Claim, EngineResult, Oid, SourceHistory, SourcePosition};
use ledgerline_engine::{LockMode, Ticket, Wait};
use ledgerline_value::{Result, bail, panics};

use super::launcher::Run;
use super::progress::Progress;
use crate::session::login::stored_settings;
use crate::session::{Backend, Interrupt, Session};
use crate::settings::table::shapes_values;

pub(super) struct Worker {
    pub session: Session,
    pub run: Arc<Run>,
}

/// A worker's row in `pg_stat_subscription`.
#[derive(Clone)]
pub(super) struct Status {
    pub backend: Arc<Backend>,
    /// The table that it is copying, and how many of its rows have come.
    pub table: Option<Oid>,
    pub copied_rows: Arc<AtomicI64>,
    /// The position that it has received, and the one that it has told the source, each with its time.
    pub received: Option<(u64, i64)>,
    pub reported: Option<(u64, i64)>,
}

/// Runs `job` in a new session. As in a client's, an interrupt or a panic fails only the job.
pub(super) async fn work(
    run: &Arc<Run>,
    job: impl for<'w> FnOnce(&'w mut Worker) -> BoxFuture<'w, Result<()>>,
) -> Result<()> {
    let mut worker = Worker::new(run)?;
    let mut interrupts = worker.session.backend().interrupt_watch();
    let outcome = {
        let job = pin!(async {
            worker.enter_database().await?;
            job(&mut worker).await
        });
        let mut contained = pin!(panics::contain(job));
        poll_fn(|task| interrupts.during(|| contained.as_mut().poll(task))).await
    };
    outcome.unwrap_or_else(|panic| Err(worker.session.recover(&panic)))
}

impl Worker {
    fn new(run: &Arc<Run>) -> Result<Worker> {
        let mut session = Session::in_background(&run.node, run.database.id);
        (session.cx.session.is_subscriber, session.cx.session.request.restricted) = (true, true);
        let backend = session.backend().clone();
        let mut state = run.state.lock();
        if state.is_stopped {
            backend.interrupt(Interrupt::Terminate);
        }
        state.workers.insert(
            backend.pid,
            Status {
                backend,
                table: None,
                copied_rows: Arc::default(),
                received: None,
                reported: None,
            },
        );
        Ok(Worker { session, run: run.clone() })
    }

    /// As a login does, it waits while its database is being copied, renamed or dropped, and keeps that from
    /// beginning until its session can be seen.
    async fn enter_database(&mut self) -> Result<()> {
        let cx = &mut self.session.cx;
        cx.begin();
        cx.txn.check_writable().sql()?;
        cx.hold_database().await?;
        self.run.node.admit(&cx.session.backend, &self.run.owner, &self.run.database)?;
        cx.roll_back();
        self.take_stored_settings();
        Ok(())
    }

    /// Takes those of a login by the subscription's owner, but none that would limit or stop its work.
    fn take_stored_settings(&mut self) {
        let settings = &mut self.session.cx.session.settings;
        for (name, value) in stored_settings(&self.run.database, &self.run.owner) {
            if shapes_values(name) {
                // A login goes on too if a stored value is no longer accepted.
                settings.set(name, Some(value), false).ok();
            }
        }
        settings.finish_login();
    }

    pub fn show(&self, change: impl FnOnce(&mut Status)) {
        if let Some(status) = self.run.state.lock().workers.get_mut(&self.session.backend().pid) {
            change(status);
        }
    }

    pub fn progress(&self, table: Option<Oid>) -> Progress {
        Progress { subscription: self.run.subscription.oid, table }
    }

    pub async fn begin(&mut self) -> Result<()> {
        self.session.start_request();
        let cx = &mut self.session.cx;
        cx.begin();
        cx.txn.check_writable().sql()?;
        cx.refresh_catalog().await
    }

    /// A table's checks, defaults and indexes may call its owner's functions, which must not get the
    /// rights of the subscription's owner, nor leave settings behind for another owner's.
    pub fn act_as(&mut self, role: Oid) -> Result<()> {
        self.session.cx.act_as(role)
    }

    /// Fails if the subscription has been altered or dropped, and keeps it from that until the
    /// transaction ends.
    pub async fn hold_definition(&mut self) -> Result<()> {
        let (cx, ours) = (&mut self.session.cx, &self.run.subscription);
        let claim = Claim::on(ours.oid, LockMode::RowShare);
        cx.txn.lock(claim.name, claim.mode, Wait::Block).await.sql()?;
        let newest = cx.catalogs.newest(&mut cx.txn).await?;
        match newest.subscription(ours.oid).filter(|it| it.revision == ours.revision) {
            Some(it) if newest.is_superuser(it.owner) => Ok(()),
            Some(_) => {
                bail!(INSUFFICIENT_PRIVILEGE, "the owner of a subscription must be a superuser")
            }
            None => {
                self.run.state.lock().is_stopped = true;
                bail!(ADMIN_SHUTDOWN, "the subscription was altered")
            }
        }
    }

    /// Commits the rows so far together with the position that they reach (R24).
    pub async fn commit(
        &mut self,
        table: Option<Oid>,
        from: Option<&SourcePosition>,
        to: &SourcePosition,
    ) -> Result<Ticket> {
        self.hold_definition().await?;
        self.progress(table).advance(&mut self.session.cx.txn, from, to).await?;
        self.end().await
    }

    /// As [`Worker::commit`], for the stream.
    pub async fn commit_stream(
        &mut self,
        from: Option<&SourcePosition>,
        to: &SourcePosition,
        history: &SourceHistory,
    ) -> Result<Ticket> {
        self.hold_definition().await?;
        self.progress(None).store_history(&mut self.session.cx.txn, history).await?;
        self.commit(None, from, to).await
    }

    /// Commits, and gives the ticket for all that the transaction wrote or read.
    pub async fn end(&mut self) -> Result<Ticket> {
        self.session.commit().await?;
        self.session.send_notices(&mut super::first_copy::Feed::default());
        Ok(self.session.take_clearance().ticket)
    }

    /// Waits for the source or for storage, unless the worker is told to stop.
    pub fn wait<T, F: Future<Output = Result<T>>>(
        &self,
        wait: F,
    ) -> impl Future<Output = Result<T>> + use<T, F> {
        let backend = self.session.backend().clone();
        async move { backend.interruptible(wait).await? }
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.run.state.lock().workers.remove(&self.session.backend().pid);
    }
}
