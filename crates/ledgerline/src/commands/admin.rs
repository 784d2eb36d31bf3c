//! Operators' commands that change a running cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use ledgerline_log::Lsn;
use ledgerline_meta as meta;
use ledgerline_protocol::archiving::veto::ArchiveEnd;
use ledgerline_protocol::layout::COPIES_PER_ZONE;
use ledgerline_protocol::metadata::{DATABASE_PREFIX, Registration, STORAGE_PREFIX};
use ledgerline_protocol::status::{Reason, StorageState};
use ledgerline_volume::admin;
use tokio::time::sleep;

use super::local;
use super::running::{is_listening, is_running};
use super::switchover::switchover;
use crate::status::control::{ControlReply, ControlRequest};
use crate::status::{NodeRole, NodeView, Observer, Status};

const STOP_LIMIT: Duration = Duration::from_secs(2);
const DRAIN_POLL: Duration = Duration::from_millis(250);
/// A node that has just been added may still be starting, and a busy one may miss a look.
const SILENCE_LIMIT: Duration = Duration::from_secs(60);

/// Says that nodes on which a command depends may be running, but did not answer.
#[derive(Debug, thiserror::Error)]
#[error("{} did not answer", .0.join(", "))]
struct SilentNodes(Vec<String>);

/// Says that the leader does not bear out what a command rests on. It may only be a moment behind.
#[derive(Debug, thiserror::Error)]
enum Unconfirmed {
    #[error("no writer confirms that {0} is empty; see `ledgerline status`")]
    Empty(String),
    #[error("{0} is running, as the writer hears it; `ledgerline remove` takes a running node out")]
    Stopped(String),
}

/// Repeats `step`, which must be safe to repeat, while it fails only for lack of an answer.
async fn outlast_silence<T>(mut step: impl AsyncFnMut() -> anyhow::Result<T>) -> anyhow::Result<T> {
    let is_silence = |error: &anyhow::Error| {
        error.is::<SilentNodes>()
            || error.is::<Unconfirmed>()
            || matches!(error.downcast_ref(), Some(admin::Error::AwaitedAsWitness(_)))
            || error.is::<meta::Unavailable>()
            || matches!(error.downcast_ref(), Some(meta::Error::Unavailable(_)))
            || matches!(error.downcast_ref(), Some(admin::Error::Meta(meta::Error::Unavailable(_))))
    };
    let began = Instant::now();
    loop {
        match step().await {
            Err(error) if is_silence(&error) && began.elapsed() < SILENCE_LIMIT => {
                sleep(DRAIN_POLL).await
            }
            outcome => return outcome,
        }
    }
}

/// Only of a local cluster is it known whether a silent node has a process.
fn may_be_running(observer: &Observer, node: &NodeView) -> bool {
    node.pid.is_some() || observer.dir.is_none()
}

/// The status, for a command that gives something up. An old copy of the metadata does not show what a
/// node holds, and no leader would act on what is written to it (R13).
async fn observe_current(observer: &Observer) -> anyhow::Result<Status> {
    let status = observer.observe(false).await;
    match status.old_metadata {
        Some(old) => bail!("{old}; see OldMetadata in the runbook"),
        None => Ok(status),
    }
}

pub async fn drain(observer: &Observer, name: &str, wait: bool) -> anyhow::Result<()> {
    let store = &*observer.meta;
    let status = outlast_silence(async || {
        let status = observe_current(observer).await?;
        check_room(observer, &status, name).await?;
        admin::drain(store, name).await?;
        Ok(status)
    })
    .await?;
    // Another drain may have counted on this node meanwhile, and both would wait for ever.
    if let Err(error) = outlast_silence(async || check_room(observer, &status, name).await).await {
        outlast_silence(async || undrain(observer, name).await).await?;
        return Err(error);
    }
    if !wait {
        return Ok(());
    }
    let total = outlast_silence(async || Ok(admin::segments_on(store, name).await?)).await? as u64;
    let template = "draining {msg} {wide_bar} {pos}/{len} segments, {eta} left";
    let bar = ProgressBar::new(total).with_style(ProgressStyle::with_template(template)?);
    bar.set_message(name.to_owned());
    loop {
        // The drain is recorded, so it outlasts an outage of the store; so does this wait.
        match admin::segments_on(&*observer.meta, name).await {
            Ok(0) => break,
            Ok(left) => bar.set_position(total.saturating_sub(left as u64)),
            Err(error @ admin::Error::Emptied) => bail!(error),
            Err(_) => bar.tick(),
        }
        sleep(DRAIN_POLL).await;
    }
    bar.finish_and_clear();
    outlast_silence(async || confirm_empty(observer, name).await).await?;
    println!("{name} is empty: {total} segments moved in {:.1} s", bar.elapsed().as_secs_f64());
    Ok(())
}

