//! Backing off from storage nodes that do not answer what the leader keeps asking them.

use std::collections::BTreeMap;

use ledgerline_host::{Backoff, Instant};

use crate::NodeId;
use crate::fleet::placement::scramble;

/// When one kind of request may next go to each node. `News` is whatever makes it worth asking a
/// node again at once when it changes, such as whether the node answers anything else.
#[derive(Clone, Debug)]
pub(super) struct Repeats<News> {
    fresh: Backoff,
    asked: BTreeMap<NodeId, Asked<News>>,
}

#[derive(Clone, Debug)]
struct Asked<News> {
    news: News,
    backoff: Backoff,
    again: Instant,
}

impl<News: PartialEq> Repeats<News> {
    pub fn new(backoff: Backoff) -> Self {
        Self { fresh: backoff, asked: BTreeMap::new() }
    }

    /// Says whether to ask the node now, and if so counts it as asked.
    pub fn take_turn(&mut self, now: Instant, node: NodeId, news: News) -> bool {
        let mut backoff = match self.asked.get(&node).filter(|asked| asked.news == news) {
            Some(asked) if now < asked.again => return false,
            Some(asked) => asked.backoff,
            None => self.fresh,
        };
        let again = now + backoff.pause(scramble(node, now.as_nanos()));
        self.asked.insert(node, Asked { news, backoff, again });
        true
    }

    /// Forgets the nodes that are no longer asked.
    pub fn retain(&mut self, is_asked: impl Fn(NodeId) -> bool) {
        self.asked.retain(|&node, _| is_asked(node));
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_silent_node_is_asked_ever_less_often_until_there_is_news_of_it() {
        let period = Duration::from_millis(100);
        let mut repeats = Repeats::new(Backoff::new(period, 8 * period));
        let at = |turn: u32| Instant::default() + period * turn;
        let asked = (0..100).filter(|&turn| repeats.take_turn(at(turn), NodeId(1), false)).count();
        assert!((13..=28).contains(&asked), "{asked} times in 100 turns");
        assert!(repeats.take_turn(at(100), NodeId(1), true));
        assert!(repeats.take_turn(at(101), NodeId(1), true));
    }
}
