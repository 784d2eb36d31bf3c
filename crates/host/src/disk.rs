//! One folder of files.
//!
//! The real disk blocks the calling thread, so these are only for dedicated tasks. Only a
//! [`RandomReader`] does not block. After a crash, unsynced writes may be present, absent or torn,
//! and unsynced changes of names undone.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use futures::future::BoxFuture;

pub trait Disk: Send + Sync {
    /// Makes an empty file, in place of any of that name.
    fn create<'a>(&'a self, name: &'a str) -> BoxFuture<'a, io::Result<Arc<dyn File>>>;
    fn open<'a>(&'a self, name: &'a str) -> BoxFuture<'a, io::Result<Arc<dyn File>>>;
    /// Opens a file that is written in whole blocks, and seldom read through this handle. Its writes
    /// may go around the kernel's cache; they still need a sync.
    fn open_uncached<'a>(&'a self, name: &'a str) -> BoxFuture<'a, io::Result<Arc<dyn File>>> {
        self.open(name)
    }
    /// Atomic, and replaces `to`.
    fn rename<'a>(&'a self, from: &'a str, to: &'a str) -> BoxFuture<'a, io::Result<()>>;
    /// Handles that are already open stay readable.
    fn remove<'a>(&'a self, name: &'a str) -> BoxFuture<'a, io::Result<()>>;
    /// Returns the names of the files, sorted.
    fn list(&self) -> BoxFuture<'_, io::Result<Vec<String>>>;
    /// Makes all earlier creations, renames and removals durable.
    fn sync_names(&self) -> BoxFuture<'_, io::Result<()>>;
    fn free_bytes(&self) -> BoxFuture<'_, io::Result<u64>>;
    /// Tells this folder from a copy of its files. It outlasts a rename, a reboot and a mount on another
    /// machine, but a clone of the whole device has it too. `None` if the file system cannot say.
    fn fingerprint(&self) -> Option<u64>;
    /// A number that a copy of this file is unlikely to have. It is a poor stand-in for a fingerprint,
    /// as some file systems number their files anew at each mount.
    fn serial(&self, name: &str) -> Option<u64>;
    /// What tells this file from a copy that has taken its name, even in the same folder.
    fn birth(&self, name: &str) -> Birth;
    /// This folder's memo of that name. An error says why the machine cannot keep one.
    fn memo(&self, name: &str) -> io::Result<Box<dyn Memo>>;
    /// The memo of that name which every folder and process of the machine shares.
    fn shared_memo(&self, name: &str) -> io::Result<Box<dyn Memo>>;
    /// Changes when the machine is loaded from a snapshot, which may have put back the folder, its memos
    /// and this process together. `None` if no hypervisor says. Takes no longer than a system call.
    fn vm_generation(&self) -> Option<u64>;
}

/// What a file is given when it is made. Writes, a new owner, a reboot and a mount on another machine
/// change neither part. Each is `None` if the file system does not show it, which may differ by machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Birth {
    /// As that of a folder: see [`Disk::fingerprint`]. On Btrfs a power cut may garble it.
    pub fingerprint: Option<u64>,
    /// Tells the file from others that have had its inode's number.
    pub generation: Option<u64>,
}

/// A few bytes in the machine's memory. They outlive the process but not the machine's boot, and no
/// copy of the folder has them. They may vanish at any time, but are put back only with the machine.
pub trait Memo: Send + Sync {
    /// What was last written, if it is still there.
    fn read(&self) -> Option<Vec<u8>>;
    /// Takes no longer than a system call. After an error the old bytes may still be there.
    fn write(&self, bytes: &[u8]) -> io::Result<()>;
}

pub trait File: Send + Sync {
    /// Fills `buffer`, or fails with `UnexpectedEof`.
    fn read_at<'a>(&'a self, offset: u64, buffer: &'a mut [u8]) -> BoxFuture<'a, io::Result<()>>;
    /// Reads as [`File::read_at`] does, but from the medium. It neither uses nor fills the kernel's
    /// cache.
    fn read_uncached<'a>(
        &'a self,
        offset: u64,
        buffer: &'a mut [u8],
    ) -> BoxFuture<'a, io::Result<()>> {
        self.read_at(offset, buffer)
    }
    fn write_at<'a>(&'a self, offset: u64, bytes: &'a [u8]) -> BoxFuture<'a, io::Result<()>>;
    fn size(&self) -> BoxFuture<'_, io::Result<u64>>;
    fn truncate(&self, size: u64) -> BoxFuture<'_, io::Result<()>>;
    /// Has the disk start on these written bytes now, so that a later sync has less to wait for.
    /// It is a hint, and promises nothing.
    fn write_back(&self, _bytes: Range<u64>) {}
    /// Makes all earlier writes, and the size, durable.
    fn sync(&self) -> BoxFuture<'_, io::Result<()>>;
    /// Tells the file from every other that is open in its folder. `None` if the disk will not say.
    fn inode(&self) -> Option<u64>;
    /// Says whether the file may be cut short unseen: it has no name left in any folder, and no other
    /// process is inspecting it.
    fn claim_if_removed(&self) -> bool {
        false
    }
    /// Returns a reader for random reads, or `None` if the file has nothing better than
    /// [`File::read_at`].
    fn random_reader(&self, _cache: KernelCache) -> Option<Arc<dyn RandomReader>> {
        None
    }
}

/// Reads a file without read-ahead, and without blocking the thread. So one task can have many
/// reads in flight.
pub trait RandomReader: Send + Sync {
    /// Gives exactly `length` bytes, or fails with `UnexpectedEof`.
    fn read(&self, offset: u64, length: usize) -> BoxFuture<'_, io::Result<Vec<u8>>>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KernelCache {
    Use,
    /// Every read goes to the device, if the file system allows that.
    Bypass,
}
