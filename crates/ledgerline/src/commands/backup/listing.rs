//! `backups`: what an archive can restore, and the proof of it.

use std::io::Write;

use anyhow::ensure;
use ledgerline_archive::{Archive, Batch, Error, Location, VolumeId};
use ledgerline_host::{Host, real};
use serde::Serialize;

use super::WhichArchive;
use super::progress::Progress;
use crate::config::archive::Moment;
use crate::status::size;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    which: WhichArchive,
    /// Read and check every object that a restore could need, and fail if one is missing or damaged
    #[arg(long)]
    verify: bool,
    /// Print JSON, for scripts
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Listing {
    url: String,
    volumes: Vec<Volume>,
}

#[derive(Default, Serialize)]
struct Volume {
    volume: String,
    stored_bytes: u64,
    /// Oldest first.
    windows: Vec<Span>,
    /// What lies between the windows, and after the last one if the log goes on beyond it.
    gaps: Vec<Span>,
    /// The archive has every commit that was acknowledged by this time, unless that is in a gap.
    archived_until: Option<Moment>,
    /// Whether every object was read and found sound. Absent without `--verify`.
    verified: Option<bool>,
    errors: Vec<String>,
}

#[derive(Clone, Serialize)]
struct Span {
    first: Point,
    last: Point,
}

#[derive(Clone, Serialize)]
struct Point {
    lsn: String,
    time: Option<Moment>,
}

impl From<Batch> for Point {
    fn from(Batch { lsn, time }: Batch) -> Self {
        Self { lsn: lsn.to_string(), time: time.map(Moment) }
    }
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let (host, location) = (real::host(None), args.which.location()?);
    let mut listing = Listing { url: location.url.clone(), volumes: Vec::new() };
    for id in args.which.source.volumes(&host, &location).await? {
        let mut volume = Volume { volume: id.to_string(), ..Volume::default() };
        let outcome = volume.examine(&host, &location, id, args.verify).await;
        volume.errors.extend(outcome.err().map(|error| error.to_string()));
        volume.errors.dedup();
        volume.verified = args.verify.then_some(volume.errors.is_empty());
        listing.volumes.push(volume);
    }
    let text = match args.json {
        true => serde_json::to_string_pretty(&listing)?,
        false => listing.volumes.iter().map(Volume::render).collect::<Vec<_>>().join("\n\n"),
    };
    writeln!(std::io::stdout(), "{text}").ok();
    let mut errors = listing.volumes.iter().flat_map(|volume| &volume.errors);
    let first = errors.next();
    let others = Some(errors.count()).filter(|&others| others > 0);
    let others = others.map(|others| format!(" (and {others} more)")).unwrap_or_default();
    ensure!(first.is_none(), "{}{others}", first.map_or("", String::as_str));
    Ok(())
}

impl Volume {
    async fn examine(
        &mut self,
        host: &Host,
        location: &Location,
        id: VolumeId,
        verify: bool,
    ) -> Result<(), Error> {
        let catalog = Archive::open(host, location, id).await?.catalog().await?;
        self.stored_bytes = catalog.stored_bytes();
        if verify {
            let progress = Progress::new("verified");
            let errors = catalog.verify(&|done, all| progress.show(done, all)).await;
            let of_snapshots = catalog.verify_named_snapshots().await.unwrap_or_else(|it| vec![it]);
            self.errors = errors.iter().chain(&of_snapshots).map(Error::to_string).collect();
        }
        let (windows, newest) = (catalog.windows().await?, catalog.newest());
        self.archived_until = newest.and_then(|newest| newest.time).map(Moment);
        let span = |first: Batch, last: Batch| Span { first: first.into(), last: last.into() };
        self.windows = windows.iter().map(|window| span(window.first, window.last)).collect();
        let next_starts = windows.iter().skip(1).map(|window| window.first).chain(newest);
        let gaps = windows.iter().map(|window| window.last).zip(next_starts);
        self.gaps =
            gaps.filter(|(end, next)| end.lsn < next.lsn).map(|it| span(it.0, it.1)).collect();
        Ok(())
    }

    fn render(&self) -> String {
        let point = |Point { lsn, time }: &Point| match time {
            Some(time) => format!("{time} (LSN {lsn})"),
            None => format!("LSN {lsn}"),
        };
        let span = |Span { first, last }: &Span| format!("{} to {}", point(first), point(last));
        let mut lines = vec![format!("volume {}, {}", self.volume, size(self.stored_bytes))];
        for (at, window) in self.windows.iter().enumerate() {
            lines.push(format!("  restorable  {}", span(window)));
            lines.extend(self.gaps.get(at).map(|gap| format!("  GAP         {}", span(gap))));
        }
        if self.windows.is_empty() && self.errors.is_empty() {
            lines.push("  nothing can be restored yet".to_owned());
        }
        lines.extend(self.archived_until.map(|time| format!("  heard from  {time}")));
        lines.extend(self.errors.iter().map(|error| format!("  ERROR       {error}")));
        if self.verified == Some(true) {
            lines.push("  verified    every object is there, and sound".to_owned());
        }
        lines.join("\n")
    }
}
