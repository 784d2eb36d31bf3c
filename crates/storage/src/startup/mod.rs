//! Starting: judge the name (R16) and the disk (R9), register, and only then listen.
//!
//! The verdicts are those of `ledgerline_protocol::trust`. This file gathers their facts, and obeys.

pub mod inspect;
mod load;
mod quarantine;
pub mod restore;

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use ledgerline_host::{Backoff, Disk, Host, Priority};
use ledgerline_meta as meta;
use ledgerline_protocol::metadata::{
    CLUSTER_KEY, Registration, STORAGE_PREFIX, VOLUME_KEY, VolumeState, boots_before,
};
use ledgerline_protocol::trust::disk::{Contents, Flaw, Found, Verdict};
use ledgerline_protocol::trust::rollback::{LostCommits, OldMetadata};
use ledgerline_protocol::trust::{disk, name};
use ledgerline_protocol::{BootNumber, History, NodeId};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::background::{
    damage, filters, flush, free, merge, predecessors, preload, registration, room, scrub,
};
use crate::format::files;
use crate::format::files::{IDENTITY, Identity, LoadError, ORIGIN, read_small, replace_small};
use crate::format::hard_state::HardStateFiles;
use crate::format::manifest::Manifest;
use crate::holdings::{Holdings, Prefix};
use crate::local_mark::{Beginning, Keeper};
use crate::namesake::Whereabouts;
use crate::node::{Dispatcher, Ending, Queues, StorageNode};
use crate::peer::{copy, donor};
use crate::relay::Relay;
use crate::startup::load::{Loaded, load};
use crate::startup::quarantine::{Outcome, Quarantine};
use crate::store::{Known, Store, WRITE_RETRY};
use crate::{Config, Limits, condemn_guard, local_mark, metrics, namesake, read};

/// A thousand nodes may start at once, and their retries must not keep the store from answering any.
const METADATA_RETRY: Backoff = Backoff::new(Duration::from_millis(200), Duration::from_secs(6));

/// A process whose name another has taken waits this long for it to listen, and only then asks whether it runs.
const NAMESAKE_STARTS_WITHIN: Duration = Duration::from_secs(5);

/// About this many journals' worth of a disk is never free for segments.
const RESERVED_JOURNALS: u64 = 3;

