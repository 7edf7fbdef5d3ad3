//! The built-in world: hosting and trading centres, and the cables between them.

use crate::map::Map;
use crate::topology::CityId;

/// Name, latitude, longitude and weight in the draw of hosts. The first is the home metro, which
/// takes a fixed share of the nodes instead.
pub(crate) const CITIES: &[(&str, f64, f64, u32)] = &[
    ("Frankfurt", 50.11, 8.68, 0),
    ("Amsterdam", 52.37, 4.90, 110),
    ("London", 51.51, -0.13, 70),
    ("Paris", 48.86, 2.35, 25),
    ("Dublin", 53.35, -6.26, 12),
    ("Zurich", 47.38, 8.54, 12),
    ("Milan", 45.46, 9.19, 8),
    ("Marseille", 43.30, 5.37, 3),
    ("Madrid", 40.42, -3.70, 10),
    ("Lisbon", 38.72, -9.14, 3),
    ("Vienna", 48.21, 16.37, 6),
    ("Prague", 50.08, 14.44, 6),
    ("Warsaw", 52.23, 21.01, 10),
    ("Vilnius", 54.69, 25.28, 6),
    ("Copenhagen", 55.68, 12.57, 4),
    ("Stockholm", 59.33, 18.07, 12),
    ("Oslo", 59.91, 10.75, 5),
    ("Helsinki", 60.17, 24.94, 15),
    ("Moscow", 55.76, 37.62, 5),
    ("Bucharest", 44.43, 26.10, 4),
    ("Istanbul", 41.01, 28.98, 4),
    ("New York", 40.71, -74.01, 75),
    ("Washington", 38.95, -77.35, 45),
    ("Toronto", 43.65, -79.38, 12),
    ("Montreal", 45.50, -73.57, 10),
    ("Chicago", 41.88, -87.63, 45),
    ("Atlanta", 33.75, -84.39, 8),
    ("Miami", 25.76, -80.19, 10),
    ("Dallas", 32.78, -96.80, 18),
    ("Denver", 39.74, -104.99, 4),
    ("Salt Lake City", 40.76, -111.89, 8),
    ("Seattle", 47.61, -122.33, 10),
    ("Vancouver", 49.28, -123.12, 3),
    ("San Jose", 37.34, -121.89, 18),
    ("Los Angeles", 34.05, -118.24, 20),
    ("Mexico City", 19.43, -99.13, 4),
    ("Bogota", 4.71, -74.07, 3),
    ("Lima", -12.05, -77.04, 2),
    ("Santiago", -33.45, -70.67, 4),
    ("Buenos Aires", -34.60, -58.38, 4),
    ("Sao Paulo", -23.55, -46.63, 15),
    ("Tokyo", 35.68, 139.69, 60),
    ("Osaka", 34.69, 135.50, 5),
    ("Seoul", 37.57, 126.98, 12),
    ("Shanghai", 31.23, 121.47, 4),
    ("Taipei", 25.03, 121.57, 5),
    ("Hong Kong", 22.32, 114.17, 25),
    ("Singapore", 1.35, 103.82, 45),
    ("Bangkok", 13.76, 100.50, 3),
    ("Jakarta", -6.21, 106.85, 4),
    ("Chennai", 13.08, 80.27, 3),
    ("Mumbai", 19.08, 72.88, 12),
    ("Dubai", 25.20, 55.27, 8),
    ("Tel Aviv", 32.09, 34.78, 4),
    ("Cairo", 30.04, 31.24, 2),
    ("Lagos", 6.52, 3.38, 3),
    ("Nairobi", -1.29, 36.82, 2),
    ("Johannesburg", -26.20, 28.05, 6),
    ("Cape Town", -33.92, 18.42, 3),
    ("Perth", -31.95, 115.86, 2),
    ("Melbourne", -37.81, 144.96, 4),
    ("Sydney", -33.87, 151.21, 15),
    ("Auckland", -36.85, 174.76, 3),
];

/// Settled before any other, so that even a small venue spans the world.
pub(crate) const OUTPOSTS: &[&str] = &["Sydney", "New York", "Tokyo", "Johannesburg", "London", "Sao Paulo"];

/// A part of the world, as providers divide it.
#[derive(PartialEq)]
pub(crate) struct Region {
    /// Its first and last city in [`CITIES`].
    cities: [&'static str; 2],
    /// Where every provider that serves it is, inside it or not.
    hubs: &'static [&'static str],
    /// How many serve it alone.
    pub providers: usize,
    /// The share of global providers that serve it.
    pub global_share: f64,
}

const fn region(
    cities: [&'static str; 2],
    hubs: &'static [&'static str],
    providers: usize,
    global_share: f64,
) -> Region {
    Region { cities, hubs, providers, global_share }
}

