//! One name, one process (R16).
//!
//! A node that starts at another address than its name last had has either moved, or is a copy of a
//! node that still runs there. It asks. Silence proves nothing, as the original may be paused or cut
//! off, so a disk that has moved also never passes a verdict on its id. And if its files are not in
//! the folder that they were last used in, the original may still exist, so an operator must decide.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use ledgerline_host::{Birth, Disk, Host};
use ledgerline_protocol::message::{Reply, ReplyBody, Request, RequestBody};
use ledgerline_protocol::metadata::{Registration, VolumeState};
use ledgerline_protocol::{BootNumber, NodeId, codec};
use serde::de::DeserializeOwned;

use crate::format::files::{
    IDENTITY, JournalBirth, LoadError, ORIGIN, SURROUNDINGS, Surroundings, journal_file,
    read_small, replace_small,
};
use crate::{Config, StartError};

/// A node that has not heard the writer for this long is cut off, and may be replaced.
const CUT_OFF_AFTER: Duration = Duration::from_secs(3);
const INQUIRE_EVERY: Duration = Duration::from_millis(200);
/// What [`ORIGIN`] holds if the folder has shown none, so that an operator still has a file to remove.
const NO_FINGERPRINT: u64 = 0;

/// Where else the metadata store places this node's name.
pub struct Whereabouts {
    name: String,
    /// Each disk with its address. A copy may have replaced the registration, and not the layout.
    elsewhere: Vec<(NodeId, String)>,
}

impl Whereabouts {
    pub fn of(
        config: &Config,
        registered: Option<&Registration>,
        volume: Option<&VolumeState>,
    ) -> Self {
        let laid_out = volume.iter().flat_map(|volume| &volume.layout.nodes);
        let laid_out = laid_out.filter(|(_, node)| node.name == config.name);
        let all = laid_out.map(|(&id, node)| (id, node.address.clone()));
        let all = all.chain(registered.map(|entry| (entry.id, entry.address.clone())));
        let elsewhere = all.filter(|(_, address)| *address != config.advertise).collect();
        Self { name: config.name.clone(), elsewhere }
    }

    pub fn has_moved(&self, disk: NodeId) -> bool {
        self.elsewhere.iter().any(|(id, _)| *id == disk)
    }

    pub async fn refuse_copy(
        &self,
        folder: &dyn Disk,
        config: &Config,
        disk: NodeId,
    ) -> Result<(), StartError> {
        // A rebuild leaves a node without an address if its configuration has none.
        let last = self.elsewhere.iter().find(|(id, address)| *id == disk && !address.is_empty());
        let (Some((_, address)), Some(now)) = (last, surroundings(folder, config, disk)) else {
            return Ok(());
        };
        let Some(origin) = read_if_whole::<u64>(folder, ORIGIN).await? else { return Ok(()) };
        let before: Surroundings = read_if_whole(folder, SURROUNDINGS).await?.unwrap_or_default();
        let is_copy = match now.fingerprint {
            Some(fingerprint) if origin != NO_FINGERPRINT => fingerprint != origin,
            _ => differ(before.serial, now.serial),
        };
        let has_copied_store = now.own_store.is_some() && now.own_store != before.own_store;
        if (is_copy || is_journal_copied(&before, &now)) && !has_copied_store {
            return Err(StartError::Copied { name: self.name.clone(), address: address.clone() });
        }
        Ok(())
    }

    /// An empty disk may replace a node that runs on, but is cut off from the writer.
    pub async fn refuse_namesake(
        &self,
        host: &Host,
        cluster: u64,
        is_empty: bool,
    ) -> Result<(), StartError> {
        // Any disk describes itself, whichever was asked.
        let question =
            Request { to: NodeId(0), view: Default::default(), body: RequestBody::Describe };
        for address in BTreeSet::from_iter(self.elsewhere.iter().map(|(_, address)| address)) {
            let answer = host.ask_address(address, codec::encode(&question)).await;
            if let Some(Ok(Reply { from, body: ReplyBody::Description(other), .. })) =
                answer.map(|frame| codec::decode(&frame))
                && (other.cluster, &other.name) == (cluster, &self.name)
                && (!is_empty || hears_writer(host, address, from).await)
            {
                return Err(StartError::Namesake { name: other.name, address: address.clone() });
            }
        }
        Ok(())
    }
}

