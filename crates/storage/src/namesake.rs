//! Gathers what [`name::judge`] needs to know of a node's name, and waits for `adopt` (R16).
//!
//! A node that starts at another address than its name last had has either moved, or is a copy of a
//! node that still runs there. It asks. Silence proves nothing, as the original may be paused or cut
//! off, so a disk that has moved also never passes a verdict on its id.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use ledgerline_host::{Birth, Disk, Host};
use ledgerline_meta as meta;
use ledgerline_protocol::message::{Reply, ReplyBody, Request, RequestBody};
use ledgerline_protocol::metadata::{Registration, VolumeState};
use ledgerline_protocol::trust::name;
use ledgerline_protocol::trust::name::{
    Applicant, Folder, JournalBirth, Namesake, Surroundings, Verdict,
};
use ledgerline_protocol::{NodeId, codec};
use serde::de::DeserializeOwned;

use crate::format::files::{
    IDENTITY, LoadError, ORIGIN, SURROUNDINGS, journal_file, read_small, replace_small,
};
use crate::{Config, StartError};

/// A node that has not heard the writer for this long is cut off, and may be replaced.
const CUT_OFF_AFTER: Duration = Duration::from_secs(3);
const INQUIRE_EVERY: Duration = Duration::from_millis(200);
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// An applicant writes its application again this often, to show that it still waits.
const RENEW_EVERY: Duration = Duration::from_secs(2);
/// One that is not renewed for this long has stopped, or came back with old metadata, and gives way.
const ABANDONED_AFTER: Duration = Duration::from_secs(10);
const LOOKS_BETWEEN_COMPLAINTS: u32 = 120;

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

    /// Where `disk` last ran, and what its folder shows, if both are known.
    pub async fn describe_move(
        &self,
        folder: &dyn Disk,
        config: &Config,
        disk: NodeId,
    ) -> Result<Option<(&str, Folder)>, LoadError> {
        // A rebuild leaves a node without an address if its configuration has none.
        let last = self.elsewhere.iter().find(|(id, address)| *id == disk && !address.is_empty());
        let Some((_, address)) = last else { return Ok(None) };
        Ok(read_folder(folder, config, disk).await?.map(|it| (address.as_str(), it)))
    }

    /// The processes that answer under the name. Only an empty disk needs to know whether they hear the
    /// writer, which takes seconds to learn.
    pub async fn find_namesakes(&self, host: &Host, cluster: u64, is_empty: bool) -> Vec<Namesake> {
        // Any disk describes itself, whichever was asked.
        let question =
            Request { to: NodeId(0), view: Default::default(), body: RequestBody::Describe };
        let mut namesakes = Vec::new();
        for address in BTreeSet::from_iter(self.elsewhere.iter().map(|(_, address)| address)) {
            let answer = host.ask_address(address, codec::encode(&question)).await;
            if let Some(Ok(Reply { from, body: ReplyBody::Description(other), .. })) =
                answer.map(|frame| codec::decode(&frame))
                && (other.cluster, &other.name) == (cluster, &self.name)
            {
                let is_cut_off = is_empty && !hears_writer(host, address, from).await;
                namesakes.push(Namesake { address: address.clone(), is_cut_off });
            }
        }
        namesakes
    }

    /// Whether the node may go on, or must wait for `adopt`. Fails if it must stop.
    pub fn may_use_name(&self, facts: name::Facts<'_>) -> Result<bool, StartError> {
        let name = self.name.clone();
        match name::judge(facts) {
            Verdict::Own => Ok(true),
            Verdict::OtherMachine => Ok(false),
            Verdict::Running(at) => Err(StartError::Namesake { name, address: at.to_owned() }),
            Verdict::Copied(at) => Err(StartError::Copied { name, address: at.to_owned() }),
        }
    }
}

/// Applies for the name in its registration under `key`, and returns once this machine may use it.
pub async fn await_adoption(host: &Host, store: &dyn meta::Store, key: &str, config: &Config) {
    let own = Applicant { machine: config.machine, address: config.advertise.clone() };
    let (mut has_applied, mut last_change) = (false, None);
    for looks in 0u32.. {
        // After an error the next look tries again.
        if let Ok(stored) = meta::read::<Registration>(store, key).await {
            let Some(stored) = stored.filter(|it| !it.value.machine.admits(own.machine)) else {
                return;
            };
            last_change.take_if(|(version, _)| *version != stored.version);
            let quiet = host.now().since(last_change.get_or_insert((stored.version, host.now())).1);
            // Of several that wait, the last to start is the one that an operator means.
            let patience = match &stored.value.applicant {
                Some(other) if has_applied && *other != own => ABANDONED_AFTER,
                Some(_) if has_applied => RENEW_EVERY,
                _ => Duration::ZERO,
            };
            if quiet >= patience {
                let entry = Registration { applicant: Some(own.clone()), ..stored.value };
                let written = meta::write_if(store, key, Some(stored.version), &entry).await;
                has_applied |= written.is_ok_and(|it| it != meta::Put::Conflict);
            }
        }
        if looks.is_multiple_of(LOOKS_BETWEEN_COMPLAINTS) {
            tracing::error!(
                "the name {0} belongs to another machine, so this node waits. If it replaces that \
                 machine for good, run `ledgerline adopt {0}`; if it is a copy, stop it",
                config.name
            );
        }
        host.sleep(LOOK_EVERY).await;
    }
}

pub fn host_of(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host)
}

/// Makes this folder the original.
pub async fn note_folder(
    host: &Host,
    folder: &dyn Disk,
    config: &Config,
    disk: NodeId,
) -> Result<(), LoadError> {
    let Some(found) = read_folder(folder, config, disk).await? else { return Ok(()) };
    let (origin, surroundings) = (found.next_origin(), found.next_surroundings(disk));
    if found.origin != Some(origin) {
        replace_small(host, folder, ORIGIN, &origin).await.inspect_err(warn).ok();
    }
    if surroundings != found.before {
        replace_small(host, folder, SURROUNDINGS, &surroundings).await.inspect_err(warn).ok();
    }
    Ok(())
}

/// `None` if the file system can tell nothing.
async fn read_folder(
    folder: &dyn Disk,
    config: &Config,
    disk: NodeId,
) -> Result<Option<Folder>, LoadError> {
    let Some(now) = surroundings(folder, config, disk) else { return Ok(None) };
    let origin = read_if_whole(folder, ORIGIN).await?;
    let before = read_if_whole(folder, SURROUNDINGS).await?.unwrap_or_default();
    Ok(Some(Folder { origin, before, now }))
}

/// A full disk is no reason not to start, and the next start tries again.
fn warn(error: &io::Error) {
    tracing::warn!("a copy of the data folder may be taken for the original: {error}");
}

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
    let question = Request { to: disk, view: Default::default(), body: RequestBody::inquire(0) };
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
