//! A node's log, on standard error. Its last few lines are also kept for `status` and the console.
//!
//! `LEDGERLINE_LOG` sets levels, as in `info,ledgerline_storage=debug`, and
//! `LEDGERLINE_LOG_FORMAT=json` makes each line a JSON object.

use std::collections::VecDeque;
use std::fmt;
use std::fmt::Write;
use std::fs::File;
use std::os::fd::AsFd;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use ledgerline_host::real::HALT_TARGET;
use ledgerline_server::{LOGIN_LOG, SESSION_LOG};
use parking_lot::Mutex;
use tracing::Level;
use tracing::field::Field;
use tracing_subscriber::Layer;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::layer;
use tracing_subscriber::layer::{Context, SubscriberExt};
use tracing_subscriber::util::SubscriberInitExt;

use super::log_queue::{LineWriters, LogQueue};
use crate::status::{Event, unix_ms};

const KEPT_EVENTS: usize = 40;
/// How long a node that is stopping waits for its log to take the reason.
const LAST_WORDS_LIMIT: Duration = Duration::from_secs(5);

/// Set in a process that is a node.
static QUEUE: OnceLock<Arc<LogQueue>> = OnceLock::new();

#[derive(Clone)]
pub struct Recent {
    node: String,
    events: Arc<Mutex<VecDeque<Event>>>,
}

pub fn start(node: &str) -> std::io::Result<Recent> {
    // A handle of its own, or a write that is stuck would keep the lock that a panic's report needs.
    let queue = LogQueue::start(File::from(std::io::stderr().as_fd().try_clone_to_owned()?))?;
    let queue = QUEUE.get_or_init(|| queue).clone();
    let levels = std::env::var("LEDGERLINE_LOG").ok().and_then(|levels| levels.parse().ok());
    let quiet = || Targets::new().with_default(Level::WARN).with_target("ledgerline", Level::INFO);
    let lines = layer().with_writer(LineWriters(queue));
    let lines = match std::env::var("LEDGERLINE_LOG_FORMAT").as_deref() {
        Ok("json") => lines.json().flatten_event(true).boxed(),
        _ => lines.with_target(false).boxed(),
    };
    let recent = Recent { node: node.to_owned(), events: Arc::default() };
    let registry = tracing_subscriber::registry().with(lines).with(recent.clone());
    registry.with(levels.unwrap_or_else(quiet)).init();
    Ok(recent)
}

pub fn dropped_lines() -> u64 {
    QUEUE.get().map_or(0, |queue| queue.dropped_lines())
}

/// Call before printing why the process fails. A node then ends even if that cannot be written.
pub fn before_last_words() {
    if QUEUE.get().is_some() {
        let end = || {
            std::thread::sleep(LAST_WORDS_LIMIT);
            std::process::exit(1)
        };
        std::thread::Builder::new().spawn(end).ok();
    }
}

impl Recent {
    pub fn events(&self) -> Vec<Event> {
        self.events.lock().iter().cloned().collect()
    }
}

impl<S: tracing::Subscriber> Layer<S> for Recent {
    fn on_event(&self, event: &tracing::Event<'_>, _: Context<'_, S>) {
        let level = *event.metadata().level();
        if level > Level::INFO || [SESSION_LOG, LOGIN_LOG].contains(&event.metadata().target()) {
            return;
        }
        // A node that halts ends as soon as it has said why.
        if let Some(queue) = QUEUE.get().filter(|_| event.metadata().target() == HALT_TARGET) {
            queue.flush_within(LAST_WORDS_LIMIT);
        }
        let mut text = String::new();
        event.record(&mut |field: &Field, value: &dyn fmt::Debug| {
            match field.name() {
                "message" => text.insert_str(0, &format!("{value:?}")),
                // It has a client's constants, which the console's token gives no right to.
                "statement" => {}
                name => write!(text, " {name}={value:?}").expect("writing to a string cannot fail"),
            };
        });
        let (node, warning) = (self.node.clone(), level < Level::INFO);
        let mut events = self.events.lock();
        if events.len() == KEPT_EVENTS {
            events.pop_front();
        }
        events.push_back(Event { unix_ms: unix_ms(), node, warning, text });
    }
}
