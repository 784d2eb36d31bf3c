//! A replica's driver for [`Asking`], for as long as it follows one writer. The thread that received a
//! request sends the question, and the one that receives the last of the answers passes them on.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use ledgerline_host::{BadFrames, Host, Instant, Link};
use ledgerline_protocol::reads::asking::Asking;
use ledgerline_protocol::reads::confirmation::Answer;
use ledgerline_protocol::reads::demand::Turn;
use ledgerline_protocol::reads::feed::Call;
use ledgerline_protocol::{Layout, codec};
use parking_lot::{Mutex, MutexGuard};

use crate::alarm::Alarm;
use crate::links::Links;

/// The link to the writer, the nonce of its claim, and the id under which this node has subscribed.
pub struct Subscription {
    pub link: Link,
    pub claim: u64,
    pub reader: u64,
}

pub struct Asker {
    host: Host,
    subscription: Subscription,
    state: Mutex<State>,
    /// Takes each answer once it holds.
    confirmed: Box<dyn Fn(Answer) + Send + Sync>,
    alarm: Alarm,
    bad_frames: BadFrames,
}

struct State {
    asking: Asking,
    /// To the panel's nodes. Echoes have connections of their own, so that none waits behind a page.
    links: Links,
}

impl Asker {
    /// `this` is to point to the new value.
    pub fn new(
        this: Weak<Self>,
        host: &Host,
        subscription: Subscription,
        confirmed: impl Fn(Answer) + Send + Sync + 'static,
    ) -> Self {
        let inbox = move |_: &Link, frame: Bytes| {
            if let Some(asker) = this.upgrade() {
                asker.handle_frame(&frame);
            }
        };
        let links = Links::new(host.urgent(), Arc::new(inbox));
        Self {
            host: host.clone(),
            subscription,
            state: Mutex::new(State { asking: Asking::default(), links }),
            confirmed: Box::new(confirmed),
            alarm: Alarm::default(),
            bad_frames: BadFrames::new(host),
        }
    }

    pub fn link(&self) -> &Link {
        &self.subscription.link
    }

    /// Asks the questions that had to wait for their time. The future may be dropped at any point.
    pub async fn run(&self) -> ! {
        loop {
            self.alarm.rung(&self.host).await;
            self.advance(self.state.lock());
        }
    }

    pub fn handle_request(&self, arrived: Instant) {
        let mut state = self.state.lock();
        state.asking.handle_request(arrived);
        self.advance(state);
    }

    pub fn handle_probe_answer(&self, now: Instant, sent: Instant) {
        let mut state = self.state.lock();
        state.asking.handle_probe_answer(now, sent.min(now));
        self.advance(state);
    }

    pub fn handle_answer(&self, answer: Answer, layout: &Layout) {
        if answer.reader != self.subscription.reader {
            return;
        }
        let mut state = self.state.lock();
        if let Some(panel) = &answer.panel {
            state.links.keep_only(layout, panel.nodes());
        }
        state.asking.handle_answer(answer);
        self.advance(state);
    }

    fn handle_frame(&self, frame: &[u8]) {
        let Some(reply) = self.bad_frames.check(codec::decode(frame)) else { return };
        let mut state = self.state.lock();
        state.asking.handle_reply(&reply);
        self.advance(state);
    }

    /// Passes on an answer that holds, and then asks on behalf of the requests that came too late for it.
    fn advance(&self, mut state: MutexGuard<'_, State>) {
        let (confirmed, sent) = (state.asking.poll_confirmed(), self.host.now());
        let mut echoes = None;
        match state.asking.poll(sent, self.host.slack.get()) {
            Turn::Idle => {}
            Turn::Wait(until) => self.alarm.set(until),
            Turn::Ask => {
                let panel = state.asking.panel(sent).into_iter();
                echoes = Some(state.links.address(panel.flat_map(|panel| panel.echoes(sent))));
            }
        }
        drop(state);
        if let Some(answer) = confirmed {
            (self.confirmed)(answer);
        }
        if let Some(echoes) = echoes {
            let Subscription { ref link, claim, reader } = self.subscription;
            let has_echoed = !echoes.is_empty();
            link.send(codec::encode(&Call::Confirm { claim, reader, sent, has_echoed }));
            for (link, echo) in echoes {
                link.send(echo);
            }
        }
    }
}
