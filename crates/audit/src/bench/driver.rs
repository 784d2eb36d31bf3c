//! One thread of clients. Each keeps a connection, and sees its requests through to an answer
//! however often that connection breaks.

use std::collections::VecDeque;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::{mpsc, watch};
use tokio::task::LocalSet;
use tokio::time::{sleep, timeout};

use super::delay::DelayLine;
use super::schedule::Schedule;
use super::tally::Meter;
use super::workload::{Verdict, Workload};
use crate::client::{Connection, Error, Target};

/// A login takes seven round trips, so thousands in turn would take longer than a run.
const LOGINS_AT_ONCE: usize = 16;
const RETRY_PAUSE: Duration = Duration::from_millis(10);
const RECONNECT_PAUSE: Duration = Duration::from_millis(50);
const CONNECT_LIMIT: Duration = Duration::from_secs(10);
/// A replica that owes an answer is left after between one and two such silences. The writer is left
/// only for a successor.
const REPLICA_SILENCE: Duration = Duration::from_secs(3);
/// How long after the end unknown outcomes are still pursued.
const DRAIN_LIMIT: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub(super) enum Route {
    /// Whichever of the target's hosts is the writer.
    Writer(watch::Receiver<Option<usize>>),
    /// Any of these, moving on to the next when one fails.
    Replicas(Vec<String>),
}

/// The run's start and end, once every client has connected. The end may be brought forward.
pub(super) type Span = watch::Receiver<Option<(Instant, Instant)>>;

/// What the clients of one kind share, over all threads.
pub(super) struct Crowd {
    pub target: Target,
    pub route: Route,
    pub clients: usize,
    pub threads: usize,
    pub pipeline: usize,
    /// Calls a second; `None` is flat out.
    pub rate: Option<f64>,
    /// Added to each round trip. Only without pipelining.
    pub delay: Option<Duration>,
    pub meter: Arc<Meter>,
    pub span: Span,
    /// Each thread says here when its clients have connected, or why they could not.
    pub ready: mpsc::UnboundedSender<Result<(), Error>>,
}

impl Crowd {
    /// Runs one thread's share of the clients to the end of the run.
    pub(super) async fn run<W: Workload + 'static>(
        self: Arc<Self>,
        thread: usize,
        workload: impl Fn(usize) -> W,
    ) -> Result<(), Error> {
        let numbers = (thread..self.clients).step_by(self.threads);
        let delay = self.delay.map(DelayLine::new).transpose()?.map(Rc::new);
        let mut clients: Vec<_> = numbers
            .map(|number| {
                Client::new(self.clone(), thread, number, workload(number), delay.clone())
            })
            .collect();
        let logins = stream::iter(clients.iter_mut().map(Client::connect_patiently));
        let connections: Vec<_> = match logins.buffered(LOGINS_AT_ONCE).try_collect().await {
            Ok(connections) => connections,
            Err(error) => {
                self.ready.send(Err(error)).ok();
                return Ok(());
            }
        };
        self.ready.send(Ok(())).ok();
        let mut span = self.span.clone();
        let Ok(Some((start, end))) = span.wait_for(Option::is_some).await.map(|span| *span) else {
            return Ok(());
        };
        let share = clients.len() as f64 / self.clients as f64;
        let schedule = Rc::new(Schedule::new(self.rate.map(|rate| rate * share), start, end)?);

        let tasks = LocalSet::new();
        for (client, connection) in clients.into_iter().zip(connections) {
            tasks.spawn_local(client.run(connection, schedule.clone()));
        }
        let out_of_time = async {
            let mut end = end;
            while let Ok(Ok(())) = timeout(end + DRAIN_LIMIT - Instant::now(), span.changed()).await
            {
                end = span.borrow().map_or(end, |(_, end)| end);
                schedule.end_by(end);
            }
        };
        // Not among the tasks, as the run ends when all of those have.
        let delaying = async {
            match delay {
                Some(delay) => delay.run().await,
                None => std::future::pending().await,
            }
        };
        tokio::select! {
            biased;
            () = tasks => {}
            () = delaying => {}
            () = out_of_time => {}
        }
        let mut tally = self.meter.of(thread);
        for wait in schedule.never_sent() {
            tally.unanswered += 1;
            tally.waited(wait);
        }
        Ok(())
    }
}

struct Pending<R> {
    due: Instant,
    request: R,
}

struct Client<W: Workload> {
    crowd: Arc<Crowd>,
    thread: usize,
    route: Route,
    /// Counts up from the client's number, to pick a replica.
    attempt: usize,
    workload: W,
    delay: Option<Rc<DelayLine>>,
    in_flight: VecDeque<Pending<W::Request>>,
    /// The requests that are to be sent again, before anything new.
    retries: VecDeque<Pending<W::Request>>,
}

impl<W: Workload> Client<W> {
    fn new(
        crowd: Arc<Crowd>,
        thread: usize,
        number: usize,
        workload: W,
        delay: Option<Rc<DelayLine>>,
    ) -> Self {
        let (in_flight, retries, route) = (VecDeque::new(), VecDeque::new(), crowd.route.clone());
        Self { crowd, thread, route, attempt: number, workload, delay, in_flight, retries }
    }

