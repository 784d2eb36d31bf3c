//! What the kernel knows of one TCP connection: its losses, and its queues.

use std::io;
use std::os::fd::AsRawFd;
use std::time::Duration;

use crate::Transfer;

/// The beginning of Linux's `struct tcp_info`, which only ever grows at its end.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub(super) struct TcpInfo {
    _state_to_rcv_ssthresh: [u32; 17],
    rtt_micros: u32,
    _rttvar_to_rcv_space: [u32; 7],
    total_retrans: u32,
    _pacing_rates: [u64; 2],
    bytes_acked: u64,
    bytes_received: u64,
    _segs_out_and_in: [u32; 2],
    notsent_bytes: u32,
    min_rtt_micros: u32,
    _data_segs_in: u32,
    data_segs_out: u32,
    _delivery_rate: u64,
    busy_micros: u64,
    rwnd_limited_micros: u64,
    _sndbuf_limited_to_bytes_retrans: [u64; 4],
    dsack_dups: u32,
}

impl TcpInfo {
    #[expect(unsafe_code, reason = "neither socket2 nor rustix has TCP_INFO")]
    pub(super) fn read(socket: &impl AsRawFd) -> io::Result<Self> {
        let mut info = Self::default();
        let value = std::ptr::from_mut(&mut info).cast();
        let mut size = size_of::<Self>() as libc::socklen_t;
        // SAFETY: the descriptor is open while `socket` is borrowed, `value` points to `size` bytes, and
        // any bytes are a valid `TcpInfo`.
        let result = unsafe {
            libc::getsockopt(socket.as_raw_fd(), libc::SOL_TCP, libc::TCP_INFO, value, &mut size)
        };
        if result == 0 { Ok(info) } else { Err(io::Error::last_os_error()) }
    }

    /// The traffic since an earlier reading of the same connection, if any of it has been acknowledged.
    pub(super) fn since(&self, earlier: &Self) -> Option<Transfer> {
        let sent_bytes = self.bytes_acked.checked_sub(earlier.bytes_acked).filter(|&it| it > 0)?;
        // Unsent bytes wait for the link, unless the peer's process has been too slow to read.
        let mut queued_micros = u64::from(self.rtt_micros.saturating_sub(self.min_rtt_micros));
        if self.rwnd_limited_micros == earlier.rwnd_limited_micros {
            let busy_micros = self.busy_micros.saturating_sub(earlier.busy_micros);
            queued_micros += busy_micros.saturating_mul(self.notsent_bytes.into()) / sent_bytes;
        }
        // TCP also resends when an acknowledgment is merely late, as it is if the peer's process is slow to
        // answer. The peer then reports a duplicate, which shows that nothing was lost.
        let resent = self.total_retrans.wrapping_sub(earlier.total_retrans);
        let duplicates = self.dsack_dups.wrapping_sub(earlier.dsack_dups);
        Some(Transfer {
            sent_bytes,
            received_bytes: self.bytes_received.saturating_sub(earlier.bytes_received),
            sent_packets: self.data_segs_out.wrapping_sub(earlier.data_segs_out).into(),
            resent_packets: resent.saturating_sub(duplicates).into(),
            queueing: Duration::from_micros(queued_micros),
        })
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use tokio::net::TcpStream;

    use super::*;

    #[tokio::test]
    async fn the_fields_are_where_the_kernel_puts_them() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut near = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (mut far, _) = listener.accept().await.unwrap();
        let before = TcpInfo::read(&near).unwrap();
        assert_eq!(before.since(&before), None);
        for _ in 0..5 {
            near.write_all(&[0; 100]).await.unwrap();
            far.read_exact(&mut [0; 100]).await.unwrap();
            far.write_all(&[0; 30]).await.unwrap();
            near.read_exact(&mut [0; 30]).await.unwrap();
        }
        let after = TcpInfo::read(&near).unwrap();
        let transfer = after.since(&before).unwrap();
        assert_eq!((transfer.sent_bytes, transfer.received_bytes), (500, 150));
        assert_eq!((transfer.sent_packets, transfer.resent_packets), (5, 0));
        assert!(0 < after.min_rtt_micros && after.min_rtt_micros <= after.rtt_micros);
    }
}
