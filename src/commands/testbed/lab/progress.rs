//! One line on the terminal that says how far a lab has got.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use evencast_lab::Progress;
use indicatif::{ProgressBar, ProgressStyle};

const LINE_EVERY: Duration = Duration::from_secs(10);

pub struct Line {
    bar: ProgressBar,
    /// Without a terminal, each stage gets a line of its own, and another now and then.
    stage: Mutex<(&'static str, Instant)>,
}

impl Line {
    pub fn new() -> Self {
        let style = ProgressStyle::with_template("{prefix:>12.bold} [{bar:28}] {msg}")
            .expect("the template is valid");
        Self {
            bar: ProgressBar::new(1).with_style(style.progress_chars("=> ")),
            stage: Mutex::new(("", Instant::now())),
        }
    }

    pub fn label(&self, label: &str) {
        self.bar.set_prefix(label.to_owned());
    }

    pub fn show(&self, progress: Progress) {
        let millis = |span: Duration| span.as_millis() as usize;
        let (stage, done, of) = match progress {
            Progress::Starting(_) => ("starting the nodes", 0, 1),
            Progress::Joining { ready, of } => ("nodes are finding their peers' distances", ready, of),
            Progress::Trading { done, of } => ("orders are flowing", millis(done), millis(of)),
            Progress::Measuring => ("measuring", 1, 1),
        };
        self.bar.update(|state| {
            state.set_len(of as u64);
            state.set_pos(done as u64);
        });
        self.bar.set_message(stage);
        let mut last = self.stage.lock().expect("no holder panics");
        if self.bar.is_hidden() && (last.0 != stage || last.1.elapsed() > LINE_EVERY) {
            eprintln!("{}: {stage} ({}%)", self.bar.prefix(), done * 100 / of.max(1));
            *last = (stage, Instant::now());
        }
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}
