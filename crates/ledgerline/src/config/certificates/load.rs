//! From an authority, a certificate and a key to what each kind of connection needs. The three are
//! checked together, so files that are half copied are refused before any handshake meets them.

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, anyhow, ensure};
use jiff::Timestamp;
use ledgerline_host::real::{GATEWAY_NAME, NODE_NAME, Revocations, Serial, Tls, crypto_provider};
use ledgerline_meta::etcd;
use ledgerline_server::Certificate;
use rustls::RootCertStore;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use x509_cert::der::{Decode, Encode};
use x509_cert::ext::pkix::SubjectAltName;
use x509_cert::ext::pkix::name::GeneralName;

use super::{Https, NODE_FILES};
use crate::config::secrets;

#[derive(Clone, PartialEq)]
pub struct Files {
    pub folder: PathBuf,
    /// The authority, the certificate and the key.
    pub names: [&'static str; 3],
    /// Other nodes check this certificate. Otherwise only etcd does, by rules that are not known here.
    pub is_member: bool,
}

/// The files' contents.
#[derive(Clone, PartialEq)]
pub struct Pem {
    pub authority: String,
    pub certificate: String,
    pub key: String,
}

pub struct Loaded {
    pub pem: Pem,
    /// New connections fail after this.
    pub expires: Timestamp,
    pub links: Arc<Tls>,
    pub public: Arc<Certificate>,
    pub gateway: Arc<ledgerline_gateway::Identity>,
    pub https: Arc<Https>,
    pub serial: Serial,
    /// All that this process has seen revoked, which every reload hands on.
    pub revocations: Revocations,
    pub etcd: Arc<etcd::Tls>,
    roots: Arc<RootCertStore>,
    chain: Vec<CertificateDer<'static>>,
}

impl Files {
    pub fn of_member(folder: &Path) -> Self {
        Self { folder: folder.to_owned(), names: NODE_FILES, is_member: true }
    }

    pub fn read(&self) -> anyhow::Result<Pem> {
        let [authority, certificate, key] = self.names;
        Ok(Pem {
            authority: without_marks(&secrets::read(&self.folder, authority)?),
            certificate: without_marks(&secrets::read(&self.folder, certificate)?),
            key: without_marks(&secrets::read_secret(&self.folder, key)?),
        })
    }

    pub fn load(&self, pem: Pem, revocations: Revocations) -> anyhow::Result<Loaded> {
        // Parse each file by itself, so that an error can name it.
        let [authority_file, certificate_file, key_file] = self.names;
        let damaged = |name| format!("{name} is damaged or incomplete");
        let authorities = parse(&pem.authority).with_context(|| damaged(authority_file))?;
        let dated_chain = parse(&pem.certificate).with_context(|| damaged(certificate_file))?;
        // The parser's own error would quote a line of the key.
        let key = PrivateKeyDer::from_pem_slice(pem.key.as_bytes());
        let key = key.ok().with_context(|| damaged(key_file))?;
        let mut roots = RootCertStore::empty();
        for authority in &authorities {
            roots.add(authority.der.clone()).with_context(|| damaged(authority_file))?;
        }
        let roots = Arc::new(roots);

        // Check the dates, and that peers would accept the certificate.
        let (Dated { begins, ends, .. }, now) = (&dated_chain[0], Timestamp::now());
        ensure!(
            now >= *begins,
            "{certificate_file} is not valid until {begins}, by this machine's clock"
        );
        ensure!(now <= *ends, "{certificate_file} expired at {ends}, by this machine's clock");
        // An authority that is being replaced may stay in the file beside its successor.
        let authority_ends = authorities.iter().map(|it| it.ends).max();
        let expires =
            dated_chain.iter().map(|it| it.ends).chain(authority_ends).fold(*ends, Ord::min);
        let chain = Vec::from_iter(dated_chain.into_iter().map(|it| it.der));
        let serial = Serial::of_certificate(&chain[0])?;
        ensure!(!revocations.contains(&serial), "{certificate_file} has been revoked");
        if self.is_member {
            check_membership(&chain, &roots).with_context(|| {
                format!("{certificate_file} is not a node's certificate from {authority_file}")
            })?;
        } else if self.names == super::gateway::FILES {
            check_server(&chain, &roots, GATEWAY_NAME).with_context(|| {
                format!("{certificate_file} is not a gateway's certificate from {authority_file}")
            })?;
        }

        let server = rustls::ServerConfig::builder_with_provider(Arc::new(crypto_provider()))
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain.clone(), key)
            .with_context(|| format!("{key_file} is not the key of {certificate_file}"))?;
        let [authority, certificate, key] =
            [&pem.authority, &pem.certificate, &pem.key].map(|text| text.as_bytes().to_vec());
        let links = Tls::from_pem(&authority, &certificate, &key)?;
        let public = Arc::new(Certificate { server: Arc::new(server), pem: certificate.clone() });
        let https = Https {
            certificate: public.clone(),
            serial: serial.clone(),
            revocations: revocations.clone(),
        };
        let links = Arc::new(links.with_revocations(revocations.clone()));
        let clients = public.server.clone();
        Ok(Loaded {
            gateway: Arc::new(ledgerline_gateway::Identity {
                certificate: pem.certificate.as_str().into(),
                links: links.clone(),
                clients,
            }),
            links,
            public,
            https: Arc::new(https),
            serial,
            revocations,
            etcd: Arc::new(etcd::Tls { authority, identity: Some((certificate, key)) }),
            pem,
            expires,
            roots,
            chain,
        })
    }

