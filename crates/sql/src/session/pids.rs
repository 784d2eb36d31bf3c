//! Sessions' process IDs. A session keeps its own when it moves, so no two nodes may draw the same.
//!
//! The IDs come in blocks, which the server claims for this node in the metadata store. A node that
//! cannot claim the next in time goes round its present block again.
//!
//! A store that has gone back can give one block twice, to a node that starts while the block's holder is silent. So
//! every node leaves its block once that is noticed, and until then each draws from a random place in it.

use ledgerline_value::panics::Mutex;

/// A block has more IDs than a node has sessions, so one of them is always free.
const BLOCK_PIDS: u32 = 1 << 18;
/// After so many claims the blocks come round. Block 0 is for a node that has claimed none.
const BLOCKS: u32 = i32::MAX as u32 / BLOCK_PIDS;

#[derive(Default)]
pub struct Pids(Mutex<Blocks>);

#[derive(Default)]
struct Blocks {
    present: u32,
    /// How many IDs have been drawn from `present`.
    drawn: u64,
    /// The place in `present` of the first of them.
    start: u16,
    /// With its start.
    next: Option<(u32, u16)>,
}

impl Pids {
    pub(super) fn draw(&self) -> i32 {
        let mut blocks = self.0.lock();
        let is_used_up = blocks.present == 0 || blocks.drawn >= u64::from(BLOCK_PIDS - 1);
        if let Some((present, start)) = blocks.next.take_if(|_| is_used_up) {
            *blocks = Blocks { present, start, drawn: 0, next: None };
        }
        let offset =
            ((u64::from(blocks.start) + blocks.drawn) % u64::from(BLOCK_PIDS - 1)) as u32 + 1;
        blocks.drawn += 1;
        (blocks.present * BLOCK_PIDS + offset) as i32
    }

    pub fn wants_block(&self) -> bool {
        let blocks = self.0.lock();
        blocks.next.is_none() && (blocks.present == 0 || blocks.drawn >= u64::from(BLOCK_PIDS / 2))
    }

    /// Takes the block of the cluster's claim with this number. `start` should be random.
    pub fn add_block(&self, claim: u64, start: u16) {
        self.0.lock().next = Some(((claim % u64::from(BLOCKS)) as u32 + 1, start));
    }

    /// Gives up the blocks that have been claimed so far, as soon as there is another.
    pub fn leave_blocks(&self) {
        let mut blocks = self.0.lock();
        blocks.next = None;
        if blocks.drawn < u64::from(BLOCK_PIDS - 1) {
            blocks.drawn += u64::from(BLOCK_PIDS - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_leaves_its_block_draws_from_the_next_one_at_once() {
        let node = Pids::default();
        node.add_block(4, 9);
        let first = node.draw();
        node.leave_blocks();
        assert!(node.wants_block() && node.draw() == first + 1);
        node.add_block(6, 9);
        assert_eq!(node.draw(), first + 2 * BLOCK_PIDS as i32);
    }

    #[test]
    fn two_nodes_draw_no_pid_twice_even_where_the_blocks_come_round() {
        let (nodes, mut claims) = ([Pids::default(), Pids::default()], u64::from(BLOCKS) - 2..);
        let mut drawn = Vec::new();
        for node in nodes.iter().cycle().take(3 * BLOCK_PIDS as usize) {
            if node.wants_block() {
                node.add_block(claims.next().unwrap(), 7);
            }
            drawn.push(node.draw());
        }
        drawn.sort_unstable();
        assert!(drawn[0] > 0 && drawn.windows(2).all(|pair| pair[0] < pair[1]));
    }
}
