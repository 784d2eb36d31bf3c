//! Partitions that lose packets, by way of a [`Switch`].

use super::Cluster;
use crate::network::Switch;

const NODE_ENTRY: &str = "[[node]]";

impl Cluster {
    /// Restarts the cluster with each database node on a cable of its own, and all else on the bridge.
    pub(crate) async fn move_to(&mut self, mut switch: Switch) {
        let nodes = self.status().await.nodes;
        self.run("down").await;
        let file = self.dir.join("cluster.toml");
        let text = std::fs::read_to_string(&file).unwrap();
        let mut parts: Vec<_> = text.split(NODE_ENTRY).map(str::to_owned).collect();
        for node in &nodes {
            let address = match &*node.role {
                "writer" | "replica" => switch.attach(&node.name).await,
                _ => Switch::ADDRESS.to_owned(),
            };
            let name = format!("name = \"{}\"", node.name);
            let entry = parts.iter_mut().find(|part| part.contains(&name)).unwrap();
            *entry = entry.replace("127.0.0.1", &address);
        }
        std::fs::write(file, parts.join(NODE_ENTRY)).unwrap();

        self.switch = Some(switch);
        let names: Vec<_> = nodes.into_iter().map(|node| node.name).collect();
        self.start_together(&names).await;
        self.dsn = self.until_healthy().await.dsn;
    }

    pub(crate) fn switch(&self) -> &Switch {
        self.switch.as_ref().expect("the cluster is not on a switch")
    }
}
