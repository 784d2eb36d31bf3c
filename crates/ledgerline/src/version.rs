//! Which build this is.

use std::sync::LazyLock;

use ledgerline_archive::ARCHIVE_VERSION;
use ledgerline_catalog::encoding::CATALOG_VERSION;
use ledgerline_host::WIRE_VERSION;
use ledgerline_protocol::codec::METADATA_VERSION;
use ledgerline_storage::formats::DISK_VERSION;

pub const RELEASE: &str = env!("CARGO_PKG_VERSION");
/// `build.rs` finds it.
pub const COMMIT: &str = env!("BUILT_FROM_COMMIT");

/// What `--version` prints after the program's name. Scripts read the first line.
pub static DESCRIPTION: LazyLock<String> = LazyLock::new(|| {
    format!(
        "{RELEASE}\ncommit {COMMIT}\nformats: wire {WIRE_VERSION}, metadata {METADATA_VERSION}, \
         disk {DISK_VERSION}, catalog {CATALOG_VERSION}, archive {ARCHIVE_VERSION}"
    )
});
