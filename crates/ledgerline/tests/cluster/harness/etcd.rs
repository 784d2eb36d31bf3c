//! A real etcd of three members, on a site's first six spare ports.

use std::path::Path;
use std::process::Stdio;

use tokio::process::{Child, Command};

use super::Site;

pub struct Etcd {
    /// As `--etcd` takes them.
    pub urls: String,
    members: Vec<(Command, Option<Child>)>,
}

impl Etcd {
    /// With `secrets` from `ledgerline certs`, it admits only clients that hold their certificate.
    pub fn start(site: &Site, secrets: Option<&Path>) -> Self {
        let scheme = if secrets.is_some() { "https" } else { "http" };
        let client = |member| format!("{scheme}://127.0.0.1:{}", site.spare_port(member));
        let peer = |member| format!("http://127.0.0.1:{}", site.spare_port(3 + member));
        let peers = [0, 1, 2].map(|member| format!("m{member}={}", peer(member))).join(",");
        let member = |member| {
            let mut etcd = Command::new("etcd");
            etcd.args(["--name", &format!("m{member}"), "--initial-cluster", &peers]);
            etcd.args([
                "--listen-client-urls",
                &client(member),
                "--advertise-client-urls",
                &client(member),
            ]);
            etcd.args([
                "--listen-peer-urls",
                &peer(member),
                "--initial-advertise-peer-urls",
                &peer(member),
            ]);
            etcd.arg("--data-dir").arg(site.path(&format!("etcd-{member}")));
            if let Some(secrets) = secrets {
                etcd.arg("--client-cert-auth").arg("--trusted-ca-file").arg(secrets.join("ca.pem"));
                etcd.arg("--cert-file").arg(secrets.join("node.pem"));
                etcd.arg("--key-file").arg(secrets.join("node.key"));
            }
            etcd.stderr(Stdio::null()).kill_on_drop(true);
            (etcd, None)
        };
        let mut etcd =
            Self { urls: [0, 1, 2].map(client).join(","), members: (0..3).map(member).collect() };
        (0..3).for_each(|member| etcd.revive(member));
        etcd
    }

    pub async fn kill(&mut self, member: usize) {
        self.members[member].1.take().expect("it is not running").kill().await.unwrap();
    }

    pub fn revive(&mut self, member: usize) {
        let (command, child) = &mut self.members[member];
        *child = Some(command.spawn().expect("etcd is not installed; run scripts/setup.sh test"));
    }
}
