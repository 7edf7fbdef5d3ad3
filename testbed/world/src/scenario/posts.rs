//! Events that befall posts.

use anyhow::ensure;
use serde::Deserialize;

use super::verb::Share;
use crate::timeline::{Action, PostFault};
use crate::venue::Venue;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct PostEvent {
    /// Every fleet's post of this name, which is its city's.
    name: String,
    fault: Fault,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "kebab-case")]
enum Fault {
    Kill,
    Pause,
    Revoke,
    /// Of its packets, as under a flood. All of them is a cut.
    Loss(Share),
    ClockStepMs(f32),
}

impl PostEvent {
    /// Each action, with what undoes it.
    pub fn actions(&self, venue: &Venue) -> anyhow::Result<Vec<(Action, Action)>> {
        let (fault, undo) = match self.fault {
            Fault::Kill => (PostFault::Kill, PostFault::Start),
            Fault::Pause => (PostFault::Pause, PostFault::Resume),
            Fault::Revoke => (PostFault::Revoke(true), PostFault::Revoke(false)),
            Fault::Loss(share) => (PostFault::Loss(share.0), PostFault::Loss(0.0)),
            Fault::ClockStepMs(ms) => {
                let by_ns = (f64::from(ms) * 1e6).clamp(-1e15, 1e15) as i64;
                (PostFault::ClockStep { by_ns }, PostFault::ClockStep { by_ns: -by_ns })
            }
        };
        let named =
            (0..venue.posts.len()).filter(|&post| venue.posts[post].name.eq_ignore_ascii_case(&self.name));
        let actions: Vec<_> =
            named.map(|post| (Action::Post { post, fault }, Action::Post { post, fault: undo })).collect();
        ensure!(
            !actions.is_empty(),
            "no post is called {:?}; --posts gives each the name of its city",
            self.name
        );
        Ok(actions)
    }
}
