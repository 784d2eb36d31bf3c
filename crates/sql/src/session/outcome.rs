//! Whether the client's request has ordered a commit, and so how it may end (R2).
//!
//! A request is all the messages up to a ReadyForQuery. A driver reports its first error and hides any
//! tag before that, so the error must not deny a commit. Three things follow, and only this file
//! decides them:
//!
//! - Every commit for a client lies between [`Backend::begin_commit`] and [`Backend::end_commit`], or if a group
//!   makes it, between two calls of [`Backend::set_commits_in_group`].
//! - A cancel or a timeout that comes too late for the commit is put off, so that a request which has
//!   little left to do succeeds.
//! - Every error passes through [`Backend::judge`], or if it ends the connection, [`Backend::last_error`].

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use ledgerline_value::{Reason, Result, SqlError, error, state};

use super::{Backend, Failure, Interrupt};

/// A statement that has committed may go on for this long after a cancel or a timeout. It commits
/// nothing more meanwhile.
const GRACE_AFTER_COMMIT: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Request {
    stage: Stage,
    /// A cancel or a timeout, and when it is to be raised. There is none unless `stage.has_grace()`.
    /// A timeout whose statement has ended has no such time, and only stops that statement's commit.
    put_off: Option<(Interrupt, Option<Instant>)>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    /// The session is logging in, or is one of the node's own.
    #[default]
    NoClient,
    Uncommitted,
    /// The request has committed all the work that it has begun.
    Committed,
    /// A routine has committed, and has then begun more work.
    Continued,
    /// The request has committed, and has gone on to work that the client knows to fail by itself.
    Passed,
}

impl Stage {
    fn has_grace(self) -> bool {
        matches!(self, Stage::Committed | Stage::Continued)
    }
}

impl Backend {
    pub fn interrupt(&self, why: Interrupt) {
        let mut request = self.request.lock();
        if why < Interrupt::Terminate && request.stage.has_grace() {
            request.put_off.take_if(|(_, due)| due.is_none());
            request.put_off.get_or_insert((why, Some(Instant::now() + GRACE_AFTER_COMMIT)));
            self.waker.wake();
        } else {
            self.raise(why);
        }
    }

    /// Call before the engine is given a commit that changes anything. This is where an interrupt
    /// that has been put off stops the request at the latest.
    #[inline]
    pub(super) fn begin_commit(&self) -> Result<()> {
        let mut request = self.request.lock();
        self.end_grace(&mut request);
        self.check_interrupt()?;
        self.is_ordering.store(true, Relaxed);
        Ok(())
    }

    #[inline]
    pub(super) fn end_commit(&self, is_ordered: bool) {
        let mut request = self.request.lock();
        self.is_ordering.store(false, Relaxed);
        if is_ordered && request.stage != Stage::NoClient {
            request.stage = Stage::Committed;
            request.put_off =
                self.forget_cancel().map(|why| (why, Some(Instant::now() + GRACE_AFTER_COMMIT)));
        }
    }

    /// Says whether a group has calls of this session's that it may commit, or has committed, and whose replies are
    /// not in the outbox yet. The session runs nothing else meanwhile.
    #[inline]
    pub fn set_commits_in_group(&self, may_commit: bool) {
        self.is_ordering.store(may_commit, Relaxed);
    }

    /// Call as a query or a utility statement starts, in a routine too, or when a routine has computed
    /// for long.
    #[inline]
    pub(crate) fn note_work(&self) {
        let mut request = self.request.lock();
        if request.stage == Stage::Committed {
            request.stage = Stage::Continued;
        }
    }

    /// Evaluates an expression, which counts as work once it has to wait or to yield.
    pub(crate) async fn evaluating<F: Future>(&self, mut expression: Pin<&mut F>) -> F::Output {
        poll_fn(|task| {
            let polled = expression.as_mut().poll(task);
            if polled.is_pending() {
                self.note_work();
            }
            polled
        })
        .await
    }

    /// Call when the request turns to work whose failure says nothing of its commits so far, such as
    /// the client's next query.
    #[inline]
    pub fn move_past_commit(&self) {
        self.end_grace(&mut self.request.lock());
    }

