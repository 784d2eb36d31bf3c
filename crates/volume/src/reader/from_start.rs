//! Reads a clone's page whose records have no image in storage, from the page that they were made for (R29).
//!
//! This is so rare that it needs none of the queues and hedges of other reads. The copies are asked in turn.

use std::time::Duration;

use bytes::Bytes;
use ledgerline_log::port::ReadError;
use ledgerline_log::{Page, PageId, ReadPoint};
use ledgerline_protocol::message::{ReadPage, Refusal, ReplyBody, RequestBody};

use super::Reader;

/// A copy has to apply every record that the page has ever had.
const PATIENCE: Duration = Duration::from_secs(2);

pub(super) async fn read(
    reader: Reader,
    page: PageId,
    at: ReadPoint,
    start: Bytes,
) -> Result<Page, ReadError> {
    let map = reader.map().ok_or(ReadError::Unavailable(Default::default()))?;
    let group = map.layout.geometry.group_of(page);
    let mut question = reader.question();
    let read = ReadPage { id: question.id, group, page, upto: at.0.of(group) };
    let mut failure = ReadError::Unavailable(group);
    for node in reader.candidates(group) {
        if !reader.ask(&map, node, RequestBody::ReadPageFrom { read, start: start.clone() }) {
            continue;
        }
        let answer = reader.0.host.timeout(PATIENCE, question.answers.recv()).await.flatten();
        let Some((_, ReplyBody::PageFrom { page: answer, .. })) = answer else { continue };
        match answer.map(|packed| Page::unpack(&packed)) {
            Ok(Ok(found)) if found.lsn() <= read.upto => return Ok(found),
            Ok(_) | Err(Refusal::TryAnother) => {}
            Err(Refusal::TooOld) => failure = ReadError::TooOld,
            Err(Refusal::Unbuildable) => failure = ReadError::Unbuildable(page),
        }
    }
    Err(failure)
}
