//! What each `sslmode` demands of the source's certificate.

use std::sync::Arc;

use ledgerline_value::{Result, bail, error};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::{self, WebPkiSupportedAlgorithms};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme};

use crate::ConnInfo;

#[derive(Debug)]
struct Verifier {
    /// `None` if any certificate will do. Its signature then proves nothing, since anybody can make both. It is not
    /// checked, which would take a certificate of X.509 version 3, and PostgreSQL's manual makes one of version 1.
    roots: Option<RootCertStore>,
    checks_name: bool,
    algorithms: WebPkiSupportedAlgorithms,
}

/// Whoever names an authority wants it checked, so the default is then not to do without TLS.
pub(crate) fn mode(info: &ConnInfo) -> &str {
    info.get("sslmode").unwrap_or(match info.get("sslrootcert") {
        None => "prefer",
        Some("system") => "verify-full",
        Some(_) => "verify-ca",
    })
}

/// The file of the authorities that are trusted, or `system`.
pub(crate) fn authority(info: &ConnInfo) -> Option<&str> {
    info.get("sslrootcert").or(mode(info).starts_with("verify").then_some("system"))
}

pub(crate) fn config(info: &ConnInfo) -> Result<Arc<ClientConfig>> {
    let authority = authority(info);
    #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but needs no cmake")]
    let provider = Arc::new(crypto::ring::default_provider());
    let verifier = Verifier {
        roots: authority.map(roots).transpose()?,
        // Anyone can get some certificate from a public authority.
        checks_name: mode(info) == "verify-full" || authority == Some("system"),
        algorithms: provider.signature_verification_algorithms,
    };
    let builder = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .expect("ring supports the default versions");
    let builder = builder.dangerous().with_custom_certificate_verifier(Arc::new(verifier));
    Ok(Arc::new(builder.with_no_client_auth()))
}

fn roots(authority: &str) -> Result<RootCertStore> {
    let certificates =
        match authority {
            "system" => rustls_native_certs::load_native_certs().certs,
            path => (CertificateDer::pem_file_iter(path).and_then(Iterator::collect)).map_err(
                |cause| error!(INVALID_PARAMETER_VALUE, "could not read \"{path}\": {cause}"),
            )?,
        };
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(certificates);
    if roots.is_empty() {
        bail!(INVALID_PARAMETER_VALUE, "sslrootcert \"{authority}\" has no certificate");
    }
    Ok(roots)
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        _: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        if let Some(roots) = &self.roots {
            let (parsed, algorithms) = (ParsedCertificate::try_from(certificate)?, self.algorithms);
            verify_server_cert_signed_by_trust_anchor(&parsed, roots, chain, now, algorithms.all)?;
            if self.checks_name {
                verify_server_name(&parsed, name)?;
            }
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        if self.roots.is_none() {
            return Ok(HandshakeSignatureValid::assertion());
        }
        crypto::verify_tls12_signature(message, certificate, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        if self.roots.is_none() {
            return Ok(HandshakeSignatureValid::assertion());
        }
        crypto::verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}
