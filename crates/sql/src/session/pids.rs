//! Sessions' process IDs. A session keeps its own when it moves, so no two nodes may draw the same.
//!
//! The IDs come in blocks, which the server claims for this node in the metadata store. A node that
//! cannot claim the next in time goes round its present block again.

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
    next: Option<u32>,
}

impl Pids {
    pub(super) fn draw(&self) -> i32 {
        let mut blocks = self.0.lock();
        let is_used_up = blocks.present == 0 || blocks.drawn >= u64::from(BLOCK_PIDS - 1);
        if let Some(present) = blocks.next.take_if(|_| is_used_up) {
            *blocks = Blocks { present, drawn: 0, next: None };
        }
        let offset = (blocks.drawn % u64::from(BLOCK_PIDS - 1)) as u32 + 1;
        blocks.drawn += 1;
        (blocks.present * BLOCK_PIDS + offset) as i32
    }

    pub fn wants_block(&self) -> bool {
        let blocks = self.0.lock();
        blocks.next.is_none() && (blocks.present == 0 || blocks.drawn >= u64::from(BLOCK_PIDS / 2))
    }

    /// Takes the block of the cluster's claim with this number.
    pub fn add_block(&self, claim: u64) {
        self.0.lock().next = Some((claim % u64::from(BLOCKS)) as u32 + 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_nodes_draw_no_pid_twice_even_where_the_blocks_come_round() {
        let (nodes, mut claims) = ([Pids::default(), Pids::default()], u64::from(BLOCKS) - 2..);
        let mut drawn = Vec::new();
        for node in nodes.iter().cycle().take(3 * BLOCK_PIDS as usize) {
            if node.wants_block() {
                node.add_block(claims.next().unwrap());
            }
            drawn.push(node.draw());
        }
        drawn.sort_unstable();
        assert!(drawn[0] > 0 && drawn.windows(2).all(|pair| pair[0] < pair[1]));
    }
}
