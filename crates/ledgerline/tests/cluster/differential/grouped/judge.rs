//! The rules that every record of a crowd must keep, whether or not its history is serial.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::{Duration, Instant};

use super::crowd::{DATABASE, Habit, History};
use super::record::{Edition, Entry, Record};
use super::replies::shortened;
use super::stream::{self, Change};
use super::{Servers, Way, connect, damage};

/// Errors that tell of what happened around a call, and not of the call itself.
const INTERRUPTIONS: [&str; 2] = ["57014", "55P03"];
const CONFLICTS: [&str; 2] = ["40001", "40P01"];
const FAILOVERS: [&str; 5] = ["08007", "57P01", "57P03", "25006", "58030"];

const OVERLOAD: &str = "53000";
/// How long a connection's requests must have waited before any is refused for overload.
const BACKLOG: Duration = Duration::from_millis(250);

struct Receipt {
    purse: Option<usize>,
    turn: Option<usize>,
    version: usize,
}

type Receipts = BTreeMap<usize, Receipt>;

impl Entry {
    fn is_unknown(&self) -> bool {
        self.reply.state().map_or(self.reply.ended.is_none(), |state| state == "08007")
    }

    /// Whether the state of the tables must explain its reply.
    pub fn has_own_answer(&self) -> bool {
        let state = self.reply.state().unwrap_or_default();
        let is_disturbed = [&INTERRUPTIONS[..], &CONFLICTS, &FAILOVERS, &[OVERLOAD]]
            .concat()
            .contains(&state.as_str());
        self.reply.ended.is_some() && !is_disturbed && self.forbidden_routine().is_none()
    }

    fn forbidden_routine(&self) -> Option<usize> {
        let message = self.reply.error_field('M')?;
        message.strip_prefix("permission denied for ")?.rsplit_once(" r")?.1.parse().ok()
    }

    pub fn ended_before(&self, moment: Instant) -> bool {
        self.reply.ended.is_some_and(|ended| ended < moment)
    }

    fn overlaps(&self, from: Instant, to: Option<Instant>) -> bool {
        !self.ended_before(from) && to.is_none_or(|to| self.sent <= to)
    }
}

impl fmt::Display for Entry {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for call in &self.request {
            write!(f, "\n  session {}: {call}", self.session)?;
        }
        write!(f, "\n    -> {}", shortened(&self.reply.exactly().join(" / ")))
    }
}

fn need(holds: bool, breach: impl FnOnce() -> String) -> Result<(), String> {
    if holds { Ok(()) } else { Err(breach()) }
}

/// Gives the entries that committed with receipts. For a serial history they are in their order.
pub async fn judge(
    servers: &Servers,
    history: &History,
    record: &Record,
) -> Result<Vec<usize>, String> {
    let mut owner = connect(servers, Way::Ungrouped, DATABASE).await;
    let changes =
        if history.has_stream { stream::drain(&mut owner, DATABASE).await } else { Vec::new() };
    let numbers =
        |row: &String| row.split(", ").map(|cell| cell.parse::<usize>().ok()).collect::<Vec<_>>();
    let receipt = |it: Vec<Option<usize>>| {
        (it[0].unwrap(), Receipt { purse: it[1], turn: it[2], version: it[3].unwrap() })
    };
    let receipts: Receipts =
        owner.must("TABLE receipts").await.iter().map(numbers).map(receipt).collect();
    let purses: Vec<usize> = owner
        .must("SELECT turns FROM purses ORDER BY id")
        .await
        .iter()
        .map(|it| it.parse().unwrap())
        .collect();

    let damage = damage(&mut owner).await;
    need(damage.is_empty(), || format!("the tables break their own rules: {damage:?}"))?;
    for entry in &record.entries {
        outcome_is_true(entry, &receipts)?;
        error_has_cause(entry, history, record)?;
        routine_was_current(entry, history, record, &receipts)?;
    }
    for (purse, &turns) in purses.iter().enumerate() {
        let own = || receipts.values().filter(|it| it.purse == Some(purse));
        let shown: Vec<usize> = own().filter_map(|it| it.turn).collect();
        need(own().count() == turns, || {
            format!("purse {purse} counts {turns} turns, and has {} receipts", own().count())
        })?;
        need(BTreeSet::from_iter(&shown).len() == shown.len(), || {
            format!("two calls had the same turn at purse {purse}")
        })?;
    }

    let seatings = receipts.values().filter(|it| it.purse.is_none()).filter_map(|it| it.turn);
    let (taken, seats) =
        (seatings.map(|turn| turn as i64 - 1).sum::<i64>(), owner.must("TABLE seats").await.len());
    need(taken == seats as i64, || {
        format!("{seats} seats are taken, and by the receipts {taken}")
    })?;

    let owners: BTreeMap<usize, usize> = record
        .entries
        .iter()
        .enumerate()
        .flat_map(|(at, entry)| entry.tags.iter().map(move |(tag, _)| (*tag, at)))
        .collect();
    need(receipts.keys().all(|tag| owners.contains_key(tag)), || {
        "there is a receipt that no call should have left".into()
    })?;
    let mut tags: Vec<usize> = receipts.keys().copied().collect();
    if history.has_stream {
        tags = streamed_tags(&changes, &receipts, &owners, record)?;
    } else {
        tags.sort_by_key(|tag| receipts[tag].turn);
    }
    let mut order: Vec<usize> = tags.iter().map(|tag| owners[tag]).collect();
    order.dedup();
    if history.has_stream || history.is_serial {
        order_is_possible(&order, record)?;
    }
    Ok(order)
}

