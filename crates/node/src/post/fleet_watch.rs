//! Noticing that a node's posts file has changed, and reading it again.

use std::path::PathBuf;
use std::sync::Arc;

use evencast_config::{FileError, read_posts};
use evencast_proto::post::FleetPlan;

use crate::shared::Shared;

pub struct FleetWatch {
    path: PathBuf,
    used: FleetPlan,
    /// A change counts once it has been read twice, so that a file that is being saved revokes nothing.
    seen: FleetPlan,
}

impl FleetWatch {
    pub fn open(path: PathBuf) -> Result<Self, FileError> {
        let plan = read_posts(&path)?;
        Ok(Self { path, used: plan.clone(), seen: plan })
    }

    pub fn plan(&self) -> &FleetPlan {
        &self.used
    }

    pub fn look(&mut self, shared: &Shared) {
        let plan = read_posts(&self.path);
        let error = plan.as_ref().err().map(|error| Arc::new(error.to_string()));
        if let Some(cause) = error.clone().filter(|_| shared.posts_error.load().as_ref() != error.as_ref()) {
            tracing::error!("keeping the old posts: {cause}");
        }
        shared.posts_error.store(error);
        let Ok(plan) = plan else { return };
        if std::mem::replace(&mut self.seen, plan) == self.seen && self.seen != self.used {
            self.used = self.seen.clone();
            tracing::info!("reloaded the posts file, which has {} posts", self.used.posts.len());
            shared.fleet.store(Some(Arc::new(self.used.clone())));
            shared.waker.wake();
        }
    }
}
