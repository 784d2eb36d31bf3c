//! After a run with faults, and with its cluster gone, restores to moments of that run.

use std::io;
use std::path::Path;
use std::time::Instant;

use ledgerline_audit::client::{Error, Target};
use ledgerline_audit::history::{Event, HistoryWriter, Micros, SECOND};
use ledgerline_audit::record::RestoredReader;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use tokio::process::Command;

use super::trial::{PATIENCE, POLL_INTERVAL};
use crate::program::{ledgerline, try_run};
use crate::status::Status;

/// One restore in so many makes a whole cluster. The others open a read-only node, which is quicker.
const WHOLE_EVERY: usize = 4;

/// Draws half the moments from the whole run, and half from just after its faults, where the cuts are.
pub(super) fn draw_moments(events: &[Event], count: usize, random: &mut StdRng) -> Vec<Micros> {
    let time_of = |event: &Event| match event {
        Event::Fault { at, .. } => Some(*at),
        _ => None,
    };
    let faults: Vec<_> = events.iter().filter_map(time_of).collect();
    let (Some(&first), Some(&last)) = (faults.first(), faults.last()) else { return Vec::new() };
    let draw = |number: usize| {
        let fault = *faults.choose(random).expect("there is one");
        match number % 2 {
            0 => random.random_range(first..=last),
            _ => fault + (random.random_range(0..2 * SECOND) >> random.random_range(0..10)),
        }
    };
    (0..count).map(draw).collect()
}

fn timestamp(history: &HistoryWriter, moment: Micros) -> jiff::Timestamp {
    jiff::Timestamp::from_microsecond(history.unix_micros(moment)).expect("it is about now")
}

/// Waits until the archive says that it has all that was acknowledged by now.
pub(super) async fn until_archived(url: &str, history: &HistoryWriter) -> io::Result<()> {
    let (now, deadline) = (timestamp(history, history.now()), Instant::now() + PATIENCE);
    while Instant::now() < deadline {
        let output = ledgerline("backups --json --from").arg(url).output().await?;
        let listing: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        let until = listing["volumes"][0]["archived_until"].as_str().map(str::parse);
        if until.is_some_and(|until| until.is_ok_and(|until: jiff::Timestamp| until >= now)) {
            return Ok(());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Err(io::Error::other(format!("the archive did not reach {now}")))
}

/// Records what each restore holds, or why it failed. They take turns in `dir`, on `port` and up.
pub(super) async fn record(
    url: &str,
    (dir, port): (&Path, u16),
    moments: &[Micros],
    (history, reader): (&HistoryWriter, &RestoredReader),
) -> io::Result<()> {
    let in_folder = |arguments: &str| {
        let mut command = ledgerline(arguments);
        command.arg("--dir").arg(dir);
        command
    };
    let fail = |why: String| history.write(Event::RestoreFailed { why });
    if let Err(error) = try_run(ledgerline("backups --verify --from").arg(url)).await {
        fail(error.to_string());
    }
    for (number, &moment) in moments.iter().enumerate() {
        let kind = match number % WHOLE_EVERY {
            0 => "--storage-nodes 6 --replicas 0 --journal-mb 64",
            _ => "--read-only",
        };
        eprintln!("restoring to {:.6} s with {kind}", moment as f64 / SECOND as f64);
        let time = timestamp(history, moment);
        let mut restore = in_folder(&format!("restore --port {port} --to-time {time} {kind}"));
        let read = async {
            try_run(restore.args(["--cache-mb", "256", "--threads", "2", "--from", url])).await?;
            reader.record(&target(in_folder("status --json")).await?, moment).await
        };
        if let Err(error) = read.await {
            fail(format!("to {time}: {error}"));
        }
        if dir.exists() {
            try_run(&mut in_folder("down")).await?;
            std::fs::remove_dir_all(dir)?;
        }
    }
    history.flush()
}

async fn target(mut status: Command) -> Result<Target, Error> {
    let status = serde_json::from_slice::<Status>(&status.output().await?.stdout);
    Target::parse(&status.map_err(io::Error::from)?.dsn, None)
}
