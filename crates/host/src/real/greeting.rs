//! The first bytes on a connection, sent by both sides in the clear, so that a mismatch of
//! versions or of TLS settings can be named. Nothing is negotiated, so nothing can be downgraded.

use std::io;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::WIRE_VERSION;

const MAGIC: [u8; 5] = *b"LDGRL";

/// Each side names the newest version that it reads, and refuses a peer that could not read what it
/// sends, which is `in_force`. So whether a newer release can work with this one is for that to say.
pub(super) async fn exchange(socket: &mut TcpStream, tls: bool, in_force: u16) -> io::Result<()> {
    socket.write_all(&[&MAGIC[..], &WIRE_VERSION.to_le_bytes(), &[tls.into()]].concat()).await?;
    let mut theirs = [0; 8];
    socket.read_exact(&mut theirs).await?;
    let [magic @ .., low, high, their_tls] = theirs;
    let version = u16::from_le_bytes([low, high]);
    let mismatch = if magic != MAGIC {
        "the peer is not a Ledgerline node".to_owned()
    } else if version < in_force {
        format!("the peer speaks wire version {version}, and this node version {in_force}")
    } else if tls && their_tls == 0 {
        "this node requires TLS, and the peer has no certificates".to_owned()
    } else if !tls && their_tls != 0 {
        "the peer requires TLS, and this node has no certificates".to_owned()
    } else {
        return Ok(());
    };
    Err(io::Error::new(io::ErrorKind::InvalidData, mismatch))
}
