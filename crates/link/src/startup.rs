//! How a PostgreSQL client opens its connection, which a node and a gateway must answer alike.

use std::sync::Arc;

use rustls::ServerConfig;

// What a first message has in place of a protocol version.
pub const CANCEL_REQUEST: i32 = 80877102;
pub const TLS_REQUEST: i32 = 80877103;
pub const GSS_REQUEST: i32 = 80877104;
/// The first byte of a TLS handshake, which no startup message can begin with.
pub const TLS_HANDSHAKE: u8 = 0x16;
/// PostgreSQL sends no larger record, and libpq relies on that: it makes room for this much, reads,
/// and waits on the socket, while the rest of a larger record would lie in OpenSSL's buffer.
const MAX_TLS_RECORD_BYTES: usize = 8192;
/// libpq refuses `sslnegotiation=direct` unless the server selects this.
const ALPN_NAME: &str = "postgresql";

/// Adapts a server's side of TLS to what drivers expect.
pub fn tls_for_clients(server: &ServerConfig) -> Arc<ServerConfig> {
    let mut server = server.clone();
    server.max_fragment_size = Some(MAX_TLS_RECORD_BYTES);
    server.alpn_protocols = vec![ALPN_NAME.into()];
    Arc::new(server)
}
