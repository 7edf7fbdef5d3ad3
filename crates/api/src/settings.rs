//! What the server is started with, and why it may not start.

use std::io;
use std::sync::Arc;

use evencast_client::Endpoint;
use evencast_types::{NodeId, Roster};

use crate::access::Access;

#[derive(Clone)]
pub struct Settings {
    pub listen: Vec<Endpoint>,
    pub access: Access,
    pub node: NodeId,
    /// The one in force at the start. A client may subscribe before the core has begun to run.
    pub roster: Arc<Roster>,
    pub tape: crate::TapeView,
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("the client API may listen on {0} only with a credential, because other hosts can reach it")]
    NeedsCredential(Endpoint),
    #[error("the client API cannot listen on {0}")]
    Listen(Endpoint, #[source] io::Error),
    #[error("the client API cannot start")]
    Io(#[from] io::Error),
}
