//! A cluster's secrets: a folder of files that only their owner can read.
//!
//! They are never flags, since any user can list a process's arguments.

use std::fs;
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use jiff::Timestamp;
use rand::distr::{Alphanumeric, SampleString};

use super::Cluster;
use super::certificates::AUTHORITY;
use super::certificates::issue::{Life, issue};
use super::certificates::revoke::{self, Revoked};

pub const SUPERUSER: &str = "ledgerline";
pub const DATABASE: &str = "ledgerline";

const PASSWORD: &str = "password";
const CONSOLE_TOKEN: &str = "console-token";
/// A secret of this many characters has about 140 bits.
const SECRET_CHARS: usize = 24;

/// Makes whatever is missing from `folder`, and [issues](issue()) a new certificate for the nodes.
pub fn create(
    folder: &Path,
    hosts: &[String],
    life: Option<Life>,
) -> anyhow::Result<Option<Timestamp>> {
    make_private_folder(folder)?;
    let _locked = lock(folder)?;
    for name in [PASSWORD, CONSOLE_TOKEN] {
        if !folder.join(name).exists() {
            replace(
                folder,
                &[(name, &Alphanumeric.sample_string(&mut rand::rng(), SECRET_CHARS))],
            )?;
        }
    }
    issue(folder, folder, hosts, life)
}

/// Issues a certificate for one machine into `out`, under the authority that `folder` has.
pub fn create_for_machine(
    folder: &Path,
    out: &Path,
    hosts: &[String],
    life: Option<Life>,
) -> anyhow::Result<Option<Timestamp>> {
    read(folder, AUTHORITY).context("run `ledgerline certs` without --machine first")?;
    let _locked = lock(folder)?;
    make_private_folder(out)?;
    issue(folder, out, hosts, life)
}

pub fn gateway_directory(folder: &Path, name: &str) -> PathBuf {
    folder.join("gateways").join(name)
}

/// Issues a gateway's certificate into `out`, under the authority that `folder` has.
pub fn create_for_gateway(
    folder: &Path,
    out: &Path,
    hosts: &[String],
    life: Option<Life>,
) -> anyhow::Result<Option<Timestamp>> {
    read(folder, AUTHORITY).context("run `ledgerline certs` without --gateway first")?;
    let _locked = lock(folder)?;
    make_private_folder(out)?;
    super::certificates::gateway::issue(folder, out, hosts, life)
}

/// [Revokes](revoke::revoke) the certificates in `files`.
pub fn revoke(folder: &Path, files: &[PathBuf]) -> anyhow::Result<Revoked> {
    let _locked = lock(folder)?;
    revoke::revoke(folder, files)
}

fn make_private_folder(folder: &Path) -> anyhow::Result<()> {
    let made = fs::DirBuilder::new().recursive(true).mode(0o700).create(folder);
    made.with_context(|| folder.display().to_string())
}

/// Two commands at once could leave the key of one beside the certificate of the other, or lose
/// a revocation.
fn lock(folder: &Path) -> anyhow::Result<fs::File> {
    let locked = fs::File::open(folder).with_context(|| folder.display().to_string())?;
    locked.lock()?;
    Ok(locked)
}

/// Writes every file before it renames any, so that a full disk changes nothing.
pub fn replace(folder: &Path, files: &[(&str, impl AsRef<[u8]>)]) -> anyhow::Result<()> {
    let mut written = Vec::new();
    for (name, text) in files {
        let path = folder.join(name);
        let path = fs::canonicalize(&path).unwrap_or(path);
        written.push((
            write_beside(&path, text.as_ref()).with_context(|| path.display().to_string())?,
            path,
        ));
    }
    for (new, path) in written {
        fs::rename(new, &path).with_context(|| path.display().to_string())?;
    }
    Ok(fs::File::open(folder)?.sync_all()?)
}

fn write_beside(path: &Path, text: &[u8]) -> std::io::Result<PathBuf> {
    let new = path.with_added_extension("new");
    fs::remove_file(&new).ok();
    let mut file = fs::OpenOptions::new().write(true).create_new(true).mode(0o600).open(&new)?;
    // When root renews a certificate, the node's user must still be able to read it.
    if let Ok(old) = fs::metadata(path) {
        fchown(&file, Some(old.uid()), None)?;
    }
    file.write_all(text)?;
    file.sync_all()?;
    Ok(new)
}

pub(super) fn read(folder: &Path, name: &str) -> anyhow::Result<String> {
    read_file(&folder.join(name))
}

pub(super) fn read_file(path: &Path) -> anyhow::Result<String> {
    let text =
        fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(text.trim_end().to_owned())
}

pub(super) fn read_secret(folder: &Path, name: &str) -> anyhow::Result<String> {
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

impl Cluster {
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
