//! What a client must show.

use std::sync::Arc;

use arc_swap::ArcSwapOption;

/// The daemon's credential, if it has one. Its clones share it, so it can be replaced while a server runs.
#[derive(Clone, Default)]
pub struct Credential(Arc<ArcSwapOption<blake3::Hash>>);

impl Credential {
    pub fn new(credential: Option<&str>) -> Self {
        Self(Arc::new(ArcSwapOption::new(credential.filter(|it| !it.is_empty()).map(hash))))
    }

    /// Says whether it differs from the last. The server then closes every connection that it had.
    pub fn replace(&self, credential: &str) -> bool {
        self.0.swap(Some(hash(credential))) != Some(hash(credential))
    }

    pub(crate) fn gate(&self) -> Gate {
        Gate(self.0.load().as_deref().copied())
    }
}

fn hash(credential: &str) -> Arc<blake3::Hash> {
    Arc::new(blake3::hash(credential.as_bytes()))
}

/// The credential at one moment. Hashes compare in constant time.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Gate(Option<blake3::Hash>);

impl Gate {
    pub fn is_open(self) -> bool {
        self.0.is_none()
    }

    pub fn admits(self, credential: &str) -> bool {
        self.0.is_none_or(|wanted| wanted == *hash(credential))
    }
}
