//! `snapshot`: moments that an archive keeps beyond its retention.

use std::io::Write;

use anyhow::{bail, ensure};
use ledgerline_archive::{Archive, Error, NamedSnapshot, check_snapshot_name};
use ledgerline_host::real;
use serde::Serialize;

use super::moment::{IfBehind, MomentFlags};
use super::{WhichArchive, the_only};
use crate::config::archive::Moment;

/// The snapshots that keep clones' pages have names that begin so, and no others do.
pub const OF_A_CLONE: &str = "clone-";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Keep a moment until it is dropped, without the log since. It copies nothing
    Create(CreateArgs),
    /// List the snapshots, with those that clones need
    List(ListArgs),
    /// Let a snapshot's pages expire
    Drop(DropArgs),
}

#[derive(clap::Args)]
pub struct CreateArgs {
    #[arg(value_parser = new_name)]
    name: String,
    #[command(flatten)]
    which: WhichArchive,
    #[command(flatten)]
    moment: MomentFlags,
}

#[derive(clap::Args)]
pub struct ListArgs {
    #[command(flatten)]
    which: WhichArchive,
    /// Print JSON, for scripts
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct DropArgs {
    name: String,
    #[command(flatten)]
    which: WhichArchive,
    /// Drop a clone's snapshot. That clone and its backups become unreadable for good
    #[arg(long)]
    force: bool,
}

fn new_name(name: &str) -> Result<String, String> {
    if name.to_ascii_lowercase().starts_with(OF_A_CLONE) {
        return Err(format!("names that begin with `{OF_A_CLONE}` are for clones"));
    }
    check_snapshot_name(name).map(|()| name.to_owned())
}

#[derive(Serialize)]
struct Listed {
    name: String,
    volume: String,
    lsn: String,
    time: Option<Moment>,
    /// Whose it is, or why its record cannot be read.
    note: String,
}

pub async fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Create(args) => create(args).await,
        Command::List(args) => list(args).await,
        Command::Drop(args) => drop_one(args).await,
    }
}

async fn create(CreateArgs { name, which, moment }: CreateArgs) -> anyhow::Result<()> {
    let (host, location) = (real::host(None), which.location()?);
    let volume = the_only(&location.url, &which.own_volumes(&host, &location).await?)?;
    let archive = Archive::open(&host, &location, volume).await?;
    let snapshot = moment.open(&archive, IfBehind::Refuse).await?;
    snapshot.keep_as(&name, "").await?;
    let batch = snapshot.batch();
    let time = batch.time.map(|time| format!(", logged at {}", Moment(time))).unwrap_or_default();
    println!("Snapshot {name} keeps volume {volume} at LSN {}{time}.", batch.lsn);
    Ok(())
}

/// Returns the snapshots of every volume that the flags allow.
async fn find_all(which: &WhichArchive) -> anyhow::Result<Vec<(Archive, NamedSnapshot)>> {
    let (host, location) = (real::host(None), which.location()?);
    let mut found = Vec::new();
    for volume in which.source.volumes(&host, &location).await? {
        let archive = Archive::open(&host, &location, volume).await?;
        found.extend(archive.named_snapshots().await?.into_iter().map(|it| (archive.clone(), it)));
    }
    Ok(found)
}

async fn list(ListArgs { which, json }: ListArgs) -> anyhow::Result<()> {
    let mut snapshots = Vec::new();
    for (archive, named) in find_all(&which).await? {
        let (time, note) = match archive.snapshot_record(&named).await {
            Ok(record) => (record.time.map(Moment), record.note),
            Err(Error::Missing(_)) if !archive.named_snapshots().await?.contains(&named) => {
                continue;
            }
            Err(error @ (Error::Damaged(..) | Error::Missing(_))) => (None, error.to_string()),
            Err(error) => return Err(error.into()),
        };
        let (volume, lsn) = (archive.id().to_string(), named.lsn.to_string());
        snapshots.push(Listed { name: named.name, volume, lsn, time, note });
    }
    snapshots.sort_by_key(|it| it.time.map(|Moment(time)| time));
    let width = snapshots.iter().map(|it| it.name.len()).max().unwrap_or(0);
    let line = |Listed { name, volume, lsn, time, note }: &Listed| {
        let time = time.map(|time| time.to_string()).unwrap_or_default();
        format!("{name:width$}  {time}  volume {volume}  LSN {lsn}  {note}").trim_end().to_owned()
    };
    let text = match (json, snapshots.is_empty()) {
        (true, _) => serde_json::to_string_pretty(&serde_json::json!({ "snapshots": snapshots }))?,
        (_, true) => "There are no snapshots.".to_owned(),
        _ => snapshots.iter().map(line).collect::<Vec<_>>().join("\n"),
    };
    writeln!(std::io::stdout(), "{text}").ok();
    Ok(())
}

async fn drop_one(DropArgs { name, which, force }: DropArgs) -> anyhow::Result<()> {
    let mut found = find_all(&which).await?;
    found.retain(|(_, named)| named.name == name);
    let mut volumes = Vec::from_iter(found.iter().map(|(archive, _)| archive.id()));
    volumes.dedup();
    ensure!(!volumes.is_empty(), "there is no snapshot named {name}");
    // A clone's snapshots are in its ancestors' volumes, under a name that nothing else has.
    if !name.starts_with(OF_A_CLONE) {
        let (host, location) = (real::host(None), which.location()?);
        let own = which.own_volumes(&host, &location).await?;
        found.retain(|(archive, _)| own.contains(&archive.id()));
        ensure!(
            !found.is_empty(),
            "this cluster has no snapshot named {name}; to drop another's, add --volume and one of {}",
            super::list(&volumes)
        );
        volumes.retain(|volume| own.contains(volume));
        the_only(&location.url, &volumes)?;
    } else if !force {
        bail!(
            "{name} keeps a clone's pages. Without it that clone, its backups and its snapshots \
             cannot be read; add --force if none of them is needed"
        );
    }
    for (archive, named) in &found {
        archive.drop_snapshot(named).await?;
        println!("Dropped snapshot {name} of volume {}.", archive.id());
    }
    Ok(())
}
