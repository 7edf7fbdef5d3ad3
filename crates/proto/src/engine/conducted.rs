//! The core under a test network's hooks.

use evencast_types::Now;

use super::{Core, Output};
use crate::Ration;
use crate::crypto::Suite;
use crate::hooks::conduct::Conduct;
use crate::hooks::defence::Defence;
use crate::store::Store;
use crate::wire::Release;

impl<S: Suite, L: Store> Core<S, L> {
    pub fn set_conduct(&mut self, conduct: Box<dyn Conduct<S>>) {
        self.conduct = Some(conduct);
    }

    pub fn with_conduct(mut self, conduct: Option<Box<dyn Conduct<S>>>) -> Self {
        self.conduct = conduct;
        self
    }

    /// Lets a [`crate::Tap`] with this node's key open its sessions, which then have no forward secrecy.
    pub fn tapped(mut self, is_tapped: bool) -> Self {
        if is_tapped {
            self.sessions.allow_tap();
        }
        self
    }

    /// Makes a core that has not run yet stand in for another release.
    pub fn of_release(mut self, release: Release) -> Self {
        self.context.release = release;
        self
    }

    /// Only for tests: no setup, option or file names a defence.
    pub fn without(mut self, defence: Defence) -> Self {
        self.streams.defences.removed = Some(defence);
        self
    }

    pub(super) fn ration_heeded(&self, ration: Ration) -> Ration {
        let is_heeded = self.conduct.as_ref().is_none_or(|conduct| conduct.heeds_rations());
        if is_heeded { ration } else { Ration::UNLIMITED }
    }

    pub(super) fn poll_conducted(&mut self, now: Now) -> Option<Output<S>> {
        while self.conducted.is_empty() {
            let output = self.poll_honest(now)?;
            self.run_conduct(|conduct, out| conduct.filter(now, output, out));
        }
        self.conducted.pop_front()
    }

    pub(super) fn run_conduct(&mut self, step: impl FnOnce(&mut dyn Conduct<S>, &mut Vec<Output<S>>)) {
        if let Some(conduct) = &mut self.conduct {
            let mut out = Vec::new();
            step(conduct.as_mut(), &mut out);
            self.conducted.extend(out);
            self.publisher.hold.is_skipped = !conduct.holds();
        }
    }
}
