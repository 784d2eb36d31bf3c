//! Reads that do not block their thread, and cause no read-ahead.
//!
//! They go through the thread's io_uring. Where there is none, as under a container's default
//! seccomp profile, a pool of threads makes them instead.

use std::collections::VecDeque;
use std::fs::{self, OpenOptions};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::sync::Arc;

use futures::channel::oneshot;
use futures::future::BoxFuture;
use parking_lot::{Condvar, Mutex};
use rustix::fs::{Advice, AtFlags, OFlags, StatxFlags};

use super::ring;
use crate::{KernelCache, RandomReader};

/// Suits nearly every device, for kernels that do not say what direct reads need.
const USUAL_ALIGNMENT: usize = 4096;
/// Bounds the reads in flight of a process that has no io_uring.
const MAX_POOL_THREADS: usize = 64;

pub(super) struct Reader {
    file: Arc<fs::File>,
    /// Offsets, lengths and addresses must be multiples of this.
    alignment: usize,
}

impl Reader {
    /// Opens the file again, since advice and `O_DIRECT` belong to an open file. Reads go through
    /// the cache after all if the file system has no direct ones.
    pub(super) fn over(file: &fs::File, cache: KernelCache) -> Option<Self> {
        let path = format!("/proc/self/fd/{}", file.as_raw_fd());
        if cache == KernelCache::Bypass
            && let Some(direct) = Self::direct(&path)
        {
            return Some(direct);
        }
        let file = fs::File::open(&path).or_else(|_| file.try_clone()).ok()?;
        rustix::fs::fadvise(&file, 0, None, Advice::Random).ok();
        Some(Self { file: Arc::new(file), alignment: 1 })
    }

    fn direct(path: &str) -> Option<Self> {
        let flags = OFlags::DIRECT.bits() as i32;
        let file = OpenOptions::new().read(true).custom_flags(flags).open(path).ok()?;
        let status = rustix::fs::statx(&file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN);
        let stated = status.map_or(0, |it| it.stx_dio_offset_align.max(it.stx_dio_mem_align));
        let alignment = if stated == 0 { USUAL_ALIGNMENT } else { stated as usize };
        let probe = file.read_at(Buffer::new(alignment, alignment).aligned(), 0);
        let refused = probe.is_err_and(|error| error.kind() == io::ErrorKind::InvalidInput);
        (!refused).then(|| Self { file: Arc::new(file), alignment })
    }
}

impl RandomReader for Reader {
    fn read(&self, offset: u64, length: usize) -> BoxFuture<'_, io::Result<Vec<u8>>> {
        Box::pin(async move {
            let skipped = (offset % self.alignment as u64) as usize;
            let offset = offset - skipped as u64;
            let needed = skipped + length;
            let buffer = Buffer::new(needed.next_multiple_of(self.alignment), self.alignment);
            let (done, outcome) = oneshot::channel();
            if let Err(read) = ring::start(Read { file: self.file.clone(), offset, buffer, done }) {
                POOL.start(read);
            }
            let (mut buffer, mut filled) = outcome.await.map_err(io::Error::other)?;
            // A read that failed or fell short is finished in the plain way, which also says why.
            while filled < needed {
                let from = filled - filled % self.alignment;
                let more =
                    self.file.read_at(&mut buffer.aligned()[from..], offset + from as u64)?;
                if from + more <= filled {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                }
                filled = from + more;
            }
            let Buffer { mut bytes, start } = buffer;
            bytes.truncate(start + needed);
            bytes.drain(..start + skipped);
            Ok(bytes)
        })
    }
}

pub(super) struct Buffer {
    bytes: Vec<u8>,
    /// The first byte whose address is aligned.
    start: usize,
}

impl Buffer {
    fn new(length: usize, alignment: usize) -> Self {
        let mut bytes = vec![0; length + alignment - 1];
        let start = bytes.as_ptr().addr().wrapping_neg() % alignment;
        bytes.truncate(start + length);
        Self { bytes, start }
    }

