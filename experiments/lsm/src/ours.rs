//! A whole storage node, reached over loopback.

use std::path::Path;
use std::sync::{Arc, mpsc};

use bytes::Bytes;
use ledgerline_host::Link;
use ledgerline_host::real::{self, Folder};
use ledgerline_log::{Epoch, GroupId, Lsn, Page, PageId, Slices};
use ledgerline_meta::embedded;
use ledgerline_protocol::message::*;
use ledgerline_protocol::metadata::Registration;
use ledgerline_protocol::{Geometry, History, NodeId, SegmentId, codec};
use ledgerline_storage::{Config, Limits};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};

use crate::Contender;
use crate::stream::{HELD_GROUPS, group_of};

/// About a second of batches.
const FLOOR_LAG: u64 = 500;

pub struct Ours {
    pub metrics: ledgerline_host::Metrics,
    id: NodeId,
    link: Link,
    answers: Mutex<mpsc::Receiver<Answer>>,
    tails: Mutex<Vec<Lsn>>,
    _runtimes: [Runtime; 2],
}

impl Ours {
    pub fn open(path: &Path, port: u16) -> Self {
        let runtime = |name| {
            Builder::new_multi_thread()
                .worker_threads(1)
                .thread_name(name)
                .enable_all()
                .build()
                .unwrap()
        };
        let (network, driver) = (runtime("network"), runtime("driver"));
        let (meta_address, address) =
            (format!("127.0.0.1:{port}"), format!("127.0.0.1:{}", port + 1));
        let folder = |name| Arc::new(Folder::lock(&path.join(name)).unwrap());
        let (id, metrics) = network.block_on(async {
            let host = real::host(None);
            embedded::serve(&host, folder("meta"), &meta_address).unwrap();
            let meta = Arc::new(embedded::Client::new(&host, &meta_address));
            let (listen, advertise) = (address.clone(), address.clone());
            let config = Config {
                name: "n".into(),
                zone: "a".into(),
                listen,
                advertise,
                http_address: None,
                limits: Limits::default(),
            };
            ledgerline_storage::start(host.clone(), folder("node"), meta.clone(), config)
                .await
                .unwrap();
            let registration = ledgerline_meta::read::<Registration>(&*meta, "storage/n").await;
            (registration.unwrap().unwrap().value.id, host.metrics)
        });
        let (sender, answers) = mpsc::channel();
        let inbox = move |_: &Link, bytes: Bytes| {
            drop(sender.send(codec::decode::<Reply>(&bytes).unwrap().body))
        };
        let link =
            driver.block_on(async { real::host(None).network.dial(&address, Arc::new(inbox)) });
        let tails = Mutex::new(vec![Lsn::ZERO; HELD_GROUPS as usize]);
        let ours = Self {
            metrics,
            id,
            link,
            answers: Mutex::new(answers),
            tails,
            _runtimes: [network, driver],
        };
        let assigned = |it| Assigned {
            group: GroupId(it),
            segment: SegmentId(it),
            voting: true,
            peers: Vec::new(),
        };
        ours.call(Ask::Assign(Assign {
            id: AssignmentId { epoch: Epoch(1), layout_version: 1 },
            boot: 1,
            history: History::default(),
            geometry: Geometry { stripe_groups: 400, group_pages: 1 << 20 },
            segments: (0..HELD_GROUPS).map(assigned).collect(),
            addresses: Vec::new(),
        }));
        ours
    }

    fn call(&self, body: Ask) -> Answer {
        let view = History::default().view(Epoch(1));
        assert!(self.link.send(codec::encode(&Request { to: self.id, view, body })));
        self.answers.lock().recv().unwrap()
    }
}

impl Contender for Ours {
    fn append(&self, batches: &[Shipment]) {
        let durable = batches[0].header.previous;
        let floor = Lsn(durable.0 - FLOOR_LAG);
        self.call(Ask::Append(Append {
            durable,
            floor,
            batches: batches.to_vec(),
            ..Append::default()
        }));
        let mut tails = self.tails.lock();
        for batch in batches {
            for slice in Slices::new(batch.header.lsn, &batch.slices) {
                tails[slice.unwrap().group.index()] = batch.header.lsn;
            }
        }
    }

    fn read(&self, page: PageId) -> Page {
        let group = group_of(page);
        let upto = self.tails.lock()[group.index()];
        match self.call(Ask::ReadPage(ReadPage { id: 0, group, page, upto })) {
            Answer::Page { page, .. } => Page::from_bytes(&page.unwrap()).unwrap(),
            other => panic!("{other:?}"),
        }
    }
}
