//! One connection's life: requests in, replies to the outbox.
//!
//! One task does both. It runs requests for as long as it has any, and sends whenever it has to
//! wait, so a pipelined burst gets one write, and a held reply delays no later request.

use std::future::poll_fn;
use std::net::SocketAddr;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::Duration;

use ledgerline_engine::usage::{Usage, WaitEvent};
use ledgerline_host::real::PendingSlot;
use ledgerline_log::prefetch::WorkingSet;
use ledgerline_sql::session::{Backend, Block, Formats, Interrupt, Session, Severity};
use ledgerline_value::panics::Panic;
use ledgerline_value::{Result, SqlError, panics, state};
use parking_lot::Mutex;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Sleep, sleep_until, timeout};

use crate::balancer::LoopAssignment;
use crate::carried::{self, Carried, Ending};
use crate::client::Client;
use crate::foresight::Foresight;
use crate::lanes::{Caller, Next};
use crate::login::{Admitted, Handshake};
use crate::login_queue::LoginQueue;
use crate::login_record::Attempt;
use crate::loops::{ConnectionTask, RequestCount};
use crate::outbox::Outbox;
use crate::prefetch::{Footprint, Prefetcher, Waiting};
use crate::replies::{BIND_COMPLETE, CLOSE_COMPLETE, PARSE_COMPLETE};
use crate::requests::{Fields, Frame, Target, kind};
use crate::socket::Socket;
use crate::{Shared, links, login, overload};

/// A pipelining client lets its loop's other connections run after this many transactions.
const REQUESTS_PER_TURN: u32 = 16;
/// How long an ended session's last replies may take to become sendable and to be taken.
const DRAIN_LIMIT: Duration = Duration::from_secs(10);
/// Closing with bytes unread resets the connection, and the client may lose our last message.
const LINGER: Duration = Duration::from_secs(1);

struct Connection<'a> {
    shared: &'a Shared,
    session: Session,
    client: Client<'a>,
    assignment: &'a LoopAssignment,
    request_count: &'a RequestCount,
    prefetcher: Prefetcher<'a>,
    caller: Caller,
    foresight: Foresight,
    carried: Option<&'a mut Carried>,
    /// After an error in the extended protocol, all is ignored up to the next Sync.
    is_skipping: bool,
    /// A message of the request at hand was refused, and not for a mistake of the client's.
    is_refused: bool,
}

/// Logs a client in, and then gives its connection a task on the assigned loop. The client keeps
/// `slot` until it has logged in, unless a crowd of other unauthenticated clients pushes it out.
/// It keeps `socket` until its connection is closed.
pub async fn serve(
    stream: TcpStream,
    peer: SocketAddr,
    slot: PendingSlot,
    socket: OwnedSemaphorePermit,
    queue: &LoginQueue,
    shared: &Arc<Shared>,
    assignment: &Arc<LoopAssignment>,
) {
    let (mut attempt, arrival) = (Attempt::new(peer), slot.arrival());
    let admitted = Box::pin(login::admit(stream, &mut attempt, queue, arrival, shared, assignment));
    let Some(admitted) = slot.during(admitted).await else {
        return attempt.record("too many clients are logging in");
    };
    match admitted {
        Some(Admitted::Client(client)) => {
            start(client.0, client.1, Some(socket), shared, assignment)
        }
        Some(Admitted::Gateway(it)) => {
            links::start(it, peer, socket, shared.clone(), assignment.clone())
        }
        None => {}
    }
}

/// Gives a client that has logged in a task on the assigned loop.
pub fn start(
    handshake: Handshake,
    session: Session,
    socket: Option<OwnedSemaphorePermit>,
    shared: &Arc<Shared>,
    assignment: &Arc<LoopAssignment>,
) {
    let (backend, request_count) = (session.backend().clone(), Arc::new(RequestCount::default()));
    let footprint = Arc::<Footprint>::default();
    let connection = converse(
        handshake,
        Box::new(session),
        shared.clone(),
        assignment.clone(),
        request_count.clone(),
        footprint.clone(),
        socket,
    );
    let assignment = assignment.clone();
    let slow_pool = shared.loops.slow_pool.clone();
    ConnectionTask {
        connection: Box::pin(connection),
        backend,
        request_count,
        footprint,
        assignment,
        slow_pool,
    }
    .spawn();
}

