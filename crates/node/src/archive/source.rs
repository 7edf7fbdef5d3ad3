//! One thing that an archive has asked of a source, as it comes in.

use std::cell::Ref;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::{Bytes, BytesMut};
use evencast_client::{Connection, Error, Event, Message, Request, TapeMessage, Wanted};
use evencast_config::SourceConfig;
use evencast_replica::{Intake, Unchecked, VaultError};
use evencast_sys::host::clock;
use evencast_types::{Now, Roster};
use tokio::time::timeout;

/// Even an idle tape has two blocks a second.
const PATIENCE: Duration = Duration::from_secs(2);
/// Of a venue file or a checkpoint.
const MOST_BYTES: usize = 256 << 20;

pub struct Download {
    connection: Connection,
    /// By the heartbeat that has waited least behind blocks.
    pub venue_time: Option<Now>,
}

impl Download {
    pub async fn open(source: &SourceConfig, venue: &str, wanted: Wanted) -> anyhow::Result<Self> {
        let (mut connection, welcome) = Connection::open(&source.target()?).await?;
        ensure!(welcome.venue == venue, "it is of the venue {:?}", welcome.venue);
        connection.send(&Request::Copy(wanted));
        Ok(Self { connection, venue_time: None })
    }

    /// The entry that should have that block. `roster` gives the one that is in force at each moment.
    pub async fn entry<'a>(
        &mut self,
        wanted: u64,
        roster: impl Fn() -> Ref<'a, Roster>,
    ) -> anyhow::Result<Unchecked> {
        let mut intake = Intake::new(wanted);
        self.read(|piece| {
            Ok(intake.push(piece, &roster()).map_err(|why| VaultError::Rejected(wanted, why))?)
        })
        .await?;
        Ok(intake.finish())
    }

    pub async fn whole(&mut self) -> anyhow::Result<Bytes> {
        let mut whole = BytesMut::new();
        self.read(|piece| {
            ensure!(whole.len() < MOST_BYTES, "it sent over {} MiB in one piece", MOST_BYTES >> 20);
            whole.extend_from_slice(piece);
            Ok(())
        })
        .await?;
        Ok(whole.freeze())
    }

    async fn read(&mut self, mut take: impl FnMut(&[u8]) -> anyhow::Result<()>) -> anyhow::Result<()> {
        loop {
            let (more, bytes) =
                timeout(PATIENCE, self.piece()).await.ok().context("it has no new blocks")??;
            take(&bytes)?;
            if !more {
                return Ok(());
            }
        }
    }

    async fn piece(&mut self) -> Result<(bool, Bytes), Error> {
        loop {
            match self.connection.receive().await? {
                Message::Event(Event::Heartbeat { time: wall }) => {
                    // The source's clock may run a little slower than this host's.
                    let mono = clock::mono();
                    if self.venue_time.is_none_or(|it| it.wall + (mono - it.mono) * 99 / 100 < wall) {
                        self.venue_time = Some(Now { mono, wall });
                    }
                }
                Message::Tape(TapeMessage::Piece { more, bytes }) => return Ok((more, bytes)),
                Message::Tape(TapeMessage::TooOld { first }) => return Err(Error::TooOld { first }),
                Message::Tape(TapeMessage::Unreadable { number }) => {
                    return Err(Error::UnreadableBlock { number });
                }
                Message::Invalid { .. } => return Err(Error::NoTape),
                _ => {}
            }
        }
    }
}

/// Whether the source has said that it lacks the block, so that only a checkpoint leads on.
pub fn is_lack(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::TooOld { .. } | Error::UnreadableBlock { .. }))
}

/// The next block that the source has after one that it lacks, if it has named that.
pub fn goes_on_at(error: &anyhow::Error) -> Option<u64> {
    match error.downcast_ref() {
        Some(&Error::TooOld { first }) => Some(first),
        _ => None,
    }
}