    async fn connect(&mut self) -> Result<Connection, Error> {
        let target = &self.crowd.target;
        let address = match &mut self.route {
            Route::Writer(writer) => &target.addresses[writer.borrow_and_update().unwrap_or(0)],
            Route::Replicas(replicas) => &replicas[self.attempt % replicas.len()],
        };
        self.attempt += 1;
        let opening = async {
            let mut connection = Connection::open(target, address).await?;
            connection.prepare(self.workload.statements()).await?;
            Ok(connection)
        };
        timeout(CONNECT_LIMIT, opening).await.map_err(|late| Error::Lost(late.into()))?
    }

    async fn connect_patiently(&mut self) -> Result<Connection, Error> {
        let deadline = Instant::now() + CONNECT_LIMIT;
        loop {
            match self.connect().await {
                Err(_) if Instant::now() < deadline => sleep(RECONNECT_PAUSE).await,
                outcome => return outcome,
            }
        }
    }

    async fn run(mut self, connection: Connection, schedule: Rc<Schedule>) {
        let mut route = self.route.clone();
        let mut kept = Some(connection);
        while !(self.retries.is_empty() && schedule.is_over(Instant::now())) {
            let session = async {
                let outcome = match kept.take() {
                    Some(connection) => self.converse(connection, &schedule).await,
                    None => self.reconnect_and_converse(&schedule).await,
                };
                if outcome.is_err() {
                    sleep(RECONNECT_PAUSE).await;
                }
            };
            tokio::select! {
                biased;
                () = session => {}
                () = route.moved() => {}
            }
            while let Some(mut pending) = self.in_flight.pop_back() {
                self.workload.restart(&mut pending.request);
                self.retries.push_front(pending);
            }
        }
    }

    async fn reconnect_and_converse(&mut self, schedule: &Schedule) -> Result<(), Error> {
        let connection = self.connect().await?;
        self.crowd.meter.of(self.thread).reconnects += 1;
        self.converse(connection, schedule).await
    }

    /// Returns once the run is over and all is answered, or with the error that broke the connection.
    async fn converse(
        &mut self,
        mut connection: Connection,
        schedule: &Schedule,
    ) -> Result<(), Error> {
        let mut now = Instant::now();
        // One timer for the whole connection, since one for each request would slow the load.
        let mut check = pin!(sleep(REPLICA_SILENCE));
        let mut silent_since = now;
        loop {
            // Queue the retries once nothing is in flight, and then the new requests that are due.
            if self.in_flight.is_empty() {
                silent_since = now;
                for pending in self.retries.drain(..) {
                    self.workload.send(&pending.request, &mut connection);
                    self.in_flight.push_back(pending);
                }
            }
            while self.has_room()
                && let Some(due) = schedule.take(now)
            {
                let request = self.workload.next();
                self.workload.send(&request, &mut connection);
                self.in_flight.push_back(Pending { due, request });
            }
            if let Some(delay) = self.delay.as_ref().filter(|_| connection.has_output()) {
                delay.pass().await;
            }
            connection.flush().await?;
            let over = schedule.is_over(now);
            if over && self.in_flight.is_empty() {
                return Ok(());
            }
            // Wait for replies, or for the next request to fall due.
            tokio::select! {
                biased;
                received = connection.receive() => {
                    received?;
                    silent_since = Instant::now();
                }
                () = &mut check, if matches!(self.route, Route::Replicas(_)) => {
                    if !self.in_flight.is_empty() && silent_since.elapsed() >= REPLICA_SILENCE {
                        return Err(Error::Lost(std::io::ErrorKind::TimedOut.into()));
                    }
                    check.set(sleep(REPLICA_SILENCE));
                }
                () = schedule.turn(), if self.has_room() && !over => {}
            }
            now = Instant::now();
            self.judge_replies(&mut connection, now)?;
            if self.in_flight.is_empty() && !self.retries.is_empty() {
                sleep(RETRY_PAUSE).await;
            }
        }
    }

    fn has_room(&self) -> bool {
        self.in_flight.len() < self.crowd.pipeline && self.retries.is_empty()
    }

    fn judge_replies(&mut self, connection: &mut Connection, now: Instant) -> Result<(), Error> {
        let meter = &self.crowd.meter;
        let (mut tally, mut answered) = (meter.of(self.thread), false);
        while let Some(reply) = connection.take_reply()? {
            let mut pending = self.in_flight.pop_front().ok_or(Error::Protocol)?;
            match self.workload.judge(&mut pending.request, reply, now) {
                verdict @ (Verdict::Done | Verdict::Repeated) => {
                    tally.done += u64::from(matches!(verdict, Verdict::Done));
                    tally.waited(now - pending.due);
                    answered = true;
                }
                Verdict::Continue => {
                    self.workload.send(&pending.request, connection);
                    self.in_flight.push_back(pending);
                }
                Verdict::Refused { retry } => {
                    tally.refused += 1;
                    self.retries.extend(retry.then_some(pending));
                }
                Verdict::Failed(why) => {
                    tally.failed += 1;
                    meter.first_failure.lock().get_or_insert(why);
                    self.workload.abandon(pending.request);
                }
            }
        }
        if answered {
            meter.answered(&mut tally, now);
        }
        Ok(())
    }
}

impl<W: Workload> Drop for Client<W> {
    fn drop(&mut self) {
        for pending in self.in_flight.drain(..).chain(self.retries.drain(..)) {
            let mut tally = self.crowd.meter.of(self.thread);
            tally.unanswered += 1;
            tally.waited(pending.due.elapsed());
            self.workload.abandon(pending.request);
        }
    }
}

impl Route {
    async fn moved(&mut self) {
        if let Self::Writer(writer) = self
            && writer.changed().await.is_ok()
        {
            return;
        }
        std::future::pending().await
    }
}
