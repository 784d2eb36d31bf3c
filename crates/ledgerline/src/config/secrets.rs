//! A cluster's secrets: a folder of files that only their owner can read.
//!
//! They are never flags, since any user can list a process's arguments.

use std::collections::BTreeSet;
use std::fs;
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use ledgerline_host::real::{NODE_NAME, Tls, crypto_provider};
use ledgerline_meta::etcd;
use rand::distr::{Alphanumeric, SampleString};
use rcgen::{CertificateParams, DnType, ExtendedKeyUsagePurpose, KeyPair, KeyUsagePurpose};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

use super::Cluster;

pub const SUPERUSER: &str = "ledgerline";
pub const DATABASE: &str = "ledgerline";

/// Public: clients check servers against it.
pub const AUTHORITY: &str = "ca.pem";
/// Needed only to issue certificates, so it stays off the nodes.
const AUTHORITY_KEY: &str = "ca.key";
/// Membership of the cluster, and with it the right to make admin calls.
const CERTIFICATE: &str = "node.pem";
const KEY: &str = "node.key";
/// The names in the certificate, one a line. A renewal that forgot etcd's would cut every node off.
const HOSTS: &str = "hosts";
const PASSWORD: &str = "password";
const CONSOLE_TOKEN: &str = "console-token";
/// These files are for an etcd that has an authority of its own.
const ETCD_FILES: [&str; 3] = ["etcd-ca.pem", "etcd.pem", "etcd.key"];
/// A secret of this many characters has about 140 bits.
const SECRET_CHARS: usize = 24;

/// Makes whatever is missing from `folder`, and issues a node certificate that is good for `hosts`
/// and for those of the last one.
pub fn create(folder: &Path, hosts: &[String]) -> anyhow::Result<()> {
    // Make the folder, and whichever of the password and the console's token are missing.
    fs::DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(folder)
        .with_context(|| folder.display().to_string())?;
    for name in [PASSWORD, CONSOLE_TOKEN] {
        if !folder.join(name).exists() {
            write(folder, name, &Alphanumeric.sample_string(&mut rand::rng(), SECRET_CHARS))?;
        }
    }
    // Make the certificate authority, or reuse the key of the one that exists.
    let is_new = !folder.join(AUTHORITY).exists();
    let authority_key = if is_new {
        KeyPair::generate()?
    } else {
        KeyPair::from_pem(&read_secret(folder, AUTHORITY_KEY)?)?
    };
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, "Ledgerline cluster authority");
    params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let authority = params.self_signed(&authority_key)?;
    if is_new {
        write(folder, AUTHORITY_KEY, &authority_key.serialize_pem())?;
        write(folder, AUTHORITY, &authority.pem())?;
    }

    // Issue the nodes' certificate anew, for the earlier hosts as well as the given ones.
    let earlier = read(folder, HOSTS).unwrap_or_default();
    let always = [NODE_NAME, "localhost", "127.0.0.1"];
    let names = always.into_iter().chain(earlier.lines()).chain(hosts.iter().map(String::as_str));
    let names = Vec::from_iter(BTreeSet::from_iter(names.map(str::to_owned)));
    let mut params = CertificateParams::new(names.clone())?;
    write(folder, HOSTS, &(names.join("\n") + "\n"))?;
    params.distinguished_name.push(DnType::CommonName, NODE_NAME);
    params.use_authority_key_identifier_extension = true;
    params.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    let key = KeyPair::generate()?;
    write(folder, CERTIFICATE, &params.signed_by(&key, &authority, &authority_key)?.pem())?;
    write(folder, KEY, &key.serialize_pem())?;
    Ok(fs::File::open(folder)?.sync_all()?)
}

pub fn exist(folder: &Path) -> bool {
    folder.join(KEY).exists()
}

fn write(folder: &Path, name: &str, text: &str) -> anyhow::Result<()> {
    let path = folder.join(name);
    let mut options = fs::OpenOptions::new();
    let file = options.write(true).create(true).truncate(true).mode(0o600).open(&path);
    let mut file = file.with_context(|| path.display().to_string())?;
    file.write_all(text.as_bytes())?;
    Ok(file.sync_all()?)
}

