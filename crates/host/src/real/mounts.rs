//! Finds a file system that `/etc/fstab`, or a unit of systemd, puts above a path, and that is not mounted.

use std::fs;
use std::path::{Path, PathBuf};

pub fn missing_above(path: &Path) -> Option<PathBuf> {
    let [wanted, mounted] = ["/etc/fstab", "/proc/self/mounts"].map(fs::read_to_string);
    let wanted = wanted.unwrap_or_default() + &units_as_table(Path::new("/etc/systemd/system"));
    missing_among(path, &wanted, &mounted.ok()?)
}

/// Returns the mount units in this directory, as lines of `/etc/fstab`.
fn units_as_table(directory: &Path) -> String {
    let files = fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path());
    let units = files.filter(|file| file.extension().is_some_and(|it| it == "mount"));
    let as_line = |unit: String| {
        let mut settings = unit.lines().filter_map(|line| line.split_once('='));
        let (_, point) = settings.rfind(|(key, _)| key.trim() == "Where")?;
        Some(format!("\nunit {}", point.trim().replace(' ', "\\040")))
    };
    units.filter_map(|file| as_line(fs::read_to_string(file).ok()?)).collect()
}

fn missing_among(path: &Path, wanted: &str, mounted: &str) -> Option<PathBuf> {
    let path = without_links(path);
    // The root is there in any case, though a chroot does not list it.
    let wanted = mount_points(wanted).filter(|point| point.is_absolute() && point != "/");
    let mut above = wanted.map(|point| without_links(&point)).filter(|it| path.starts_with(it));
    above.find(|point| mount_points(mounted).all(|other| other != *point))
}

/// Both tables have the mount point in their second field.
fn mount_points(table: &str) -> impl Iterator<Item = PathBuf> {
    let entries = table.lines().filter(|line| !line.trim_start().starts_with('#'));
    entries.filter_map(|line| Some(line.split_whitespace().nth(1)?.replace("\\040", " ").into()))
}

/// Resolves as much of the path as exists.
fn without_links(path: &Path) -> PathBuf {
    let resolve =
        |known: &Path| Some(known.canonicalize().ok()?.join(path.strip_prefix(known).ok()?));
    path.ancestors().find_map(resolve).unwrap_or_else(|| path.to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_mount_that_is_above_the_path_and_absent_is_missing() {
        let home = tempfile::tempdir().unwrap();
        let home = home.path().canonicalize().unwrap();
        fs::create_dir(home.join("my share")).unwrap();
        std::os::unix::fs::symlink("my share", home.join("link")).unwrap();
        let entry = format!("nas:/backups {}/my\\040share nfs defaults 0 0", home.display());
        let fstab = format!("# {}\n/dev/a / ext4\n/dev/b none swap\n{entry}", home.display());
        for path in ["my share", "my share/new/archive", "link/archive"].map(|it| home.join(it)) {
            assert_eq!(missing_among(&path, &fstab, ""), Some(home.join("my share")));
            assert_eq!(missing_among(&path, &fstab, &entry), None);
        }
        let unit = format!("[Mount]\nWhat=nas:/backups\nWhere={}/my share\n", home.display());
        fs::write(home.join("share.mount"), unit).unwrap();
        let missing = missing_among(&home.join("link/archive"), &units_as_table(&home), "");
        assert_eq!(missing, Some(home.join("my share")));
        assert_eq!(missing_among(&home.join("my shares"), &fstab, ""), None);
    }
}
