//! Times the applier's rounds, under the switches in /tmp/share-race.conf.
#![allow(clippy::all, missing_docs)]
use std::collections::BTreeMap;
use std::io::Write;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;
use parking_lot::Mutex;

static SWITCHES: AtomicU64 = AtomicU64::new(0);
#[derive(Default)]
struct State { began: Option<Instant>, since: Option<Instant>, sums: BTreeMap<&'static str, u64>, shares: Vec<(u64, u64, [u64; 3], u64)>, applied: Vec<[u64; 3]>, calls: u64, rounds: u64 }
static STATE: Mutex<Option<State>> = Mutex::new(None);
fn with<R>(f: impl FnOnce(&mut State) -> R) -> R { f(STATE.lock().get_or_insert_default()) }
pub fn on(bit: u64) -> bool { SWITCHES.load(Relaxed) & bit != 0 }
pub fn begin() { with(|s| s.began = Some(Instant::now())) }
pub fn at() -> u64 { with(|s| s.began.map_or(0, |it| it.elapsed().as_nanos() as u64)) }
pub fn mark(name: &'static str) { let t = at(); with(|s| *s.sums.entry(name).or_default() += t) }
pub fn share(tree: u64, rows: usize, t: [u64; 3], records: usize) { with(|s| s.shares.push((tree, rows as u64, t, records as u64))) }
pub fn applied(start: u64, records: usize) { let t = at(); with(|s| s.applied.push([start, t, records as u64])) }
pub fn end(calls: usize) {
    mark("8end");
    with(|s| {
        let (shares, applied) = (std::mem::take(&mut s.shares), std::mem::take(&mut s.applied));
        if std::env::var_os("RACE_DUMP").is_some() && s.rounds == 50 {
            eprintln!("calls {calls}");
            for (tree, rows, t, n) in &shares { eprintln!("tree {tree} rows {rows} records {n} start {} gather {} merge {}", t[0]/1000, (t[1]-t[0])/1000, (t[2]-t[1])/1000); }
            eprintln!("applied {:?}", Vec::from_iter(applied.iter().map(|t| (t[0]/1000, t[1].saturating_sub(t[0])/1000, t[2]))));
        }
        if s.rounds == 50 && calls > 1000 {
            let text: String = shares.iter().map(|(tree, rows, t, n)| format!("t{} {rows}r {n}p @{}+{};", tree >> 32, t[0]/1000, (t[2]-t[0])/1000)).collect();
            _ = std::fs::write("/tmp/share-race.dump", text);
        }
        let mut add = |name, n| *s.sums.entry(name).or_default() += n;
        if let Some((_, rows, t, n)) = shares.iter().max_by_key(|it| it.2[2] - it.2[0]) {
            add("s_start", t[0]); add("s_gather", t[1] - t[0]); add("s_merge", t[2] - t[1]); add("s_rows", rows * 100); add("s_recs", n * 100);
        }
        add("gather", shares.iter().map(|it| it.2[1] - it.2[0]).sum());
        add("merge", shares.iter().map(|it| it.2[2] - it.2[1]).sum());
        add("apply", applied.iter().map(|it| it[1].saturating_sub(it[0])).sum());
        add("a_max", applied.iter().map(|it| it[1].saturating_sub(it[0])).max().unwrap_or(0));
        add("a_first", applied.iter().map(|it| it[0]).min().unwrap_or(0));
        add("a_last", applied.iter().map(|it| it[1]).max().unwrap_or(0));
        s.calls += calls as u64; s.rounds += 1;
        let period = s.since.get_or_insert_with(Instant::now).elapsed().as_secs_f64();
        if period < 0.5 { return }
        let mut line = format!("{} k={:.0} rounds={:.0} shares={}", SWITCHES.load(Relaxed), s.calls as f64 / period / 1000.0, s.rounds as f64 / period, shares.len());
        for (name, sum) in &s.sums { line += &format!(" {name}={}", sum / s.calls.max(1)); }
        if let Ok(mut log) = std::fs::File::options().append(true).create(true).open("/tmp/share-race.log") { _ = writeln!(log, "{line}"); }
        SWITCHES.store(std::fs::read_to_string("/tmp/share-race.conf").ok().and_then(|it| it.trim().parse().ok()).unwrap_or(0), Relaxed);
        *s = State { since: Some(Instant::now()), ..State::default() };
    })
}
