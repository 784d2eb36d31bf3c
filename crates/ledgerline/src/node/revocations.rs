//! Remembering revocations through restarts.
//!
//! Suppose that a key is revoked, and a deployment tool later installs an older `revoked.crl`, or none. A node that knew only
//! that file would admit the key after its next restart. So each node keeps every revocation that it has seen in its data
//! directory, and in the metadata store for the nodes that have no directory, or an emptied one. Neither copy ever shrinks.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use anyhow::Context;
use ledgerline_host::Host;
use ledgerline_host::real::{Revocations, Serial};
use ledgerline_meta::{self as meta, Store};
use ledgerline_protocol::metadata::REVOKED_KEY;
use tokio::sync::oneshot;

use crate::config::{Cluster, Node, Role, metadata, secrets};

/// It has one serial number on each line.
const FILE: &str = "revoked";
/// A database node, which needs no directory, waits this long for the store before it listens, and then asks often.
const STORE_PATIENCE: Duration = Duration::from_secs(1);
const ASK_OFTEN: Duration = Duration::from_millis(50);
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(2);

/// Puts the remembered revocations in force, and remembers each later one.
pub(super) async fn remember(cluster: &Cluster, node: &Node, host: &Host) -> anyhow::Result<()> {
    let Some(in_force) = cluster.revocations()? else { return Ok(()) };
    if let Some(directory) = &node.data {
        let saved = read(directory)?;
        in_force.add(&saved);
        host.spawn(keep_on_disk(directory.clone(), in_force.clone(), saved.len()));
    }
    if !cluster.read_only && node.role != Role::Meta {
        let (is_db, (has_read, read)) = (node.role == Role::Db, oneshot::channel());
        let pause = if is_db { ASK_OFTEN } else { TRY_AGAIN_AFTER };
        host.spawn(keep_in_store((cluster.clone(), host.clone()), in_force, pause, has_read));
        if is_db {
            host.timeout(STORE_PATIENCE, read).await;
        }
    }
    cluster.check_not_revoked()
}

fn parse<'a>(numbers: impl Iterator<Item = &'a str>) -> anyhow::Result<BTreeSet<Serial>> {
    Ok(numbers.map(str::parse).collect::<Result<_, _>>()?)
}

fn read(directory: &Path) -> anyhow::Result<BTreeSet<Serial>> {
    let path = directory.join(FILE);
    let serials = match fs::read_to_string(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(BTreeSet::new()),
        text => text.map_err(Into::into).and_then(|text| parse(text.lines())),
    };
    serials.with_context(|| {
        format!(
            "cannot read {}; install the newest revoked.crl, and delete that file",
            path.display()
        )
    })
}

async fn keep_on_disk(directory: PathBuf, in_force: Revocations, mut saved: usize) {
    loop {
        let serials = in_force.until_more_than(saved).await;
        let text = String::from_iter(serials.iter().map(|serial| format!("{serial}\n")));
        let directory = directory.clone();
        let write = move || secrets::replace(&directory, &[(FILE, text)]);
        match tokio::task::spawn_blocking(write).await {
            Ok(Ok(())) => saved = serials.len(),
            // A full disk may get free space, and the store has a copy meanwhile.
            _ => tokio::time::sleep(TRY_AGAIN_AFTER).await,
        }
    }
}

/// Until it has read the store once, it tries again after `pause`.
async fn keep_in_store(
    (cluster, host): (Cluster, Host),
    in_force: Revocations,
    mut pause: Duration,
    has_read: oneshot::Sender<()>,
) {
    let mut has_read = Some(has_read);
    // A large fleet would keep a thousand idle connections, so each lasts for one exchange.
    while let Ok(store) = metadata::connect(&cluster, &host) {
        let stored = loop {
            match exchange(&*store, &in_force).await {
                Ok(stored) => break stored,
                Err(_) => host.sleep(pause).await,
            }
        };
        drop((store, has_read.take()));
        pause = TRY_AGAIN_AFTER;
        in_force.until_more_than(stored).await;
    }
}

/// Gives this process and the store each other's revocations, and returns how many both now have.
async fn exchange(store: &dyn Store, in_force: &Revocations) -> Result<usize, meta::Error> {
    let mut count = 0;
    let add_own = |stored: Option<Vec<String>>| {
        let stored = BTreeSet::from_iter(stored.iter().flatten().filter_map(|it| it.parse().ok()));
        in_force.add(&stored);
        let all = in_force.all();
        count = all.len();
        (all != stored).then(|| Vec::from_iter(all.iter().map(Serial::to_string)))
    };
    meta::update(store, REVOKED_KEY, add_own).await?;
    Ok(count)
}
