//! The verifier of this cluster's own password for the superuser, which follows that password as it is rotated.

use std::sync::Arc;

use ledgerline_catalog::ScramVerifier;
use ledgerline_host::real::Current;
use parking_lot::Mutex;

pub struct OwnVerifier {
    password: Current<String>,
    /// Making one takes milliseconds, so the last is kept, with the password that it is of.
    made: Mutex<Option<(Arc<String>, ScramVerifier)>>,
}

impl OwnVerifier {
    pub fn new(password: Current<String>) -> Self {
        Self { password, made: Mutex::default() }
    }

    pub fn get(&self) -> ScramVerifier {
        let (password, mut made) = (self.password.get(), self.made.lock());
        made.take_if(|(former, _)| *former != password);
        let make = || (password.clone(), ScramVerifier::from_password(&password, rand::random()));
        made.get_or_insert_with(make).1.clone()
    }
}
