//! A node's log, on standard error. Its last few lines are also kept for `status` and the console.
//!
//! `LEDGERLINE_LOG` sets levels, as in `info,ledgerline_storage=debug`, and
//! `LEDGERLINE_LOG_FORMAT=json` makes each line a JSON object.

use std::collections::VecDeque;
use std::fmt::{self, Write};
use std::sync::Arc;

use parking_lot::Mutex;
use tracing::Level;
use tracing::field::Field;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::layer::{Context, SubscriberExt};
use tracing_subscriber::util::SubscriberInitExt;
use tracing_subscriber::{Layer, fmt::layer};

use crate::status::{Event, unix_ms};

const KEPT_EVENTS: usize = 40;

#[derive(Clone)]
pub struct Recent {
    node: String,
    events: Arc<Mutex<VecDeque<Event>>>,
}

pub fn start(node: &str) -> Recent {
    let levels = std::env::var("LEDGERLINE_LOG").ok().and_then(|levels| levels.parse().ok());
    let quiet = || Targets::new().with_default(Level::WARN).with_target("ledgerline", Level::INFO);
    let lines = layer().with_writer(std::io::stderr);
    let lines = match std::env::var("LEDGERLINE_LOG_FORMAT").as_deref() {
        Ok("json") => lines.json().flatten_event(true).boxed(),
        _ => lines.with_target(false).boxed(),
    };
    let recent = Recent { node: node.to_owned(), events: Arc::default() };
    let registry = tracing_subscriber::registry().with(lines).with(recent.clone());
    registry.with(levels.unwrap_or_else(quiet)).init();
    recent
}

impl Recent {
    pub fn events(&self) -> Vec<Event> {
        self.events.lock().iter().cloned().collect()
    }
}

impl<S: tracing::Subscriber> Layer<S> for Recent {
    fn on_event(&self, event: &tracing::Event<'_>, _: Context<'_, S>) {
        let level = *event.metadata().level();
        if level > Level::INFO {
            return;
        }
        let mut text = String::new();
        event.record(&mut |field: &Field, value: &dyn fmt::Debug| {
            match field.name() {
                "message" => text.insert_str(0, &format!("{value:?}")),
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
