//! What can happen to a node's data folder.

mod bad_disk;
pub mod write_cache;

use std::fs::{DirEntry, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rand::Rng;
use tokio::process::Command;

pub use bad_disk::DiskFault;

use crate::program::try_run;

const DAMAGED_PLACES_PER_FILE: usize = 20;

pub async fn wipe(data: &Path) -> io::Result<()> {
    tokio::fs::remove_dir_all(data).await
}

/// Copies the folder of a node that is stopped or paused.
pub async fn back_up(data: &Path, copy: &Path) -> io::Result<()> {
    try_run(Command::new("cp").arg("-a").args([data, copy])).await
}

/// Puts the copy in the folder's place.
pub async fn restore(data: &Path, copy: &Path) -> io::Result<()> {
    wipe(data).await?;
    std::fs::rename(copy, data)
}

/// Flips single bits, in about half of the folder's files.
pub fn flip_bits(data: &Path, random: &mut impl Rng) -> io::Result<()> {
    for entry in std::fs::read_dir(data)? {
        let file = File::options().read(true).write(true).open(entry?.path())?;
        let length = file.metadata()?.len();
        if length == 0 || random.random_ratio(1, 2) {
            continue;
        }
        for _ in 0..DAMAGED_PLACES_PER_FILE {
            let (mut byte, place) = ([0], random.random_range(0..length));
            file.read_exact_at(&mut byte, place)?;
            file.write_all_at(&[byte[0] ^ 1 << random.random_range(0..8)], place)?;
        }
    }
    Ok(())
}

/// Deletes the files of the disks that a node has set aside, as the runbook says, and returns whether
/// there were any. Only a former disk's `identity` has its id in front.
pub fn delete_former_disks(data: &Path) -> io::Result<bool> {
    let name = |entry: io::Result<DirEntry>| Ok(entry?.file_name().to_string_lossy().into_owned());
    let names = std::fs::read_dir(data)?.map(name).collect::<io::Result<Vec<String>>>()?;
    let former = Vec::from_iter(names.iter().filter_map(|name| name.strip_suffix("-identity")));
    for name in names.iter().filter(|name| former.iter().any(|id| name.starts_with(id))) {
        std::fs::remove_file(data.join(name))?;
    }
    Ok(!former.is_empty())
}

/// Replaces a stretch of a file with noise, durably.
pub fn overwrite(file: &Path, offset: u64, length: usize) -> io::Result<()> {
    let mut noise = vec![0; length];
    rand::fill(&mut noise[..]);
    let file = File::options().write(true).open(file)?;
    file.write_all_at(&noise, offset)?;
    file.sync_all()
}