/// Makes this folder the original. If it is a copy, or has ever been found to be, gives the last boot
/// before that: it may be an old one until a writer has checked a later boot (R9).
pub async fn note_folder(
    host: &Host,
    folder: &dyn Disk,
    config: &Config,
    disk: NodeId,
    last_boot: BootNumber,
) -> Result<Option<BootNumber>, LoadError> {
    let Some(mut now) = surroundings(folder, config, disk) else { return Ok(None) };
    let origin = read_small::<u64>(folder, ORIGIN).await.ok();
    let fingerprint = now.fingerprint.or(origin).unwrap_or(NO_FINGERPRINT);
    if origin != Some(fingerprint) {
        replace_small(host, folder, ORIGIN, &fingerprint).await.inspect_err(warn).ok();
    }

    let before: Surroundings = read_if_whole(folder, SURROUNDINGS).await?.unwrap_or_default();
    now.fingerprint = now.fingerprint.or(before.fingerprint);
    // Under old metadata the boots' numbers may have gone back.
    now.copied_after = before.copied_after.map(|boot| boot.min(last_boot));
    if differ(before.fingerprint, now.fingerprint) || is_journal_copied(&before, &now) {
        tracing::warn!(
            "the data folder is a copy; recovery allows for its being old until a writer has checked it"
        );
        now.copied_after = Some(last_boot);
    } else if let Some(known) = before.journal.filter(|it| it.disk == disk) {
        // What this machine does not show, the next one may.
        let shown = now.journal.get_or_insert(known);
        shown.fingerprint = shown.fingerprint.or(known.fingerprint);
        shown.generation = shown.generation.or(known.generation);
    }
    if now != before {
        replace_small(host, folder, SURROUNDINGS, &now).await.inspect_err(warn).ok();
    }
    Ok(now.copied_after)
}

/// A full disk is no reason not to start, and the next start tries again.
fn warn(error: &io::Error) {
    tracing::warn!("a copy of the data folder may be taken for the original: {error}");
}

/// `None` if the file system can tell nothing.
fn surroundings(folder: &dyn Disk, config: &Config, disk: NodeId) -> Option<Surroundings> {
    let (fingerprint, serial) = (folder.fingerprint(), folder.serial(IDENTITY));
    let birth = Some(folder.birth(&journal_file(disk))).filter(|it| *it != Birth::default());
    let journal = birth.map(|Birth { fingerprint, generation }| JournalBirth {
        disk,
        fingerprint,
        generation,
    });
    let own_store = config.own_store.clone();
    (fingerprint.is_some() || serial.is_some() || journal.is_some()).then_some(Surroundings {
        fingerprint,
        serial,
        own_store,
        copied_after: None,
        journal,
    })
}

/// A new disk in the same folder has a new journal, though nothing was copied.
fn is_journal_copied(before: &Surroundings, now: &Surroundings) -> bool {
    before.journal.zip(now.journal).is_some_and(|(before, now)| {
        // On some kernels a power cut garbles the time of birth of a file that Btrfs has just synced.
        let evidence =
            before.generation.zip(now.generation).or(before.fingerprint.zip(now.fingerprint));
        before.disk == now.disk && evidence.is_some_and(|(before, now)| before != now)
    })
}

/// What was not shown both times is no evidence.
fn differ(before: Option<u64>, now: Option<u64>) -> bool {
    before.zip(now).is_some_and(|(before, now)| before != now)
}

async fn read_if_whole<T: DeserializeOwned>(
    folder: &dyn Disk,
    name: &str,
) -> Result<Option<T>, LoadError> {
    match read_small(folder, name).await {
        Err(LoadError::Damaged(_)) => Ok(None),
        read => read.map(Some),
    }
}

/// Whether the node hears the writer after now, and before it counts as cut off.
async fn hears_writer(host: &Host, address: &str, disk: NodeId) -> bool {
    let question =
        Request { to: disk, view: Default::default(), body: RequestBody::Inquire { id: 0 } };
    let began = host.now();
    loop {
        host.sleep(INQUIRE_EVERY).await;
        let watched = host.now().since(began);
        let answer = host.ask_address(address, codec::encode(&question)).await;
        let Some(Ok(Reply { body: ReplyBody::Hearing { silent_for, .. }, .. })) =
            answer.map(|frame| codec::decode(&frame))
        else {
            return false;
        };
        if silent_for < watched || watched >= CUT_OFF_AFTER {
            return silent_for < watched;
        }
    }
}
