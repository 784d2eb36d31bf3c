//! `statement_timeout`, and waits that a cancel can end.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use ledgerline_engine::FAILOVER_WAIT;
use ledgerline_value::Result;
use tokio::time::{Instant, Sleep, sleep_until, timeout};

use super::{Backend, Interrupt, Session};
use crate::Context;

/// The running statement's `statement_timeout`, which is armed for as long as this lives. A session
/// has one at a time. It costs nothing without a timeout, and takes a timer only if the statement
/// has to wait.
pub(super) struct Deadline(Option<(Instant, Arc<Backend>)>);

/// A timeout that outlasts its statement, whose replies may still have to wait for storage. The
/// setting will not do for that, since the statement may have changed it.
pub(super) struct ReplyTimeout {
    limit: Duration,
    /// The statement's own deadline, until its first replies have taken it.
    first: Option<Instant>,
}

impl ReplyTimeout {
    pub fn next_deadline(&mut self) -> Instant {
        self.first.take().unwrap_or_else(|| Instant::now() + self.limit)
    }
}

impl Deadline {
    #[inline]
    pub fn of(cx: &mut Context) -> Deadline {
        cx.session.reply_timeout = None;
        let Some(limit) = cx.session.settings.statement_timeout else { return Deadline(None) };
        let at = Instant::now() + limit.saturating_sub(cx.session.time_in_group);
        let backend = cx.session.backend.clone();
        *backend.deadline.lock() = Some(at.into_std());
        cx.session.reply_timeout = Some(ReplyTimeout { limit, first: Some(at) });
        Deadline(Some((at, backend)))
    }

    /// Runs `work`, and interrupts the session if the deadline passes first. The work is never
    /// dropped half-way, since it may be a commit: it is left to notice the interrupt.
    pub fn bound<F: Future>(mut self, mut work: Pin<&mut F>) -> impl Future<Output = F::Output> {
        let mut timer: Option<Pin<Box<Sleep>>> = None;
        poll_fn(move |task| {
            let polled = work.as_mut().poll(task);
            if let (Poll::Pending, Some((at, backend))) = (&polled, &self.0)
                && (Instant::now() >= *at
                    || timer
                        .get_or_insert_with(|| Box::pin(sleep_until(*at)))
                        .as_mut()
                        .poll(task)
                        .is_ready())
            {
                backend.time_out_if_due(at.into_std());
                self.0 = None;
            }
            if polled.is_ready() {
                self.disarm();
            }
            polled
        })
    }

    #[inline]
    fn disarm(&mut self) {
        if let Some((_, backend)) = self.0.take() {
            *backend.deadline.lock() = None;
        }
    }
}

impl Drop for Deadline {
    #[inline]
    fn drop(&mut self) {
        self.disarm();
    }
}

impl Session {
    /// Call when requests have arrived, before they run: on a replica they wait for the writer's word
    /// (R10). False if a cancel or the timeout ended that wait. The message at hand is to run all the
    /// same, as it may be a `ROLLBACK` that needs no such word, and the next is to wait again.
    #[inline]
    pub async fn admit_requests(&mut self) -> bool {
        self.backend().client.engine().is_writer() || Box::pin(self.wait_for_writer()).await
    }

    async fn wait_for_writer(&mut self) -> bool {
        let backend = self.backend();
        if !self.is_active && self.wait_ended_by != Some(Interrupt::Cancel) {
            backend.forget_cancel();
        }
        let has_snapshot =
            self.cx.txn.keeps_snapshot() && !matches!(self.block, super::Block::Failed);
        let longer = if has_snapshot { FAILOVER_WAIT } else { Duration::ZERO };
        let wait = backend.interruptible(backend.client.admit_requests_waiting(longer));
        let outcome = match self.statement_timeout() {
            Some(limit) => timeout(limit, wait).await,
            None => Ok(wait.await),
        };
        self.wait_ended_by = match outcome {
            Ok(Ok(())) => None,
            Ok(Err(_)) => Some(Interrupt::Cancel),
            Err(_) => Some(Interrupt::Timeout),
        };
        self.wait_ended_by.is_none()
    }
}

impl Backend {
    /// Awaits `wait`, or drops it and fails if the session is interrupted. This is for waits
    /// outside the engine, which ends its own.
    pub async fn interruptible<T>(&self, wait: impl Future<Output = T>) -> Result<T> {
        let mut wait = pin!(wait);
        poll_fn(|task| {
            self.watch(task.waker());
            self.check_interrupt()?;
            wait.as_mut().poll(task).map(Ok)
        })
        .await
    }
}
