//! The client: repeats each request until it is answered or the call's time is up.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_host::{BadFrames, BoxFuture, Host, Instant, Link};
use ledgerline_protocol::codec;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use super::message::{Answer, Ask, CallId, Reply, Request};
use crate::{CALL_TIMEOUT, Delete, Put, Store, Unavailable, Version, Versioned};

/// Doubles with each repeat, and stays doubled from call to call until an answer comes. Otherwise a
/// thousand clients' repeats keep a server that has fallen behind from ever catching up.
const FIRST_REPEAT: Duration = Duration::from_millis(50);

/// A client whose answers come too late to use waits longer for the next, and repeats itself less, up
/// to this. So a server that cannot serve every client within the usual timeout wastes no answer.
const LONGEST_WAIT: Duration = Duration::from_secs(8);

pub struct Client {
    host: Host,
    address: String,
    link: Link,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    waiting: FxHashMap<CallId, oneshot::Sender<Answer>>,
    patience: Duration,
    /// How long a server that is alive but behind is given for one answer. Zero while it keeps up.
    allowance: Duration,
    raised: Instant,
}

/// Forgets a call when it ends, however it ends.
struct Call<'a>(&'a Mutex<State>, CallId);

impl Drop for Call<'_> {
    fn drop(&mut self) {
        self.0.lock().waiting.remove(&self.1);
    }
}

impl State {
    fn handle_reply(&mut self, now: Instant, Reply { id, answer }: Reply) {
        if let Some(caller) = self.waiting.remove(&id) {
            self.patience = FIRST_REPEAT;
            _ = caller.send(answer);
        } else if self.patience > CALL_TIMEOUT && now.since(self.raised) >= self.allowance {
            self.allowance = (self.allowance * 2).clamp(2 * CALL_TIMEOUT, LONGEST_WAIT);
            self.raised = now;
        }
    }

    /// A call was answered after `waited`.
    fn note_wait(&mut self, waited: Duration) {
        let behind = !self.allowance.is_zero() && waited > FIRST_REPEAT * 4;
        self.allowance = if behind { LONGEST_WAIT.min(waited * 3) } else { Duration::ZERO };
    }
}

impl Client {
    /// Connects in the background, so the server need not be up yet.
    pub fn new(host: &Host, address: &str) -> Self {
        let state = Arc::new(Mutex::new(State { patience: FIRST_REPEAT, ..State::default() }));
        let (shared, clock) = (state.clone(), host.clone());
        let bad_frames = BadFrames::new(host);
        let inbox = move |_: &Link, message: Bytes| {
            if let Some(reply) = bad_frames.check(codec::decode(&message)) {
                shared.lock().handle_reply(clock.now(), reply);
            }
        };
        let link = host.network.dial(address, Arc::new(inbox));
        Self { host: host.clone(), address: address.to_owned(), link, state }
    }

    async fn ask(&self, ask: Ask) -> Answer {
        let id = CallId(self.host.random());
        let (sender, mut receiver) = oneshot::channel();
        let mut patience = {
            let mut state = self.state.lock();
            state.waiting.insert(id, sender);
            state.patience.max(state.allowance)
        };
        let _call = Call(&self.state, id);
        let asked = self.host.now();
        let request = codec::encode(&Request { id, ask });
        loop {
            self.link.send(request.clone());
            if let Some(answer) = self.host.timeout(patience, &mut receiver).await {
                self.state.lock().note_wait(self.host.now().since(asked));
                return answer.unwrap_or(Answer::Forgotten);
            }
            let mut state = self.state.lock();
            state.patience = 2 * CALL_TIMEOUT.min(patience);
            patience = state.patience.max(state.allowance);
        }
    }

    /// The version written, or `None` after a conflict.
    ///
    /// Looking first turns "absent" into a version, and settles old conflicts without a write, of
    /// which the server could say only that it has forgotten.
    async fn write_if(
        &self,
        key: &str,
        expected: Option<Version>,
        value: Option<Bytes>,
    ) -> Result<Option<Version>, Unavailable> {
        let Answer::Inspected { last_write, present } =
            self.ask(Ask::Inspect { key: key.to_owned() }).await
        else {
            return Err(self.confused());
        };
        if present.then_some(last_write) != expected {
            return Ok(None);
        }
        match self.ask(Ask::Write { key: key.to_owned(), replaces: last_write, value }).await {
            Answer::Written(version) => Ok(Some(version)),
            Answer::Beaten => Ok(None),
            _ => Err(self.confused()),
        }
    }

    fn limited<'a, T>(
        &'a self,
        call: impl Future<Output = Result<T, Unavailable>> + Send + 'a,
    ) -> BoxFuture<'a, Result<T, Unavailable>> {
        Box::pin(async move {
            let silent = || Err(Unavailable(format!("{} does not answer", self.address)));
            let limit = CALL_TIMEOUT + 2 * self.state.lock().allowance;
            self.host.timeout(limit, call).await.unwrap_or_else(silent)
        })
    }

    fn confused(&self) -> Unavailable {
        Unavailable(format!("{} could not say what became of the request", self.address))
    }
}

impl Store for Client {
    fn get<'a>(&'a self, key: &'a str) -> BoxFuture<'a, Result<Option<Versioned>, Unavailable>> {
        self.limited(async move {
            match self.ask(Ask::Get { key: key.to_owned() }).await {
                Answer::Value(value) => Ok(value),
                _ => Err(self.confused()),
            }
        })
    }

    fn list<'a>(
        &'a self,
        prefix: &'a str,
    ) -> BoxFuture<'a, Result<Vec<(String, Versioned)>, Unavailable>> {
        self.limited(async move {
            match self.ask(Ask::List { prefix: prefix.to_owned() }).await {
                Answer::Values(values) => Ok(values),
                _ => Err(self.confused()),
            }
        })
    }

    fn put_if<'a>(
        &'a self,
        key: &'a str,
        expected: Option<Version>,
        value: Bytes,
    ) -> BoxFuture<'a, Result<Put, Unavailable>> {
        self.limited(async move {
            Ok(self.write_if(key, expected, Some(value)).await?.map_or(Put::Conflict, Put::Written))
        })
    }

    fn delete_if<'a>(
        &'a self,
        key: &'a str,
        expected: Version,
    ) -> BoxFuture<'a, Result<Delete, Unavailable>> {
        self.limited(async move {
            let written = self.write_if(key, Some(expected), None).await?;
            Ok(written.map_or(Delete::Conflict, |_| Delete::Deleted))
        })
    }
}
