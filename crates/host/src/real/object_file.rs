//! Puts an object in a folder: as a new file that appears whole and durable, or not at all.
//!
//! The folder may share its disk with a journal. A piece of 24 MB that is written and then synced reaches the disk
//! all at once, and every commit waits behind it. So a file is written as a layer is, in small synced steps.

use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use crate::File;

/// The disk is told to start on each step at once, and is waited for after a few.
const STEP_BYTES: usize = 256 << 10;
const SYNCED_BYTES: usize = 4 * STEP_BYTES;
/// After each sync the disk is left to others for as long as those steps took, up to this.
const MAX_REST: Duration = Duration::from_millis(10);

/// Returns false if there already is such a file. Either way the file is then durable. It blocks its thread.
pub(super) fn create(path: &Path, bytes: &[u8]) -> io::Result<bool> {
    // Listings leave out a name that has this mark.
    let mut draft = path.as_os_str().to_owned();
    draft.push(format!("#{}", rand::random::<u64>()));
    let linked =
        write_draft(draft.as_ref(), bytes).and_then(|()| match fs::hard_link(&draft, path) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(false),
            outcome => outcome.map(|()| true),
        });
    fs::remove_file(&draft).ok();
    let is_new = linked?;
    // Whoever made an older file may have died before it synced the name.
    fs::File::open(path.parent().unwrap_or(path))?.sync_all()?;
    Ok(is_new)
}

fn write_draft(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = fs::File::create_new(path)?;
    // A file system in memory or over a network has no device, and each sync of the latter is a round trip.
    let is_on_device = rustix::fs::major(file.metadata()?.dev()) != 0;
    let (mut rest, mut offset) = (bytes, 0);
    while is_on_device && rest.len() > SYNCED_BYTES {
        let began = Instant::now();
        for step in rest[..SYNCED_BYTES].chunks(STEP_BYTES) {
            file.write_all(step)?;
            file.write_back(offset..offset + step.len() as u64);
            offset += step.len() as u64;
        }
        file.sync_data()?;
        std::thread::sleep(began.elapsed().min(MAX_REST));
        rest = &rest[SYNCED_BYTES..];
    }
    file.write_all(rest)?;
    file.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_of_any_length_appears_whole_and_only_once_and_leaves_no_draft() {
        let folder = tempfile::tempdir().unwrap();
        let lengths = [0, 1, SYNCED_BYTES, SYNCED_BYTES + 1, 2 * SYNCED_BYTES + STEP_BYTES];
        for length in lengths {
            let path = folder.path().join(length.to_string());
            let bytes = Vec::from_iter((0..length).map(|at| (at % 251) as u8));
            assert!(create(&path, &bytes).unwrap());
            assert!(!create(&path, b"other").unwrap());
            assert!(fs::read(&path).unwrap() == bytes);
        }
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), lengths.len());
    }
}
