//! The runtime on which the engine's actors run. It has no thread, clock or file of its own: its caller polls it and
//! tells it the time. So the engine is as pure as the rest of the protocol, and a seed replays it.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::RangeInclusive;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{self, Poll, Wake, Waker};
use std::time::{Duration, SystemTime};

use commonware_runtime::signal::{Signal, Stopper};
use commonware_runtime::telemetry::metrics::{Metric, Registered};
use commonware_runtime::{
    Blob, BlobVersion, Clock, Error, Handle, IoBufs, IoBufsMut, Metrics, Name, ReadOptions, Spawner, Storage,
    Supervisor, WriteOptions,
};
use evencast_types::Instant;
use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha20Rng;
use tokio::sync::oneshot;

use crate::store::{File, Store};

/// The engine subtracts its timeouts from the time, so its clock must not start at zero.
const CLOCK_START: Duration = Duration::from_secs(1 << 20);

struct State {
    now: Instant,
    /// By when they are due, and a number that keeps equal ones apart.
    timers: BTreeMap<(Instant, u64), Waker>,
    timers_made: u64,
    spawned: Vec<BoxFuture<'static, ()>>,
    rng: ChaCha20Rng,
    /// It never fires. The engine is stopped by dropping it, as a crash would.
    stopper: Stopper,
}

#[derive(Clone)]
pub struct Context {
    state: Arc<Mutex<State>>,
    store: Store,
}

#[derive(Default)]
struct Woken(AtomicBool);

impl Wake for Woken {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Relaxed);
    }
}

pub struct Runtime {
    context: Context,
    tasks: FuturesUnordered<BoxFuture<'static, ()>>,
    woken: Arc<Woken>,
}

impl Runtime {
    pub fn new(store: Store, seed: [u8; 32], now: Instant) -> Self {
        let (timers, spawned) = Default::default();
        let (rng, stopper) = (ChaCha20Rng::from_seed(seed), Stopper::new());
        let state = Arc::new(Mutex::new(State { now, timers, timers_made: 0, spawned, rng, stopper }));
        Self { context: Context { state, store }, tasks: FuturesUnordered::new(), woken: Arc::default() }
    }

    pub fn context(&self) -> Context {
        self.context.clone()
    }

    /// Runs the tasks until all are waiting.
    pub fn run(&mut self, now: Instant) {
        let mut state = self.context.state.lock();
        state.now = now;
        while let Some(timer) = state.timers.first_entry().filter(|it| it.key().0 <= now) {
            timer.remove().wake();
        }
        drop(state);
        let waker = Waker::from(self.woken.clone());
        loop {
            let spawned = std::mem::take(&mut self.context.state.lock().spawned);
            if !self.woken.0.swap(false, Ordering::Relaxed) && spawned.is_empty() {
                return;
            }
            self.tasks.extend(spawned);
            while let Poll::Ready(Some(())) =
                self.tasks.poll_next_unpin(&mut task::Context::from_waker(&waker))
            {}
        }
    }

    /// Something that was done since the last run has given a task work.
    pub fn is_woken(&self) -> bool {
        self.woken.0.load(Ordering::Relaxed)
    }

    pub fn next_timer(&self) -> Instant {
        self.context.state.lock().timers.first_key_value().map_or(Instant::NEVER, |it| it.0.0)
    }
}

impl Drop for Runtime {
    fn drop(&mut self) {
        self.tasks.clear();
        // These hold contexts, and so would keep the state alive.
        let spawned = std::mem::take(&mut self.context.state.lock().spawned);
        drop(spawned);
    }
}

pub struct Sleep {
    state: Arc<Mutex<State>>,
    key: (Instant, u64),
}

impl Future for Sleep {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut task::Context<'_>) -> Poll<()> {
        let mut state = self.state.lock();
        if self.key.0 <= state.now {
            return Poll::Ready(());
        }
        state.timers.insert(self.key, context.waker().clone());
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        let _waker = self.state.lock().timers.remove(&self.key);
    }
}

impl Clock for Context {
    fn current(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + CLOCK_START + (self.state.lock().now - Instant::ZERO)
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<> {
        let mut state = self.state.lock();
        state.timers_made += 1;
        Sleep { state: self.state.clone(), key: (state.now + duration.min(CLOCK_START), state.timers_made) }
    }

    fn sleep_until(&self, deadline: SystemTime) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.sleep(deadline.duration_since(self.current()).unwrap_or_default())
    }
}

impl governor::clock::Clock for Context {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl governor::clock::ReasonablyRealtime for Context {}

impl Supervisor for Context {
    fn name(&self) -> Name {
        Name::default()
    }

    fn child(&self, _: &'static str) -> Self {
        self.clone()
    }

    fn with_attribute(self, _: &'static str, _: impl std::fmt::Display) -> Self {
        self
    }
}

impl Spawner for Context {
    fn shared(self, _: bool) -> Self {
        self
    }

    fn dedicated(self) -> Self {
        self
    }

    fn spawn<F, Fut, T>(self, task: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        let (sender, receiver) = oneshot::channel();
        let task = Box::pin(task(self.clone()));
        self.state.lock().spawned.push(Box::pin(async move { drop(sender.send(Ok(task.await))) }));
        Handle::from_receiver(receiver)
    }

    async fn stop(self, _: i32, _: Option<Duration>) -> Result<(), Error> {
        Err(Error::Closed)
    }

    fn stopped(&self) -> Signal {
        self.state.lock().stopper.stopped()
    }
}

impl Metrics for Context {
    fn register<N: Into<String>, H: Into<String>, M: Metric>(&self, _: N, _: H, metric: M) -> Registered<M> {
        Registered::detached(metric)
    }

    fn encode(&self) -> String {
        String::new()
    }
}

impl rand_core::TryRng for Context {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        Ok(self.state.lock().rng.next_u32())
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        Ok(self.state.lock().rng.next_u64())
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        self.state.lock().rng.fill_bytes(bytes);
        Ok(())
    }
}

impl rand_core::TryCryptoRng for Context {}

impl Storage for Context {
    type Blob = File;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(File, u64, BlobVersion), Error> {
        let file = self.store.open(partition, name);
        let size = file.size();
        Ok((file, size, *versions.end()))
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        let names = name.map_or_else(|| self.store.names(partition), |it| vec![it.to_vec()]);
        for name in names {
            self.store.remove(partition, &name);
        }
        Ok(())
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        Ok(self.store.names(partition))
    }
}

impl Blob for File {
    async fn read_at_buf(
        &self,
        offset: u64,
        length: usize,
        _: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.read_at(offset, length, options).await
    }

    async fn read_at(&self, offset: u64, length: usize, _: ReadOptions) -> Result<IoBufsMut, Error> {
        self.read(offset, length).map(Into::into).ok_or(Error::BlobInsufficientLength)
    }

    async fn write_at(
        &self,
        offset: u64,
        bytes: impl Into<IoBufs> + Send,
        _: WriteOptions,
    ) -> Result<(), Error> {
        self.write(offset, bytes.into().coalesce().as_ref());
        Ok(())
    }

    async fn resize(&self, length: u64) -> Result<(), Error> {
        File::resize(self, length);
        Ok(())
    }

    /// The clerk saves the whole store before it lets out anything that rests on this.
    async fn sync(&self) -> Result<(), Error> {
        Ok(())
    }

    async fn start_sync(&self) -> Handle<()> {
        Handle::ready(Ok(()))
    }
}
