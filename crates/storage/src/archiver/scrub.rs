//! Reads the archive again and again on the node that publishes, so that damage is found before a restore meets it.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_archive::Scrubber;

use super::Archiver;

/// The pause between two layers, which bounds the requests for an archive of many small ones.
const PAUSE: Duration = Duration::from_secs(4);
/// A volume that has logged nothing for this long should cost few requests. Its runs, which are many, are then read seldom.
const IDLE_AFTER: Duration = Duration::from_secs(300);
const TURNS_PER_IDLE_RUN: u64 = 15;

impl Archiver {
    pub(super) async fn scrub(self: Arc<Self>) {
        let (mut scrubber, mut surveyed) = (Scrubber::default(), None);
        for turn in 0u64.. {
            self.store.host.sleep(PAUSE).await;
            let news = self.duties.lock().unscrubbed.take();
            if let Some((id, catalog)) = news {
                scrubber.handle_catalog(&catalog);
                surveyed = Some(id);
            }
            let archive = self.published_archive().filter(|it| Some(it.id()) == surveyed);
            let Some(archive) = archive else { continue };
            let is_idle = self.store.host.now().since(self.duties.lock().busy_at) > IDLE_AFTER;
            let reads_runs = !is_idle || turn.is_multiple_of(TURNS_PER_IDLE_RUN);
            match scrubber.step(&archive, &self.settings, reads_runs).await {
                Ok(true) => self.survey_wanted.notify_one(),
                Ok(false) => {}
                Err(error) => _ = self.report(&error),
            }
        }
    }
}
