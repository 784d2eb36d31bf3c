//! Commands that work on storage nodes' folders while the nodes are stopped.

use std::io::Write;
use std::path::Path;

use anyhow::{Context, ensure};
use ledgerline_host::real::Folder;
use ledgerline_storage::Inspection;

async fn read(folder: &Path, verify: bool) -> anyhow::Result<Inspection> {
    let unreadable = || format!("cannot read a storage node's data in {}", folder.display());
    let disk = Folder::read_only(folder).with_context(unreadable)?;
    ledgerline_storage::inspect(&disk, verify).await.with_context(unreadable)
}

pub async fn inspect(folder: &Path, verify: bool, json: bool) -> anyhow::Result<()> {
    let inspection = read(folder, verify).await?;
    let text = if json { serde_json::to_string(&inspection)? } else { inspection.to_string() };
    writeln!(std::io::stdout(), "{}", text.trim_end()).ok();
    let bad = inspection.bad_layers();
    ensure!(bad == 0, "{bad} layers are damaged; a running node replaces them from its peers");
    Ok(())
}
