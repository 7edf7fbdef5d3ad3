//! The node's clocks. Its wall clock is the host's, set right by the venue's time if the clerks prove it wrong.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use arc_swap::ArcSwapOption;
use evencast_replica::ClockSetting;
use evencast_sys::host::clock;
use evencast_types::Now;

#[derive(Clone, Default)]
pub struct Clocks {
    /// The test network's, which stands for an error of the host's.
    step_ns: Option<Arc<AtomicI64>>,
    setting: Arc<ArcSwapOption<ClockSetting>>,
}

impl Clocks {
    pub fn new(step_ns: Option<Arc<AtomicI64>>) -> Self {
        Self { step_ns, ..Self::default() }
    }

    pub fn read(&self) -> Now {
        self.of_venue(clock::now())
    }

    /// The latest that the venue's time may be. Deadlines go by it.
    pub fn read_latest(&self) -> Now {
        self.set(clock::now(), ClockSetting::latest_time)
    }

    /// `reading` is the kernel's.
    pub fn of_venue(&self, reading: Now) -> Now {
        self.set(reading, ClockSetting::time)
    }

    fn set(&self, reading: Now, by: impl Fn(&ClockSetting, Now) -> Now) -> Now {
        let host = self.of_host(reading);
        self.setting.load().as_deref().map_or(host, |it| by(it, host))
    }

    pub fn of_host(&self, reading: Now) -> Now {
        reading.shifted(self.step_ns.as_ref().map_or(0, |step_ns| step_ns.load(Ordering::Relaxed)))
    }

    pub fn setting(&self) -> Option<ClockSetting> {
        self.setting.load().as_deref().copied()
    }

    pub fn venue_offset_ns(&self) -> i64 {
        self.setting().map_or(0, |it| it.offset_ns)
    }

    /// Returns the last offset.
    pub fn replace_setting(&self, setting: ClockSetting) -> i64 {
        self.setting.swap(Some(Arc::new(setting))).map_or(0, |it| it.offset_ns)
    }
}