/// A call that was acknowledged is there, one that was refused is not, and none is there in part.
fn outcome_is_true(entry: &Entry, receipts: &Receipts) -> Result<(), String> {
    let found = entry.tags.iter().filter(|(tag, _)| receipts.contains_key(tag)).count();
    let is_true = match (entry.reply.is_success(), entry.is_unknown()) {
        (true, _) => found == entry.tags.len(),
        (_, true) => found == 0 || found == entry.tags.len(),
        _ => found == 0,
    };
    need(is_true, || format!("{found} of its {} receipts are there:{entry}", entry.tags.len()))
}

/// No call is interrupted, loses a conflict or loses its connection unless that could have happened to it alone.
fn error_has_cause(entry: &Entry, history: &History, record: &Record) -> Result<(), String> {
    let habit_of = |entry: &Entry| history.sessions[entry.session].habit;
    let (habit, state) = (habit_of(entry), entry.reply.state().unwrap_or_default());
    let met = |wanted: Habit| {
        record
            .entries
            .iter()
            .any(|it| habit_of(it) == wanted && entry.overlaps(it.sent, it.reply.ended))
    };
    // An idle session learns of a failover only when it next sends.
    let met_failover = record.failover.is_some_and(|began| !entry.ended_before(began));
    let has_cause = match state.as_str() {
        "40001" => {
            matches!(habit, Habit::Isolated | Habit::Blocks) || met(Habit::Migrates) || met_failover
        }
        "40P01" => !history.is_serial || met(Habit::Migrates) || met(Habit::Blocks),
        OVERLOAD => !entry.ended_before(entry.sent + BACKLOG),
        state if INTERRUPTIONS.contains(&state) => habit == Habit::Interrupted,
        _ if entry.is_unknown() => habit == Habit::Interrupted || met_failover,
        state if FAILOVERS.contains(&state) => met_failover,
        state => !["XX", "53", "08", "26", "25", "0A"].iter().any(|class| state.starts_with(class)),
    };
    need(has_cause, || {
        format!("nothing explains this error of a session with the habit {habit:?}:{entry}")
    })
}

