//! The planted bugs are patches, which rot in silence as the code moves. `planted/run` hunts them.

use std::fs::{self, File};
use std::path::Path;
use std::process::Command;

#[test]
fn every_planted_bug_still_applies() {
    let here = Path::new(env!("CARGO_MANIFEST_DIR"));
    let files = fs::read_dir(here.join("planted")).unwrap().map(|entry| entry.unwrap().path());
    let bugs: Vec<_> =
        files.filter(|path| path.extension().is_some_and(|it| it == "patch")).collect();
    assert!(!bugs.is_empty());
    for bug in bugs.into_iter().chain([here.join("../../checks/upgrade/next-release.patch")]) {
        let mut patch = Command::new("patch");
        patch.args(["--dry-run", "--forward", "--fuzz=0", "-p1"]).current_dir(here.join("../.."));
        let output = patch.stdin(File::open(&bug).unwrap()).output().unwrap();
        let complaint = String::from_utf8_lossy(&output.stdout);
        assert!(output.status.success(), "{}: {complaint}", bug.display());
    }
}
