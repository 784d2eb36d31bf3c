//! Changes applied to pages, sound or damaged.
#![no_main]

use ledgerline_log::{Lsn, Page};
use libfuzzer_sys::fuzz_target;

fuzz_target!(|steps: Vec<(&[u8], Option<(u16, u8)>)>| {
    let (mut page, mut is_sound) = (Page::zeroed(), true);
    for (change, damage) in steps {
        if let Some((at, byte)) = damage {
            let mut bytes = *page.as_bytes();
            bytes[usize::from(at) % bytes.len()] = byte;
            (page, is_sound) = (Page::from_bytes(&bytes).unwrap(), false);
        }
        // As the engine does, which reads a page only once it has passed this check.
        let passes = page.check().is_ok();
        if passes {
            read(&page, change);
        }
        let (mut plain, mut reversible, mut undo) = (page.clone(), page.clone(), Vec::new());
        plain.prefetch_record(change, &mut Default::default());
        let applied = plain.apply(Lsn(1), change).is_ok();
        if !(reversible.apply_reversibly(Lsn(1), change, &mut undo).is_ok() && applied) {
            continue;
        }
        assert!(plain == reversible);
        if passes {
            read(&plain, change);
        }
        if is_sound {
            plain.check().unwrap();
            reversible.apply(Lsn(1), &undo).unwrap();
            assert_eq!(read(&reversible, &[]), read(&page, &[]));
        }
        page = plain;
    }
});

fn read<'a>(page: &'a Page, key: &[u8]) -> Vec<(&'a [u8], &'a [u8])> {
    std::hint::black_box((page.search(0, key).is_ok(), page.used()));
    (0..page.len()).map(|slot| page.cell(slot)).map(|cell| (cell.key, cell.value)).collect()
}