    /// As [`Self::load`], for a process that runs on `old`. Its peers may still do so too, so they
    /// must be able to accept what it presents next.
    pub fn load_after(&self, old: &Loaded, pem: Pem) -> anyhow::Result<Loaded> {
        let [authority_file, certificate_file, _] = self.names;
        let new = self.load(pem, old.revocations.clone())?;
        ensure!(
            !self.is_member || check_membership(&new.chain, &old.roots).is_ok(),
            "{certificate_file} is from another authority; add that to {authority_file} on every \
             node first, or restart them all"
        );
        Ok(new)
    }
}

pub(super) fn has_signed(
    authority: &x509_cert::Certificate,
    message: &[u8],
    signature: &[u8],
) -> bool {
    let key = authority.tbs_certificate().subject_public_key_info().subject_public_key.raw_bytes();
    let algorithms = crypto_provider().signature_verification_algorithms.all;
    algorithms.iter().any(|algorithm| algorithm.verify_signature(key, message, signature).is_ok())
}

pub struct Dated {
    pub der: CertificateDer<'static>,
    begins: Timestamp,
    pub ends: Timestamp,
}

impl Dated {
    pub fn is_signed_by(&self, authority: &Dated) -> anyhow::Result<bool> {
        let own = x509_cert::Certificate::from_der(&self.der)?;
        let authority = x509_cert::Certificate::from_der(&authority.der)?;
        Ok(has_signed(&authority, &own.tbs_certificate().to_der()?, own.signature().raw_bytes()))
    }

    /// The names and addresses that the certificate is for.
    pub fn hosts(&self) -> anyhow::Result<Vec<String>> {
        let certificate = x509_cert::Certificate::from_der(&self.der)?;
        let names = certificate.tbs_certificate().get_extension::<SubjectAltName>()?;
        let host = |name| match name {
            GeneralName::DnsName(name) => Some(name.to_string()),
            GeneralName::IpAddress(address) => {
                let v4 = <[u8; 4]>::try_from(address.as_bytes()).map(IpAddr::from);
                let v6 = <[u8; 16]>::try_from(address.as_bytes()).map(IpAddr::from);
                Some(v4.or(v6).ok()?.to_string())
            }
            _ => None,
        };
        Ok(names.into_iter().flat_map(|(_, names)| names.0).filter_map(host).collect())
    }
}

/// Some editors begin a file with a byte order mark, after which the parser passes over a certificate in silence.
/// Files that were joined have one for each part.
fn without_marks(pem: &str) -> String {
    pem.replace('\u{feff}', "")
}

/// Returns a file's certificates, of which there is at least one.
pub fn parse(pem: &str) -> anyhow::Result<Vec<Dated>> {
    let timestamp = |time: x509_cert::time::Time| {
        Timestamp::try_from(time.to_system_time()).unwrap_or(Timestamp::MAX)
    };
    let mut all = Vec::new();
    for der in CertificateDer::pem_slice_iter(without_marks(pem).as_bytes()) {
        let der = der.map_err(|_| anyhow!("it is not whole PEM"))?;
        let parsed = x509_cert::Certificate::from_der(&der)?;
        let validity = parsed.tbs_certificate().validity();
        let (begins, ends) = (timestamp(validity.not_before), timestamp(validity.not_after));
        all.push(Dated { der, begins, ends });
    }
    ensure!(!all.is_empty(), "it holds no certificate");
    Ok(all)
}

/// Checks a chain as a peer does, both when it dials and when it listens.
fn check_membership(chain: &[CertificateDer], roots: &Arc<RootCertStore>) -> anyhow::Result<()> {
    check_server(chain, roots, NODE_NAME)?;
    let (own, intermediates) = chain.split_first().context("there is no certificate")?;
    WebPkiClientVerifier::builder_with_provider(roots.clone(), Arc::new(crypto_provider()))
        .build()?
        .verify_client_cert(own, intermediates, UnixTime::now())?;
    Ok(())
}

fn check_server(
    chain: &[CertificateDer],
    roots: &Arc<RootCertStore>,
    name: &str,
) -> anyhow::Result<()> {
    let (own, intermediates) = chain.split_first().context("there is no certificate")?;
    WebPkiServerVerifier::builder_with_provider(roots.clone(), Arc::new(crypto_provider()))
        .build()?
        .verify_server_cert(own, intermediates, &name.try_into()?, &[], UnixTime::now())?;
    Ok(())
}
