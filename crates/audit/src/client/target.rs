//! Where to connect, and as whom.

use std::path::Path;
use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{self, WebPkiSupportedAlgorithms};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme};
use tokio_postgres::config::{Host, SslMode};

use super::Error;
use super::scram::Password;

const DEFAULT_PORT: u16 = 5432;

#[derive(Clone)]
pub struct Target {
    /// `host:port`, in the connection string's order.
    pub addresses: Vec<String>,
    pub(super) user: String,
    pub(super) password: Password,
    pub database: String,
    pub(super) tls: Option<Arc<ClientConfig>>,
    pub(super) tls_required: bool,
    /// Set if the servers are known to be one cluster's nodes: the name that their certificates carry.
    /// Those speak SCRAM, so whoever asks for the password in another way, or for none, is an impostor.
    pub(super) node_name: Option<&'static str>,
}

/// Leaves the password out.
impl std::fmt::Debug for Target {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(out, "{}@{}", self.user, self.addresses.join(","))
    }
}

impl Target {
    /// Reads a libpq connection string. As in libpq, the server's certificate is checked only if
    /// an `authority` is given, and `PGPASSWORD` stands in for a missing password.
    pub fn parse(dsn: &str, authority: Option<&Path>) -> Result<Self, Error> {
        let invalid = |what: String| Error::Setup(format!("bad connection string: {what}"));
        let config = dsn.parse::<tokio_postgres::Config>().map_err(|error| {
            invalid(std::error::Error::source(&error).map_or(error.to_string(), |e| e.to_string()))
        })?;
        let ports = config.get_ports();
        let addresses = config.get_hosts().iter().enumerate().map(|(at, host)| {
            let port = ports.get(at).or(ports.first()).unwrap_or(&DEFAULT_PORT);
            match host {
                Host::Tcp(host) if host.contains(':') => Ok(format!("[{host}]:{port}")),
                Host::Tcp(host) => Ok(format!("{host}:{port}")),
                Host::Unix(_) => Err(invalid("Unix sockets are not supported".into())),
            }
        });
        let addresses = addresses.collect::<Result<Vec<_>, _>>()?;
        if addresses.is_empty() {
            return Err(invalid("it names no host".into()));
        }
        let user = config.get_user().ok_or_else(|| invalid("it names no user".into()))?;
        let from_environment = || std::env::var("PGPASSWORD").unwrap_or_default().into_bytes();
        let mode = config.get_ssl_mode();
        Ok(Self {
            addresses,
            user: user.to_owned(),
            password: Password::new(
                config.get_password().map_or_else(from_environment, <[u8]>::to_vec),
            ),
            database: config.get_dbname().unwrap_or(user).to_owned(),
            tls: if mode == SslMode::Disable { None } else { Some(tls_config(authority)?) },
            tls_required: mode == SslMode::Require || authority.is_some(),
            node_name: None,
        })
    }

    /// Accepts only servers that prove by SCRAM that they know the password, and whose certificates,
    /// if those are checked, carry `name`.
    pub fn only_nodes_named(self, name: &'static str) -> Self {
        Self { node_name: Some(name), ..self }
    }
}

fn tls_config(authority: Option<&Path>) -> Result<Arc<ClientConfig>, Error> {
    #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but needs no cmake")]
    let provider = Arc::new(crypto::ring::default_provider());
    let builder = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .expect("ring supports the default versions");
    let builder = match authority {
        Some(path) => {
            let unreadable = |error| Error::Setup(format!("{}: {error}", path.display()));
            let mut roots = RootCertStore::empty();
            let certificates = CertificateDer::pem_file_iter(path).map_err(unreadable)?;
            roots.add_parsable_certificates(certificates.flatten());
            builder.with_root_certificates(roots)
        }
        None => {
            let verifier = AnyServer(builder.crypto_provider().signature_verification_algorithms);
            builder.dangerous().with_custom_certificate_verifier(Arc::new(verifier))
        }
    };
    Ok(Arc::new(builder.with_no_client_auth()))
}

/// libpq's `sslmode=require`: encrypt, without asking who answers.
#[derive(Debug)]
struct AnyServer(WebPkiSupportedAlgorithms);

impl ServerCertVerifier for AnyServer {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        crypto::verify_tls12_signature(message, certificate, signature, &self.0)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        crypto::verify_tls13_signature(message, certificate, signature, &self.0)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_schemes()
    }
}
