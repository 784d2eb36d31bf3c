//! What the kernel knows of a client's machine, and how to make it ask.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use socket2::{SockRef, TcpKeepalive};

/// A client that holds nobody up may be silent for 75 s: this long, and then for all of the probes.
const QUIET_TIME: Duration = Duration::from_secs(30);
const PROBE_INTERVAL: Duration = Duration::from_secs(5);
const PROBES: u32 = 9;
/// The kernel's bounds on the keepalive's times and on its count.
const SHORTEST_TIME: Duration = Duration::from_secs(1);
const MAX_PROBES: u32 = 127;

/// Sets up a client's socket.
pub fn tune(socket: SockRef) -> io::Result<()> {
    socket.set_tcp_nodelay(true)?;
    // A small reply that is lost is then repeated at even intervals at first, which gives a lossy
    // link nine chances where it would have four before its client is taken to have vanished.
    socket.set_tcp_thin_linear_timeouts(true)?;
    socket.set_tcp_keepalive(&patient(0))
}

fn patient(probes_sent: u32) -> TcpKeepalive {
    let probes = MAX_PROBES.min(PROBES + probes_sent);
    TcpKeepalive::new().with_time(QUIET_TIME).with_interval(PROBE_INTERVAL).with_retries(probes)
}

/// Reaches a socket that another task owns. The owner empties this before the socket is closed.
#[derive(Clone)]
pub struct SocketHandle(Arc<Mutex<Option<RawFd>>>);

/// The signs of life of a socket's peer.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Signs {
    /// How many packets have come from it. The count wraps around.
    pub packets: u32,
    /// How many probes, or repeats of a reply, it has left unanswered.
    pub unanswered: u8,
}

impl SocketHandle {
    pub fn new(socket: &impl AsRawFd) -> Self {
        Self(Arc::new(Mutex::new(Some(socket.as_raw_fd()))))
    }

    /// The socket's owner holds this while it does anything that may close the socket.
    pub fn lock(&self) -> MutexGuard<'_, Option<RawFd>> {
        self.0.lock()
    }

    pub fn signs(&self) -> Option<Signs> {
        let info = self.with(tcp_info)?;
        let is_repeat_unanswered = info.tcpi_last_ack_recv >= info.tcpi_last_data_sent;
        let repeats = if is_repeat_unanswered { info.tcpi_retransmits } else { 0 };
        Some(Signs { packets: info.tcpi_segs_in, unanswered: repeats.max(info.tcpi_probes) })
    }

    /// The same for a peer that is written to all the time, so that only its acknowledgments count. One that
    /// hears nothing may still be repeating its own last packet.
    pub fn signs_of_hearing(&self) -> Option<Signs> {
        let info = self.with(tcp_info)?;
        let unanswered = info.tcpi_retransmits.max(info.tcpi_probes);
        Some(Signs { packets: info.tcpi_bytes_acked as u32, unanswered })
    }

    /// Says whether the peer has closed or reset the connection, even behind bytes that are unread.
    pub fn has_peer_left(&self) -> bool {
        const ESTABLISHED: u8 = 1;
        self.with(tcp_info).is_none_or(|info| info.tcpi_state != ESTABLISHED)
    }

    /// Sends a keepalive probe, if the peer has been silent for a second. Setting the keepalive's
    /// time restarts its timer, which fires at once if that time has passed.
    pub fn probe(&self) {
        let eager = TcpKeepalive::new().with_time(SHORTEST_TIME).with_retries(MAX_PROBES);
        self.with(|socket| SockRef::from(&socket).set_tcp_keepalive(&eager));
    }

    /// Gives the peer its usual time again, from which the probes so far take nothing.
    pub fn stop_probing(&self) {
        self.with(|socket| {
            let keepalive = patient(tcp_info(socket)?.tcpi_probes.into());
            SockRef::from(&socket).set_tcp_keepalive(&keepalive)
        });
    }

    /// Has the kernel close the socket once anything sent has gone unacknowledged for `limit`.
    pub fn limit_silence(&self, limit: Duration) {
        self.with(|socket| SockRef::from(&socket).set_tcp_user_timeout(Some(limit)));
    }

    /// Gives `None` if the socket is closed or has failed, which its owner finds out for itself.
    #[allow(unsafe_code, reason = "a duplicate for each client would halve the limit on files")]
    fn with<T>(&self, call: impl FnOnce(BorrowedFd) -> io::Result<T>) -> Option<T> {
        let open = self.0.lock();
        // SAFETY: The owner does not close the socket while the lock is held and the number is there.
        call(unsafe { BorrowedFd::borrow_raw((*open)?) }).ok()
    }
}

#[allow(unsafe_code, reason = "neither socket2 nor rustix reads TCP_INFO")]
fn tcp_info(socket: BorrowedFd) -> io::Result<libc::tcp_info> {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: The structure holds only integers, and the kernel writes at most `length` bytes of it.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let (socket, out) = (socket.as_raw_fd(), (&raw mut info).cast());
        match libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, out, &mut length) {
            0 => Ok(info),
            _ => Err(io::Error::last_os_error()),
        }
    }
}
