//! A gateway's certificate. It comes from the cluster's authority, and gives none of a member's rights.
//!
//! It is only a server's, so no node port and no etcd takes it from a client. And it has none of the
//! nodes' names, so nobody who dials a node or etcd on another machine accepts it.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, ensure};
use jiff::Timestamp;
use ledgerline_gateway::Identity;
use ledgerline_host::real::{Current, GATEWAY_NAME, Revocations};
use rcgen::{DnType, ExtendedKeyUsagePurpose, KeyPair};

use super::issue::{self, HOSTS, Life, REPLACED, VALID_FOR};
use super::load::{Files, Pem};
use super::names::covers;
use super::{AUTHORITY, Https, REVOKED, follow, revocation_list};
use crate::config::secrets::{read, replace};

pub(super) const CERTIFICATE: &str = "gateway.pem";
const KEY: &str = "gateway.key";
pub(super) const FILES: [&str; 3] = [AUTHORITY, CERTIFICATE, KEY];
/// Every certificate has these names, which never lead to another machine.
const OWN_MACHINE: [&str; 2] = ["localhost", "127.0.0.1"];

fn files(directory: &Path) -> Files {
    Files { folder: directory.to_owned(), names: FILES, is_member: false }
}

pub fn exists(directory: &Path) -> bool {
    directory.join(KEY).exists()
}

pub fn identity(directory: Option<&Path>) -> anyhow::Result<Option<Current<Identity>>> {
    follow(directory.map(files), |loaded| &loaded.gateway)
}

pub fn https(directory: Option<&Path>) -> anyhow::Result<Option<Current<Https>>> {
    follow(directory.map(files), |loaded| &loaded.https)
}

/// Fails if a gateway of the authority in `secrets` could pose as a node that is given these `hosts`.
pub(super) fn refuse_for_nodes<'a>(
    secrets: &Path,
    hosts: impl Iterator<Item = &'a String> + Clone,
) -> anyhow::Result<()> {
    for gateway in std::fs::read_dir(secrets.join("gateways")).into_iter().flatten() {
        let directory = gateway?.path();
        let names = read(&directory, HOSTS).unwrap_or_default();
        for name in names.lines().filter(|name| !OWN_MACHINE.contains(name)) {
            ensure!(
                !hosts.clone().any(|host| covers(host, name)),
                "the gateway in {} has the name {name}, and could pose as a node; give the nodes other \
                 names, or revoke its certificates and delete that directory",
                directory.display()
            );
        }
    }
    Ok(())
}

/// Writes all that a gateway needs to `out`, with a new key, under the authority in `secrets`. A renewal
/// keeps the hosts and the life. Returns when the certificate expires, if it does.
pub fn issue(
    secrets: &Path,
    out: &Path,
    hosts: &[String],
    life: Option<Life>,
) -> anyhow::Result<Option<Timestamp>> {
    let last_life = read(out, VALID_FOR).ok().and_then(|text| text.parse().ok());
    let life = life.or(last_life).map_or_else(|| Life::last(secrets), Ok)?;
    let earlier = read(out, HOSTS).unwrap_or_default();
    let hosts = earlier.lines().chain(hosts.iter().map(String::as_str));
    let mut names = BTreeSet::from_iter(hosts.map(str::to_ascii_lowercase));
    names.retain(|name| name != GATEWAY_NAME && !OWN_MACHINE.contains(&&**name));
    let of_members = issue::members_hosts(secrets)?;
    for name in &names {
        let could_be_member = name.contains('*')
            || name.trim_end_matches('.').ends_with(".ledgerline")
            || of_members.iter().any(|member| covers(member, name));
        ensure!(
            !could_be_member,
            "with the name {name} a gateway could pose as a node; give it a name of its own"
        );
    }
    names.extend(OWN_MACHINE.into_iter().chain([GATEWAY_NAME]).map(str::to_owned));
    let names = Vec::from_iter(names);

    let mut params = issue::parameters(&names, life)?;
    params.distinguished_name.push(DnType::CommonName, GATEWAY_NAME);
    params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
    let ((authority, authority_key), key) = (issue::authority(secrets)?, KeyPair::generate()?);
    let pem = Pem {
        authority: read(secrets, AUTHORITY)?,
        certificate: params.signed_by(&key, &authority, &authority_key)?.pem(),
        key: key.serialize_pem(),
    };
    let loaded = files(out).load(pem, Revocations::default()).context("nothing was changed")?;

    if let Some(list) = revocation_list::read(secrets)? {
        replace(out, &[(REVOKED, list)])?;
    }
    if let Ok(old) = read(out, CERTIFICATE) {
        let replaced = read(out, REPLACED).unwrap_or_default() + "\n" + &old + "\n";
        replace(out, &[(REPLACED, replaced.trim_start())])?;
    }
    let files = [
        (HOSTS, &*(names.join("\n") + "\n")),
        (VALID_FOR, &format!("{life}\n")),
        (AUTHORITY, &format!("{}\n", loaded.pem.authority)),
        (CERTIFICATE, &loaded.pem.certificate),
        (KEY, &loaded.pem.key),
    ];
    replace(out, &files)?;
    Ok(Some(loaded.expires).filter(|end| *end < issue::NEVER))
}
