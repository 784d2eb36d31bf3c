//! What happens in a run: the product's own log events and the simulator's, counted to show that
//! rare paths are reached, and offered to faults as moments at which to strike.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt::{self, Write};
use std::sync::{Arc, Once};

use ledgerline_simhost::{MachineId, Sim};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tracing::field::{Field, Visit};
use tracing::{Level, Metadata, Subscriber, span};

/// Something that a machine has just done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    Claims,
    Fences,
    Reports,
    AsksToCatchUp,
    /// Sends a cut to the metadata store.
    RecordsCut,
    /// Sends a change of membership to the metadata store.
    RecordsLayout,
    Opens,
    Assigns,
    TalksToPeer,
    /// Logs something that it has seldom logged in this run.
    TakesRarePath,
}

/// An event counts as rare until it has happened this often.
const RARE_UP_TO: u64 = 8;

pub type Counts = BTreeMap<String, u64>;

pub struct Events {
    sim: Sim,
    /// Events at this level or above are printed.
    shown: Option<Level>,
    counts: Mutex<Counts>,
    waiting: Mutex<Vec<(Moment, oneshot::Sender<MachineId>)>>,
}

thread_local! {
    static LISTENING: RefCell<Option<Arc<Events>>> = const { RefCell::new(None) };
}

impl Events {
    /// Takes this thread's log events from now on.
    pub fn listen(sim: &Sim, shown: Option<Level>) -> Arc<Self> {
        // One subscriber for all threads: with one each, whether an event fires could depend on
        // which thread met it first.
        static INSTALL: Once = Once::new();
        INSTALL.call_once(|| _ = tracing::subscriber::set_global_default(ToThisThread));
        let (counts, waiting) = Default::default();
        let events = Arc::new(Self { sim: sim.clone(), shown, counts, waiting });
        LISTENING.set(Some(events.clone()));
        events
    }

    pub fn stop_listening() {
        LISTENING.set(None);
    }

    pub fn count(&self, what: &str) -> u64 {
        let mut counts = self.counts.lock();
        match counts.get_mut(what) {
            Some(count) => {
                *count += 1;
                *count
            }
            None => *counts.entry(what.to_owned()).or_insert(1),
        }
    }

    pub fn counts(&self) -> Counts {
        self.counts.lock().clone()
    }

    /// How many events' names contain `text`.
    pub fn seen(&self, text: &str) -> u64 {
        let counts = self.counts.lock();
        counts.iter().filter(|(what, _)| what.contains(text)).map(|(_, count)| count).sum()
    }

    pub fn show(&self, level: Level, line: fmt::Arguments<'_>) {
        if self.shows(level) {
            let machine = self.sim.running_on();
            let name = machine.as_ref().map_or("·", |machine| machine.name());
            let line = line.to_string();
            let line: String = line.chars().take(MAX_LINE_CHARS).collect();
            println!("{:10.6} {name:9} {line}", self.sim.now().as_secs_f64());
        }
    }

    pub fn shows(&self, level: Level) -> bool {
        self.shown.is_some_and(|shown| level <= shown)
    }

    /// Resolves with the machine on which `moment` next comes.
    pub fn next(&self, moment: Moment) -> oneshot::Receiver<MachineId> {
        let (sender, receiver) = oneshot::channel();
        self.waiting.lock().push((moment, sender));
        receiver
    }

    pub fn is_awaited(&self) -> bool {
        let mut waiting = self.waiting.lock();
        waiting.retain(|(_, waiter)| !waiter.is_closed());
        !waiting.is_empty()
    }

    pub fn reach(&self, moment: Moment, machine: MachineId) {
        for (_, waiter) in self.waiting.lock().extract_if(.., |(awaited, _)| *awaited == moment) {
            _ = waiter.send(machine);
        }
    }

    fn handle(&self, event: &tracing::Event<'_>) {
        let level = *event.metadata().level();
        let mut line = Line { wants_fields: self.shows(level), ..Line::default() };
        event.record(&mut line);
        self.show(level, format_args!("{}{}", line.message, line.fields));
        let source = event.metadata().target().split("::").next().unwrap_or_default();
        let source = source.trim_start_matches("ledgerline_");
        if self.count(&format!("{source}: {}", without_particulars(&line.message))) <= RARE_UP_TO
            && let Some(machine) = self.sim.running_on()
        {
            self.reach(Moment::TakesRarePath, machine.id());
        }
    }
}

const MAX_LINE_CHARS: usize = 600;

/// Replaces each run of words with digits in them, which are names and numbers, by one mark.
fn without_particulars(message: &str) -> String {
    let particular = |word: &str| word.contains(|letter: char| letter.is_ascii_digit());
    let mut words: Vec<_> =
        message.split(' ').map(|word| if particular(word) { "#" } else { word }).collect();
    words.dedup();
    let text = words.join(" ").replace("# and # more nodes:", "#");
    text.split(" in # groups").next().unwrap_or_default().to_owned()
}

#[derive(Default)]
struct Line {
    message: String,
    wants_fields: bool,
    fields: String,
}

impl Visit for Line {
    fn record_debug(&mut self, field: &Field, value: &dyn fmt::Debug) {
        if field.name() == "message" {
            _ = write!(self.message, "{value:?}");
        } else if self.wants_fields {
            _ = write!(self.fields, " {field}={value:?}");
        }
    }
}

struct ToThisThread;

impl Subscriber for ToThisThread {
    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        metadata.is_event() && *metadata.level() <= Level::DEBUG
    }

    fn event(&self, event: &tracing::Event<'_>) {
        if let Some(events) = LISTENING.with_borrow(Clone::clone) {
            events.handle(event);
        }
    }

    fn new_span(&self, _: &span::Attributes<'_>) -> span::Id {
        span::Id::from_u64(1)
    }

    fn record(&self, _: &span::Id, _: &span::Record<'_>) {}
    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}
    fn enter(&self, _: &span::Id) {}
    fn exit(&self, _: &span::Id) {}
}
