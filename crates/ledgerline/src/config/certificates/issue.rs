//! Making the cluster's authority, and issuing certificates under it.

use std::collections::BTreeSet;
use std::path::Path;
use std::str::FromStr;
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use jiff::Timestamp;
use ledgerline_host::real::{NODE_NAME, Revocations};
use rcgen::{CertificateParams, DnType, ExtendedKeyUsagePurpose, KeyPair, KeyUsagePurpose};

use super::load::{Files, Pem, parse};
use super::{AUTHORITY, CERTIFICATE, KEY, REVOKED, revocation_list};
use crate::config::archive::length_of_time;
use crate::config::secrets::{read, read_secret, replace};

/// Needed only to issue certificates, so it stays off the nodes.
const AUTHORITY_KEY: &str = "ca.key";
/// The names in the certificate, one a line, for a folder out of which that has been moved.
pub(super) const HOSTS: &str = "hosts";
/// Every certificate that a renewal has replaced, so that it can still be named for revoking.
pub(super) const REPLACED: &str = "replaced.pem";
/// The life that was last asked for, which a renewal gives again.
pub(super) const VALID_FOR: &str = "valid-for";
/// For the renewal of a certificate that has an end, in a folder that does not say what life it had.
const RENEWED_LIFE: Life = Life::Limited(Duration::from_secs(365 * 24 * 3600));
/// The start of the year 4096, at which a certificate that "never" expires does.
pub(super) const NEVER: Timestamp = Timestamp::constant(67_090_118_400, 0);

/// How long a certificate is valid after it is issued.
#[derive(Clone, Copy)]
pub enum Life {
    Limited(Duration),
    Forever,
}

impl FromStr for Life {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "forever" => Ok(Self::Forever),
            _ => length_of_time(text).map(Self::Limited).map_err(|why| why + ", or as forever"),
        }
    }
}

impl std::fmt::Display for Life {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Limited(life) => write!(f, "{}s", life.as_secs().max(1)),
            Self::Forever => f.write_str("forever"),
        }
    }
}

impl Life {
    /// Returns the life of the folder's last certificate. No cluster gets an end unasked, since
    /// nobody would be ready to renew its certificate.
    pub(super) fn last(folder: &Path) -> anyhow::Result<Self> {
        let last_end = end_of_certificate(folder);
        if last_end == Some(NEVER) {
            return Ok(Self::Forever);
        }
        let Ok(text) = read(folder, VALID_FOR) else {
            return Ok(last_end.map_or(Self::Forever, |_| RENEWED_LIFE));
        };
        let path = folder.join(VALID_FOR);
        text.parse().map_err(|why| anyhow::anyhow!("{}: {why}", path.display()))
    }

    fn end(self) -> Timestamp {
        match self {
            Self::Limited(life) => Timestamp::now().checked_add(life).unwrap_or(NEVER).min(NEVER),
            Self::Forever => NEVER,
        }
    }
}

pub fn exists(folder: &Path) -> bool {
    folder.join(KEY).exists()
}

/// Says whether the folder has a certificate that expires, and the key with which to renew it.
pub fn expires_and_is_renewable(folder: &Path) -> bool {
    folder.join(AUTHORITY_KEY).exists() && end_of_certificate(folder).is_some_and(|end| end < NEVER)
}

fn end_of_certificate(folder: &Path) -> Option<Timestamp> {
    Some(parse(&read(folder, CERTIFICATE).ok()?).ok()?[0].ends)
}

