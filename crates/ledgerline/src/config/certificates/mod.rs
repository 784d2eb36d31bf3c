//! A cluster's certificates: made by `issue`, checked by `load`, and kept current by `reload`.
//!
//! Links between nodes, SQL, HTTP and the etcd client all take theirs from here for each new
//! connection. A connection that is open keeps what it began with, until that is revoked.

pub mod gateway;
pub mod issue;
mod load;
mod names;
mod reload;
mod revocation_list;
pub mod revoke;

use ledgerline_host::real::{Current, Revocations, Serial, Tls};
use ledgerline_meta::etcd;
use ledgerline_server::Certificate;

use self::load::{Files, Loaded};
use super::Cluster;

pub use reload::{State, state};

/// Public: clients check servers against it.
pub const AUTHORITY: &str = "ca.pem";
/// Membership of the cluster, and with it the right to make admin calls.
const CERTIFICATE: &str = "node.pem";
const KEY: &str = "node.key";
/// The certificates that the authority has revoked. A directory without it adds none to those that a node remembers.
const REVOKED: &str = "revoked.crl";
const NODE_FILES: [&str; 3] = [AUTHORITY, CERTIFICATE, KEY];
/// These files are for an etcd that has an authority of its own.
const ETCD_FILES: [&str; 3] = ["etcd-ca.pem", "etcd.pem", "etcd.key"];

/// The server's side of TLS for HTTP, whose connections end when their certificate is revoked.
pub struct Https {
    pub certificate: std::sync::Arc<Certificate>,
    serial: Serial,
    revocations: Revocations,
}

impl Https {
    pub async fn until_revoked(&self) {
        self.revocations.until_any(std::slice::from_ref(&self.serial)).await;
    }
}

impl Cluster {
    fn node_files(&self) -> Option<Files> {
        self.secrets.as_deref().filter(|_| self.uses_tls()).map(Files::of_member)
    }

    fn etcd_files(&self) -> Option<Files> {
        let encrypted = self.etcd.iter().any(|url| url.starts_with("https:"));
        let folder = self.secrets.clone().filter(|_| encrypted)?;
        Some(match folder.join(ETCD_FILES[0]).exists() {
            true => Files { folder, names: ETCD_FILES, is_member: false },
            false => Files { folder, names: NODE_FILES, is_member: self.uses_tls() },
        })
    }

    pub fn node_tls(&self) -> anyhow::Result<Option<Current<Tls>>> {
        follow(self.node_files(), |loaded| &loaded.links)
    }

    /// Returns the server's side of TLS for SQL clients, which need no certificate.
    pub fn public_tls(&self) -> anyhow::Result<Option<Current<Certificate>>> {
        follow(self.node_files(), |loaded| &loaded.public)
    }

    pub fn https(&self) -> anyhow::Result<Option<Current<Https>>> {
        follow(self.node_files(), |loaded| &loaded.https)
    }

    /// Returns the revocations that are in force in this process.
    pub fn revocations(&self) -> anyhow::Result<Option<Revocations>> {
        Ok(self.loaded()?.map(|loaded| loaded.revocations.clone()))
    }

    pub fn check_not_revoked(&self) -> anyhow::Result<()> {
        let is_revoked = self.loaded()?.is_some_and(|it| it.revocations.contains(&it.serial));
        anyhow::ensure!(!is_revoked, "{CERTIFICATE} has been revoked; install a new one");
        Ok(())
    }

    fn loaded(&self) -> anyhow::Result<Option<std::sync::Arc<Loaded>>> {
        Ok(self.node_files().map(reload::watch).transpose()?.map(|watched| watched.loaded()))
    }

    pub fn etcd_tls(&self) -> anyhow::Result<Option<Current<etcd::Tls>>> {
        follow(self.etcd_files(), |loaded| &loaded.etcd)
    }
}

fn follow<T: 'static>(
    files: Option<Files>,
    part: fn(&Loaded) -> &std::sync::Arc<T>,
) -> anyhow::Result<Option<Current<T>>> {
    let watched = files.map(reload::watch).transpose()?;
    Ok(watched.map(|watched| Current::new(move || part(&watched.loaded()).clone())))
}