/// Serves a client that has logged in, until it leaves or its session is ended.
async fn converse(
    handshake: Handshake,
    session: Box<Session>,
    shared: Arc<Shared>,
    assignment: Arc<LoopAssignment>,
    request_count: Arc<RequestCount>,
    footprint: Arc<Footprint>,
    _socket: Option<OwnedSemaphorePermit>,
) {
    let mut carried = handshake.carried;
    let backend = session.backend().clone();
    // Only this task ever locks it. It is shared by the requests and the loop that polls them.
    let socket = Mutex::new(Socket::new(
        handshake.stream,
        Outbox::new(backend.clone(), assignment.clone(), shared.stages.clone()),
        backend.client.account().charge(),
    ));
    {
        let client = Client::new(
            &socket,
            handshake.input,
            backend.client.account(),
            handshake.replies,
            shared.pressure.backlog(),
        );
        let mut connection = Connection {
            shared: &shared,
            session: *session,
            client,
            assignment: &assignment,
            request_count: &request_count,
            prefetcher: Prefetcher::new(&footprint),
            caller: Caller::default(),
            foresight: Foresight::default(),
            carried: carried.as_deref_mut(),
            is_skipping: false,
            is_refused: false,
        };
        // This goes before the session, whose pid a gateway may then bring back.
        let _registration = shared.sockets.register(backend.pid, handshake.peers);
        let mut frame = WorkingSet::default();
        frame.add(&connection.assignment);
        frame.add(&connection.request_count);
        frame.add(&connection.carried);
        frame.add(&connection.caller);
        frame.add(&*request_count);
        let mut requests = pin!(connection.run());
        let mut interrupts = backend.interrupt_watch();
        let (mut usage, mut grace, mut is_asleep) = (Usage::default(), None, false);
        frame.add_start(&*requests);
        frame.add(&requests);
        frame.add(&backend);
        frame.add(&interrupts);
        frame.add(&usage);
        frame.add(&grace);
        frame.add(&is_asleep);
        footprint.frame.post(frame);
        // Each poll runs requests until they have to wait, and then sends the replies that may leave.
        poll_fn(|task| {
            backend.watch(task.waker());
            // A long statement reads nothing from the socket, so it is asked now and then to look
            // whether its client is still there.
            let is_waiting = || is_asleep || !backend.client.blocking_clients().is_empty();
            if backend.take_doubt() && socket.lock().has_ended(task, is_waiting) {
                backend.interrupt(Interrupt::Terminate);
            }
            backend.show_wait(None);
            let (polled, wait) =
                usage.during(|| interrupts.during(|| requests.as_mut().poll(task)));
            is_asleep = wait == Some(WaitEvent::Sleep);
            watch_grace(&backend, &mut grace, task);
            let mut socket = socket.lock();
            socket.send(task);
            backend.show_wait(wait.or_else(|| socket.outbox.wait_event()));
            // Whatever delays this client now delays all who wait for its lock.
            if backend.client.blocks_others() {
                socket.outbox.hurry();
            }
            polled
        })
        .await;
    }
    let mut socket = socket.into_inner();
    if carried.is_some_and(|carried| carried.is_released) {
        _ = Box::pin(timeout(DRAIN_LIMIT, carried::return_unread(&mut socket))).await;
    }
    Box::pin(close(socket)).await;
}

/// Has the task woken when an interrupt that a commit has put off is due, and then raises it.
#[inline]
fn watch_grace(backend: &Backend, timer: &mut Option<Pin<Box<Sleep>>>, task: &mut Context) {
    *timer = backend.raise_overdue().map(|due| Box::pin(sleep_until(due.into())));
    if timer.as_mut().is_some_and(|timer| timer.as_mut().poll(task).is_ready()) {
        task.waker().wake_by_ref();
    }
}

/// Sends the last replies, and closes the socket in a way that lets the client read them.
async fn close(mut socket: Socket) {
    let drained = poll_fn(|task| {
        socket.send(task);
        if socket.is_drained() { Poll::Ready(()) } else { Poll::Pending }
    });
    _ = timeout(DRAIN_LIMIT, drained).await;
    let mut stream = socket.into_stream();
    let lingered = async {
        stream.shutdown().await?;
        tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
    };
    _ = timeout(LINGER, lingered).await;
}

