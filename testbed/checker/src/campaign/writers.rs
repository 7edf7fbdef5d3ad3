//! Real writers, which take one name over from each other at every node, and write down what they are told.

use std::sync::Arc;
use std::time::Duration;

use evencast_client::{PublishError, Submission, Target, Writer, WriterOptions};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::task::JoinSet;
use tokio::time::{Instant, interval, sleep};

use super::clients::Recorder;
use crate::record::{Call, Digest, Fact, Told};

const OPEN_EVERY: Duration = Duration::from_millis(2500);
/// So some writers lapse, and some are fenced while they write.
const LIVES_MS: std::ops::Range<u64> = 500..4500;
/// On both sides of a venue's hold.
const EXPIRIES_MS: std::ops::Range<u64> = 1..600;

/// Ends once the record is ending, and every order has its outcome.
pub(super) async fn run(recorder: Arc<Recorder>, target: Target, rate_per_s: f64, seed: u64) {
    let (mut rng, mut writing) = (ChaCha8Rng::seed_from_u64(seed), JoinSet::new());
    while !recorder.is_ending() {
        let options = WriterOptions { standby: rng.random_bool(0.3), ..WriterOptions::default() };
        let (name, deadline) = ("checker".parse().expect("it is a name"), Instant::now() + 2 * OPEN_EVERY);
        if let Ok((_, opening)) = Writer::begin_by(target.clone(), name, options, Some(deadline)).await
            && let Ok(writer) = opening.await
        {
            writing.spawn(write(Arc::clone(&recorder), writer, rate_per_s, ChaCha8Rng::from_rng(&mut rng)));
        }
        sleep(OPEN_EVERY).await;
    }
    writing.join_all().await;
}

async fn write(recorder: Arc<Recorder>, writer: Writer, rate_per_s: f64, mut rng: ChaCha8Rng) {
    let until = Instant::now() + Duration::from_millis(rng.random_range(LIVES_MS));
    let (mut ticks, mut open) = (interval(Duration::from_secs_f64(rate_per_s.recip())), JoinSet::new());
    for place in 0.. {
        if ticks.tick().await >= until {
            break;
        }
        let call = Call { firm: writer.firm(), number: writer.number(), place, expires: rng.random() };
        let bytes = format!("{call:?}");
        let (digest, mut submission) = (Digest::of(bytes.as_bytes()), Submission::new(bytes));
        if call.expires {
            submission = submission.expires_in(Duration::from_millis(rng.random_range(EXPIRIES_MS)));
        }
        recorder.add(Fact::Called(digest, call));
        let (pending, recorder) = (writer.submit(submission).await, Arc::clone(&recorder));
        open.spawn(async move {
            let told = match pending.confirmed().await {
                Ok(_) => Told::Counts,
                Err(PublishError::Unknown { .. }) => Told::Unknown,
                Err(_) => Told::NeverCounts,
            };
            recorder.add(Fact::Told(digest, told));
        });
    }
    open.join_all().await;
}