/// The store may be an old copy that nobody has noticed yet, so the leader must agree with it.
async fn confirm_empty(observer: &Observer, name: &str) -> anyhow::Result<()> {
    let status = observe_current(observer).await?;
    admin::check_witnessed(&*observer.meta, name).await?;
    let is_empty = status.disks.is_some_and(|disks| {
        let mut own = disks.iter().filter(|disk| disk.name == name);
        own.all(|disk| disk.segments + disk.learners == 0)
    });
    let has_volume = status.epoch > 0;
    ensure!(is_empty || !has_volume, Unconfirmed::Empty(name.to_owned()));
    Ok(())
}

/// Checks that a storage node's zone has other nodes to take its segments. A segment never leaves
/// its zone, and no node holds two of one group.
async fn check_room(observer: &Observer, status: &Status, name: &str) -> anyhow::Result<()> {
    let node = status.node(name)?;
    ensure!(node.role == NodeRole::Storage, "{name} is not a storage node");
    if admin::segments_on(&*observer.meta, name).await? == 0 {
        return Ok(());
    }
    // The writer, and so `status`, learns of a drain or its end only a moment later.
    let registered = meta::read_all::<Registration>(&*observer.meta, STORAGE_PREFIX).await?;
    let is_draining = |name: &str| registered.iter().any(|it| it.0 == name && it.1.value.draining);
    let others = status.nodes.iter().filter(|other| {
        other.role == NodeRole::Storage && other.zone == node.zone && other.name != name
    });
    let others = others.filter(|other| !is_draining(&other.name));
    let running = others.filter(|other| may_be_running(observer, other));
    let (up, silent): (Vec<_>, Vec<_>) = running.partition(|other| other.up);
    let need = format!(
        "zone {} needs two other working storage nodes to take {name}'s segments",
        node.zone.as_deref().unwrap_or_default()
    );
    ensure!(up.len() + silent.len() >= COPIES_PER_ZONE, "{need}; add one first");
    if up.len() < COPIES_PER_ZONE {
        return Err(SilentNodes(silent.iter().map(|it| it.name.clone()).collect())).context(need);
    }
    Ok(())
}

pub async fn undrain(observer: &Observer, name: &str) -> anyhow::Result<()> {
    Ok(admin::undrain(&*observer.meta, name).await?)
}

pub async fn adopt(observer: &Observer, names: &[String]) -> anyhow::Result<()> {
    observe_current(observer).await?;
    for name in names {
        let address = admin::adopt(&*observer.meta, name).await?;
        println!("{name} now belongs to the machine at {address}.");
    }
    Ok(())
}

/// The word is for a node's latest registered start. A node registers before it listens, so until it
/// answers that may be an earlier start, on a disk of which the operator says nothing.
pub async fn vouch(observer: &Observer, names: &[String]) -> anyhow::Result<()> {
    let mut left = BTreeSet::from_iter(names.iter().cloned());
    outlast_silence(async || {
        let status = observer.observe(false).await;
        let nodes = left.iter().map(|name| status.node(name)).collect::<Result<Vec<_>, _>>()?;
        for node in &nodes {
            ensure!(node.role == NodeRole::Storage, "{} is not a storage node", node.name);
        }
        for node in nodes.iter().filter(|node| node.up) {
            admin::vouch(&*observer.meta, &node.name).await?;
            left.remove(&node.name);
        }
        let silent = Vec::from_iter(left.iter().cloned());
        let outcome = "only the nodes that answer are vouched for";
        if nodes.iter().any(|node| !node.up && may_be_running(observer, node)) {
            return Err(SilentNodes(silent)).context(outcome);
        }
        ensure!(silent.is_empty(), "{outcome}; start {} first", silent.join(", "));
        Ok(())
    })
    .await
}

/// The disk on which a node runs is not lost, and the verdict cannot be taken back. So the word for a running
/// node covers only the disks that it has left.
pub async fn declare_lost(observer: &Observer, names: &[String]) -> anyhow::Result<()> {
    let mut verdicts = BTreeMap::new();
    outlast_silence(async || {
        let status = observe_current(observer).await?;
        for name in names {
            let node = status.node(name)?;
            ensure!(node.role == NodeRole::Storage, "{name} is not a storage node");
            let former = admin::former_disks(&*observer.meta, name).await;
            let is_running = is_running(observer, node).await;
            ensure!(
                !is_running || former.as_ref().is_ok_and(|disks| !disks.is_empty()),
                "{name} is running; `ledgerline remove` takes a running node out"
            );
            let former = former?;
            let is_heard = status.disks.iter().flatten().any(|disk| {
                disk.name == *name
                    && (!is_running || former.contains(&disk.id))
                    && matches!(disk.state, StorageState::Up | StorageState::DiskFull)
            });
            ensure!(!is_heard, Unconfirmed::Stopped(name.clone()));
            admin::check_no_loss(&*observer.meta, name).await?;
            verdicts.insert(name, (former, is_running));
        }
        Ok(())
    })
    .await?;
    for (name, (former, is_running)) in verdicts {
        admin::declare_former_lost(&*observer.meta, name, &former).await?;
        if is_running {
            println!("The former disk of {name} has lost its vote. Never mount it again.");
        } else {
            admin::declare_lost(&*observer.meta, name).await?;
            println!("{name} has lost its vote. Empty its folder before it starts again.");
        }
    }
    Ok(())
}

