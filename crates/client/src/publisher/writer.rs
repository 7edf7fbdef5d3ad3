//! A publisher with a name, which may use any of its firm's nodes, and which a standby can take over.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use evencast_types::{LEASES_MS, NodeId, WriterName};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use super::Publisher;
use super::turns::{Standing, Turns};
use crate::endpoints::{ANSWER_TIME, most_telling};
use crate::{Connection, Error, Message, Request, Target};

#[derive(Clone, Copy, Debug)]
pub struct WriterOptions {
    /// The writer lapses if the tape has none of its orders for this long. It is from 0.1 to 60 s. In a venue with
    /// auctions it lasts for three of them at least.
    pub lease: Duration,
    /// It fences nobody, and opens only once the name is free.
    pub standby: bool,
}

impl WriterOptions {
    pub fn check(&self) -> Result<(), WriterEnd> {
        let fits = u16::try_from(self.lease.as_millis()).is_ok_and(|it| LEASES_MS.contains(&it));
        fits.then_some(()).ok_or(WriterEnd::BadLease)
    }
}

impl Default for WriterOptions {
    fn default() -> Self {
        Self { lease: Duration::from_secs(1), standby: false }
    }
}

/// Why a writer takes no more orders, or never opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WriterEnd {
    #[error("the writer has been fenced, since its name was opened again")]
    Fenced,
    #[error("the writer's lease has lapsed")]
    Lapsed,
    #[error("the firm has as many writers open as it may")]
    TooMany,
    #[error("the writer's nodes are not one firm's; `evencast venue firm` makes them so")]
    OtherFirm,
    #[error("no node lets the writer in any more; has its credential been withdrawn, or its firm changed?")]
    TurnedAway,
    #[error("a lease is from 0.1 to 60 s")]
    BadLease,
    #[error("the writer's opening did not reach the tape in time, and `evencast status` says why")]
    NotOpened,
    #[error(
        "the writer did not learn what became of its opening, which may still fence the name's last writer"
    )]
    OpeningUnknown,
}

/// It publishes as a [`Publisher`] does. The tape counts each of its orders once, in the order of the calls, through
/// whichever of the target's nodes they went. It waits out refusals. A retry is of no
/// use to it, and ends as unknown.
///
/// It renews its lease until the last clone is dropped and every order has its outcome.
///
/// ```no_run
/// use std::time::Duration;
/// use evencast_client::{Submission, Target, Writer, WriterOptions};
///
/// # async fn quote() -> Result<(), Box<dyn std::error::Error>> {
/// let nodes = Target::default().or(Target::new("unix:/run/second.sock".parse()?));
/// let standby = WriterOptions { standby: true, ..WriterOptions::default() };
/// let writer = Writer::open(nodes, "maker".parse()?, standby).await?;
/// let quote = Submission::new("sell 5 at 101").expires_in(Duration::from_millis(300));
/// writer.submit(quote).await.confirmed().await?;
/// # Ok(())
/// # }
/// ```
#[derive(Clone, Debug)]
pub struct Writer {
    publisher: Publisher,
    firm: NodeId,
    number: u64,
    standing: watch::Receiver<Standing>,
}

impl Writer {
    /// Waits, however long that takes, until the tape has given it the name. Dropping the future ends the attempt, though
    /// an opening that has been sent can count for 10 s more.
    pub async fn open(target: Target, name: WriterName, options: WriterOptions) -> Result<Self, Error> {
        Self::begin(target, name, options).await?.1.await
    }

    /// Returns once it has a node, with the rest of [`open`](Self::open) to wait for. Orders that the publisher is given
    /// meanwhile wait for the name, until their timeout or expiry.
    pub async fn begin(
        target: Target,
        name: WriterName,
        options: WriterOptions,
    ) -> Result<(Publisher, impl Future<Output = Result<Self, Error>>), Error> {
        Self::begin_by(target, name, options, None).await
    }

