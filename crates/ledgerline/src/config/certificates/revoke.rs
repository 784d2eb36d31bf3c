//! Adding certificates to the authority's list of revoked ones.
//!
//! An operator who is told that a stolen key is revoked stops worrying about it. So a file is revoked whole
//! or refused, and so is one from another authority, whose cluster would never see this list.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use ledgerline_host::real::Serial;

use super::issue::{REPLACED, authority};
use super::load::{Dated, parse};
use super::{AUTHORITY, CERTIFICATE, REVOKED, gateway, revocation_list};
use crate::config::secrets::{read, read_file, replace};

pub struct Revoked {
    /// Each certificate of the files, by its serial number and its hosts.
    pub names: Vec<String>,
    /// How many the list now has.
    pub total: usize,
}

/// Adds the certificates in `files` to the list in `folder`, or changes nothing.
pub fn revoke(folder: &Path, files: &[PathBuf]) -> anyhow::Result<Revoked> {
    let authorities = read(folder, AUTHORITY)?;
    let (authority, key) = authority(folder)?;
    let roots = parse(&authorities)?;
    let own = read(folder, CERTIFICATE).and_then(|pem| parse(&pem)).unwrap_or_default();
    let list = revocation_list::read(folder)?;
    let mut serials: BTreeSet<_> = revocation_list::decode(list.as_deref(), &authorities)?;
    let mut names = Vec::new();
    for file in files {
        let name = file.display();
        let mut certificates = parse_whole(&read_file(file)?).with_context(|| name.to_string())?;
        certificates.extend(predecessors(folder, &certificates, &roots)?);
        for certificate in certificates {
            let is_among = |others: &[Dated]| others.iter().any(|it| it.der == certificate.der);
            ensure!(!is_among(&roots), "{name} is an authority, which is changed and not revoked");
            ensure!(
                !is_among(&own),
                "{name} is the certificate in use, so revoking it would stop the cluster: renew it, \
                 install the new one everywhere, and then revoke {REPLACED}"
            );
            ensure!(
                roots.iter().any(|root| certificate.is_signed_by(root).unwrap_or(false)),
                "{name} has a certificate that is not from {}; give --out the directory that issued it",
                folder.join(AUTHORITY).display()
            );
            let serial = Serial::of_certificate(&certificate.der)?;
            names.push(format!("{serial}, for {}", certificate.hosts()?.join(", ")));
            serials.insert(serial);
        }
    }
    replace(folder, &[(REVOKED, revocation_list::encode(&serials, &authority, &key)?)])?;
    Ok(Revoked { names, total: serials.len() })
}

/// Returns what renewals have replaced, for each gateway or machine whose present certificate is among
/// `revoked`. Its older links, and its older keys, would otherwise still be good.
fn predecessors(folder: &Path, revoked: &[Dated], roots: &[Dated]) -> anyhow::Result<Vec<Dated>> {
    let mut found = Vec::new();
    for (kind, file) in [("gateways", gateway::CERTIFICATE), ("machines", CERTIFICATE)] {
        for holder in std::fs::read_dir(folder.join(kind)).into_iter().flatten() {
            let holder = holder?.path();
            let present = read(&holder, file).and_then(|pem| parse(&pem)).unwrap_or_default();
            let is_revoked = present.iter().any(|own| revoked.iter().any(|it| it.der == own.der));
            let replaced = holder.join(REPLACED);
            if is_revoked && replaced.try_exists()? {
                found.extend(
                    parse_whole(&read_file(&replaced)?)
                        .with_context(|| replaced.display().to_string())?,
                );
            }
        }
    }
    // One from an earlier authority is good for nothing already.
    found.retain(|it| roots.iter().any(|root| it.is_signed_by(root).unwrap_or(false)));
    Ok(found)
}

/// The parser passes over whatever it does not take for a first line, such as one that is indented.
fn parse_whole(pem: &str) -> anyhow::Result<Vec<Dated>> {
    let certificates = parse(pem)?;
    ensure!(
        pem.matches("CERTIFICATE").count() == 2 * certificates.len(),
        "only {} of its certificates can be read; each must stand between its BEGIN and END lines, as it was issued",
        certificates.len()
    );
    Ok(certificates)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use tempfile::TempDir;

    use super::*;
    use crate::config::secrets;

    /// Returns a directory, with two certificates that renewals have replaced.
    fn renewed_twice() -> (TempDir, [String; 2]) {
        let folder = TempDir::new().unwrap();
        let issue = |()| {
            secrets::create(folder.path(), &["db.example".into()], None).unwrap();
            read(folder.path(), CERTIFICATE).unwrap() + "\n"
        };
        let [first, second, _] = [(); 3].map(issue);
        (folder, [first, second])
    }

    fn revoke_text(folder: &TempDir, text: &str) -> anyhow::Result<Revoked> {
        let file = folder.path().join("stolen.pem");
        fs::write(&file, text).unwrap();
        revoke(folder.path(), &[file])
    }

    #[test]
    fn a_gateway_is_revoked_with_the_certificates_that_it_had_before() {
        let (folder, _) = renewed_twice();
        let issue = |name| {
            let out = secrets::gateway_directory(folder.path(), name);
            secrets::create_for_gateway(folder.path(), &out, &[], None).unwrap();
            read(&out, gateway::CERTIFICATE).unwrap()
        };
        let [first, _, present, ..] = ["one", "one", "one", "two", "two"].map(issue);
        assert_eq!(revoke_text(&folder, &first).unwrap().total, 1);
        assert_eq!(revoke_text(&folder, &present).unwrap().total, 3);
    }

    #[test]
    fn a_file_is_revoked_whole_however_it_was_saved() {
        let (folder, [first, second]) = renewed_twice();
        for text in [
            format!("\u{feff}{first}{second}"),
            format!("{first}\u{feff}{second}"),
            format!("Stolen on Monday:\n{first}\n{second}").replace('\n', "\r\n"),
        ] {
            assert_eq!(revoke_text(&folder, &text).unwrap().names.len(), 2, "{text}");
        }
    }

    #[test]
    fn a_file_that_is_read_in_part_or_is_another_authoritys_revokes_nothing() {
        let ((folder, [first, second]), (_, [foreign, _])) = (renewed_twice(), renewed_twice());
        let before = revocation_list::read(folder.path()).unwrap();
        for text in [
            format!("  {first}{second}"),
            format!("{}{second}", &first[1..]),
            format!("{}{second}", first.trim_end()),
            format!("{first}{foreign}"),
        ] {
            assert!(revoke_text(&folder, &text).is_err(), "{text}");
            assert_eq!(revocation_list::read(folder.path()).unwrap(), before);
        }
    }
}