impl Connection<'_> {
    /// Handles messages until the connection ends. A request is all the messages up to the next
    /// Query, Sync or FunctionCall, which the server answers with ReadyForQuery.
    async fn run(&mut self) {
        let ending = self.serve_requests().await;
        if let Some(carried) = &self.carried {
            carried.end(ending, &self.session, &self.client);
        }
    }

    async fn serve_requests(&mut self) -> Ending {
        self.ready();
        let mut is_between_requests = true;
        loop {
            let frame = match self.next_frame(is_between_requests).await {
                Ok(Some(frame)) if frame.kind != kind::TERMINATE => frame,
                Ok(Some(_)) => {
                    self.session.take_leave();
                    return Ending::Asked;
                }
                Ok(None) => return Ending::ChannelClosed,
                Err(error) => {
                    self.fail(error, true);
                    return Ending::Error;
                }
            };
            if self.is_skipping && frame.kind != kind::SYNC {
                if self.pass_over(&frame) {
                    return Ending::Error;
                }
                continue;
            }
            // These ask for nothing here, and no Sync need follow them, so the session stays idle.
            if is_between_requests
                && matches!(
                    frame.kind,
                    kind::FLUSH | kind::COPY_DATA | kind::COPY_DONE | kind::COPY_FAIL
                )
            {
                continue;
            }
            let ends_request = matches!(frame.kind, kind::QUERY | kind::SYNC | kind::FUNCTION_CALL);
            if let Some(carried) = &self.carried
                && carried.is_cancelled(&self.session, &self.client, frame.length())
            {
                self.session.keep_cancel();
            }
            self.caller.note_ordinary(is_between_requests);
            if std::mem::replace(&mut is_between_requests, ends_request)
                && self.client.begin_request()
            {
                self.assignment.events.naps.note_pipelined(1);
            }
            if self.client.has_new_input {
                self.foresight.before_admission(&mut self.session, &self.client, &frame);
                self.client.has_new_input = !self.session.admit_requests().await;
            }
            let handled = panics::contain(pin!(self.handle(&frame))).await;
            if let Some(serials) = self.session.take_terminated() {
                Box::pin(self.revoke_tickets(serials)).await;
            }
            if let Err(error) = handled.unwrap_or_else(|panic| Err(self.recover(&panic))) {
                self.is_refused = self.session.note_error(&error);
                if self.fail(error, self.client.is_broken) || self.pass_over(&frame) {
                    return Ending::Error;
                }
                self.is_skipping = !ends_request;
            }
            if ends_request {
                if self.session.takes_notifications() {
                    Box::pin(self.session.send_notifications(&mut self.client)).await;
                }
                self.ready();
            } else if frame.kind == kind::FLUSH || self.is_skipping || self.client.has_much_to_say()
            {
                self.queue_replies();
            }
        }
    }

    /// Waits for the next message, and for room for its replies. Gives `None` if the client has gone,
    /// and an error if the session has been terminated or idle for too long.
    async fn next_frame(&mut self, is_between_requests: bool) -> Result<Option<Frame>> {
        if self.client.requests_this_turn >= REQUESTS_PER_TURN && !self.session.in_transaction() {
            self.client.requests_this_turn = 0;
            self.client.backlog.grew(std::time::Instant::now());
            tokio::task::yield_now().await;
        }
        let idle_limit = self.session.idle_limit();
        let mut idle = None;
        let in_transaction = self.session.in_transaction();
        // Drivers pause within a request, after preparing a statement or between a portal's rows.
        let may_pause = !is_between_requests && self.session.block() == Block::None;
        poll_fn(|task| {
            self.prefetcher.after_wait();
            let mut is_idle = false;
            if is_between_requests && !in_transaction {
                let may_run = self.carried.as_ref().is_none_or(|carried| {
                    carried.is_usual() && !carried.is_cancelled(&self.session, &self.client, 0)
                });
                let ends = (&mut self.session, &mut self.client);
                let next = self.caller.poll(task, ends, self.assignment, may_run);
                if std::mem::take(&mut self.caller.has_answers) {
                    self.request_count.increment();
                    idle = None;
                }
                match next {
                    Next::Ordinary => {}
                    Next::Idle => is_idle = true,
                    Next::Wait => {
                        self.before_wait(true);
                        return Poll::Pending;
                    }
                }
            }
            if let Some(carried) = self.carried.as_mut().filter(|_| is_between_requests)
                && let Some(held) = carried.poll_hold(task, &mut self.session, &mut self.client)
            {
                return held;
            }
            let backend = self.session.backend();
            if backend.is_terminated() {
                backend.check_interrupt()?;
            }
            self.session.rest();
            if !self.client.has_room() {
                return Poll::Pending;
            }
            let polled = if is_idle { Poll::Pending } else { self.client.poll_frame(task) };
            if polled.is_pending() {
                self.session.forget_foreseen();
                if self.session.takes_notifications() {
                    self.send_notifications_while_idle(task);
                }
                self.before_wait(is_idle);
                if let Some(carried) = self.carried.as_mut().filter(|_| is_between_requests) {
                    carried.rest(&mut self.session, &mut self.client);
                }
            }
            // A client that waits for a reply is not idle.
            if let (Poll::Pending, Some(limit)) = (&polled, idle_limit) {
                let timer = idle.get_or_insert_with(|| Box::pin(tokio::time::sleep(limit)));
                while timer.as_mut().poll(task).is_ready() {
                    let is_excused = may_pause && self.session.is_in_nobodys_way();
                    if !self.client.awaits_reply() && !is_excused {
                        return Poll::Ready(Err(Session::idle_error(in_transaction)));
                    }
                    timer.as_mut().reset(tokio::time::Instant::now() + limit);
                }
            }
            polled
        })
        .await
    }

    #[inline]
    fn before_wait(&mut self, is_grouped: bool) {
        let (caller, carried) = (is_grouped.then_some(&self.caller), self.carried.as_deref());
        let (session, client) = (&self.session, &self.client);
        self.prefetcher.before_wait(Waiting { session, client, caller, carried });
    }

    /// Queues the notifications that are durable, unless the client is in the middle of a request
    /// whose replies it has not asked for yet.
    #[cold]
    fn send_notifications_while_idle(&mut self, task: &mut Context) {
        if self.client.replies.0.is_empty() {
            self.session.poll_notifications(task, &mut self.client);
            if !self.client.replies.0.is_empty() {
                self.queue_replies();
            }
        }
    }

    /// Decodes one message, passes it to the session, and encodes its replies. Nothing is sent from
    /// here: the replies wait in `client.replies` until [`Self::queue_replies`] takes them.
    async fn handle(&mut self, frame: &Frame) -> Result<()> {
        let session = &mut self.session;
        let client = &mut self.client;
        let fields = Fields(&frame.body);
        // An overloaded server refuses new transactions, but still prepares named statements. An
        // unnamed one, whose name is just the terminating zero, is about to be run.
        let starts_work = matches!(frame.kind, kind::QUERY | kind::BIND)
            || (frame.kind == kind::PARSE && frame.body.first() == Some(&0));
        if starts_work
            && client.backlog.must_refuse()
            && !session.in_transaction()
            && !frame.message().is_some_and(|message| session.changes_settings(message))
        {
            session.backend().move_past_commit();
            return Err(overload::refusal());
        }
        match frame.kind {
            kind::QUERY => {
                self.assignment.counters.statements.fetch_add(1, Relaxed);
                let text = client.decoded(fields.query())?;
                session.query(text, client).await?;
            }
            kind::PARSE => {
                let (name, text, types) = client.decoded(fields.parse())?;
                session.parse(name, text, &types).await?;
                client.replies.bare(PARSE_COMPLETE);
            }
            kind::BIND => {
                self.foresight.before_bind(session, client);
                let bind = client.decoded(fields.bind())?;
                session
                    .bind(
                        bind.portal,
                        bind.statement,
                        &bind.params,
                        &bind.param_formats,
                        bind.result_formats,
                    )
                    .await?;
                client.replies.bare(BIND_COMPLETE);
            }
            kind::DESCRIBE => match client.decoded(fields.target())? {
                Target::Portal(name) => client.replies.columns(session.describe_portal(name)?),
                Target::Statement(name) => {
                    let (types, columns) = session.describe_statement(name).await?;
                    client.replies.parameters(&types);
                    client.replies.columns(columns.as_deref().zip(Some(&Formats::default())));
                }
            },
            kind::EXECUTE => {
                self.assignment.counters.statements.fetch_add(1, Relaxed);
                let (portal, max_rows) = client.decoded(fields.execute())?;
                if !portal.is_empty() {
                    session.start_unnamed_portal().await?;
                }
                session.execute(portal, max_rows, client).await?;
            }
            kind::CLOSE => {
                match client.decoded(fields.target())? {
                    Target::Portal(name) => session.close_portal(name),
                    Target::Statement(name) => session.close_statement(name),
                }
                client.replies.bare(CLOSE_COMPLETE);
            }
            kind::SYNC => {
                self.is_skipping = false;
                // Outside a block the portal ends here.
                if session.block() == Block::Open {
                    session.start_unnamed_portal().await?;
                }
                session.sync().await?;
            }
            // The caller sends the replies.
            b'H' => session.start_unnamed_portal().await?,
            kind::FUNCTION_CALL => return Err(SqlError::unsupported("the function call message")),
            // What remains of a COPY that has failed.
            _ => {}
        }
        Ok(())
    }

    /// Makes sure that no gateway opens again the sessions that this one has terminated.
    #[cold]
    async fn revoke_tickets(&mut self, serials: Vec<u64>) {
        if !self.shared.tickets.revoke(&serials).await {
            let warning = SqlError::new(
                state::WARNING,
                "the end of a gateway's session is not yet recorded",
            )
            .with_detail("The metadata store does not answer. This node goes on trying.")
            .with_hint(
                "Until then, ALTER ROLE … NOLOGIN keeps the session from going on at another node.",
            );
            self.client.replies.report(b'N', Severity::Warning.as_str(), &warning);
        }
    }

    /// Turns a panic in a statement into an error for its client.
    #[cold]
    fn recover(&mut self, panic: &Panic) -> SqlError {
        tracing::error!(
            at = panic.location,
            cause = panic.message,
            statement = self.session.statement_excerpt(),
            backtrace = %panic.backtrace,
            "a statement panicked, and has failed"
        );
        self.assignment.counters.panics.fetch_add(1, Relaxed);
        self.client.replies.drop_unfinished();
        self.session.recover(panic)
    }

    /// Reports an error to the client. Says whether the connection must end.
    #[cold]
    fn fail(&mut self, error: SqlError, is_fatal: bool) -> bool {
        self.session.send_notices(&mut self.client);
        let failure = self.session.fail(error);
        let is_overload_or_lag = [state::INSUFFICIENT_RESOURCES, state::CANNOT_CONNECT_NOW]
            .contains(&failure.error.state);
        self.assignment.counters.errors.fetch_add(1, Relaxed);
        self.assignment.counters.refusals.fetch_add(is_overload_or_lag.into(), Relaxed);
        let is_fatal = is_fatal || failure.is_fatal;
        self.client.replies.error(&failure.error, is_fatal);
        if is_fatal {
            self.queue_replies();
        }
        is_fatal
    }

    /// Notes what a message that has not run would have done. Says whether the connection must end.
    #[cold]
    fn pass_over(&mut self, frame: &Frame) -> bool {
        let Some(message) = frame.message().filter(|_| self.is_refused) else { return false };
        self.session.pass_over(message).is_err_and(|error| self.fail(error, true))
    }

    /// Ends a request with ReadyForQuery, after any notices and changed settings.
    #[inline]
    fn ready(&mut self) {
        if std::mem::take(&mut self.is_refused) {
            self.session.end_refused_request();
        }
        self.session.send_notices(&mut self.client);
        let replies = &mut self.client.replies;
        self.session.become_idle(|name, value| replies.setting(name, value));
        replies.ready(self.session.block());
        self.queue_replies();
        self.session.backend().end_request();
        self.client.requests_this_turn += 1;
        self.assignment.note_request(self.session.in_transaction());
        self.request_count.increment();
    }

    /// Moves the replies so far to the outbox, which holds them until what they reveal is durable (R2).
    #[inline]
    fn queue_replies(&mut self) {
        self.client.queue_replies(self.session.take_clearance());
    }
}