    pub(super) fn aligned(&mut self) -> &mut [u8] {
        &mut self.bytes[self.start..]
    }
}

/// Owns all that the kernel uses, so whoever asked for it may stop waiting at any time.
pub(super) struct Read {
    pub(super) file: Arc<fs::File>,
    pub(super) offset: u64,
    pub(super) buffer: Buffer,
    done: oneshot::Sender<(Buffer, usize)>,
}

impl Read {
    /// `filled` is zero after an error.
    pub(super) fn finish(self, filled: usize) {
        self.done.send((self.buffer, filled)).ok();
    }

    fn make(mut self) {
        let filled = self.file.read_at(self.buffer.aligned(), self.offset).unwrap_or(0);
        self.finish(filled);
    }
}

static POOL: Pool = Pool {
    state: Mutex::new(PoolState { waiting: VecDeque::new(), threads: 0, idle: 0 }),
    arrival: Condvar::new(),
};

/// Threads that each make one blocking read at a time. They are started as they are needed.
struct Pool {
    state: Mutex<PoolState>,
    arrival: Condvar,
}

struct PoolState {
    /// Callers bound this, since each waits for its read.
    waiting: VecDeque<Read>,
    threads: usize,
    idle: usize,
}

impl Pool {
    fn start(&'static self, read: Read) {
        let mut state = self.state.lock();
        if state.waiting.len() >= state.idle && state.threads < MAX_POOL_THREADS {
            let thread = std::thread::Builder::new().name("disk-read".into());
            state.threads += usize::from(thread.spawn(|| self.serve()).is_ok());
        }
        if state.threads == 0 {
            drop(state);
            return read.make();
        }
        state.waiting.push_back(read);
        self.arrival.notify_one();
    }

    fn serve(&self) {
        let mut state = self.state.lock();
        loop {
            if let Some(read) = state.waiting.pop_front() {
                parking_lot::MutexGuard::unlocked(&mut state, || read.make());
            } else {
                state.idle += 1;
                self.arrival.wait(&mut state);
                state.idle -= 1;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;
    use futures::future::join_all;

    use super::*;
    use crate::real::Folder;
    use crate::{Disk, Priority};

    /// Makes more reads at once than a ring or the pool has room for.
    async fn read_a_file_in_pieces() {
        let root = tempfile::tempdir().unwrap();
        let file = Folder::lock(root.path()).unwrap().create("file").await.unwrap();
        let contents: Vec<u8> = (0..100_003_u32).map(|at| (at % 251) as u8).collect();
        file.write_at(0, &contents).await.unwrap();
        for cache in [KernelCache::Use, KernelCache::Bypass] {
            let reader = file.random_reader(cache).unwrap();
            let abandoned = reader.read(0, 5000).now_or_never();
            drop(abandoned);
            let pieces = (0..600).map(|piece| reader.read(piece * 150, 10_003));
            for (piece, bytes) in join_all(pieces).await.into_iter().enumerate() {
                assert!(bytes.unwrap() == contents[piece * 150..][..10_003]);
            }
            assert_eq!(reader.read(100_000, 3).await.unwrap(), contents[100_000..]);
            let past_the_end = reader.read(100_000, 4).await.unwrap_err();
            assert_eq!(past_the_end.kind(), io::ErrorKind::UnexpectedEof);
        }
    }

    #[tokio::test]
    async fn a_thread_without_a_ring_reads_through_the_pool() {
        read_a_file_in_pieces().await;
    }

    #[tokio::test]
    async fn a_dedicated_thread_reads_and_sleeps_at_once() {
        let (host, (done, finished)) = (crate::real::host(None), oneshot::channel());
        let sleep = host.sleep(Duration::from_millis(2));
        let task = async move {
            futures::join!(read_a_file_in_pieces(), sleep);
            done.send(()).unwrap();
        };
        host.runtime.spawn_dedicated("reader", Priority::Foreground, Box::pin(task));
        finished.await.unwrap();
    }
}
