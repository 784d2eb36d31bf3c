//! A real etcd of three members, with its default timeouts, on a site's first six spare ports.

use std::path::Path;
use std::process::Stdio;

use tokio::process::{Child, Command};

use crate::client::http;
use crate::site::Site;

pub struct Etcd {
    /// As `--etcd` takes them.
    pub urls: String,
    members: Vec<(Command, Option<Child>)>,
}

/// The command for one member, which is a whole etcd unless it is told of others.
pub(crate) fn member(data: &Path, listen: &str, advertise: &str, peer: &str) -> Command {
    let mut etcd = Command::new("etcd");
    etcd.arg("--data-dir").arg(data).kill_on_drop(true);
    etcd.args(["--listen-client-urls", listen, "--advertise-client-urls", advertise]);
    etcd.args(["--listen-peer-urls", peer]);
    etcd
}

impl Etcd {
    /// With `secrets` from `ledgerline certs`, it admits only clients that hold their certificate.
    pub fn start(site: &Site, secrets: Option<&Path>) -> Self {
        Self::start_at("127.0.0.1", site, secrets)
    }

    /// Clients reach it at `host`. Its members reach each other on loopback.
    pub(crate) fn start_at(host: &str, site: &Site, secrets: Option<&Path>) -> Self {
        let scheme = if secrets.is_some() { "https" } else { "http" };
        let client = |at| format!("{scheme}://{host}:{}", site.spare_port(at));
        let peer = |at| format!("http://127.0.0.1:{}", site.spare_port(3 + at));
        let peers = [0, 1, 2].map(|at| format!("m{at}={}", peer(at))).join(",");
        let member = |at| {
            let data = site.path(&format!("etcd-{at}"));
            let mut etcd = member(&data, &client(at), &client(at), &peer(at));
            etcd.args(["--name", &format!("m{at}"), "--initial-cluster", &peers]);
            etcd.args(["--initial-advertise-peer-urls", &peer(at)]);
            if let Some(secrets) = secrets {
                etcd.arg("--client-cert-auth").arg("--trusted-ca-file").arg(secrets.join("ca.pem"));
                etcd.arg("--client-crl-file").arg(secrets.join("revoked.crl"));
                etcd.arg("--cert-file").arg(secrets.join("node.pem"));
                etcd.arg("--key-file").arg(secrets.join("node.key"));
            }
            etcd.stderr(Stdio::null());
            (etcd, None)
        };
        let mut etcd =
            Self { urls: [0, 1, 2].map(client).join(","), members: (0..3).map(member).collect() };
        (0..3).for_each(|member| etcd.revive(member));
        etcd
    }

    /// The member that says it is the leader, of an etcd without TLS.
    pub async fn leader(&self) -> Option<usize> {
        for (member, url) in self.urls.split(',').enumerate() {
            let (_, metrics) = http(&format!("{url}/metrics"), &[]).await;
            if metrics.lines().any(|line| line == "etcd_server_is_leader 1") {
                return Some(member);
            }
        }
        None
    }

    pub async fn kill(&mut self, member: usize) {
        self.members[member].1.take().expect("it is not running").kill().await.unwrap();
    }

    pub fn revive(&mut self, member: usize) {
        let (command, child) = &mut self.members[member];
        *child = Some(command.spawn().expect("etcd is not installed; run scripts/setup.sh test"));
    }
}
