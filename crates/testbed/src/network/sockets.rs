//! Which process holds a loopback connection, as Linux tells it.

use std::net::Ipv4Addr;

use rustix::net::{AddressFamily, SocketType, netlink, socket};

pub type Inode = u32;

// From sock_diag(7).
const SOCK_DIAG_BY_FAMILY: u16 = 20;
const REQUEST_BYTES: u32 = 72;
const INODE_AT: usize = 84;

/// The socket that has these two ports, its own first. `/proc/net/tcp` would say too, but reading
/// that takes most of a second on a busy machine, and the connection would wait as long.
pub fn inode((own, peer): (u16, u16)) -> Option<Inode> {
    let (is_request, ipv4, tcp) = (1_u16, 2, 6);
    let address = [Ipv4Addr::LOCALHOST.octets(), [0; 4], [0; 4], [0; 4]].concat();
    let (any_state, any_interface, any_cookie) = ([0xff; 4], [0; 4], [0xff; 8]);
    let request = [
        &REQUEST_BYTES.to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &is_request.to_ne_bytes(),
        &[0; 8],
        &[ipv4, tcp, 0, 0],
        &any_state,
        &own.to_be_bytes(),
        &peer.to_be_bytes(),
        &address,
        &address,
        &any_interface,
        &any_cookie,
    ];
    let kernel = socket(AddressFamily::NETLINK, SocketType::DGRAM, Some(netlink::SOCK_DIAG));
    let (kernel, mut reply) = (kernel.expect("Linux describes its sockets"), [0; 1024]);
    rustix::io::write(&kernel, &request.concat()).ok()?;
    rustix::io::read(&kernel, &mut reply).ok()?;
    let inode = Inode::from_ne_bytes(*reply[INODE_AT..].first_chunk()?);
    (reply[4..6] == SOCK_DIAG_BY_FAMILY.to_ne_bytes()).then_some(inode)
}

pub fn held_by(process: u32) -> impl Iterator<Item = Inode> {
    let files = std::fs::read_dir(format!("/proc/{process}/fd")).into_iter().flatten().flatten();
    files.filter_map(|file| {
        let link = file.path().read_link().ok()?;
        link.to_str()?.strip_prefix("socket:[")?.strip_suffix(']')?.parse().ok()
    })
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    /// If callers could not be told, every partition would let everything through.
    #[test]
    fn a_connection_is_traced_to_the_process_that_made_it() {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let caller = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let ports = (caller.local_addr().unwrap().port(), caller.peer_addr().unwrap().port());
        let socket = inode(ports).unwrap();
        assert!(held_by(std::process::id()).any(|held| held == socket));
    }
}
