//! Gathering the answers to many probes, so that whoever asked is woken once.

use std::sync::Arc;

use ledgerline_log::port::{ProbeHit, ProbedPages, ReadError};
use ledgerline_protocol::reads::Prober;
use parking_lot::Mutex;
use tokio::sync::oneshot;

type Outcome = Result<ProbedPages, ReadError>;

/// Sends the outcome when the last of its probers lets go of it.
struct Gathering {
    answers: Mutex<Answers>,
    asker: Option<oneshot::Sender<Outcome>>,
}

struct Answers {
    /// The probes that have had no answer. A key that is not among the pages counts as absent, so nothing
    /// but an error may be sent while there are any (R14).
    missing: usize,
    pages: ProbedPages,
    error: Option<ReadError>,
}

struct GatheredProber {
    gathering: Arc<Gathering>,
    place: usize,
}

/// Makes a prober for each of `count` keys, in their order.
pub(super) fn probers(count: usize) -> (Vec<Box<dyn Prober>>, oneshot::Receiver<Outcome>) {
    let (asker, outcome) = oneshot::channel();
    let answers = Mutex::new(Answers { missing: count, pages: Vec::new(), error: None });
    let gathering = Arc::new(Gathering { answers, asker: Some(asker) });
    let prober = |place| Box::new(GatheredProber { gathering: gathering.clone(), place }) as _;
    ((0..count).map(prober).collect(), outcome)
}

impl Prober for GatheredProber {
    fn is_waiting(&self) -> bool {
        self.gathering.asker.as_ref().is_some_and(|asker| !asker.is_closed())
    }

    fn receive(self: Box<Self>, outcome: Result<Option<ProbeHit>, ReadError>) {
        let mut answers = self.gathering.answers.lock();
        match outcome {
            Ok(page) => {
                answers.missing -= 1;
                answers.pages.extend(page.map(|page| (self.place, page)));
            }
            Err(error) => answers.error = Some(error),
        }
    }
}

impl Drop for Gathering {
    fn drop(&mut self) {
        let answers = self.answers.get_mut();
        let outcome = match answers.missing {
            0 => Ok(std::mem::take(&mut answers.pages)),
            _ => Err(answers.error.take().unwrap_or(ReadError::Abandoned)),
        };
        if let Some(asker) = self.asker.take() {
            _ = asker.send(outcome);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_probe_that_fails_or_is_dropped_never_passes_for_an_absent_key() {
        let outcome_after = |last: fn(Box<dyn Prober>)| {
            let (mut probers, mut outcome) = probers(3);
            probers.remove(1).receive(Ok(Some(ProbeHit::Leaf(ledgerline_log::Page::zeroed()))));
            probers.remove(0).receive(Ok(None));
            assert!(outcome.try_recv().is_err());
            last(probers.remove(0));
            let places = |pages: ProbedPages| Vec::from_iter(pages.iter().map(|(place, _)| *place));
            outcome.try_recv().unwrap().map(places)
        };
        assert_eq!(outcome_after(|prober| prober.receive(Ok(None))), Ok(vec![1]));
        assert_eq!(outcome_after(|it| it.receive(Err(ReadError::TooOld))), Err(ReadError::TooOld));
        assert_eq!(outcome_after(drop), Err(ReadError::Abandoned));
    }
}
