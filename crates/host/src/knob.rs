//! Experiment only.
use std::collections::BTreeMap;
use parking_lot::RwLock;
static NOW: RwLock<BTreeMap<String, u64>> = RwLock::new(BTreeMap::new());
pub fn get(name: &str) -> Option<u64> { NOW.read().get(name).copied() }
pub fn us(name: &str, default: std::time::Duration) -> std::time::Duration { get(name).map_or(default, std::time::Duration::from_micros) }
fn load() {
    let text = std::fs::read_to_string("/tmp/knobs").unwrap_or_default();
    let map = text.split([',', '\n']).filter_map(|it| it.split_once('=')).filter_map(|(k, v)| Some((k.to_owned(), v.parse().ok()?))).collect();
    *NOW.write() = map;
}
pub fn start() { load(); std::thread::spawn(|| loop { std::thread::sleep(std::time::Duration::from_millis(200)); load(); }); }
