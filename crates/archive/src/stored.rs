//! A page as one volume's archive has it.
//!
//! A clone logs a page's image before its first change, but release 0.3.0 could leave the image out. Those
//! changes fit the parent's page, so they are handed on to whoever has that (R29).

use std::sync::Arc;

use ledgerline_log::Page;

use crate::layer::Entry;
use crate::{Archive, Error};

pub(crate) enum Stored {
    Whole(Page),
    /// A clone's records, each with its object, none of which formats the page. There are none at first.
    Changes(Vec<(Arc<str>, Entry)>),
}

impl Stored {
    pub fn unwritten() -> Self {
        Self::Changes(Vec::new())
    }

    /// Adds the page's next entry.
    pub fn add(&mut self, archive: &Archive, object: &Arc<str>, entry: Entry) -> Result<(), Error> {
        match self {
            Self::Whole(page) => entry.apply_to(page).map_err(|why| archive.damaged(object, why)),
            Self::Changes(changes) if archive.geometry().is_clone && !entry.is_base() => {
                // A copy lets go of the block that the record came in.
                let bytes = entry.bytes.to_vec().into();
                changes.push((object.clone(), Entry { bytes, ..entry }));
                Ok(())
            }
            Self::Changes(_) => {
                *self = Self::Whole(Page::zeroed());
                self.add(archive, object, entry)
            }
        }
    }

    /// Returns the page, given the one that the volume began with.
    pub fn over(self, mut start: Page) -> Result<Page, Error> {
        match self {
            Self::Whole(page) => Ok(page),
            Self::Changes(changes) => {
                for (object, entry) in changes {
                    entry.apply_to(&mut start).map_err(|why| Error::damaged(&object, why))?;
                }
                Ok(start)
            }
        }
    }
}
