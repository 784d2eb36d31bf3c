//! The file that names the certificates which the authority has revoked.
//!
//! It is an X.509 revocation list in DER, which is the form that every release of etcd reads.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::SystemTime;
use std::{fs, io};

use anyhow::{Context, ensure};
use ledgerline_host::real::Serial;
use rcgen::{CertificateRevocationListParams, KeyIdMethod, KeyPair, RevokedCertParams};
use x509_cert::Certificate;
use x509_cert::crl::CertificateList;
use x509_cert::der::oid::AssociatedOid;
use x509_cert::der::{Decode, Encode};
use x509_cert::ext::pkix::{AuthorityKeyIdentifier, SubjectKeyIdentifier};

use super::REVOKED;
use super::load::{has_signed, parse};

/// Returns the list's bytes, or `None` for a directory that has no list.
pub fn read(folder: &Path) -> anyhow::Result<Option<Vec<u8>>> {
    let path = folder.join(REVOKED);
    match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        read => read.map(Some).with_context(|| format!("cannot read {}", path.display())),
    }
}

/// Returns what a list revokes. `authorities` is the text of `ca.pem`.
pub fn decode(list: Option<&[u8]>, authorities: &str) -> anyhow::Result<BTreeSet<Serial>> {
    let Some(list) = list else { return Ok(BTreeSet::new()) };
    let checked = || {
        let list: CertificateList = CertificateList::from_der(list)?;
        check_signature(&list, authorities)?;
        let entries = list.tbs_cert_list.revoked_certificates.iter().flatten();
        anyhow::Ok(entries.map(|entry| Serial::from(&entry.serial_number)).collect())
    };
    checked().with_context(|| format!("{REVOKED} is damaged or incomplete"))
}

/// The signature shows damage. A list may outlast the authority that signed it, and then counts
/// unchecked, since whoever can write it can write `ca.pem` too.
fn check_signature(list: &CertificateList, authorities: &str) -> anyhow::Result<()> {
    let mut extensions = list.tbs_cert_list.crl_extensions.iter().flatten();
    let signer = extensions
        .find(|extension| extension.extn_id == AuthorityKeyIdentifier::OID)
        .context("it does not name its authority")?;
    let signer = AuthorityKeyIdentifier::from_der(signer.extn_value.as_bytes())?.key_identifier;
    let (signed, signature) = (list.tbs_cert_list.to_der()?, list.signature.raw_bytes());
    for authority in parse(authorities)? {
        let authority = Certificate::from_der(&authority.der)?;
        let name = authority.tbs_certificate().get_extension::<SubjectKeyIdentifier>()?;
        if name.map(|(_, name)| name.0) == signer {
            ensure!(has_signed(&authority, &signed, signature), "its signature is wrong");
        }
    }
    Ok(())
}

/// Signs a list that never expires, so that no cluster stops for want of a fresh one.
pub fn encode(
    serials: &BTreeSet<Serial>,
    authority: &rcgen::Certificate,
    key: &KeyPair,
) -> anyhow::Result<Vec<u8>> {
    let now = SystemTime::now().into();
    let entry = |serial: &Serial| RevokedCertParams {
        serial_number: rcgen::SerialNumber::from_slice(serial.as_bytes()),
        revocation_time: now,
        reason_code: None,
        invalidity_date: None,
    };
    let list = CertificateRevocationListParams {
        this_update: now,
        next_update: authority.params().not_after,
        // Lists only grow, so their lengths put them in order.
        crl_number: (serials.len() as u64 + 1).into(),
        issuing_distribution_point: None,
        revoked_certs: serials.iter().map(entry).collect(),
        key_identifier_method: KeyIdMethod::Sha256,
    };
    Ok(list.signed_by(authority, key)?.der().to_vec())
}
