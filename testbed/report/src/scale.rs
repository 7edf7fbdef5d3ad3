//! Axes: from a value to a place, and round values to label.

const WANTED_TICKS: f64 = 5.0;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Unit {
    Micros,
    Seconds,
    Count,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Scale {
    least: f64,
    most: f64,
    /// Between ticks. A logarithmic scale has none.
    step: Option<f64>,
    unit: Unit,
}

impl Scale {
    /// From a round value below all of `values` to one above. It includes zero.
    pub fn linear(unit: Unit, values: impl IntoIterator<Item = f64>) -> Self {
        let (least, most) = bounds(values.into_iter().chain([0.0]));
        let most = if most == least { least + 1.0 } else { most };
        let step = round_step((most - least) / WANTED_TICKS, unit);
        Self {
            least: (least / step).floor() * step,
            most: (most / step).ceil() * step,
            step: Some(step),
            unit,
        }
    }

    /// From zero to exactly `most`.
    pub fn up_to(unit: Unit, most: f64) -> Self {
        let scale = Self::linear(unit, [most]);
        Self { most: if most > 0.0 { most } else { scale.most }, ..scale }
    }

    /// Microseconds, over whole powers of ten.
    pub fn logarithmic(values: impl IntoIterator<Item = f64>) -> Self {
        let (least, most) = bounds(values.into_iter().map(|value| value.max(1.0).log10()));
        let (least, most) = if least <= most { (least.floor(), most.floor() + 1.0) } else { (1.0, 3.0) };
        Self { least: 10_f64.powf(least), most: 10_f64.powf(most), step: None, unit: Unit::Micros }
    }

    pub fn most(&self) -> f64 {
        self.most
    }

    /// From 0 at the least value to 1 at the greatest.
    pub fn place(&self, value: f64) -> f64 {
        let value = value.clamp(self.least, self.most);
        match self.step {
            Some(_) => (value - self.least) / (self.most - self.least),
            None => (value / self.least).ln() / (self.most / self.least).ln(),
        }
    }

    pub fn ticks(&self) -> Vec<(f64, String)> {
        let next = |value: &f64| Some(self.step.map_or(value * 10.0, |step| value + step));
        let slack = (self.most - self.least) * 1e-9;
        let values =
            std::iter::successors(Some(self.least), next).take_while(|&value| value <= self.most + slack);
        values.map(|value| (value, self.label(value))).collect()
    }

    fn label(&self, value: f64) -> String {
        let size = if self.step.is_some() { self.most.max(-self.least) / 2.0 } else { value };
        let (divisor, unit) = match self.unit {
            Unit::Micros if size >= 1e6 => (1e6, " s"),
            Unit::Micros if size >= 1e3 => (1e3, " ms"),
            Unit::Micros => (1.0, " µs"),
            Unit::Seconds if size >= 300.0 => (60.0, " min"),
            Unit::Seconds => (1.0, " s"),
            Unit::Count => (1.0, ""),
        };
        match (value / divisor * 1e6).round() / 1e6 {
            0.0 => "0".into(),
            shown => format!("{shown}{unit}").replace('-', "−"),
        }
    }
}

fn bounds(values: impl Iterator<Item = f64>) -> (f64, f64) {
    values
        .fold((f64::INFINITY, f64::NEG_INFINITY), |(least, most), value| (least.min(value), most.max(value)))
}

fn round_step(rough: f64, unit: Unit) -> f64 {
    if unit == Unit::Seconds && rough >= 120.0 {
        return 60.0 * round_step(rough / 60.0, Unit::Count);
    }
    let power = 10_f64.powf(rough.log10().floor());
    let step = power * [1.0, 2.0, 5.0].into_iter().find(|factor| factor * power >= rough).unwrap_or(10.0);
    if unit == Unit::Count { step.max(1.0) } else { step }
}
