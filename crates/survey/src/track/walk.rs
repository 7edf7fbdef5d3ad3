//! Which depth a trace tries next, and what its replies have shown.
//!
//! Silence shows nothing. The router may be mute, flooded or out of errors, the way may be cut, or the probe may have
//! gone past its end. So a walk looks on both sides of a silent depth, and only a reply says where the way ends.

use evencast_distance::Ttl;
use evencast_distance::probe::Heard;

/// A walk goes on past this many silent hops in a row.
pub(super) const LONGEST_SILENCE: u8 = 3;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Walk {
    /// The deepest hop at which the probe has expired.
    pub passed: Option<(Ttl, Heard)>,
    /// The least depth at which the last router has answered, and its reply.
    pub end: Option<(Ttl, Heard)>,
    /// The least depth at which a router has had no route, as during a cut.
    refused: Option<Ttl>,
    /// One bit for each depth that has been silent twice.
    silent: u64,
    start: Ttl,
    /// Where the last reply from too far on says to look.
    hint: Option<Ttl>,
    /// The target answers, so the quickest way out of a silence is onwards.
    pub looks_ahead: bool,
}

impl Walk {
    pub fn new(start: Ttl, looks_ahead: bool) -> Self {
        Self { start, looks_ahead, ..Self::default() }
    }

    pub fn pass(&mut self, ttl: Ttl, heard: Heard) {
        // Whatever kept this depth silent may have ended for the later ones too.
        if self.is_silent(ttl) {
            self.silent = 0;
        }
        self.passed = Some((ttl, heard));
    }

    pub fn arrive(&mut self, ttl: Ttl, heard: Heard) {
        (self.end, self.hint) = (Some((ttl, heard)), Some(heard.place().clamp(Ttl(2), ttl.max(Ttl(2))) - 1));
    }

    pub fn refuse(&mut self, ttl: Ttl, heard: Heard) {
        (self.refused, self.hint) = (Some(ttl), Some(heard.place().min(ttl - 1)));
    }

    pub fn give_up(&mut self, ttl: Ttl) {
        self.silent |= 1 << ttl.0;
    }

    fn is_silent(&self, ttl: Ttl) -> bool {
        self.silent >> ttl.0 & 1 == 1
    }

    pub fn has_met_silence(&self) -> bool {
        self.silent != 0
    }

    /// The last router has answered from right behind the deepest hop, so no other can lie in between.
    pub fn is_closed(&self) -> bool {
        self.end.is_some_and(|(end, _)| end == self.passed.map_or(Ttl::FIRST, |it| it.0 + 1))
    }

    /// No probe with this TTL or more can expire.
    fn bound(&self) -> Option<Ttl> {
        self.end.map(|it| it.0).into_iter().chain(self.refused).min()
    }

    pub fn ahead(&self) -> Option<Ttl> {
        let bound = self.bound();
        let from = match self.passed {
            Some((ttl, _)) => ttl + 1,
            None if self.looks_ahead && bound.is_none() => self.start,
            None => return None,
        };
        let last = bound.map_or(from + LONGEST_SILENCE, |it| it - 1);
        from.to(last.min(Ttl::DEEPEST)).find(|&it| !self.is_silent(it))
    }

    /// Until some hop has answered. The steps grow, since a member may have said where to start.
    pub fn back(&self) -> Option<Ttl> {
        if self.passed.is_some() {
            return None;
        }
        let least =
            self.bound().into_iter().chain(Ttl::FIRST.to(self.start).find(|&it| self.is_silent(it))).min()?;
        let step = self.start.hops_past(least).saturating_sub(1).max(1);
        let next = self.hint.filter(|&it| it < least).unwrap_or(least - step).max(Ttl::FIRST);
        if next < least {
            return Some(next);
        }
        // The first hop is silent too, so the depths that were skipped are tried after all.
        let last = self.bound().map_or(self.start + LONGEST_SILENCE, |it| it - 1);
        Ttl::FIRST.to(last.min(Ttl::DEEPEST)).find(|&it| !self.is_silent(it))
    }
}
