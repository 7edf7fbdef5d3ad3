//! A square table of round trips between cities.

use std::path::Path;

use anyhow::bail;
use evencast_netmodel::{Map, Network};

use super::{read_text, rows};

const MAX_CITIES: usize = 500;
const MAX_FILE_BYTES: u64 = 8 << 20;
/// A venue credits at most a second one way.
const MAX_ROUND_TRIP_MS: f64 = 1900.0;

#[derive(Clone, Debug, PartialEq)]
pub struct RttMatrix {
    name: String,
    cities: Vec<String>,
    /// Symmetric, row after row.
    measured_ms: Vec<Option<f64>>,
}

/// One pair's round trip, in a map and as measured.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Comparison<'a> {
    pub cities: [&'a str; 2],
    pub model_ms: f64,
    pub measured_ms: f64,
}

impl RttMatrix {
    /// The first row and the first column name the cities, in any order. The cells are milliseconds. Zero
    /// or nothing means that a pair was not measured, and the two directions of a pair are averaged.
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let text = read_text(path, MAX_FILE_BYTES)?;
        let (header, rows) = rows(path, &text)?;
        let cities: Vec<String> = (1..header.width()).map(|column| header.cell(column).into()).collect();
        let count = cities.len();
        if !(2..=MAX_CITIES).contains(&count) {
            let wanted = "a corner cell and then the cities' names";
            bail!(
                header.error(format!("it names {count} cities, not 2 to {MAX_CITIES}; it must be {wanted}"))
            );
        }
        let find = |name: &str| cities.iter().position(|city| Map::same_name(city, name));
        for (index, city) in cities.iter().enumerate() {
            if city.is_empty() || find(city) != Some(index) {
                bail!(
                    header.error(format!("column {} is called {city:?}; each needs its own name", index + 2))
                );
            }
        }

        let mut cells = vec![None; count * count];
        let mut seen = vec![false; count];
        for row in rows {
            let row = row?;
            let name = row.cell(0);
            let Some(from) = find(name) else {
                bail!(row.error(format!("no column of line {} is called {name:?}", header.line)));
            };
            if std::mem::replace(&mut seen[from], true) {
                bail!(row.error(format!("{name} has a row already")));
            }
            if row.cells.len() <= count {
                bail!(row.error(format!(
                    "it has {} cells, but the header has {}",
                    row.cells.len(),
                    count + 1
                )));
            }
            for (to, city) in cities.iter().enumerate().filter(|&(to, _)| !row.cell(to + 1).is_empty()) {
                let value = row.number(to + 1, &format!("{name} to {city}"), (0.0, MAX_ROUND_TRIP_MS))?;
                cells[from * count + to] = Some(value).filter(|&value| value > 0.0 && from != to);
            }
        }
        if let Some(missing) = seen.iter().position(|&seen| !seen) {
            bail!(header.error(format!("{} has a column but no row", cities[missing])));
        }

        let both_ways = |index: usize| match (cells[index], cells[index % count * count + index / count]) {
            (Some(there), Some(back)) => Some((there + back) / 2.0),
            (there, back) => there.or(back),
        };
        let name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        let matrix = Self { name, measured_ms: (0..count * count).map(both_ways).collect(), cities };
        for (a, b) in matrix.pairs() {
            if matrix.round_trip_ms(a, b).is_none() {
                let (a, b) = (&matrix.cities[a], &matrix.cities[b]);
                bail!("{}: no round trip joins {a} and {b}, directly or by a third city", path.display());
            }
        }
        Ok(matrix)
    }

    /// Every measured pair whose cities the network's map has too.
    pub fn against(&self, network: &Network) -> Vec<Comparison<'_>> {
        let map = network.map();
        let in_map: Vec<_> = self.cities.iter().map(|city| map.find(city)).collect();
        let compare = |(a, b): (usize, usize)| {
            Some(Comparison {
                cities: [&self.cities[a], &self.cities[b]],
                model_ms: network.between_cities_ns(in_map[a]?, in_map[b]?) as f64 / 1e6,
                measured_ms: self.measured_ms(a, b)?,
            })
        };
        self.pairs().filter_map(compare).collect()
    }

    fn pairs(&self) -> impl Iterator<Item = (usize, usize)> + use<> {
        (0..self.cities.len()).flat_map(|b| (0..b).map(move |a| (a, b)))
    }

    fn measured_ms(&self, a: usize, b: usize) -> Option<f64> {
        self.measured_ms[a * self.cities.len() + b]
    }

    /// A pair that was not measured goes by the best third city.
    fn round_trip_ms(&self, a: usize, b: usize) -> Option<f64> {
        self.measured_ms(a, b).or_else(|| {
            let by = |third| Some(self.measured_ms(a, third)? + self.measured_ms(third, b)?);
            (0..self.cities.len()).filter_map(by).filter(|&ms| ms <= MAX_ROUND_TRIP_MS).min_by(f64::total_cmp)
        })
    }

    pub fn into_map(self) -> Map {
        Map::from_matrix(self.name.clone(), self.cities.clone(), |a, b| {
            let round_trip_ms =
                if a == b { 0.0 } else { self.round_trip_ms(a, b).expect("checked on reading") };
            (round_trip_ms * 1e6 / 2.0).round() as u32
        })
    }
}
