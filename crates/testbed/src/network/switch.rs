//! A network in which a node's cable can be pulled. Packets are then lost without a word, its
//! clients' too, which a proxy cannot do.
//!
//! Each attached node has a network namespace, and a cable to a bridge on which all else listens.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::process::Stdio;

use tokio::io::AsyncReadExt;
use tokio::process::{Child, Command};

use crate::program::succeed;

/// From the range that RFC 2544 keeps for benchmarks.
const SUBNET: &str = "198.18.0";

pub struct Switch {
    /// For each attached node, a process that keeps its namespace alive while the node is down.
    namespaces: BTreeMap<String, Child>,
}

impl Switch {
    /// The bridge's own address.
    pub const ADDRESS: &str = "198.18.0.1";

    /// This process must be in a new network namespace, so that the machine's network is left alone.
    pub async fn create() -> Self {
        let routes = succeed(Command::new("ip").arg("route")).await;
        assert!(routes.is_empty(), "a switch needs its own network: run under `unshare --net`");
        ip("link set lo up").await;
        // Without an address of its own, a bridge changes it as cables come and go.
        ip("link add name hub address 02:00:00:00:00:01 type bridge").await;
        ip(&format!("address add {}/24 dev hub", Self::ADDRESS)).await;
        ip("link set hub up").await;
        Self { namespaces: BTreeMap::new() }
    }

    /// Gives the node a namespace and a cable, and returns its address.
    pub async fn attach(&mut self, name: &str) -> String {
        let mut unshare = Command::new("unshare");
        unshare.args(["--net", "sh", "-c", "echo; exec cat"]);
        let mut holder = unshare.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        // It prints its line once the namespace exists, and ends when its input is closed.
        holder.stdout.as_mut().unwrap().read_u8().await.unwrap();
        let pid = holder.id().unwrap();
        self.namespaces.insert(name.to_owned(), holder);

        let address = format!("{SUBNET}.{}", self.namespaces.len() + 1);
        ip(&format!("link add name {name} type veth peer name eth0 netns {pid}")).await;
        ip(&format!("link set {name} master hub up")).await;
        let assign = format!("address add {address}/24 dev eth0");
        for step in ["link set lo up", &assign, "link set eth0 up"] {
            succeed(self.command_beside(name, "ip").args(step.split(' '))).await;
        }
        address
    }

    /// A command that runs in the node's namespace, or beside the bridge if the node has none.
    pub fn command_beside(&self, name: &str, program: impl AsRef<OsStr>) -> Command {
        let Some(holder) = self.namespaces.get(name) else { return Command::new(program) };
        let mut nsenter = Command::new("nsenter");
        nsenter.arg(format!("--net=/proc/{}/ns/net", holder.id().unwrap())).arg(program);
        nsenter
    }

    pub async fn unplug(&self, name: &str) {
        ip(&format!("link set {name} nomaster")).await;
    }

    pub async fn plug(&self, name: &str) {
        ip(&format!("link set {name} master hub")).await;
    }
}

async fn ip(arguments: &str) {
    succeed(Command::new("ip").args(arguments.split(' '))).await;
}
