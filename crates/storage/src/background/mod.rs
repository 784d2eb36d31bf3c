//! Work that no commit waits for: sorting the journal into layers, merging and folding those, and
//! checking them.

pub mod damage;
pub mod filters;
pub mod flush;
mod fold;
pub mod free;
pub mod merge;
pub mod plan;
pub mod predecessors;
pub mod preload;
pub mod registration;
mod repack;
mod rescue;
pub mod room;
pub mod scrub;

use std::io;
use std::sync::Arc;

use crate::layer::{Draft, Output};
use crate::segment::Segment;
use crate::store::Additions;

/// Finishes the file that holds `drafts`, or removes it if they or it could not be written.
async fn finish_file(
    mut output: Output<'_>,
    drafts: io::Result<Vec<(Arc<Segment>, Draft)>>,
) -> io::Result<Additions> {
    let outcome = match drafts {
        Ok(drafts) if !drafts.is_empty() => output.finish().await.map(|file| {
            let place =
                |(segment, draft): (_, Draft)| (segment, vec![draft.into_layer(file.clone())]);
            drafts.into_iter().map(place).collect()
        }),
        other => other.map(|_| Additions::new()),
    };
    if !outcome.as_ref().is_ok_and(|additions| !additions.is_empty()) {
        output.discard().await;
    }
    outcome
}
