//! Makes a failing schedule short, by leaving out whatever it fails without.

use anyhow::Result;

use crate::check::{Verdict, judge};
use crate::run::Runner;
use crate::schedule::{Command, Handler, MAX_SESSIONS, Step};

/// Returns the verdict on the shortest schedule that was found to break the same rule.
pub async fn shrink(
    mut steps: Vec<Step>,
    mut verdict: Verdict,
    subject: &mut Runner,
    mut postgres: Option<&mut Runner>,
) -> Result<Verdict> {
    let rule = |verdict: &Verdict| verdict.violation.as_ref().map(|violation| violation.rule);
    // Going round the candidates, and not starting again at each success, saves most of the runs.
    let (mut next, mut failures) = (0, 0);
    let mut candidates = simplifications(&steps);
    while failures < candidates.len() {
        next %= candidates.len();
        let tried = judge(&candidates[next], subject, postgres.as_deref_mut()).await?;
        if rule(&tried) == rule(&verdict) {
            (steps, verdict, failures) = (candidates.swap_remove(next), tried, 0);
            candidates = simplifications(&steps);
        } else {
            (next, failures) = (next + 1, failures + 1);
        }
    }
    Ok(verdict)
}

/// Every schedule that is one change simpler.
fn simplifications(steps: &[Step]) -> Vec<Vec<Step>> {
    let mut found = Vec::new();
    for session in 1..MAX_SESSIONS {
        let others: Vec<Step> = steps.iter().filter(|it| it.session != session).cloned().collect();
        if others.len() < steps.len() {
            found.push(others);
        }
    }
    for at in (0..steps.len()).rev() {
        found.push([&steps[..at], &steps[at + 1..]].concat());
        for command in simpler_commands(&steps[at].command) {
            let mut changed = steps.to_vec();
            changed[at].command = command;
            found.push(changed);
        }
    }
    found
}

fn simpler_commands(command: &Command) -> Vec<Command> {
    let mut found = Vec::new();
    match command {
        Command::Statements(actions) => {
            for at in 0..actions.len() {
                if actions.len() > 1 {
                    found.push(Command::Statements([&actions[..at], &actions[at + 1..]].concat()));
                }
                if actions[at].restricted {
                    let mut actions = actions.clone();
                    actions[at].restricted = false;
                    found.push(Command::Statements(actions));
                }
            }
        }
        Command::Do(blocks) => {
            let kept = blocks.iter().filter(|block| block.handler != Handler::CatchesOwnError);
            let actions: Vec<_> = kept.flat_map(|block| block.actions.clone()).collect();
            if !actions.is_empty() {
                found.push(Command::Statements(actions));
            }
            for (position, block) in blocks.iter().enumerate() {
                for at in 0..block.actions.len() {
                    let mut blocks = blocks.clone();
                    blocks[position].actions.remove(at);
                    blocks.retain(|block| !block.actions.is_empty());
                    found.push(Command::Do(blocks));
                }
            }
        }
        _ => {}
    }
    found
}
