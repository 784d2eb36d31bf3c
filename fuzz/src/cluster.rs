//! The shipped nodes on simulated machines, with a hand on every message as it arrives.
//!
//! The simulator's own cluster will not do: its referee holds nodes to promises that they cannot
//! keep once a peer lies. All that is asked here is that each node lives, or halts with a reason.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_engine::{Engine, Isolation, Role, TreeId};
use ledgerline_host::{Host, Inbox, Link, Network};
use ledgerline_log::PAGE_SIZE;
use ledgerline_meta::embedded;
use ledgerline_simhost::{Machine, Sim};
use ledgerline_storage::Limits;
use ledgerline_volume::{Creation, FanOut, RepairPolicy, Volume};

const META: &str = "meta";
/// The last is a spare, for repair to use.
const STORAGE: [&str; 7] = ["a1", "a2", "b1", "b2", "c1", "c2", "a3"];
const DATABASES: [&str; 2] = ["db1", "db2"];
const THINK_TIME: Duration = Duration::from_millis(60);

/// How a message comes to a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    ToMeta,
    FromMeta,
    ToStorage,
    FromStorage,
    ToDatabase,
    FromDatabase,
}

pub type Tamper = Arc<dyn Fn(Way, Bytes) -> Bytes + Send + Sync>;

pub struct Cluster {
    pub sim: Sim,
    fan_out: FanOut,
    tamper: Tamper,
}

impl Cluster {
    /// Nothing runs yet.
    pub fn new(fan_out: FanOut, tamper: Tamper) -> Self {
        let sim = Sim::new(1);
        [&[META][..], &STORAGE, &DATABASES].concat().iter().for_each(|name| _ = sim.machine(name));
        Self { sim, fan_out, tamper }
    }

    pub fn machine(&self, name: &str) -> Machine {
        self.sim.machines().into_iter().find(|machine| machine.name() == name).unwrap()
    }

    pub fn start_all(&self) {
        self.sim.machines().iter().for_each(|machine| self.start(machine.name()));
    }

    pub fn run_for(&self, millis: u64) {
        self.sim.run(self.sim.sleep(Duration::from_millis(millis)));
    }

    /// Kills the node first if it runs.
    pub fn start(&self, name: &str) {
        let process = self.machine(name).start();
        let (host, disk) = (process.host(), process.disk());
        let host = Host { network: Arc::new(Tampered(host.network, self.tamper.clone())), ..host };
        if name == META {
            return embedded::serve(&host, disk, META).unwrap();
        }
        let meta = Arc::new(embedded::Client::new(&host, META));
        let (zone, name) = (name[..1].to_owned(), name.to_owned());
        let (listen, advertise) = (name.clone(), name.clone());
        if STORAGE.contains(&&*name) {
            let limits = Limits { journal_bytes: 128 << 10, ..Limits::tiny() };
            let config = ledgerline_storage::Config {
                name,
                zone,
                listen,
                advertise,
                http_address: None,
                own_store: None,
                machine: Default::default(),
                limits,
                archive: None,
                origins: None,
            };
            return host.clone().spawn(async move {
                _ = ledgerline_storage::start(host, disk, meta, config).await;
            });
        }
        let config = ledgerline_volume::Config {
            name,
            zone: "a".into(),
            listen,
            advertise,
            sql_address: String::new(),
            http_address: None,
            creation: Creation {
                groups: 2,
                stripe_groups: None,
                group_bytes: Some(1 << 30),
                storage_nodes: STORAGE.len(),
            },
            fan_out: self.fan_out,
            last_resort: false,
            snapshot_log_bytes: ledgerline_protocol::reads::retention::DEFAULT_LIMIT_BYTES,
            repair: RepairPolicy { away_grace: Duration::from_secs(1), ..Default::default() },
        };
        let volume = Volume::new(host.clone(), meta, config);
        let cache = ledgerline_engine::Config::with_cache(16 * PAGE_SIZE);
        let engine = Engine::new(host.clone(), cache, volume.pages());
        volume.start(engine.clone()).unwrap();
        host.clone().spawn(async move {
            for turn in 0_u32.. {
                host.sleep(THINK_TIME).await;
                _ = transact(&engine, turn).await;
                volume.status();
            }
        });
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            self.sim.shut_down();
        }
    }
}

async fn transact(engine: &Arc<Engine>, turn: u32) -> ledgerline_engine::Result<()> {
    let key = |turn: u32| [(turn * 37 % 61) as u8; 4];
    let mut transaction = engine.connect(0).begin(Isolation::ReadCommitted);
    let snapshot = transaction.statement()?;
    transaction.get(&snapshot, TreeId::CATALOG, &key(turn + 30)).await?;
    if engine.role() == Role::Writer {
        let length = if turn % 8 == 7 { PAGE_SIZE } else { 900 };
        transaction.put(TreeId::CATALOG, &key(turn), &vec![turn as u8; length]).await?;
        transaction.delete(TreeId::CATALOG, &key(turn + 45)).await?;
    }
    transaction.commit().await?.wait().await
}

struct Tampered(Arc<dyn Network>, Tamper);

impl Tampered {
    /// `ways` are to or from the metadata store, a storage node and a database node.
    fn wrap(&self, address: &str, ways: [Way; 3], inbox: Inbox) -> Inbox {
        let kind = usize::from(address != META) + usize::from(DATABASES.contains(&address));
        let (way, tamper) = (ways[kind], self.1.clone());
        Arc::new(move |link, message| inbox(link, tamper(way, message)))
    }
}

impl Network for Tampered {
    fn listen(&self, address: &str, inbox: Inbox) -> io::Result<()> {
        let ways = [Way::ToMeta, Way::ToStorage, Way::ToDatabase];
        self.0.listen(address, self.wrap(address, ways, inbox))
    }

    fn dial(&self, address: &str, inbox: Inbox) -> Link {
        let ways = [Way::FromMeta, Way::FromStorage, Way::FromDatabase];
        self.0.dial(address, self.wrap(address, ways, inbox))
    }
}
