//! Switches for the race of the proofs that a key is new. `scripts/race_proofs.py` sets them while nodes run.

use std::sync::Once;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

static LETTERS: AtomicU32 = AtomicU32::new(0);

/// Whether the file has this letter: `o` for one probe at a time, `f` for no filters, `w` for no windows, and `l` for
/// look-ups that send for pages only after the writer's word.
pub fn is_on(letter: u8) -> bool {
    static WATCH: Once = Once::new();
    WATCH.call_once(|| {
        std::thread::spawn(|| {
            loop {
                let text = std::fs::read("/tmp/race-proofs").unwrap_or_default();
                let letters = text.iter().filter(|it| it.is_ascii_lowercase());
                LETTERS.store(letters.fold(0, |all, it| all | 1 << (it - b'a')), Relaxed);
                std::thread::sleep(std::time::Duration::from_millis(200));
            }
        });
    });
    LETTERS.load(Relaxed) >> (letter - b'a') & 1 == 1
}