    /// The same, but it gives up at `deadline`, when its opening expires. An opening that fails has fenced nobody,
    /// unless it ends with [`WriterEnd::OpeningUnknown`].
    pub async fn begin_by(
        target: Target,
        name: WriterName,
        options: WriterOptions,
        deadline: Option<Instant>,
    ) -> Result<(Publisher, impl Future<Output = Result<Self, Error>>), Error> {
        options.check()?;
        // A node does not tell a firm that is changing, and no change takes effect while the tape stands still.
        let firm = match deadline {
            Some(deadline) => {
                timeout_at(deadline, firm_of(&target, name)).await.or(Err(WriterEnd::NotOpened))??
            }
            None => firm_of(&target, name).await?,
        };
        let (mut turns, mut standing) = Turns::new((firm, name), options, target.has_others());
        turns.opens_by = deadline;
        let may_fence = Arc::clone(&turns.may_fence);
        let publisher = Publisher::start(target, turns).await?;
        Ok((publisher.clone(), async move {
            let answer = async { standing.wait_for(|it| *it != Standing::Opening).await.map(|it| *it) };
            let first = match deadline {
                Some(deadline) => timeout_at(deadline, answer).await.unwrap_or(Ok(Standing::Opening)),
                None => answer.await,
            };
            match first.map_err(|_| Error::Ended)? {
                Standing::Open(number) => Ok(Self { publisher, firm, number, standing }),
                unopened => Err(end_of_opening(unopened, may_fence.load(SeqCst)).into()),
            }
        }))
    }

    pub fn firm(&self) -> NodeId {
        self.firm
    }

    /// The number of the block in which it opened. No order of an older writer of its name stands after its opening.
    pub fn number(&self) -> u64 {
        self.number
    }

    /// Waits until it has been fenced or has lapsed.
    pub async fn ended(&self) -> WriterEnd {
        match self.standing.clone().wait_for(|it| matches!(it, Standing::Ended(_))).await.as_deref() {
            Ok(&Standing::Ended(end)) => end,
            _ => WriterEnd::Lapsed,
        }
    }
}

impl Deref for Writer {
    type Target = Publisher;

    fn deref(&self) -> &Publisher {
        &self.publisher
    }
}

/// Whatever stops an opening that has been sent, only the tape can say that it does not count.
pub(super) fn end_of_opening(standing: Standing, may_fence: bool) -> WriterEnd {
    match standing {
        Standing::Ended(WriterEnd::TooMany) => WriterEnd::TooMany,
        _ if may_fence => WriterEnd::OpeningUnknown,
        Standing::Ended(end) => end,
        _ => WriterEnd::NotOpened,
    }
}

/// Asks every node, so that a stranger among them shows now, and not when it is needed.
async fn firm_of(target: &Target, name: WriterName) -> Result<NodeId, Error> {
    let mut answers: JoinSet<_> = target.each().map(|node| ask_firm(node, name)).collect();
    let (due, mut errors) = (Instant::now() + ANSWER_TIME, Vec::new());
    let first = loop {
        match answers.join_next().await.map(|it| it.unwrap_or(Err(Error::Ended))) {
            Some(Ok(told)) => break told,
            Some(Err(error)) => errors.push(error),
            None => return Err(most_telling(errors)),
        }
    };
    while let Ok(Some(answer)) = timeout_at(due, answers.join_next()).await {
        if matches!(answer, Ok(Ok(firm)) if firm != first) {
            return Err(WriterEnd::OtherFirm.into());
        }
    }
    Ok(first)
}

async fn ask_firm(node: Target, name: WriterName) -> Result<NodeId, Error> {
    let (mut connection, _) = Connection::greet(&node).await?;
    connection.send(&Request::Writer { name, from: None });
    loop {
        match connection.receive().await? {
            Message::Firm { firm, .. } => return Ok(firm),
            Message::Invalid { .. } => return Err(Error::NoTape),
            _ => {}
        }
    }
}
