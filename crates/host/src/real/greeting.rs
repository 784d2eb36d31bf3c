//! The first bytes on a connection, sent by both sides in the clear, so that a mismatch of
//! versions or of TLS settings can be named. Nothing is negotiated, so nothing can be downgraded.

use std::io;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

/// Raise this with any change to the frames, or to a message, that the previous build would misread
/// or could not safely ignore (`docs/formats.md`).
pub const WIRE_VERSION: u16 = 10;

const MAGIC: [u8; 5] = *b"LDGRL";

pub(super) async fn exchange(socket: &mut TcpStream, tls: bool) -> io::Result<()> {
    socket.write_all(&[&MAGIC[..], &WIRE_VERSION.to_le_bytes(), &[tls.into()]].concat()).await?;
    let mut theirs = [0; 8];
    socket.read_exact(&mut theirs).await?;
    let [magic @ .., low, high, their_tls] = theirs;
    let version = u16::from_le_bytes([low, high]);
    let mismatch = if magic != MAGIC {
        "the peer is not a Ledgerline node".to_owned()
    } else if version != WIRE_VERSION {
        format!("the peer speaks wire version {version}, and this node version {WIRE_VERSION}")
    } else if tls && their_tls == 0 {
        "this node requires TLS, and the peer has no certificates".to_owned()
    } else if !tls && their_tls != 0 {
        "the peer requires TLS, and this node has no certificates".to_owned()
    } else {
        return Ok(());
    };
    Err(io::Error::new(io::ErrorKind::InvalidData, mismatch))
}
