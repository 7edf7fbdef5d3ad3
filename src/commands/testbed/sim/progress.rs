//! Shows how far a simulation has come: a bar on a terminal, and a line now and then anywhere else.

use std::time::{Duration, Instant};

use evencast_measure::Variant;
use evencast_sim::{Progress, Stage};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

const LINE_EVERY: Duration = Duration::from_secs(10);
const BAR_STEPS: f64 = 1000.0;

pub struct Display {
    bar: ProgressBar,
    last_line: Instant,
}

impl Display {
    pub fn new() -> Self {
        let style =
            ProgressStyle::with_template("{elapsed:>4} {bar:30} {msg}").expect("the template is valid");
        let bar = ProgressBar::new(BAR_STEPS as u64).with_style(style).with_finish(ProgressFinish::AndClear);
        Self { bar, last_line: Instant::now() }
    }

    pub fn show(&mut self, Progress { variant, stage, seconds, share }: Progress) {
        let run = if variant == Variant::Honest { "honest run" } else { variant.name() };
        let text = match stage {
            Stage::WarmingUp => {
                format!("{run}: {:.1}% of nodes ready after {seconds} virtual s", share * 100.0)
            }
            Stage::Measuring => format!("{run}: {seconds:.2} virtual s measured"),
        };
        if self.bar.is_hidden() && self.last_line.elapsed() >= LINE_EVERY {
            eprintln!("{:>5} s  {text}", self.bar.elapsed().as_secs());
            self.last_line = Instant::now();
        }
        self.bar.set_position((share * BAR_STEPS) as u64);
        self.bar.set_message(text);
    }
}
