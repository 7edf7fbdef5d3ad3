//! The server's own reads of the tape. One that needs a whole file read first is left to the pool.

use std::sync::Arc;

use evencast_replica::{Entry, ReadError, Reader};

use crate::pool::{Loan, Pool, Urgency};

pub struct Scans {
    pool: Arc<Pool>,
    tape: Reader,
    /// The block that is being read. There is one at a time.
    loan: Option<(u64, Loan<Result<Entry, ReadError>>)>,
}

impl Scans {
    pub fn new(pool: &Arc<Pool>, tape: &Reader) -> Self {
        Self { pool: Arc::clone(pool), tape: tape.clone(), loan: None }
    }

    /// None if it must be asked for again, when the pool has woken the server.
    pub fn entry(&mut self, number: u64) -> Option<Result<Entry, ReadError>> {
        if !self.tape.needs_scan(number) {
            self.loan.take_if(|it| it.0 == number);
            return Some(self.tape.entry(number));
        }
        if let Some((lent, loan)) = &self.loan {
            let (read, is_this) = (loan.take()?, *lent == number);
            self.loan = None;
            if is_this {
                return Some(read);
            }
        }
        let tape = self.tape.clone();
        self.loan = Some((number, self.pool.lend((None, Urgency::Live), move || tape.entry(number))));
        None
    }
}
