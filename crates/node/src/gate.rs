//! Holds a burst until its batch is on disk, whichever of the two comes first. Pure.

use evencast_proto::Mark;

pub struct Gate<T> {
    durable: Mark,
    waiting: Option<(T, Mark)>,
}

impl<T> Gate<T> {
    pub fn new() -> Self {
        Self { durable: Mark::default(), waiting: None }
    }

    /// Gives it back if the log has reached `mark` already. One waits at a time.
    pub fn hold(&mut self, burst: T, mark: Mark) -> Option<T> {
        assert!(self.waiting.replace((burst, mark)).is_none(), "the last burst has not left");
        self.handle_durable(self.durable)
    }

    pub fn handle_durable(&mut self, durable: Mark) -> Option<T> {
        self.durable = durable;
        self.waiting.take_if(|(_, mark)| *mark <= durable).map(|(burst, _)| burst)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_passes_once_and_only_when_its_mark_is_durable() {
        let mut gate = Gate::new();
        assert_eq!(gate.hold("first", Mark(5)), None);
        assert_eq!(
            [4, 4, 5, 7].map(|mark| gate.handle_durable(Mark(mark))),
            [None, None, Some("first"), None]
        );
        assert_eq!(gate.hold("second", Mark(7)), Some("second"));
        assert_eq!(gate.hold("third", Mark(8)), None);
    }
}