    /// Call when the client's statement has succeeded. Its timeout must not come due while the request
    /// waits for its next message, nor stay raised if it came too late to be noticed.
    #[inline]
    pub(super) fn end_statement(&self) {
        let mut request = self.request.lock();
        if request.stage.has_grace()
            && (self.forget(Interrupt::Timeout)
                || matches!(request.put_off, Some((Interrupt::Timeout, _))))
        {
            request.put_off = Some((Interrupt::Timeout, None));
        }
    }

    /// Call as the client's next statement starts, which the last one's timeout must not strike.
    #[inline]
    pub(super) fn forget_put_off_timeout(&self) {
        self.request.lock().put_off.take_if(|(why, _)| *why == Interrupt::Timeout);
    }

    /// Call once a ReadyForQuery is in the outbox. A cancel that was put off then bounds its wait.
    #[inline]
    pub fn end_request(&self) {
        let mut request = self.request.lock();
        self.end_grace(&mut request);
        request.stage = Stage::Uncommitted;
    }

    /// Raises an interrupt that has been put off for long enough. If one is left, says when it is due.
    #[inline]
    pub fn raise_overdue(&self) -> Option<Instant> {
        let mut request = self.request.lock();
        if let Some((why, _)) =
            request.put_off.take_if(|(_, due)| due.is_some_and(|it| it <= Instant::now()))
        {
            self.raise(why);
        }
        request.put_off.and_then(|(_, due)| due)
    }

    #[inline]
    fn end_grace(&self, request: &mut Request) {
        if request.stage.has_grace() {
            request.stage = Stage::Passed;
        }
        if let Some((why, _)) = request.put_off.take() {
            self.raise(why);
        }
    }

    /// Whether the request has ordered a commit, or may have.
    #[inline]
    pub(crate) fn has_committed(&self) -> bool {
        let request = self.request.lock();
        self.is_ordering.load(Relaxed) || request.stage >= Stage::Committed
    }

    /// Gives a request's failure as the client may be told it. `has_stepped_down` says that the node
    /// has been the writer and no longer is, so that the rest of the request cannot run here.
    #[cold]
    pub(super) fn judge(&self, failure: Failure, has_stepped_down: bool) -> Failure {
        let Failure { mut error, is_fatal } = failure;
        let stage = self.request.lock().stage;
        let denies_commit = stage >= Stage::Committed
            && error.state.is_passing()
            && error.reason != Some(Reason::Raised);
        if is_fatal
            || error.state == state::TRANSACTION_RESOLUTION_UNKNOWN && error.reason.is_none()
            || denies_commit && (stage == Stage::Committed || has_stepped_down)
        {
            return Failure { error: self.last_error(error, false), is_fatal: true };
        }
        if denies_commit {
            error.hint =
                Some("What this request committed before the error stays committed.".into());
        }
        Failure { error, is_fatal }
    }

    /// Gives the message that ends a connection because of `cause`. `drops_commit` says that the reply
    /// to an earlier request's commit will never be sent.
    #[cold]
    pub fn last_error(&self, cause: SqlError, drops_commit: bool) -> SqlError {
        if drops_commit || self.has_committed() {
            unknown_outcome(&cause)
        } else if cause.state == state::SERIALIZATION_FAILURE {
            // That code would have the client retry on this connection.
            error!(ADMIN_SHUTDOWN, "terminating connection, whose transaction was rolled back")
                .with_detail(cause.message.clone())
                .with_hint("Connect again, and run the transaction again.")
        } else {
            cause
        }
    }
}

pub(crate) fn unknown_outcome(cause: &SqlError) -> SqlError {
    let is_wrapped = cause.state == state::TRANSACTION_RESOLUTION_UNKNOWN;
    let detail = cause.detail.as_ref().filter(|_| is_wrapped).unwrap_or(&cause.message);
    error!(TRANSACTION_RESOLUTION_UNKNOWN, "the transaction may or may not have committed")
        .with_detail(detail.clone())
        .with_hint("Connect again and look, or retry with the same idempotency key.")
}
