//! Partitions, by way of a proxy before each node. Clients still reach every node.

use std::sync::Arc;

use tokio::net::TcpListener;
use tokio::task::JoinSet;

use super::Cluster;
use crate::network::{Network, Nodes, between};

/// The spare ports before this one are etcd's.
const FIRST_SPARE_PORT: u16 = 10;

pub struct Proxies {
    network: Arc<Network>,
    /// The nodes. The members of an etcd are numbered after them.
    names: Vec<String>,
    tasks: JoinSet<()>,
}

impl Cluster {
    /// Restarts the cluster with a proxy before each node, and before each member of its etcd.
    pub async fn behind_proxies(&self) -> Proxies {
        let nodes = self.status().await.nodes;
        self.run("down").await;
        let names = nodes.iter().map(|node| node.name.clone()).collect();
        let mut proxies = Proxies { network: Arc::default(), names, tasks: JoinSet::new() };
        let file = self.dir.join("cluster.toml");
        let mut text = std::fs::read_to_string(&file).unwrap();
        for node in &nodes {
            let listen = format!("listen = \"{}\"", node.address);
            let proxy = proxies.add(self, &node.address).await;
            text = text.replace(&listen, &format!("{listen}\nadvertise = \"{proxy}\""));
        }
        for url in self.etcd.iter().flat_map(|etcd| etcd.urls.split(',')) {
            text = text.replace(url, &format!("http://{}", proxies.add(self, url).await));
        }
        std::fs::write(file, text).unwrap();
        self.run("up --detach").await;
        for (at, node) in nodes.iter().enumerate() {
            proxies.network.started(at, self.pid(&node.name).as_raw_nonzero().get() as u32);
        }
        // Connections made before that were taken for those of no node, and would never be cut.
        proxies.network.reset();
        proxies
    }
}

impl Proxies {
    async fn add(&mut self, cluster: &Cluster, target: &str) -> String {
        let (at, port) = (self.tasks.len(), target.rsplit(':').next().unwrap().parse().unwrap());
        let address =
            format!("127.0.0.1:{}", cluster.site.spare_port(FIRST_SPARE_PORT + at as u16));
        let listener = TcpListener::bind(&address).await.unwrap();
        self.tasks.spawn(self.network.clone().serve(listener, at, port));
        address
    }

    /// Nothing passes between these nodes and all others, either way.
    pub fn cut_off(&self, side: &[String]) {
        let (inside, outside): (Nodes, Nodes) = (0..self.tasks.len())
            .partition(|&at| self.names.get(at).is_some_and(|name| side.contains(name)));
        self.network.partition(between(&inside, &outside));
    }

    /// Nothing passes between these two sets of nodes. Both still reach all others.
    pub fn cut_between(&self, side: &[String], others: &[String]) {
        let find = |names: &[String]| -> Nodes {
            (0..self.names.len()).filter(|&at| names.contains(&self.names[at])).collect()
        };
        self.network.partition(between(&find(side), &find(others)));
    }

    pub fn heal(&self) {
        self.network.heal();
    }
}
