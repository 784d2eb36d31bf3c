//! Asking storage which pages a stretch of the log changed, so that a replica can skip the stretch
//! and keep the rest of its cache.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_host::Host;
use ledgerline_log::port::Tails;
use ledgerline_log::{GroupId, Lsn, PageId};
use ledgerline_protocol::NodeId;
use ledgerline_protocol::message::{ListChanges, ReplyBody, RequestBody};

use crate::reader::Reader;

/// How long each zone in turn is given to list changed pages. Late answers still count, so the last
/// wait is for a fleet that is merely busy: refilling a cache costs far more than that.
const PATIENCE: [Duration; 3] =
    [Duration::from_millis(50), Duration::from_millis(100), Duration::from_millis(700)];

/// Lists the pages that differ between two durable points, if storage can say so quickly.
pub async fn changed_pages(
    host: &Host,
    reader: &Reader,
    from: &Tails,
    to: &Tails,
) -> Option<Vec<PageId>> {
    let map = reader.map()?;
    let groups = (0..to.groups.len() as u32).map(GroupId);
    // A group is wanted only if it has a slice after `from`.
    let mut wanted: BTreeMap<GroupId, Vec<NodeId>> = groups
        .filter(|&group| to.of(group) > from.lsn)
        .map(|group| (group, reader.candidates(group)))
        .collect();
    let mut question = reader.question();
    let mut pages = Vec::new();
    let mut awaited = 0;
    for (attempt, patience) in PATIENCE.into_iter().enumerate() {
        // Ask the next two copies of each group that is still wanted.
        let mut asks: BTreeMap<NodeId, Vec<(GroupId, Lsn)>> = BTreeMap::new();
        for (&group, nodes) in &wanted {
            for &node in nodes.iter().skip(2 * attempt).take(2) {
                asks.entry(node).or_default().push((group, to.of(group)));
            }
        }
        let list = |groups| {
            RequestBody::ListChanges(ListChanges { id: question.id, after: from.lsn, groups })
        };
        awaited += asks
            .into_iter()
            .map(|(node, groups)| reader.ask(&map, node, list(groups)))
            .filter(|&sent| sent)
            .count();
        // Collect answers until every group has one, or patience runs out.
        while awaited > 0
            && !wanted.is_empty()
            && let Some((_, ReplyBody::Changes { groups, .. })) =
                host.timeout(patience, question.answers.recv()).await.flatten()
        {
            awaited -= 1;
            for (group, changed) in groups {
                pages.extend(
                    changed.filter(|_| wanted.remove(&group).is_some()).into_iter().flatten(),
                );
            }
        }
    }
    wanted.is_empty().then_some(pages)
}