fn read(folder: &Path, name: &str) -> anyhow::Result<String> {
    read_file(&folder.join(name))
}

fn read_file(path: &Path) -> anyhow::Result<String> {
    let text =
        fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(text.trim_end().to_owned())
}

fn read_secret(folder: &Path, name: &str) -> anyhow::Result<String> {
    read_private(&folder.join(name))
}

/// Reads a file that only its owner may reach.
pub(super) fn read_private(path: &Path) -> anyhow::Result<String> {
    let text = read_file(path)?;
    let private = fs::metadata(path)?.permissions().mode() & 0o077 == 0;
    ensure!(private, "other users can reach {0}; run chmod 600 {0}", path.display());
    ensure!(!text.is_empty(), "{} is empty", path.display());
    Ok(text)
}

/// A server's side of TLS for SQL and HTTP clients, which need no certificate of their own.
pub struct PublicTls {
    pub server: Arc<rustls::ServerConfig>,
    pub certificate_pem: Vec<u8>,
}

impl Cluster {
    fn tls_folder(&self) -> Option<&Path> {
        self.secrets.as_deref().filter(|_| self.uses_tls())
    }

    pub fn node_tls(&self) -> anyhow::Result<Option<Tls>> {
        let Some(folder) = self.tls_folder() else { return Ok(None) };
        let (authority, certificate) = (read(folder, AUTHORITY)?, read(folder, CERTIFICATE)?);
        let key = read_secret(folder, KEY)?;
        let tls = Tls::from_pem(authority.as_bytes(), certificate.as_bytes(), key.as_bytes());
        Ok(Some(tls.with_context(|| format!("bad certificates in {}", folder.display()))?))
    }

    pub fn public_tls(&self) -> anyhow::Result<Option<PublicTls>> {
        let Some(folder) = self.tls_folder() else { return Ok(None) };
        let certificate_pem = read(folder, CERTIFICATE)?.into_bytes();
        let chain = CertificateDer::pem_slice_iter(&certificate_pem).collect::<Result<_, _>>()?;
        let key = PrivateKeyDer::from_pem_slice(read_secret(folder, KEY)?.as_bytes())?;
        let server = rustls::ServerConfig::builder_with_provider(Arc::new(crypto_provider()))
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, key)?;
        Ok(Some(PublicTls { server: Arc::new(server), certificate_pem }))
    }

    pub fn etcd_tls(&self) -> anyhow::Result<Option<etcd::Tls>> {
        let encrypted = self.etcd.iter().any(|url| url.starts_with("https:"));
        let Some(folder) = self.secrets.as_deref().filter(|_| encrypted) else { return Ok(None) };
        let own = folder.join(ETCD_FILES[0]).exists();
        let [authority, certificate, key] =
            if own { ETCD_FILES } else { [AUTHORITY, CERTIFICATE, KEY] };
        let identity = (read(folder, certificate)?.into(), read_secret(folder, key)?.into());
        Ok(Some(etcd::Tls { authority: read(folder, authority)?.into(), identity: Some(identity) }))
    }

    /// Returns the superuser's password.
    pub fn password(&self) -> anyhow::Result<String> {
        self.secret(PASSWORD, "LEDGERLINE_PASSWORD")
    }

    pub fn console_token(&self) -> anyhow::Result<String> {
        self.secret(CONSOLE_TOKEN, "LEDGERLINE_CONSOLE_TOKEN")
    }

    fn secret(&self, name: &str, variable: &str) -> anyhow::Result<String> {
        match &self.secrets {
            Some(folder) => read_secret(folder, name),
            None => std::env::var(variable).ok().filter(|text| !text.is_empty()).with_context(|| {
                format!("there is no {name}; give --secrets a folder from `ledgerline certs`, or set {variable}")
            }),
        }
    }
}
