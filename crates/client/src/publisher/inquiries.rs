//! Only the node that took an order can say what became of it. So a publisher with several nodes asks them all.

use std::sync::Arc;
use std::time::Duration;

use evencast_types::Refusal;
use tokio::sync::OnceCell;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout_at};

use super::entry::{PendingOrder, SAFE_RETRY_AGE};
use super::submission::Outcome;
use super::{PublishError, Publisher, Submission};
use crate::Target;

const CONNECT_PAUSE: Duration = Duration::from_millis(250);

pub struct Inquiries(Vec<Arc<Node>>);

struct Node {
    target: Target,
    /// Each of its retries counts as too old to publish.
    asker: OnceCell<Publisher>,
}

impl Inquiries {
    pub fn new(target: &Target) -> Self {
        Self(target.each().map(|target| Arc::new(Node { target, asker: OnceCell::new() })).collect())
    }

    pub fn settle(&self, entry: PendingOrder) {
        let Submission { id, ref bytes, timeout, node, .. } = entry.submission;
        let mut retry = Submission::new(bytes.clone()).retry_of(id).with_timeout(timeout);
        retry.node = node;
        let mut answers: JoinSet<_> = self.0.iter().map(|node| Arc::clone(node).ask(retry.clone())).collect();
        tokio::spawn(async move {
            while let Ok(Some(answer)) = timeout_at(entry.deadline(), answers.join_next()).await {
                if let Ok(Some(outcome @ (Ok(_) | Err(PublishError::Expired { .. })))) = answer {
                    return entry.finish(outcome);
                }
            }
            entry.fail();
        });
    }
}

impl Node {
    async fn ask(self: Arc<Self>, retry: Submission) -> Option<Outcome> {
        let asker = self.asker.get_or_try_init(|| self.connect()).await.ok()?;
        let is_archive = asker.health.borrow().is_some_and(|it| it.refusal == Some(Refusal::ReadOnly));
        if is_archive { None } else { Some(asker.submit(retry).await.confirmed().await) }
    }

    async fn connect(&self) -> Result<Publisher, crate::Error> {
        loop {
            match Publisher::connect(self.target.clone()).await {
                Err(error) if !error.is_final() => sleep(CONNECT_PAUSE).await,
                outcome => return outcome.map(|it| Publisher { least_retry_age: SAFE_RETRY_AGE, ..it }),
            }
        }
    }
}