pub async fn accept_tear(observer: &Observer, at: Lsn) -> anyhow::Result<()> {
    let reason = observer.observe(false).await.held_up_by;
    let Some(tear) = reason.and_then(Reason::tear).filter(|tear| tear.at == at) else {
        bail!("recovery is not waiting at a tear at {at}; see `ledgerline status`");
    };
    admin::accept_tear(&*observer.meta, tear).await?;
    println!(
        "The volume will open with parts of transactions missing. Use it only to make a dump."
    );
    Ok(())
}

pub async fn overrule_archive(observer: &Observer, at: Lsn) -> anyhow::Result<()> {
    let status = observer.observe(false).await;
    let unknown = ArchiveEnd::unknown(ledgerline_log::Epoch(status.epoch.try_into()?), at);
    let end = match status.held_up_by {
        Some(Reason::ArchiveAhead(end)) if end.lsn == at => end,
        Some(Reason::ArchiveUnknown(cut)) if cut == at => unknown,
        _ => bail!(
            "recovery is not waiting for an archive that ends at {at}; see `ledgerline status`"
        ),
    };
    if end != unknown && observer.is_any_node_before(13).await.map_err(anyhow::Error::msg)? {
        bail!(
            "a node still runs release 0.3.0, which could not read that commits have been undone. \
             Restart every node with this release, and then run this again"
        );
    }
    admin::overrule_archive(&*observer.meta, end).await?;
    if end == unknown {
        println!(
            "The volume will open at {at}. If its archive has later commits, they stay there, and the \
             backup goes on in a new timeline."
        );
        return Ok(());
    }
    println!(
        "The volume will open without the commits that its disks lack. They stay in the archive's \
         timeline {}, from which `ledgerline restore --volume` can bring them back. Its replication slots \
         are lost, since their consumers may have those commits.",
        end.timeline
    );
    Ok(())
}

pub async fn acknowledge_loss(observer: &Observer, names: &[String]) -> anyhow::Result<()> {
    for name in names {
        let lost = admin::acknowledge_loss(&*observer.meta, name).await?;
        println!("{name} will start afresh once the other copies confirm that {lost}");
    }
    Ok(())
}

/// Returns once the node's process has ended, since until then it would register again.
async fn stop(observer: &Observer, node: &NodeView) -> anyhow::Result<()> {
    let (name, mut has_agreed) = (&node.name, false);
    outlast_silence(async || {
        let stop = ControlRequest::Stop { name: name.clone() };
        let reply = observer.caller.call(&node.address, &stop, STOP_LIMIT).await;
        has_agreed |= matches!(reply, Some(ControlReply::Stopping));
        match is_listening(observer, node).await {
            true => Err(SilentNodes(vec![name.clone()])).context(format!(
                "{name} has not stopped, and is not removed; end its process, and try again"
            )),
            false => Ok(()),
        }
    })
    .await?;
    if !has_agreed && !node.up {
        println!(
            "{name} cannot be reached. Keep its machine from running it, or it will join again."
        );
    }
    Ok(())
}

pub async fn remove(observer: &Observer, name: &str) -> anyhow::Result<()> {
    let status = observer.observe(false).await;
    let node = status.node(name)?;
    match node.role {
        NodeRole::Meta => bail!("a cluster cannot do without its metadata store"),
        NodeRole::Storage => {
            drain(observer, name, true).await?;
            outlast_silence(async || Ok(admin::check_no_loss(&*observer.meta, name).await?))
                .await?;
        }
        NodeRole::Writer => switchover(observer, None).await?,
        NodeRole::Replica => {}
    }
    match &observer.dir {
        Some(dir) => local::forget(dir, name).await?,
        None => stop(observer, node).await?,
    }
    outlast_silence(async || {
        if node.role == NodeRole::Storage {
            return Ok(admin::remove(&*observer.meta, name).await?);
        }
        let key = format!("{DATABASE_PREFIX}{name}");
        while let Some(entry) = observer.meta.get(&key).await? {
            let _deleted_or_rewritten = observer.meta.delete_if(&key, entry.version).await?;
        }
        Ok(())
    })
    .await?;
    println!("{name} is removed");
    Ok(())
}
