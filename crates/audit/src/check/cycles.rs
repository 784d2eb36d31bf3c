//! The search for a circle of dependencies that an isolation level forbids.

use crate::history::Level;

/// Why one transaction must come before another.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Dependency {
    /// The second appended right after the first.
    Overwrites,
    /// The second read the first's append.
    Reads,
    /// The first read a list without the second's append.
    Misses,
}

pub(super) struct Graph {
    edges: Vec<Vec<(Dependency, usize)>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Mark {
    Unseen,
    OnPath,
    Cleared,
}

impl Graph {
    pub fn new(transactions: usize) -> Self {
        Self { edges: vec![Vec::new(); transactions] }
    }

    pub fn add(&mut self, first: usize, dependency: Dependency, second: usize) {
        if first != second {
            self.edges[first].push((dependency, second));
        }
    }

    /// READ COMMITTED forbids circles with no miss, REPEATABLE READ (snapshot isolation) those with
    /// no two misses in a row, and SERIALIZABLE all. So the search visits each transaction in two
    /// states: reached by a miss, or not.
    pub fn forbidden_cycle(
        &self,
        level: Level,
        roots: impl Fn(usize) -> bool,
    ) -> Option<Vec<usize>> {
        let mut marks = vec![[Mark::Unseen; 2]; self.edges.len()];
        for root in (0..self.edges.len()).filter(|&root| roots(root)) {
            let mut path = vec![(root, false, self.edges[root].iter())];
            while let Some((at, by_miss, edges)) = path.last_mut() {
                let mark = &mut marks[*at][usize::from(*by_miss)];
                let Some(&(dependency, next)) = edges.next().filter(|_| *mark != Mark::Cleared)
                else {
                    *mark = Mark::Cleared;
                    path.pop();
                    continue;
                };
                *mark = Mark::OnPath;
                let miss = match (dependency, level) {
                    (Dependency::Misses, Level::ReadCommitted) => continue,
                    (Dependency::Misses, Level::RepeatableRead) if *by_miss => continue,
                    (Dependency::Misses, Level::RepeatableRead) => true,
                    _ => false,
                };
                if marks[next][usize::from(miss)] == Mark::OnPath {
                    let cycle = path.iter().skip_while(|step| (step.0, step.1) != (next, miss));
                    return Some(cycle.map(|step| step.0).collect());
                }
                path.push((next, miss, self.edges[next].iter()));
            }
        }
        None
    }
}
