//! The CSV files that users bring.

use evencast_netmodel::HostId;
use evencast_world::*;

const NODES: &str =
    "node,city,subnet,access_us,colluder\na,London,x,150,0\nb,London,x,200,1\nc,New York,y,130,0\n";
const ORDERS: &str = "at_us,publisher,bytes\n2000,c,120\n1000,a,4096\n";
const MATRIX: &str = ",London,NewYork,Oslo\nLondon,0,70,20\nNewYork,72,0,0\nOslo,20,,0\n";

fn build(nodes: &str, orders: &str, matrix: &str) -> Result<Venue, String> {
    let dir = tempfile::tempdir().unwrap();
    for (name, text) in [("nodes.csv", nodes), ("orders.csv", orders), ("rtt.csv", matrix)] {
        std::fs::write(dir.path().join(name), text).unwrap();
    }
    let (workload, rtt_matrix) = (Some(dir.path().into()), Some(dir.path().join("rtt.csv")));
    Venue::build(&RunOptions { workload, rtt_matrix, ..RunOptions::default() })
        .map_err(|error| format!("{error:#}"))
}

#[test]
fn a_workload_on_a_matrix_gives_what_the_files_say() {
    let venue = build(NODES, ORDERS, MATRIX).unwrap();
    assert_eq!((&venue.names[2][..], &venue.colludes[..]), ("c", &[false, true, false][..]));
    let orders: Vec<_> =
        venue.orders.iter().map(|it| (it.index, it.at_ns, it.publisher.0, it.bytes)).collect();
    assert_eq!(orders, [(0, 1_000_000, 0, 4096), (1, 2_000_000, 2, 120)]);
    assert_eq!(venue.network.one_way_ns(HostId(0), HostId(1)), 350_000);

    let map = venue.network.map();
    let one_way_ns = |a, b| map.one_way_ns(map.find(a).unwrap(), map.find(b).unwrap());
    assert_eq!(one_way_ns("London", "New York"), 35_500_000, "the two directions are averaged");
    assert_eq!(one_way_ns("Oslo", "New York"), 45_500_000, "an unmeasured pair goes by a third city");
}

#[test]
fn files_as_a_spreadsheet_saves_them_give_the_same_venue() {
    let nodes = "\u{feff}City, Node ,Subnet,Note,Access us,Colluder,\r\n\r\nlondon,a,x,,150.0,FALSE,\r\n,,,,,,\r\n\
                 \"London\",b,x,\"one, two\",200,TRUE,\r\nNEWYORK,c,y,,130,,";
    let (clean, saved) = (
        build(NODES, ORDERS, MATRIX).unwrap(),
        build(nodes, &ORDERS.replace(',', ";"), &MATRIX.replace(',', "\t")).unwrap(),
    );
    assert_eq!(
        (clean.roster(), clean.colludes, clean.orders),
        (saved.roster(), saved.colludes, saved.orders)
    );
}

#[test]
fn errors_name_the_line_and_the_cause() {
    let cases = [
        ("London,x,200", "Londres,x,200", "nodes.csv line 3: the rtt.csv map has no city \"Londres\""),
        ("New York,y", "New York,x", "nodes.csv line 4: line 2 puts subnet x in London"),
        ("b,London", "a,London", "nodes.csv line 3: node a is listed twice"),
        ("150,0", "150,maybe", "nodes.csv line 2: colluder is \"maybe\""),
        ("150,0", "1,500,0", "nodes.csv line 2: it has 6 cells"),
        ("access_us", "access_ms", "nodes.csv line 1: no column is called access_us"),
        ("1000,a", "\r\n\r\n1000,z", "orders.csv line 5: nodes.csv has no node \"z\""),
        ("4096", "4097", "orders.csv line 3: bytes is 4097"),
        ("2000,c", "-1,c", "orders.csv line 2: at_us"),
        ("72,0", "7x,0", "rtt.csv line 3: NewYork to London is \"7x\""),
        ("Oslo,20,,0\n", "", "rtt.csv line 1: Oslo has a column but no row"),
        ("Oslo,20,,0", "Oslo,20", "rtt.csv line 4: it has 2 cells"),
    ];
    for (right, wrong, expected) in cases {
        let [nodes, orders, matrix] = [NODES, ORDERS, MATRIX].map(|text| text.replace(right, wrong));
        let error = build(&nodes, &orders, &matrix).err().unwrap_or_default();
        assert!(error.contains(expected), "{error:?} lacks {expected:?}");
    }
}

#[test]
fn a_point_that_may_set_off_thousands_is_refused_between_semicolons() {
    let nodes = NODES.replace("150", "1.250").replace(',', ";");
    assert!(build(&nodes, ORDERS, MATRIX).err().unwrap().contains("line 2: access_us is 1.250, which"));
    assert!(
        build(&nodes.replace("1.250", "150.5"), ORDERS, &MATRIX.replace("70", "70.125").replace(',', ";"))
            .is_ok()
    );
}
