//! Gives back the room of removed files a little at a time, on a thread of its own.
//!
//! A file system frees all of a file at its last close, and may discard every block there and then. That
//! holds up whichever thread closed the file, and every other write to the device, for tens of milliseconds.
//!
//! Every handle that a folder gives out has a shared lock on its file. So a removed file that can be locked
//! exclusively has no reader left in any process, and can be cut short.

use std::fs::{self, TryLockError};
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use parking_lot::Mutex;

/// A smaller file is freed at once, and a larger one by this much at a time.
const STEP_BYTES: u64 = 4 << 20;
/// Steps grow with what waits to be freed, so that a disk which is filling up gets its room back soon.
const STEPS_PER_BACKLOG: u64 = 256;
/// The device is left to others for this long after each step.
const REST: Duration = Duration::from_millis(8);
/// How often files that still have readers are looked at.
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// Bounds the descriptors that are held here. Any further file is freed at its last close.
const MAX_WAITING: usize = 256;

/// The thread runs exactly while this is `Some`. It holds the files that the thread has not yet taken up.
static ARRIVALS: Mutex<Option<Vec<fs::File>>> = Mutex::new(None);

/// Tells [`free_gradually`] that the file is in use for as long as this handle is open.
pub(super) fn mark_in_use(file: &fs::File) {
    // Where there are no locks, no file is ever cut short.
    file.try_lock_shared().ok();
}

/// Says whether freeing the file all at once would hold others up.
pub(super) fn is_large(file: &fs::File) -> bool {
    file.metadata().is_ok_and(|it| it.len() > STEP_BYTES)
}

/// Takes a writable handle of a file whose removal is durable.
pub(super) fn free_gradually(file: fs::File) {
    let mut arrivals = ARRIVALS.lock();
    match &mut *arrivals {
        Some(files) if files.len() < MAX_WAITING => files.push(file),
        Some(_) => drop(arrivals),
        None => {
            if std::thread::Builder::new().name("reclaimer".into()).spawn(run).is_ok() {
                *arrivals = Some(vec![file]);
            }
        }
    }
}

fn run() {
    let mut files = Vec::new();
    loop {
        let mut arrivals = ARRIVALS.lock();
        let new = arrivals.as_mut().expect("the thread is running");
        files.extend(new.drain(..new.len().min(MAX_WAITING - files.len())));
        if files.is_empty() {
            *arrivals = None;
            return;
        }
        drop(arrivals);
        std::thread::sleep(if step(&mut files) { REST } else { LOOK_EVERY });
    }
}

/// Frees part of the first file that has no reader. False if there is no such file.
fn step(files: &mut Vec<fs::File>) -> bool {
    let is_read = |file: &fs::File| matches!(file.try_lock(), Err(TryLockError::WouldBlock));
    let unread: Vec<usize> = (0..files.len()).filter(|&at| !is_read(&files[at])).collect();
    let Some(&first) = unread.first() else { return false };
    let backlog: u64 = unread.iter().map(|&at| bytes_to_free(&files[at])).sum();
    let step = STEP_BYTES.max(backlog / STEPS_PER_BACKLOG);
    let left = bytes_to_free(&files[first]).saturating_sub(step);
    let left = left - left % STEP_BYTES;
    if left == 0 || files[first].set_len(left).is_err() {
        files.remove(first);
    }
    true
}

/// Returns the file's size, or zero if it must not be cut short. Another name for it may be an operator's copy.
fn bytes_to_free(file: &fs::File) -> u64 {
    let nameless = file.metadata().ok().filter(|it| it.nlink() == 0 && file.try_lock().is_ok());
    nameless.map_or(0, |it| it.len())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Disk;
    use crate::real::Folder;

    #[tokio::test]
    async fn a_removed_file_shrinks_only_once_it_has_no_reader_and_no_other_name() {
        const SIZE: u64 = 3 * STEP_BYTES;
        let root = tempfile::tempdir().unwrap();
        let folder = Folder::lock(root.path()).unwrap();
        let mut watched = Vec::new();
        for name in ["linked", "read", "unused"] {
            folder.create(name).await.unwrap().truncate(SIZE).await.unwrap();
            watched.push(fs::File::open(root.path().join(name)).unwrap());
        }
        let size = |at: usize| watched[at].metadata().unwrap().len();
        let await_last_step = |at: usize| {
            while size(at) > STEP_BYTES {
                std::thread::sleep(REST);
            }
        };
        fs::hard_link(root.path().join("linked"), root.path().join("copy")).unwrap();
        let reader = Folder::read_only(root.path()).unwrap().open("read").await.unwrap();
        for name in ["linked", "read", "unused"] {
            folder.remove(name).await.unwrap();
        }
        await_last_step(2);
        assert_eq!((size(0), size(1)), (SIZE, SIZE));
        drop(reader);
        await_last_step(1);
        assert_eq!(size(0), SIZE);
    }
}