/// Says why a node will not run. Each needs an operator, and leaves the folder as it was.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("the data folder belongs to node {name} in zone {zone}")]
    OtherNode { name: String, zone: String },
    #[error("the data folder belongs to another cluster, or the metadata store has been lost")]
    OtherCluster,
    #[error(
        "{name} is already running at {address}, so this is a copy of it; see \"Copying a \
         cluster\" in docs/operate/disks-and-machines.md"
    )]
    Namesake { name: String, address: String },
    #[error(
        "the data folder is a copy, or its machine may be a clone, and {name} last ran at {address}; if it has moved here for \
         good, remove the file `{ORIGIN}` from the folder, and otherwise see \"Copying a cluster\" \
         in docs/operate/disks-and-machines.md"
    )]
    Copied { name: String, address: String },
    #[error("the name {0} has just moved to another machine")]
    Moved(String),
    #[error("the volume has no zone {zone}; its zones are {zones}")]
    OtherZone { zone: String, zones: String },
    #[error("{0}; see OldMetadata in the runbook")]
    OldMetadata(OldMetadata),
    #[error(
        "the metadata was rebuilt from an `inspect` of this disk that is out of date; empty the \
         store, and rebuild it from new ones"
    )]
    Misdescribed,
    #[error(transparent)]
    Metadata(#[from] meta::Error),
    #[error("cannot read the data folder")]
    Folder(#[from] LoadError),
    #[error("cannot listen on {address}: {cause}")]
    Listen { address: String, cause: io::Error },
}

/// What a boot starts from, once it may use its name.
struct Records {
    /// `None` if the folder has none that can be read.
    identity: Option<Identity>,
    cluster: u64,
    registered: Option<Registration>,
    volume: Option<VolumeState>,
    known: Whereabouts,
}

/// A disk that the node starts without.
struct Former {
    identity: Identity,
    flaw: Flaw,
    /// An operator knows that it has commits which the volume has lost, and lets it go.
    is_loss_accepted: bool,
}

/// What a boot makes of its folder.
enum Examined {
    Empty,
    Sound(Box<(Identity, Loaded)>),
    GivenUp(Former),
    /// The verdict rested on a cut that the store no longer has, and the disk is as it was.
    Undecided,
}

struct Process {
    host: Host,
    disk: Arc<dyn Disk>,
    meta: Arc<dyn meta::Store>,
    config: Config,
    /// The disk that this process started on, if it was last known at another address.
    moved: OnceLock<NodeId>,
}

/// Starts a node, which then runs for the life of the process. Resolves once it listens, however
/// long the metadata store takes to answer, or an operator to end a quarantine. Returns its cluster's id.
pub async fn start(
    host: Host,
    disk: Arc<dyn Disk>,
    meta: Arc<dyn meta::Store>,
    config: Config,
) -> Result<u64, StartError> {
    let (ready, outcome) = oneshot::channel();
    let process = Process { host: host.clone(), disk, meta, config, moved: OnceLock::new() };
    host.runtime.spawn_dedicated("journal", Priority::Foreground, Box::pin(process.run(ready)));
    match outcome.await {
        Ok(outcome) => outcome,
        // The process is ending.
        Err(_) => std::future::pending().await,
    }
}

/// A disk that is ready to serve.
struct Booted {
    node: StorageNode,
    /// The copies that an earlier boot left unfinished.
    interrupted: Vec<copy::Interrupted>,
}

impl Process {
    async fn run(self, ready: oneshot::Sender<Result<u64, StartError>>) {
        metrics::quarantined(&self.host.metrics).set(0);
        let dispatcher =
            Arc::new(Dispatcher::new(Relay::new(self.host.clone(), self.config.advertise.clone())));
        let first = self.boot(None).await.and_then(|booted| {
            dispatcher.route_to(Some(&booted.node));
            let address = self.config.listen.clone();
            let listening = self.host.network.listen(&address, dispatcher.clone().inbox());
            listening.map(|()| booted).map_err(|cause| StartError::Listen { address, cause })
        });
        let mut booted = match first {
            Ok(booted) => booted,
            Err(error) => return drop(ready.send(Err(error))),
        };
        ready.send(Ok(booted.node.store.identity.cluster)).ok();
        loop {
            let Booted { node, interrupted } = booted;
            let (store, queues) = (node.store.clone(), node.queues.clone());
            spawn_tasks(&store, &queues, &self.meta, interrupted);
            if let Some(settings) = &self.config.archive {
                crate::archiver::spawn(&store, &self.meta, settings, queues.archive_orders.clone());
            }
            let first = self.first_registration(store.identity.id, None);
            let own = Registration { boot: node.boot_number(), ..first };
            let watch =
                registration::run(store.clone(), self.meta.clone(), self.config.clone(), own);
            store.spawn("registration", Priority::Background, watch);
            let ending = node.run().await;
            dispatcher.route_to(None);
            queues.close();
            store.stop().await;
            if matches!(ending, Ending::Revoked) {
                self.host.sleep(NAMESAKE_STARTS_WITHIN).await;
            }
            booted = match self.boot(Some((store.identity.id, ending))).await {
                Ok(booted) => booted,
                Err(error) => return self.host.runtime.halt(&error.to_string()),
            };
            dispatcher.route_to(Some(&booted.node));
        }
    }

    /// `last` is the disk of this process's last boot, and how that ended.
    async fn boot(&self, last: Option<(NodeId, Ending)>) -> Result<Booted, StartError> {
        let Self { host, disk, config, .. } = self;
        let suspected_loss = match last {
            Some((_, Ending::Contradicted(lost))) => Some(lost),
            _ => None,
        };
        let accused = last.filter(|(_, ending)| matches!(ending, Ending::Condemned)).map(|it| it.0);
        let (records, sound, former) = loop {
            let records = self.claim_name(last.is_none()).await?;
            match self.examine(&records, accused, suspected_loss).await? {
                Examined::Empty => break (records, None, None),
                Examined::Sound(sound) => break (records, Some(*sound), None),
                Examined::GivenUp(former) => break (records, None, Some(former)),
                Examined::Undecided => {}
            }
        };
        let Records { cluster, volume, .. } = records;

        let is_new = sound.is_none();
        // A new disk is registered only once it exists, or a new volume could be laid out on one that
        // never will.
        let (identity, mut loaded) = match sound {
            Some(sound) => sound,
            None => {
                let former = former.as_ref().map(|it| &it.identity);
                self.format(cluster, NodeId(host.random()), former, volume.as_ref()).await?
            }
        };
        if let Some(former) = former.as_ref().filter(|it| it.is_loss_accepted) {
            // What an error leaves is set aside.
            files::remove_all(host, &**disk, &former.identity).await.ok();
        }
        let found = loaded.hard_state.reach(loaded.replayed.ring.position());
        let beginning = Mutex::new(Beginning::read(&**disk, config, &identity, found));
        let last_admitted = loaded.hard_state.admitted.number;
        namesake::note_folder(host, &**disk, config, identity.id).await?;
        // A number tells the disk's frames and marks from those of its other boots (R9).
        let number = |highest: BootNumber| {
            beginning.lock().number(highest.max(last_admitted), (!is_new).then(|| host.random()))
        };
        self.register(&identity, number, volume.as_ref()).await?;
        let local_mark = beginning.into_inner().registered();
        if volume.is_none() && Box::pin(self.restore(&identity)).await? {
            loaded = load(&**disk, &identity, &Default::default()).await?;
        }
        loaded.hard_state.epoch =
            loaded.hard_state.epoch.max(volume.map(|it| it.epoch).unwrap_or_default());
        let mut booted = self.assemble(identity, loaded, local_mark).await?;
        booted.node.refuted =
            suspected_loss.filter(|_| former.is_none()).map(|lost| (lost.cut, host.now()));
        if let Some(Former { identity: Identity { id, .. }, flaw, .. }) = former {
            tracing::warn!(
                "starting as a new, empty node: disk {:x} is condemned, as {flaw}",
                id.0
            );
            booted.node.store.metrics.condemned.inc();
        }
        Ok(booted)
    }

    /// That of the node's registration.
    fn key(&self) -> String {
        format!("{STORAGE_PREFIX}{}", self.config.name)
    }

    /// Reads the metadata, and returns once this machine may use the name. The disk is left as it is.
    async fn claim_name(&self, is_first_boot: bool) -> Result<Records, StartError> {
        let (Self { host, disk, config, .. }, key) = (self, self.key());
        loop {
            let identity = self.identity().await?;
            let cluster = self.cluster(identity.as_ref()).await?;
            let registered = self.ask(|| meta::read::<Registration>(&*self.meta, &key)).await?;
            let registered = registered.map(|it| it.value);
            let volume = self.ask(|| meta::read::<VolumeState>(&*self.meta, VOLUME_KEY)).await?;
            let volume = volume.map(|it| it.value);
            check_zone(&config.zone, volume.as_ref())?;

            let known = Whereabouts::of(config, registered.as_ref(), volume.as_ref());
            let own = identity.as_ref().map(|it| it.id).or(registered.as_ref().map(|it| it.id));
            let moved_disk = own.filter(|&id| is_first_boot && known.has_moved(id));
            let namesakes = known.find_namesakes(host, cluster, identity.is_none()).await;
            let moved = match moved_disk {
                Some(id) => known.describe_move(&**disk, config, id).await?,
                None => None,
            };
            let is_on_new_host =
                moved_disk.zip(moved.as_ref()).is_some_and(|(id, (address, _))| {
                    namesake::host_of(address) != namesake::host_of(&config.advertise)
                        && !crate::local_mark::is_remembered(&**disk, config, cluster, id)
                });
            let facts = name::Facts {
                is_on_new_host,
                machine: config.machine,
                registered: registered.as_ref(),
                is_empty: identity.is_none(),
                namesakes: &namesakes,
                moved: moved.as_ref().map(|(address, folder)| (*address, folder)),
            };
            if known.may_use_name(facts)? {
                if let Some(id) = moved_disk {
                    self.moved.get_or_init(|| id);
                }
                return Ok(Records { identity, cluster, registered, volume, known });
            }
            namesake::await_adoption(host, &*self.meta, &key, config).await;
        }
    }

    /// Judges the folder's disk, and obeys the verdict.
    async fn examine(
        &self,
        records: &Records,
        accused: Option<NodeId>,
        suspected_loss: Option<LostCommits>,
    ) -> Result<Examined, StartError> {
        let (registered, volume) = (records.registered.as_ref(), records.volume.as_ref());
        let (identity, loaded) = match (&records.identity, registered) {
            (Some(identity), _) => {
                let history = volume.map(|it| it.history.clone()).unwrap_or_default();
                (identity.clone(), Some(load(&*self.disk, identity, &history).await))
            }
            (None, Some(entry)) if self.has_files_of(entry.id).await? => {
                (self.identity_for(records.cluster, entry.id), None)
            }
            (None, _) => return Ok(Examined::Empty),
        };
        let found = match &loaded {
            None => Found::NoIdentity,
            Some(Ok(loaded)) => Found::Whole(contents(loaded)),
            Some(Err(LoadError::Damaged(reason))) => Found::Damaged(reason),
            Some(Err(_)) => Found::Unreadable,
        };
        let (disk, is_accused) = (identity.id, accused == Some(identity.id));
        let facts = disk::Facts { disk, found, registered, volume, is_accused, suspected_loss };
        let verdict = disk::judge(facts);
        let own_history = loaded.iter().flatten().next().map(|it| it.own_history.clone());
        // A disk that is given up may wait for hours, and need not be held in memory meanwhile.
        let loaded = loaded.filter(|_| matches!(verdict, Verdict::Sound | Verdict::Unreadable));
        let flaw = match verdict {
            Verdict::Sound | Verdict::Unreadable => {
                let loaded = loaded.expect("a disk without an identity is condemned")?;
                if let Some(lost) = suspected_loss {
                    tracing::error!(
                        "a message implied that {lost}, which the metadata does not confirm"
                    );
                }
                return Ok(Examined::Sound(Box::new((identity, loaded))));
            }
            Verdict::OldMetadata(old) => {
                // `status` reads this, and could not otherwise tell why the node is down.
                self.amend(|entry| Some(Registration { old_metadata: Some(old), ..entry })).await?;
                return Err(StartError::OldMetadata(old));
            }
            Verdict::Misdescribed => return Err(StartError::Misdescribed),
            Verdict::Contradicted(lost) => {
                let history = match own_history {
                    Some(history) => history,
                    None => Holdings::read(&*self.disk, &identity, volume).await.all.history,
                };
                if !self.quarantine(lost, &history, volume).await? {
                    return Ok(Examined::Undecided);
                }
                Flaw::LossAccepted
            }
            Verdict::Condemned(flaw) => flaw,
        };
        self.give_up(records, identity, flaw, is_accused).await
    }

    async fn has_files_of(&self, disk: NodeId) -> Result<bool, LoadError> {
        Ok(self.disk.list().await?.iter().any(|name| files::owner(name) == Some(disk)))
    }

    /// Returns once the volume can do without the disk. The verdict is recorded before the folder
    /// changes, so that no crash can lose it.
    async fn give_up(
        &self,
        records: &Records,
        identity: Identity,
        flaw: Flaw,
        is_accused: bool,
    ) -> Result<Examined, StartError> {
        let (host, id, volume) = (&self.host, identity.id, records.volume.as_ref());
        let known_loss = records.registered.as_ref().and_then(|it| it.lost_commits);
        let mut is_loss_accepted = flaw == Flaw::LossAccepted
            || known_loss.is_some_and(|lost| lost.disk == id && lost.acknowledged);
        if is_accused {
            self.sentence(&identity).await?;
        }
        let mut durable = match is_loss_accepted {
            true => Prefix::default(),
            false => Holdings::read(&*self.disk, &identity, volume).await.durable,
        };
        let reason = flaw.to_string();
        let last_cut = volume.and_then(|it| it.history.cuts().last().copied());
        let mut judged_by = last_cut.filter(|_| is_loss_accepted);
        let history = loop {
            let waited = tokio::select! {
                biased;
                waited = condemn_guard::wait(host, &*self.meta, id, &durable, judged_by, &reason) => waited,
                () = self.until_moved_away(id) => return Ok(Examined::Undecided),
            };
            match waited {
                Ok(history) => break history,
                Err(lost) if self.quarantine(lost, &durable.history, volume).await? => {
                    (is_loss_accepted, durable, judged_by) =
                        (true, Prefix::default(), Some(lost.cut));
                }
                Err(_) => return Ok(Examined::Undecided),
            }
        };
        // An operator's word is for the loss that one cut made, and not for any metadata put back since.
        if judged_by.is_some_and(|cut| history.lacks(cut)) {
            return Ok(Examined::Undecided);
        }
        // That may have taken hours, and have ended because the original's cluster started.
        let namesakes = records.known.find_namesakes(host, records.cluster, false).await;
        records.known.may_use_name(name::Facts { namesakes: &namesakes, ..Default::default() })?;
        self.sentence(&identity).await?;
        Ok(Examined::GivenUp(Former { identity, flaw, is_loss_accepted }))
    }

    /// Returns true once an operator has let the disk go, or false if it is to be judged again.
    async fn quarantine(
        &self,
        lost: LostCommits,
        history: &History,
        volume: Option<&VolumeState>,
    ) -> Result<bool, StartError> {
        let (host, store, key) = (&self.host, &*self.meta, self.key());
        let unregistered = self.first_registration(lost.disk, volume);
        match (Quarantine { host, store, key, unregistered, lost, history }).wait().await {
            Outcome::Acknowledged => Ok(true),
            Outcome::Withdrawn => Ok(false),
            Outcome::OldMetadata(old) => Err(StartError::OldMetadata(old)),
        }
    }

    /// Records that the disk is condemned for good.
    async fn sentence(&self, &Identity { cluster, id, .. }: &Identity) -> Result<(), StartError> {
        // A disk that has moved may be a copy, and the verdict would fall on the original too.
        if self.moved.get() == Some(&id) {
            return Ok(());
        }
        local_mark::revoke(&*self.disk, &self.config, cluster, id);
        self.amend(|mut entry| {
            (!entry.condemned.contains(&id)).then(|| {
                entry.condemned.push(id);
                entry
            })
        })
        .await
    }

    /// Changes the registration, if there is one.
    async fn amend(
        &self,
        change: impl Fn(Registration) -> Option<Registration> + Sync,
    ) -> Result<(), StartError> {
        self.update(|entry| change(entry?)).await
    }

    /// Fails without a change if the name has moved to another machine since it was judged.
    async fn update(
        &self,
        change: impl Fn(Option<Registration>) -> Option<Registration> + Sync,
    ) -> Result<(), StartError> {
        let (key, has_moved) = (self.key(), AtomicBool::new(false));
        let guarded = |entry: Option<Registration>| {
            let is_ours = entry.as_ref().is_none_or(|it| it.machine.admits(self.config.machine));
            has_moved.store(!is_ours, Relaxed);
            is_ours.then(|| change(entry))?
        };
        self.ask(|| meta::update(&*self.meta, &key, guarded)).await?;
        match has_moved.into_inner() {
            true => Err(StartError::Moved(self.config.name.clone())),
            false => Ok(()),
        }
    }

    /// Returns once an operator has taken the last of a disk's files out of the folder.
    async fn until_moved_away(&self, disk: NodeId) {
        const LOOK_EVERY: std::time::Duration = std::time::Duration::from_secs(1);
        let prefix = format!("{:016x}", disk.0);
        let is_its = |name: &String| name == IDENTITY || name.starts_with(&prefix);
        loop {
            self.host.sleep(LOOK_EVERY).await;
            if self.disk.list().await.is_ok_and(|names| !names.iter().any(is_its)) {
                return;
            }
        }
    }

    /// Reads the disk's identity. Gives `None` if there is none that can be read.
    async fn identity(&self) -> Result<Option<Identity>, StartError> {
        match read_small::<Identity>(&*self.disk, IDENTITY).await {
            Ok(Identity { name, zone, .. })
                if name != self.config.name || zone != self.config.zone =>
            {
                Err(StartError::OtherNode { name, zone })
            }
            Ok(identity) => Ok(Some(identity).filter(Identity::is_sane)),
            Err(LoadError::Damaged(_)) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    /// Returns the cluster's id, which the first empty node draws.
    async fn cluster(&self, identity: Option<&Identity>) -> Result<u64, StartError> {
        loop {
            let stored = self.ask(|| meta::cluster_id(&*self.meta)).await?;
            match (stored, identity.map(|it| it.cluster)) {
                (Some(cluster), None) => return Ok(cluster),
                (stored, Some(ours)) => {
                    return stored.filter(|it| *it == ours).ok_or(StartError::OtherCluster);
                }
                (None, None) => {
                    let drawn = self.host.random();
                    let draw = |stored: Option<u64>| stored.is_none().then_some(drawn);
                    self.ask(|| meta::update(&*self.meta, CLUSTER_KEY, draw)).await?;
                    self.initialize_archive(drawn).await?;
                }
            }
        }
    }

    /// To create a cluster with an archive is an operator's word that its directory is mounted. Only the
    /// node that has drawn the cluster's id acts on that word, so it is acted on once.
    async fn initialize_archive(&self, drawn: u64) -> Result<(), StartError> {
        if let Some(archive) = &self.config.archive
            && archive.location.is_folder()
            && self.ask(|| meta::cluster_id(&*self.meta)).await? == Some(drawn)
            && let Err(error) = archive.location.initialize(&self.host, drawn).await
        {
            tracing::error!("{error}; once that is fixed, run `ledgerline init-archive --new`");
        }
        Ok(())
    }

    /// Makes the registration for a name that the metadata store does not know, before its first
    /// boot.
    fn first_registration(&self, id: NodeId, volume: Option<&VolumeState>) -> Registration {
        Registration {
            id,
            zone: self.config.zone.clone(),
            address: self.config.advertise.clone(),
            http_address: self.config.http_address.clone(),
            boot: volume.map_or(BootNumber::ZERO, |it| boots_before(&it.layout)),
            condemned: Vec::new(),
            draining: false,
            vouched_boot: None,
            vouched_store: None,
            lost_commits: None,
            old_metadata: None,
            accepted_tear: None,
            accepted_digest: 0,
            machine: self.config.machine,
            applicant: None,
            archive: self.config.archive.as_ref().map(|it| it.location.fingerprint()),
            overruled_archive: None,
            room_bytes: 0,
        }
    }

    /// `number` gives that of this boot, from the highest that the metadata knows.
    async fn register(
        &self,
        &Identity { cluster, id, .. }: &Identity,
        number: impl Fn(BootNumber) -> BootNumber + Sync,
        volume: Option<&VolumeState>,
    ) -> Result<(), StartError> {
        // A registration that the writer put back may have missed the last start.
        let marked_boot =
            volume.and_then(|it| it.marks.get(&id)).map_or(BootNumber::ZERO, |mark| mark.boot);
        let room_bytes = if volume.is_none() { self.room_for_segments().await } else { 0 };
        let next = |old: Option<Registration>| {
            let first = self.first_registration(id, volume);
            let mut old = old.unwrap_or_else(|| first.clone());
            if let Some(volume) = volume.filter(|_| old.id != id) {
                old.settle_objection(volume);
            }
            if old.id != id {
                local_mark::revoke(&*self.disk, &self.config, cluster, old.id);
            }
            Some(Registration {
                boot: number(old.boot.max(marked_boot)),
                lost_commits: old.unacknowledged_loss(),
                condemned: old.condemned,
                draining: old.draining,
                accepted_tear: old.accepted_tear,
                accepted_digest: old.accepted_digest,
                machine: first.machine.or(old.machine),
                overruled_archive: old.overruled_archive,
                room_bytes,
                ..first
            })
        };
        self.update(next).await
    }

    /// A disk that cannot tell has none, which leads to the geometry that needs least.
    async fn room_for_segments(&self) -> u64 {
        let free_bytes = self.disk.free_bytes().await.unwrap_or(0);
        free_bytes.saturating_sub(RESERVED_JOURNALS * self.config.limits.journal_bytes)
    }

    /// As the configuration would have it.
    fn identity_for(&self, cluster: u64, id: NodeId) -> Identity {
        let Config { name, zone, limits, .. } = self.config.clone();
        let Limits { journal_bytes, journal_block, stripe, .. } = limits;
        let condemned_here = None;
        Identity { cluster, name, zone, id, journal_bytes, journal_block, stripe, condemned_here }
    }

    /// Makes a new disk, beside the files of the `former` one.
    async fn format(
        &self,
        cluster: u64,
        id: NodeId,
        former: Option<&Identity>,
        volume: Option<&VolumeState>,
    ) -> Result<(Identity, Loaded), StartError> {
        let identity = Identity {
            condemned_here: former.map(|it| it.id).filter(|id| self.moved.get() == Some(id)),
            ..self.identity_for(cluster, id)
        };
        assert!(identity.is_sane(), "the journal must be a whole number of blocks");
        let mut warned = false;
        while let Err(error) = self.write_empty_files(&identity, former).await {
            if !std::mem::replace(&mut warned, true) {
                tracing::warn!("cannot format the data folder, and will keep trying: {error}");
            }
            self.host.sleep(WRITE_RETRY).await;
        }
        let history = volume.map(|it| it.history.clone()).unwrap_or_default();
        let loaded = load(&*self.disk, &identity, &history).await?;
        Ok((identity, loaded))
    }

    async fn write_empty_files(
        &self,
        identity: &Identity,
        former: Option<&Identity>,
    ) -> io::Result<()> {
        let (host, disk) = (&self.host, &*self.disk);
        if let Some(former) = former {
            replace_small(host, disk, &former.former_file(), former).await?;
        }
        files::synced(host, disk.create(&identity.journal_file()).await?.sync().await).await;
        HardStateFiles::create(host, disk, identity).await?;
        replace_small(host, disk, &identity.manifest_file(), &Manifest::default()).await?;
        replace_small(host, disk, IDENTITY, identity).await.map(drop)
    }

    async fn assemble(
        &self,
        identity: Identity,
        loaded: Loaded,
        local_mark: Keeper,
    ) -> Result<Booted, LoadError> {
        let (store, interrupted) = self.open_store(identity, &loaded).await?;
        let Loaded { hard_state, hard_state_files, replayed, headers, .. } = loaded;
        let journal = replayed.journal;
        let node =
            StorageNode::new(store, local_mark, hard_state, hard_state_files, journal, headers);
        Ok(Booted { node, interrupted })
    }

    /// Makes what was loaded durable, and removes what an earlier boot left half done, except for
    /// the copies that can go on.
    async fn open_store(
        &self,
        identity: Identity,
        loaded: &Loaded,
    ) -> Result<(Arc<Store>, Vec<copy::Interrupted>), LoadError> {
        let Loaded { hard_state, hard_state_files, manifest, replayed, segments, .. } = loaded;
        let known = Known {
            epoch: hard_state.epoch,
            claim: hard_state.claim(),
            generation: hard_state.voters,
            history: Arc::new(hard_state.history.clone()),
            durable: loaded.durable,
            digest: loaded.digest,
            floor: loaded.floor,
        };
        let (host, disk, limits) =
            (self.host.clone(), self.disk.clone(), self.config.limits.clone());
        let ring = replayed.ring.clone();
        let mut store = Store::new(host, disk, (identity, limits), known, manifest, ring);
        store.journal_inode = replayed.journal.inode();
        store.room.note_journal(0, replayed.journal.file_bytes());
        store.orders_generation = hard_state.generation.into();
        store.metrics.segments.set(segments.len() as i64);
        store.metrics.torn_tails.inc_by(replayed.torn.into());
        *store.segments.lock() =
            Arc::new(segments.iter().map(|it| (it.group, it.clone())).collect());
        damage::recall(&store).await;

        // What was read may have been only in the kernel's cache, and is about to be reported.
        replayed.journal.secure_last_frame(&store).await?;
        hard_state_files.secure(&self.host, hard_state.generation).await?;
        files::synced(&self.host, self.disk.sync_names().await).await;
        let interrupted = copy::find_interrupted(&store).await?;
        store.remove_stray_files(&Vec::from_iter(interrupted.iter().map(|it| it.number))).await?;
        Ok((Arc::new(store), interrupted))
    }

    /// Repeats a call until the metadata store answers it.
    async fn ask<T, Call>(&self, call: impl Fn() -> Call) -> Result<T, meta::Error>
    where
        Call: Future<Output = Result<T, meta::Error>>,
    {
        const TRIES_BEFORE_WARNING: u32 = 4;
        let mut backoff = METADATA_RETRY;
        for tries in 1.. {
            match call().await {
                Err(meta::Error::Unavailable(error)) if tries == TRIES_BEFORE_WARNING => {
                    tracing::warn!("waiting to start: {error}");
                }
                Err(meta::Error::Unavailable(_)) => {}
                answer => return answer,
            }
            self.host.sleep(backoff.pause(self.host.random())).await;
        }
        unreachable!("the tries are unbounded")
    }
}

fn contents(loaded: &Loaded) -> Contents<'_> {
    Contents {
        reach: loaded.hard_state.reach(loaded.replayed.ring.position()),
        history: &loaded.own_history,
        told_durable: loaded.told_durable,
        last_slice: loaded.segments.iter().map(|it| it.end()).max().unwrap_or_default(),
        revision: loaded.hard_state.revision(),
        assignment: loaded.hard_state.assignment.as_ref().map(|it| it.id),
    }
}

/// A node outside the volume's three zones would never be given a segment.
fn check_zone(zone: &str, volume: Option<&VolumeState>) -> Result<(), StartError> {
    let nodes = volume.iter().flat_map(|volume| volume.layout.nodes.values());
    let zones = BTreeSet::from_iter(nodes.map(|node| node.zone.as_str()));
    if zones.is_empty() || zones.contains(zone) {
        return Ok(());
    }
    Err(StartError::OtherZone { zone: zone.to_owned(), zones: Vec::from_iter(zones).join(", ") })
}

fn spawn_tasks(
    store: &Arc<Store>,
    queues: &Queues,
    meta: &Arc<dyn meta::Store>,
    interrupted: Vec<copy::Interrupted>,
) {
    let remembered = Arc::<read::Remembered>::default();
    for _ in 0..store.limits.readers {
        let reader = read::serve(store.clone(), queues.queries.clone(), remembered.clone());
        store.spawn("reader", Priority::Foreground, reader);
    }
    // Commits wait for a flush when the journal is full, and for a copy when a group is short.
    store.spawn("flusher", Priority::Foreground, flush::run(store.clone()));
    let copier = copy::run(store.clone(), queues.copy_jobs.clone(), interrupted);
    store.spawn("copier", Priority::Foreground, copier);
    let pins = Arc::<donor::Pins>::default();
    for _ in 0..store.host.runtime.cores().clamp(2, donor::MOST_THREADS) {
        let donor = donor::run(store.clone(), queues.donations.clone(), pins.clone());
        store.spawn("donor", Priority::Foreground, donor);
    }
    store.spawn("merger", Priority::Background, merge::run(store.clone()));
    store.spawn("freer", Priority::Background, free::run(store.clone()));
    // Inserts wait for disks until these have made their filters, and they take locks that the journal needs.
    for task in 0..store.unfiltered.leaves.len() {
        store.spawn("filters", Priority::Foreground, filters::run(store.clone(), task));
    }
    store.spawn("preloader", Priority::Background, preload::run(store.clone()));
    store.spawn("sweeper", Priority::Background, predecessors::run(store.clone(), meta.clone()));
    store.spawn("room", Priority::Foreground, room::run(store.clone()));
    store.spawn("scrubber", Priority::Background, scrub::run(store.clone()));
    store.spawn("damage-record", Priority::Background, damage::record(store.clone()));
    store.spawn("damage-review", Priority::Background, damage::review(store.clone()));
}