pub(crate) const REGIONS: &[Region] = &[
    region(["Frankfurt", "Istanbul"], &["Frankfurt", "London", "Amsterdam"], 3, 1.0),
    region(["New York", "Mexico City"], &["New York", "Chicago", "San Jose", "Miami"], 3, 1.0),
    region(["Bogota", "Sao Paulo"], &["Sao Paulo", "Miami"], 2, 0.5),
    region(["Tokyo", "Mumbai"], &["Tokyo", "Singapore", "Hong Kong", "Los Angeles", "Marseille"], 2, 1.0),
    region(["Dubai", "Cape Town"], &["Johannesburg", "London", "Marseille"], 2, 0.5),
    region(["Perth", "Auckland"], &["Sydney", "Los Angeles", "Singapore"], 2, 0.5),
];

impl Region {
    pub fn holds(&self, map: &Map, city: CityId) -> bool {
        let [first, last] = self.cities.map(|name| map.find(name));
        (first..=last).contains(&Some(city))
    }

    pub fn hubs(&self, map: &Map) -> impl Iterator<Item = CityId> {
        self.hubs.iter().filter_map(|name| map.find(name))
    }
}

type Cables = &'static [(&'static str, &'static [&'static str])];

/// Each kind of cable, with its length as a multiple of the great circle.
pub(crate) const CABLES: [(f64, Cables); 3] = [(1.8, OVERLAND), (1.4, OPEN_SEA), (1.9, RED_SEA)];

const OVERLAND: Cables = &[
    (
        "Frankfurt",
        &[
            "Amsterdam",
            "London",
            "Paris",
            "Zurich",
            "Milan",
            "Marseille",
            "Vienna",
            "Prague",
            "Warsaw",
            "Copenhagen",
            "Stockholm",
        ],
    ),
    ("Amsterdam", &["London", "Paris", "Copenhagen", "Oslo"]),
    ("London", &["Paris", "Dublin", "Lisbon"]),
    ("Paris", &["Marseille", "Madrid", "Zurich"]),
    ("Milan", &["Zurich", "Marseille", "Vienna"]),
    ("Madrid", &["Lisbon", "Marseille"]),
    ("Vienna", &["Prague", "Warsaw", "Bucharest"]),
    ("Warsaw", &["Vilnius", "Moscow", "Prague"]),
    ("Stockholm", &["Copenhagen", "Oslo", "Helsinki", "Vilnius"]),
    ("Helsinki", &["Moscow"]),
    ("Istanbul", &["Bucharest"]),
    ("New York", &["Washington", "Toronto", "Montreal", "Chicago"]),
    ("Washington", &["Chicago", "Atlanta"]),
    ("Toronto", &["Montreal", "Chicago"]),
    ("Atlanta", &["Miami", "Dallas", "Chicago"]),
    ("Dallas", &["Miami", "Chicago", "Denver", "Los Angeles", "Mexico City"]),
    ("Denver", &["Chicago", "Salt Lake City"]),
    ("Salt Lake City", &["Seattle", "San Jose", "Los Angeles"]),
    ("Seattle", &["Chicago", "Vancouver", "San Jose"]),
    ("San Jose", &["Los Angeles"]),
    ("Buenos Aires", &["Sao Paulo", "Santiago"]),
    ("Lima", &["Santiago", "Bogota"]),
    ("Tokyo", &["Osaka", "Seoul"]),
    ("Shanghai", &["Hong Kong", "Osaka"]),
    ("Singapore", &["Bangkok", "Jakarta"]),
    ("Mumbai", &["Chennai"]),
    ("Johannesburg", &["Cape Town", "Nairobi"]),
    ("Melbourne", &["Sydney", "Perth"]),
];

const OPEN_SEA: Cables = &[
    ("New York", &["London", "Dublin", "Sao Paulo"]),
    ("Washington", &["Paris", "Madrid"]),
    ("Miami", &["Bogota", "Sao Paulo", "Lima"]),
    ("Tokyo", &["Seattle", "San Jose", "Los Angeles", "Taipei", "Hong Kong", "Singapore", "Sydney"]),
    ("Hong Kong", &["Taipei", "Seoul", "Singapore"]),
    ("Singapore", &["Chennai", "Perth"]),
    ("Dubai", &["Mumbai"]),
    ("Marseille", &["Cairo", "Tel Aviv"]),
    ("Lisbon", &["Lagos"]),
    ("Lagos", &["Cape Town"]),
    ("Sydney", &["Auckland", "Los Angeles"]),
    ("Auckland", &["Los Angeles"]),
];

/// These go round Arabia.
const RED_SEA: Cables = &[("Cairo", &["Dubai", "Mumbai", "Nairobi"])];
