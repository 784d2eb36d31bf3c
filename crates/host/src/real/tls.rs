//! Mutual TLS between nodes. Holding a certificate for [`NODE_NAME`] from the cluster's own
//! authority is what makes a process a member; addresses play no part, as they change.

use std::io;
use std::sync::Arc;

use rustls::crypto::ring::{self, cipher_suite};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, CommonState, Connection, RootCertStore, ServerConfig};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, client, server};

use super::{Revocations, Serial};

/// The name that every node's certificate carries.
pub const NODE_NAME: &str = "node.ledgerline";
/// The name that every gateway's certificate carries, in place of that.
pub const GATEWAY_NAME: &str = "gateway.ledgerline";

#[allow(deprecated, reason = "ring lacks post-quantum key exchange, but needs no cmake")]
pub fn crypto_provider() -> rustls::crypto::CryptoProvider {
    ring::default_provider()
}

#[derive(Clone)]
pub struct Tls {
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
    own: Serial,
    revocations: Revocations,
}

/// A TLS session between two members.
pub(super) struct Membership {
    pub session: Connection,
    pub credentials: Credentials,
}

/// The certificates that the two ends of a session presented.
pub struct Credentials {
    serials: Vec<Serial>,
    revocations: Revocations,
}

impl Credentials {
    pub async fn until_revoked(&self) {
        self.revocations.until_any(&self.serials).await;
    }
}

impl Tls {
    pub fn from_pem(authority: &[u8], certificate: &[u8], key: &[u8]) -> io::Result<Self> {
        Self::build(authority, certificate, key).map_err(io::Error::other)
    }

    /// Refuses these certificates, and ends their links as more are revoked.
    pub fn with_revocations(self, revocations: Revocations) -> Self {
        Self { revocations, ..self }
    }

    fn build(
        authority: &[u8],
        certificate: &[u8],
        key: &[u8],
    ) -> Result<Self, Box<dyn std::error::Error + Send + Sync>> {
        let mut roots = RootCertStore::empty();
        for root in CertificateDer::pem_slice_iter(authority) {
            roots.add(root?)?;
        }
        let roots = Arc::new(roots);
        let chain = CertificateDer::pem_slice_iter(certificate).collect::<Result<Vec<_>, _>>()?;
        let own = Serial::of_certificate(chain.first().ok_or("there is no certificate")?)?;
        let key = PrivateKeyDer::from_pem_slice(key)?;

        let mut provider = crypto_provider();
        provider.cipher_suites = vec![cipher_suite::TLS13_AES_128_GCM_SHA256];
        let provider = Arc::new(provider);
        let members =
            WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(members)
            .with_single_cert(chain.clone(), key.clone_key())?;
        server.send_tls13_tickets = 0;
        let client = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain, key)?;
        Ok(Self {
            client: Arc::new(client),
            server: Arc::new(server),
            own,
            revocations: Revocations::default(),
        })
    }

    pub(super) async fn connect(&self, socket: TcpStream) -> io::Result<(TcpStream, Membership)> {
        let name = ServerName::try_from(NODE_NAME).expect("a valid name");
        let stream = TlsConnector::from(self.client.clone()).connect(name, socket).await?;
        let (socket, session) = stream.into_inner();
        Ok((socket, self.admit(session.into())?))
    }

    pub(super) async fn accept(&self, socket: TcpStream) -> io::Result<(TcpStream, Membership)> {
        let stream = TlsAcceptor::from(self.server.clone()).accept(socket).await?;
        let (socket, session) = stream.into_inner();
        Ok((socket, self.admit(session.into())?))
    }

    /// Secures, on a node, a link that a gateway has dialled. The node takes the part of TLS's client.
    /// A gateway's certificate then only needs to be a server's, so no node port or etcd lets it in.
    pub async fn meet_gateway<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        socket: S,
    ) -> io::Result<(client::TlsStream<S>, Credentials)> {
        let name = ServerName::try_from(GATEWAY_NAME).expect("a valid name");
        let stream = TlsConnector::from(self.client.clone()).connect(name, socket).await?;
        let credentials = self.credentials(stream.get_ref().1)?;
        Ok((stream, credentials))
    }

    /// Secures the gateway's end of such a link. Only a member has a client's certificate.
    pub async fn meet_node(
        &self,
        socket: TcpStream,
    ) -> io::Result<(server::TlsStream<TcpStream>, Credentials)> {
        let stream = TlsAcceptor::from(self.server.clone()).accept(socket).await?;
        let credentials = self.credentials(stream.get_ref().1)?;
        Ok((stream, credentials))
    }

    fn admit(&self, session: Connection) -> io::Result<Membership> {
        Ok(Membership { credentials: self.credentials(&session)?, session })
    }

    /// Checks a session whose handshake is done against the revocations, before it carries anything.
    fn credentials(&self, session: &CommonState) -> io::Result<Credentials> {
        let mut serials = vec![self.own.clone()];
        for certificate in session.peer_certificates().unwrap_or_default() {
            serials.push(Serial::of_certificate(certificate)?);
        }
        if let Some(revoked) = serials.iter().find(|serial| self.revocations.contains(serial)) {
            let whose = if *revoked == self.own { "our own" } else { "the peer's" };
            let why = format!("{whose} certificate has been revoked");
            return Err(io::Error::new(io::ErrorKind::InvalidData, why));
        }
        Ok(Credentials { serials, revocations: self.revocations.clone() })
    }
}