/// A call runs a version of its routine, by a right, that held at some moment between its request and its reply.
fn routine_was_current(
    entry: &Entry,
    history: &History,
    record: &Record,
    receipts: &Receipts,
) -> Result<(), String> {
    let could_meet = |routine: usize| -> Vec<(usize, bool)> {
        let editions: Vec<&Edition> =
            record.editions.iter().filter(|it| it.routine == routine).collect();
        let certain = editions.iter().rfind(|it| it.ended < entry.sent);
        let possible = editions.iter().filter(|it| entry.overlaps(it.sent, Some(it.ended)));
        let state = |edition: &&Edition| (edition.version, edition.is_public);
        possible.map(state).chain([certain.map_or((0, true), state)]).collect()
    };
    let settings = history.sessions[entry.session].settings.split("; ");
    let is_superuser =
        settings.filter(|it| it.contains("ROLE")).last().is_none_or(|it| it == "RESET ROLE");
    if let Some(routine) = entry.forbidden_routine() {
        let was_revoked = could_meet(routine).iter().any(|(_, is_public)| !is_public);
        need(was_revoked && !is_superuser, || format!("it had the right to this call:{entry}"))?;
    }
    for (tag, routine) in &entry.tags {
        let (Some(receipt), Some(routine)) = (receipts.get(tag), routine) else { continue };
        let states = could_meet(*routine);
        let version = receipt.version;
        need(states.iter().any(|it| it.0 == version), || {
            format!("it ran version {version}, and not one of {states:?}:{entry}")
        })?;
        need(is_superuser || states.iter().any(|it| it.1), || {
            format!("it had no right to this call:{entry}")
        })?;
    }
    Ok(())
}

/// The stream has each receipt once, each client's transaction as a transaction of its own, and each purse's count as it was then.
fn streamed_tags(
    changes: &[Change],
    receipts: &Receipts,
    owners: &BTreeMap<usize, usize>,
    record: &Record,
) -> Result<Vec<usize>, String> {
    let (mut tags, mut turns) = (Vec::new(), [0; 4]);
    for transaction in changes.split(|change| change.kind == 'C') {
        let new_rows = |table: &'static str| {
            let number = |cell: &String| cell.parse::<usize>().unwrap_or_default();
            let changes = transaction.iter().filter(move |it| it.table == table);
            changes.map(move |it| it.rows.last().unwrap().iter().map(number).collect::<Vec<_>>())
        };
        let own: Vec<usize> = new_rows("receipts").map(|row| row[0]).collect();
        for tag in &own {
            let receipt =
                receipts.get(tag).ok_or_else(|| format!("only the stream has receipt {tag}"))?;
            let entry = &record.entries[owners[tag]];
            let is_whole = entry.tags.iter().map(|(tag, _)| tag).eq(&own);
            need(is_whole, || {
                format!("the stream's transaction has the receipts {own:?}:{entry}")
            })?;
            let Some(purse) = receipt.purse else { continue };
            turns[purse] += 1;
            need(receipt.turn.is_none_or(|turn| turn == turns[purse]), || {
                format!(
                    "the stream has it at turn {}, and its receipt at {:?}:{entry}",
                    turns[purse], receipt.turn
                )
            })?;
        }
        let counts: BTreeMap<usize, usize> =
            new_rows("purses").map(|row| (row[0], row[1])).collect();
        let expected = own
            .iter()
            .filter_map(|tag| receipts[tag].purse)
            .map(|purse| (purse, turns[purse]))
            .collect();
        need(counts == expected, || {
            format!(
                "beside receipts {own:?} the stream has the purses {counts:?}, and not {expected:?}"
            )
        })?;
        tags.extend(own);
    }
    let mut sorted = tags.clone();
    sorted.sort();
    need(sorted.iter().eq(receipts.keys()), || {
        format!("the stream has {} receipts of {}", tags.len(), receipts.len())
    })?;
    Ok(tags)
}

/// The order keeps each connection's own, and puts no call before one that had been answered when it was sent.
fn order_is_possible(order: &[usize], record: &Record) -> Result<(), String> {
    let mut latest_of_session = BTreeMap::new();
    let mut latest_sent: Option<&Entry> = None;
    for &at in order {
        let entry = &record.entries[at];
        if let Some(later) =
            latest_of_session.insert(entry.session, at).filter(|&before| before >= at)
        {
            return Err(format!(
                "a connection's calls changed places, or were split:{entry}{}",
                record.entries[later]
            ));
        }
        if let Some(later) = latest_sent.filter(|it| entry.ended_before(it.sent)) {
            return Err(format!(
                "the first was answered before the second was sent, and is after it:{entry}{later}"
            ));
        }
        latest_sent = latest_sent.filter(|it| it.sent > entry.sent).or(Some(entry));
    }
    Ok(())
}
