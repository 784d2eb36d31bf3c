//! The old region's look into its successor's archive: whether it has been succeeded, and where to follow from.

use ledgerline_archive::{Archive, Error, Location, Position, VolumeId};
use ledgerline_log::Lsn;
use ledgerline_protocol::archiving::Successor;
use tokio::sync::mpsc;

use crate::orders::Request;
use crate::past::last_promotion;
use crate::rewinding::Rewind;
use crate::term::Leader;
use crate::{Answer, MOST_SOURCE_BYTES, Order, Promotion, Source, Standing, Stop, Upstream};

fn refuse(error: Error) -> Answer {
    Answer::Refused(error.to_string())
}

fn wait(error: Error) -> Answer {
    Answer::Wait(error.to_string())
}

fn changing() -> Answer {
    Answer::Wait("the cluster is changing its role".into())
}

impl Leader {
    /// Answers a writer's orders, and returns once one leads to a successor whose claim never arrived.
    pub async fn await_successor(
        &self,
        standing: &Standing,
        orders: &mut mpsc::Receiver<Request>,
    ) -> Option<Successor> {
        loop {
            let (order, reply) = orders.recv().await?;
            // A promotion that is repeated is answered without this task.
            let Order::Rejoin { url, key_file } = order else { continue };
            let source = Source { url, key_file, volume: String::new() };
            match self.find_unanswered(standing, &source).await {
                Ok(successor) => return Some(successor),
                Err(answer) => _ = reply.send(answer),
            }
        }
    }

    async fn find_unanswered(&self, own: &Standing, source: &Source) -> Result<Successor, Answer> {
        let (location, volumes) = self.list(source).await?;
        let mut answer = Answer::Refused(format!(
            "this cluster takes commits, and {} shows no standby of it that has been promoted",
            source.url
        ));
        for id in volumes.into_iter().filter(|id| id.cluster != self.cluster) {
            match self.read_promotion((&location, id), None).await {
                Ok((_, Some(Promotion { upstream, .. }))) => {
                    if let Some(claim) = own.unanswered(&[upstream.takeover(id.cluster)]) {
                        return Ok(claim);
                    }
                }
                Ok((_, None)) => {}
                Err(trouble) => answer = trouble,
            }
        }
        Err(answer)
    }

    /// Returns the successor's volume, its promotion, and what makes this volume's pages those of that moment.
    pub async fn find_successor(
        &self,
        stop: Stop,
        source: Source,
    ) -> Result<(Source, Promotion, Rewind), Answer> {
        if stop.successor.is_outsider() {
            return Err(Answer::Refused(format!(
                "the histories have parted: cluster {:016x} was forced to take commits without those \
                 of this region. Save what only this one has, and then restore a new standby",
                stop.successor.cluster
            )));
        }
        // A region that was forced over this one may never have followed it, and then has no promotion to show.
        if let Some(taken) = stop.successor.taken {
            self.rewind_to(taken, stop).await?;
        }
        // The successor's records assume whole pages, which a clone's storage does not have.
        let at = self.switch.state.lock().point.clone().ok_or_else(changing)?;
        let inherited = self.switch.pages.inner.inherited_upto(at).await;
        if inherited.map_err(|error| Answer::Wait(error.to_string()))? > Lsn::ZERO {
            return Err(Answer::Refused(
                "this region has stopped, but is a clone, which cannot follow; restore a new standby"
                    .into(),
            ));
        }
        let ((location, volumes), cluster) = (self.list(&source).await?, stop.successor.cluster);
        let id = volumes.into_iter().rfind(|id| id.cluster == cluster).ok_or_else(|| {
            Answer::Refused(format!("{} has no archive of cluster {cluster:016x}", source.url))
        })?;
        let (archive, promotion) =
            self.read_promotion((&location, id), Some(stop.successor)).await?;
        let Some(promotion) = promotion else {
            return Err(Answer::Wait(
                "the successor's archive does not show its promotion yet, or that has expired"
                    .into(),
            ));
        };
        let (rewind, at) =
            (self.rewind_to(promotion.upstream.position.lsn, stop).await?, promotion.at);
        // The hold comes first, so that what is found is still there when it is read.
        archive.hold(at).await.ok();
        archive.check_log_after(Position { lsn: at, lineage: None }).await.map_err(refuse)?;
        Ok((Source { volume: id.to_string(), ..source }, promotion, rewind))
    }

    async fn list(&self, source: &Source) -> Result<(Location, Vec<VolumeId>), Answer> {
        if source.url.len() + source.key_file.as_ref().map_or(0, String::len) > MOST_SOURCE_BYTES {
            return Err(Answer::Refused("the archive's URL is too long".into()));
        }
        let location = self.switch.surroundings.locate(source).map_err(Answer::Refused)?;
        let volumes = ledgerline_archive::volumes(&self.switch.host, &location).await;
        Ok((location, volumes.map_err(wait)?))
    }

    /// Opens another volume's archive, and finds its last promotion as this one's successor, by this claim if given.
    async fn read_promotion(
        &self,
        (location, id): (&Location, VolumeId),
        claim: Option<Successor>,
    ) -> Result<(Archive, Option<Promotion>), Answer> {
        let archive = Archive::open(&self.switch.host, location, id).await.map_err(refuse)?;
        let is_wanted = |upstream: &Upstream| {
            // A takeover that `--force` has renewed has a new name, and the same log.
            let is_its = |claim: Successor| {
                claim.since == upstream.since || claim.taken == Some(upstream.position.lsn)
            };
            upstream.source.cluster() == self.cluster && claim.is_none_or(is_its)
        };
        let catalog = archive.catalog().await.map_err(wait)?;
        Ok((archive, last_promotion(&catalog, is_wanted).await.map_err(wait)?))
    }
}
