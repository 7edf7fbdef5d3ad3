//! Joins the log to the thread that mends it from the tape.

use evencast_proto::batch::Batch;
use evencast_replica::{Gleaner, Lacking, Needy, Reader};

use crate::clocks::Clocks;

struct NeedyLog(evencast_store::Reader, Clocks);

impl Needy for NeedyLog {
    fn lacking(&self) -> Lacking {
        self.0.lacking()
    }

    fn restore(&mut self, batch: &Batch) -> bool {
        self.0.restore(batch, self.1.read().wall)
    }
}

/// It runs until the result is dropped.
pub(super) fn start(tape: Reader, log: evencast_store::Reader, clocks: Clocks) -> std::io::Result<impl Send> {
    Gleaner::new(tape, NeedyLog(log, clocks)).spawn()
}
