//! What a volume's archive says of the times when another region took the commits.
//!
//! West stops at 10:00, rejoins at 12:00, and then copies east's commits of 11:00. A restore of west's archive to 11:00 must
//! have those. Before 12:00 it cannot, though west's manifests say truly that it has logged nothing more.

use ledgerline_archive::{Archive, Catalog, Error, Snapshot, Target};
use ledgerline_log::{Lsn, Malformed};

use crate::{Duty, LINEAGE_PAGE, Promotion, STANDING_PAGE, Standing};

/// Returns the volume's duty as of `lsn`, if it has recorded one, and the last batch before that record.
async fn duty_at(catalog: &Catalog, lsn: Lsn) -> Result<Option<(Duty, Lsn)>, Error> {
    let snapshot = catalog.snapshot_upto(lsn).await?;
    let page = snapshot.page(STANDING_PAGE).await?;
    let standing = Standing::of_page(&page).map_err(|why| Error::NotRestorable(why.to_string()))?;
    let standing = standing.filter(|it| it.cluster == snapshot.archive().id().cluster);
    Ok(standing.map(|it| (it.duty, Lsn(page.lsn().0.saturating_sub(1)))))
}

/// Returns the volume's own record as of `lsn`, or else of its archive's end, with the batch that wrote it.
pub(crate) async fn standing_at(
    archive: &Archive,
    lsn: Option<Lsn>,
) -> Result<Option<(Standing, Lsn)>, Error> {
    let catalog = archive.catalog().await?;
    let snapshot = match lsn {
        Some(lsn) => catalog.snapshot_upto(lsn).await?,
        None => catalog.snapshot(Target::Latest).await?,
    };
    let unreadable = |why: Malformed| Error::NotRestorable(why.to_string());
    let page = snapshot.page(STANDING_PAGE).await?;
    let standing = Standing::of_page(&page).map_err(unreadable)?;
    let Some(standing) = standing.filter(|it| it.cluster == archive.id().cluster) else {
        return Ok(None);
    };
    let standing =
        standing.with_lineage(&snapshot.page(LINEAGE_PAGE).await?).map_err(unreadable)?;
    Ok(Some((standing, page.lsn())))
}

/// As [`Catalog::snapshot`], but a time is that of the region that took the commits.
pub async fn snapshot(catalog: &Catalog, target: Target) -> Result<Snapshot, Error> {
    let logged = catalog.snapshot(target).await?;
    let (Target::Time(time), from) = (target, logged.batch().lsn) else { return Ok(logged) };
    if !matches!(duty_at(catalog, from).await?, Some((Duty::Follows(_) | Duty::Stopped(_), _))) {
        return Ok(logged);
    }
    // Release 0.3.0 dated a standby's batches by when it applied them, so later ones may be in time too.
    let is_in_time = async |mut lsn: Lsn| {
        while lsn > from {
            match duty_at(catalog, lsn).await? {
                Some((Duty::Follows(upstream), before)) => match upstream.as_of {
                    Some(as_of) => return Ok(as_of <= time),
                    None => lsn = before,
                },
                Some((Duty::Stopped(stop), _)) => return Ok(stop.last <= from),
                _ => return Ok(false),
            }
        }
        Ok::<_, Error>(true)
    };
    let span = catalog.spans().into_iter().find(|span| span.contains(&from));
    let end = span.map_or(from, |span| *span.end());
    let (mut low, mut high) = (from.0, end.0);
    while low < high {
        let middle = low + (high - low).div_ceil(2);
        if is_in_time(Lsn(middle)).await? { low = middle } else { high = middle - 1 }
    }
    if low == end.0 {
        return Err(Error::NotRestorable(
            "this cluster was a standby, or had stopped, at that time, and its archive does not show that \
             it has the commits up to then. Restore from the archive of the region that took them"
                .into(),
        ));
    }
    catalog.snapshot(Target::Lsn(catalog.snapshot_upto(Lsn(low)).await?.batch().lsn)).await
}

/// Returns the volume's last finished promotion that is `wanted`, whatever has become of the volume since.
pub(crate) async fn last_promotion(
    catalog: &Catalog,
    wanted: impl Fn(&crate::Upstream) -> bool,
) -> Result<Option<Promotion>, Error> {
    let mut lsn = catalog.snapshot(Target::Latest).await?.batch().lsn;
    while let Some((duty, before)) = duty_at(catalog, lsn).await? {
        lsn = match duty {
            Duty::Writes(Some(promotion)) if wanted(&promotion.upstream) => {
                return Ok(Some(promotion));
            }
            Duty::Follows(upstream) if wanted(&upstream) => break,
            // Each batch that it has followed has a record, and none was before its claim's name.
            Duty::Follows(upstream) => before.min(upstream.since),
            Duty::Writes(_) | Duty::Promotes(_) | Duty::Stopped(_) => before,
        };
        if !catalog.spans().iter().any(|span| span.contains(&lsn)) {
            break;
        }
    }
    Ok(None)
}