/// Issues a certificate, with a new key, for `hosts` and for those of the last one in `out`. Makes
/// the authority in `folder` if there is none. Returns when the certificate expires, if it does.
///
/// A machine's first certificate takes what is not given from the one in `folder`.
pub fn issue(
    folder: &Path,
    out: &Path,
    hosts: &[String],
    life: Option<Life>,
) -> anyhow::Result<Option<Timestamp>> {
    let last = if out.join(HOSTS).exists() { out } else { folder };
    let life = life.map_or_else(|| Life::last(last), Ok)?;
    let earlier = earlier_hosts(if hosts.is_empty() { last } else { out })?;
    ensure!(
        !(earlier.is_empty() && hosts.is_empty() && folder.join(AUTHORITY).exists()),
        "a renewal keeps the hosts of {CERTIFICATE}: copy that from any node, or give them all to --hosts"
    );
    super::gateway::refuse_for_nodes(folder, hosts.iter().filter(|host| !earlier.contains(host)))?;
    let (authority, authority_key) = authority(folder)?;

    let always = [NODE_NAME, "localhost", "127.0.0.1"];
    let names = always.into_iter().chain(earlier.iter().chain(hosts).map(String::as_str));
    let names = Vec::from_iter(BTreeSet::from_iter(names.map(str::to_owned)));
    let mut params = parameters(&names, life)?;
    params.distinguished_name.push(DnType::CommonName, NODE_NAME);
    params.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    let key = KeyPair::generate()?;
    let pem = Pem {
        authority: read(folder, AUTHORITY)?,
        certificate: params.signed_by(&key, &authority, &authority_key)?.pem(),
        key: key.serialize_pem(),
    };

    // A working certificate is never replaced by one that nodes would refuse.
    let loaded = Files::of_member(folder).load(pem, Revocations::default()).with_context(|| {
        format!("nothing was changed, as nodes would refuse what {AUTHORITY_KEY} signs")
    })?;
    // An etcd that is told of a list refuses everybody while there is none.
    if revocation_list::read(folder)?.is_none() {
        let list = revocation_list::encode(&BTreeSet::new(), &authority, &authority_key)?;
        replace(folder, &[(REVOKED, list)])?;
    }
    if let Ok(old) = read(out, CERTIFICATE) {
        let replaced = read(out, REPLACED).unwrap_or_default() + "\n" + &old + "\n";
        replace(out, &[(REPLACED, replaced.trim_start())])?;
    }
    let files = [
        (HOSTS, &*(names.join("\n") + "\n")),
        (VALID_FOR, &format!("{life}\n")),
        (CERTIFICATE, &loaded.pem.certificate),
        (KEY, &loaded.pem.key),
    ];
    replace(out, &files)?;
    Ok(Some(loaded.expires).filter(|end| *end < NEVER))
}

pub(super) fn parameters(names: &[String], life: Life) -> anyhow::Result<CertificateParams> {
    // Its beginning stays decades in the past, so that a peer whose clock is behind accepts it.
    let mut params = CertificateParams::new(names)?;
    params.not_after =
        (SystemTime::UNIX_EPOCH + Duration::from_secs(life.end().as_second().try_into()?)).into();
    params.use_authority_key_identifier_extension = true;
    Ok(params)
}

/// Returns the names in the certificate that the folder's nodes share, and in those of single machines.
pub(super) fn members_hosts(folder: &Path) -> anyhow::Result<Vec<String>> {
    let mut hosts = earlier_hosts(folder)?;
    for machine in std::fs::read_dir(folder.join("machines")).into_iter().flatten() {
        hosts.extend(earlier_hosts(&machine?.path())?);
    }
    Ok(hosts)
}

/// Returns the names in the folder's certificate. A renewal that forgot etcd's would cut every node off.
fn earlier_hosts(folder: &Path) -> anyhow::Result<Vec<String>> {
    let listed = read(folder, HOSTS).unwrap_or_default();
    let mut hosts: Vec<_> = listed.lines().map(str::to_owned).collect();
    let path = folder.join(CERTIFICATE);
    if path.try_exists()? {
        let named = read(folder, CERTIFICATE).and_then(|pem| parse(&pem)?[0].hosts());
        hosts.extend(named.with_context(|| {
            format!(
                "cannot read the hosts of {}; copy it from any node, or delete it",
                path.display()
            )
        })?);
    }
    Ok(hosts)
}

/// Makes the authority, or reuses the key of the one that exists. It does not expire, because every
/// client holds a copy.
pub(super) fn authority(folder: &Path) -> anyhow::Result<(rcgen::Certificate, KeyPair)> {
    let is_new = !folder.join(AUTHORITY).try_exists()?;
    for name in [AUTHORITY_KEY, KEY] {
        ensure!(
            !(is_new && folder.join(name).try_exists()?),
            "{} has {name} but no {AUTHORITY}: copy that from any node, or use an empty folder for a new authority",
            folder.display()
        );
    }
    let key = match is_new {
        true => KeyPair::generate()?,
        false => KeyPair::from_pem(&read_secret(folder, AUTHORITY_KEY)?)
            .with_context(|| format!("{AUTHORITY_KEY} is damaged"))?,
    };
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, "Ledgerline cluster authority");
    params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    let authority = params.self_signed(&key)?;
    if is_new {
        replace(folder, &[(AUTHORITY_KEY, &key.serialize_pem()), (AUTHORITY, &authority.pem())])?;
    }
    Ok((authority, key))
}
