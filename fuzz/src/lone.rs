//! One storage node, on the disk that a busy cluster's power cut left it, with nobody else but the
//! metadata store. It runs about ten times as many inputs as a whole cluster does.

use std::sync::{Arc, LazyLock};

use ledgerline_host::Link;
use ledgerline_log::{Lsn, PageId};
use ledgerline_protocol::message::{
    Append, Assign, ListChanges, ReadPage, Reply, ReplyBody, Request, RequestBody,
};
use ledgerline_protocol::{BootNumber, View, codec};
use ledgerline_simhost::DiskImage;
use ledgerline_storage::Inspection;
use ledgerline_volume::FanOut;
use parking_lot::Mutex;

use crate::cluster::Cluster;

pub const NAME: &str = "a1";
/// A few more than the volume has.
const PAGES: u64 = 32;

/// Of each machine, in the cluster's order: the metadata store's first, and then this node's.
pub static DISKS: LazyLock<Vec<DiskImage>> = LazyLock::new(|| {
    let cluster = untampered();
    cluster.start_all();
    cluster.run_for(4000);
    let machines = cluster.sim.machines();
    machines.iter().for_each(|machine| machine.power_off());
    machines.iter().map(|machine| machine.drive().image()).collect()
});

/// What the node's disk holds before any input has touched it.
pub static SOUND: LazyLock<Inspection> = LazyLock::new(|| {
    let cluster = restored(2);
    let disk = cluster.machine(NAME).start().disk();
    cluster.sim.run(ledgerline_storage::inspect(&*disk, false)).unwrap()
});

fn untampered() -> Cluster {
    Cluster::new(FanOut::Direct, Arc::new(|_, message| message))
}

/// A cluster whose first `machines` have their disks back. Nothing runs yet.
pub fn restored(machines: usize) -> Cluster {
    let (disks, cluster) = (&*DISKS, untampered());
    let pairs = cluster.sim.machines().into_iter().zip(disks).take(machines);
    pairs.for_each(|(machine, image)| machine.drive().restore(image));
    cluster
}

pub fn head() -> Lsn {
    SOUND.segments.iter().map(|segment| segment.complete).max().unwrap()
}

pub struct Lone {
    link: Link,
    /// The node's, as of its last reply.
    heard: Arc<Mutex<(View, BootNumber)>>,
    pub cluster: Cluster,
}

impl Lone {
    pub fn start(cluster: Cluster) -> Self {
        let heard = Arc::new(Mutex::new((SOUND.history.view(SOUND.epoch), BootNumber::ZERO)));
        let noted = heard.clone();
        let inbox = move |_: &Link, frame: bytes::Bytes| {
            let Reply { view, body, .. } = codec::decode(&frame).expect("a node's replies decode");
            let mut heard = noted.lock();
            *heard = (view, if let ReplyBody::Ack(ack) = body { ack.boot.number } else { heard.1 });
        };
        cluster.start("meta");
        let link = cluster.machine("db1").start().host().network.dial(NAME, Arc::new(inbox));
        let lone = Self { link, heard, cluster };
        lone.restart();
        lone
    }

    /// Starts the node, and admits it as its writer would.
    pub fn restart(&self) {
        self.cluster.start(NAME);
        self.cluster.run_for(60);
        self.ask(RequestBody::Append(Append::default()));
        self.cluster.run_for(10);
        self.ask(RequestBody::Assign(Assign {
            boot: self.boot(),
            ..SOUND.assignment.clone().unwrap()
        }));
        self.cluster.run_for(10);
    }

    pub fn boot(&self) -> BootNumber {
        self.heard.lock().1
    }

    pub fn ask(&self, body: RequestBody) {
        let view = self.heard.lock().0;
        self.send(&Request { to: SOUND.id, view, body });
    }

    pub fn send(&self, request: &Request) {
        self.link.send(codec::encode(request));
    }

    /// Reads every page, in its oldest state and its newest, and lets flushes and merges run.
    pub fn read_everything(&self) {
        let geometry = SOUND.assignment.as_ref().unwrap().geometry;
        for segment in &SOUND.segments {
            let (id, group) = (0, segment.group);
            let pages = (0..PAGES).map(PageId).filter(|&page| geometry.group_of(page) == group);
            for (page, upto) in pages.flat_map(|it| [(it, segment.folded), (it, segment.complete)])
            {
                self.ask(RequestBody::ReadPage(ReadPage { id, group, page, upto }));
            }
            let groups = vec![(group, segment.complete)];
            self.ask(RequestBody::ListChanges(ListChanges { id, after: Lsn::ZERO, groups }));
        }
        self.ask(RequestBody::Append(Append {
            durable: head(),
            floor: head(),
            gaps: Vec::new(),
            ..Append::default()
        }));
        self.cluster.run_for(1500);
    }
}
