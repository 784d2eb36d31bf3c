//! Commands that work on storage nodes' folders while the nodes are stopped.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::join_all;
use ledgerline_host::real::Folder;
use ledgerline_log::{Epoch, Lsn};
use ledgerline_meta::Error::Unavailable;
use ledgerline_protocol::JournalPosition;
use ledgerline_protocol::{DurablePoint, NodeId, SegmentId};
use ledgerline_storage::Inspection;
use ledgerline_volume::admin;
use ledgerline_volume::admin::{Grounds, LostNode, Witness};
use serde::Deserialize;
use tokio::time::{Instant, sleep};

use super::local;
use super::running::is_running;
use crate::config::Role;
use crate::status::{NodeRole, Observer};

/// A metadata store that has only just started may miss a call's time limit, so a rebuild goes on
/// trying for this long. It is safe to run again.
const STORE_PATIENCE: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
async fn read(folder: &Path, verify: bool) -> anyhow::Result<Inspection> {
    let unreadable = || format!("cannot read a storage node's data in {}", folder.display());
    let disk = Folder::read_only(folder).with_context(unreadable)?;
    ledgerline_storage::inspect(&disk, verify).await.with_context(unreadable)
}
pub async fn inspect(folder: &Path, verify: bool, json: bool) -> anyhow::Result<()> {
    let inspection = read(folder, verify).await?;
    let text = if json { serde_json::to_string(&inspection)? } else { inspection.to_string() };
    writeln!(std::io::stdout(), "{}", text.trim_end()).ok();
    let bad = inspection.bad_layers();
    ensure!(bad == 0, "{bad} layers are damaged; a running node replaces them from its peers");
    Ok(())
}
pub async fn rebuild_metadata(
    observer: &Observer,
    sources: Vec<PathBuf>,
    lost: &[String],
    stopped_together: bool,
    disks_suffice: bool,
) -> anyhow::Result<()> {
    // A running writer could still be adding to what the disks say.
    let nodes = observer.observe(false).await.nodes;
    let running = join_all(nodes.iter().map(|node| is_running(observer, node))).await;
    for (node, is_running) in nodes.iter().zip(running) {
        match (node.role, node.pid, &observer.dir) {
            (NodeRole::Meta, None, Some(dir)) => local::start(dir, &node.name).await?,
            (NodeRole::Meta, ..) => {}
            _ => ensure!(
                !is_running,
                "{} is running; stop every database and storage node first",
                node.name
            ),
        }
    }
    let mut witnesses = Vec::new();
    for source in &sources {
        witnesses.push(witness(source).await?);
    }
    let lost = lost.iter().map(|name| describe_lost(observer, name, &witnesses));
    let lost = lost.collect::<anyhow::Result<Vec<_>>>()?;
    if sources.is_empty() {
        witnesses = configured_witnesses(observer, &lost).await?;
    }
    let storage = observer.cluster.with_role(Role::Storage);
    let addresses: BTreeMap<_, _> =
        storage.map(|it| (it.name.clone(), it.advertised().to_string())).collect();
    admin::check_fleet(&witnesses, &lost, addresses.keys(), stopped_together || disks_suffice)
        .map_err(admin::Error::from)?;
    let grounds = if disks_suffice { Grounds::OperatorsWord } else { Grounds::Accounts };
    let since = Instant::now();
    let state = loop {
        match admin::rebuild_metadata_on(grounds, &*observer.meta, &witnesses, &lost, &addresses)
            .await
        {
            Err(admin::Error::Meta(Unavailable(_))) if since.elapsed() < STORE_PATIENCE => {
                sleep(RETRY_PAUSE).await
            }
            outcome => break outcome?,
        }
    };
    let (groups, nodes) = (state.layout.groups.len(), state.layout.nodes.len());
    println!("Rebuilt the metadata of {groups} groups on {nodes} nodes. Start the cluster again.");
    if disks_suffice {
        println!(
            "This rests on your word. Any commit that only the lost disks have is gone once the \
             volume opens, perhaps with no alarm. Keep those disks, and do not start nodes on them."
        );
    }
    if !lost.is_empty() {
        println!("If a group has fewer than five disks left, `status` will ask you to vouch.");
    }
    Ok(())
}

/// `given` is a name, or for a node that no file lists `NAME@ZONE`.
fn describe_lost(
    observer: &Observer,
    given: &str,
    witnesses: &[Witness],
) -> anyhow::Result<LostNode> {
    if let Some(node) = observer.cluster.with_role(Role::Storage).find(|node| node.name == given) {
        let (zone, address) =
            (node.zone.clone().unwrap_or_default(), node.advertised().to_string());
        return Ok(LostNode { name: node.name.clone(), zone, address });
    }
    let (name, zone) =
        given.split_once('@').map_or((given, None), |(name, zone)| (name, Some(zone)));
    LostNode::recall(name, zone, witnesses).with_context(|| {
        format!(
            "the configuration has no storage node {name}, and the disks do not describe it; if the \
             name is right, give it as {name}@ZONE, or use --config"
        )
    })
}

/// Reads the folders that the configuration names. Whether a missing disk matters is for the rebuild
/// to say. A lost node's folder counts if it has anything to tell: it may be a newer disk's.
async fn configured_witnesses(
    observer: &Observer,
    lost: &[LostNode],
) -> anyhow::Result<Vec<Witness>> {
    let has_files = |folder: &&PathBuf| folder.read_dir().is_ok_and(|mut it| it.next().is_some());
    let mut witnesses = Vec::new();
    for node in observer.cluster.with_role(Role::Storage) {
        let Some(folder) = node.data.as_ref().filter(has_files) else { continue };
        let account = witness(folder).await;
        if lost.iter().any(|it| it.name == node.name) {
            witnesses.extend(account.ok().filter(|it| it.description.assignment.is_some()));
        } else {
            witnesses.push(account?);
        }
    }
    Ok(witnesses)
}

async fn witness(source: &Path) -> anyhow::Result<Witness> {
    #[derive(Deserialize)]
    struct Disk {
        id: NodeId,
        epoch: Epoch,
        journal_position: JournalPosition,
        durable: Lsn,
        #[serde(default)]
        digest: u64,
        segments: Vec<Held>,
    }

    #[derive(Deserialize)]
    struct Held {
        segment: SegmentId,
        complete: Lsn,
    }

    if source.is_dir() {
        let _stopped = Folder::lock(source)?;
        let inspection = read(source, false).await?;
        return Ok(Witness {
            id: inspection.id,
            epoch: inspection.epoch,
            description: inspection.description(),
            complete: inspection.segments.iter().map(|it| (it.segment, it.complete)).collect(),
            position: inspection.journal_position,
            durable: inspection.durable_point(),
        });
    }
    let parse = || -> anyhow::Result<_> {
        let json = std::fs::read(source)?;
        let Disk { id, epoch, journal_position: position, durable, digest, segments } =
            serde_json::from_slice(&json)?;
        let complete = segments.iter().map(|it| (it.segment, it.complete)).collect();
        let (description, durable) =
            (serde_json::from_slice(&json)?, DurablePoint { lsn: durable, digest });
        Ok(Witness { id, epoch, description, complete, position, durable })
    };
    parse().with_context(|| {
        format!("cannot read {} as the output of `inspect --json`", source.display())
    })
}
