//! Bookmarks that a reader has made up, that members have swollen, and that the last release wrote.

mod cost;

use std::time::Duration;

use evencast_client::{
    Cursor, CursorError, Event, MOST_BOOKMARK_BYTES, NodeId, Order, WallTime, events_between_bookmarks, json,
};
use evencast_types::{Act, Arrival, Conditions, OrderId, WriterTag};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

/// An order of a writer, by its number and turn.
fn order(publisher: u16, firm: u16, sequence: u64, (number, turn): (u64, u64), second: u64) -> Event {
    let instant = WallTime::ZERO + Duration::from_secs(1_800_000_000 + second);
    let writer =
        WriterTag { name: "a-name-of-24-characters.".parse().unwrap(), act: Act::Write { number, turn } };
    Event::Order(Order {
        publisher: NodeId(publisher),
        sequence,
        id: OrderId(u128::from(number) << 112 | u128::from(turn) << 64 | 0xffff_ff13_ec1d_7412),
        instant,
        arrived: instant,
        arrival: Arrival::OnTime,
        batch: Some(evencast_client::BatchHash(1)),
        repeat: false,
        expired: false,
        firm: Some(NodeId(firm)),
        other_firms: Vec::new(),
        conditions: Conditions { expires: None, writer: Some(writer) },
        bytes: "buy".into(),
    })
}

fn is_repeat(cursor: &mut Cursor, mut event: Event) -> bool {
    assert!(cursor.admit(&mut event));
    matches!(event, Event::Order(Order { repeat: true, .. }))
}

fn with_lists(lists: Value) -> String {
    let mut saved = json!({"version": 1, "venue": "v", "cursor": {}});
    saved.as_object_mut().unwrap().append(&mut lists.as_object().unwrap().clone());
    saved.to_string()
}

#[test]
fn a_bookmark_costs_time_and_heap_in_proportion_to_its_bytes() {
    let mut random = StdRng::seed_from_u64(1);
    let recipes = (0..150).map(|_| Vec::from_iter((0..4 * cost::STEP_BYTES).map(|_| random.random())));
    let read = recipes.filter(|it| cost::check(&cost::build(it, 1 << 13), 1)).count();
    assert!(read > 100, "only {read} were read");
}

#[test]
fn so_do_the_bookmarks_that_once_cost_far_more() {
    let line = |publisher, sequence| {
        let rest = r#""id":"1","instant_ns":0,"arrived_ns":0,"arrival":"late""#;
        format!("\n{{\"type\":\"order\",\"publisher\":{publisher},\"sequence\":{sequence},{rest}}}")
    };
    let far_apart = String::from_iter((0..100).map(|it| line(it, 0) + &line(it, 32_767)));
    let piece = |from: u64, count: u64, turn: u64| json!([from, from + count, turn, [1, 1, "m", 0]]);
    let falling = Vec::from_iter((0..300_000).map(|at| piece(at, 1, 600_000 - 2 * at)));
    let holes = Vec::from_iter((0..2000).map(|it| [2 * it; 2]));
    let holes = json!({"1": [{"name": "m", "number": 1, "turns": holes}]});
    let over_the_holes = Vec::from_iter((0..2000).map(|at| piece(4000 * at, 4000, 0)));
    let alternating = Vec::from_iter((0..60_000).map(|at| piece(at, 1, at % 2)));
    for bookmark in [
        with_lists(json!({})) + &far_apart,
        with_lists(json!({"unconfirmed": {"9": falling}, "superseded": {"2": [piece(0, 1, 1)]}})),
        with_lists(json!({"writers": holes, "superseded": {"2": over_the_holes}})),
        with_lists(json!({"writers": holes, "unconfirmed": {"1": alternating}})),
        with_lists(json!({"superseded": {"2": [piece(0, 1 << 60, 0)]}})),
    ] {
        assert!(cost::check(&bookmark, 1));
    }
}

#[test]
fn a_bookmark_past_a_limit_is_refused_before_it_takes_memory() {
    let packed = json!({"1": {"writers": [[1, 1, "m", 0]], "pieces": "AAEAAQABAAEAAQAB".repeat(600_000)}});
    let memory = json!({"1": {"jumps": vec![[0; 2]; 17], "abandoned": "", "recent": []}});
    let other_firms = format!("\n{{\"type\":\"order\",\"other_firms\":[{}0]}}", "0,".repeat(1 << 18));
    for (bookmark, expected, most_heap) in [
        (" ".repeat(MOST_BOOKMARK_BYTES + 1), "too many bytes", 0),
        (with_lists(json!({"x": []})).replace("[]", &format!("[{}[]]", "[],".repeat(1 << 21))), "entries", 0),
        (with_lists(json!({"packed": packed})), "damaged, or too many", 20 << 20),
        (with_lists(json!({"memory": memory})), "jumps", 1 << 16),
        (
            with_lists(json!({"unconfirmed": {"1": [[0, 1 << 20, 1, [1, 1, "m", 0]]]}})),
            "unconfirmed",
            1 << 16,
        ),
        (with_lists(json!({})) + &other_firms, "in one event", 1 << 16),
    ] {
        let mut error = None::<CursorError>;
        let heap = allocation_counter::measure(|| error = Cursor::from_bookmark(&bookmark).err()).bytes_max;
        assert!(error.unwrap().to_string().contains(expected) && heap <= most_heap, "{expected}: {heap}");
    }
}

/// The Python package's tests tell the same story.
#[test]
fn a_firm_past_its_budget_loses_only_its_own_holes_and_writers() {
    let mut cursor = Cursor::default();
    for at in 0..300 {
        is_repeat(&mut cursor, order(2, 2, at, (9, 2 * at + 2), 0));
    }
    for at in 0..20_000 {
        is_repeat(&mut cursor, order(1, 1, 2 * at, (at % 8, 1_000_000 - 2 * at), at));
        is_repeat(&mut cursor, order(1, 1, 2 * at + 1, (10 + at / 10, 1), at));
        cursor.confirm(&[(NodeId(1), 2 * at)].into());
    }
    let saved: Value = cursor.save_brief().parse().unwrap();
    let writers = saved["writers"]["1"].as_array().unwrap();
    let runs: usize = writers.iter().map(|it| it["turns"].as_array().unwrap().len()).sum();
    assert_eq!((writers.len(), runs), (517, 1026));
    assert!((0..600).all(|at| is_repeat(&mut cursor, order(3, 2, at, (9, at + 1), 0)) == (at % 2 == 1)));
    assert!(is_repeat(&mut cursor, order(4, 1, 0, (2009, 1), 0)));
}

/// Every order is a writer's, and two writers take turns at each node, which is the most that honest orders can cost.
#[test]
fn the_largest_bookmark_of_a_full_venue_resumes_exactly_after_a_minute_with_no_quorum() {
    const MEMBERS: u16 = 4000;
    const COLLUDERS: u16 = 600;
    const FIRST: u64 = 1 << 51;
    let mut cursor = Cursor::unread_before((0..MEMBERS).map(|it| (NodeId(it), FIRST)).collect());
    // Each colluder leaves as many holes as it may, and as many abandoned orders.
    for member in MEMBERS - COLLUDERS..MEMBERS {
        for at in 0..4000 {
            is_repeat(&mut cursor, order(member, member, FIRST + at, (1, (1 << 47) + 2 * at), 0));
        }
        cursor.admit(&mut Event::Abandoned { publisher: NodeId(member), from: FIRST, to: FIRST + 4000 });
    }
    cursor.confirm(&cursor.positions());
    // Four members send three fifths of the 20,000 orders of each second.
    let mut counts = [0; MEMBERS as usize];
    let mut orders = (0..).map(|at: u64| {
        let member = if at % 5 < 3 { at / 5 % 4 } else { at / 5 * 2 % 4000 + at % 5 - 3 };
        let count = counts[member as usize];
        counts[member as usize] += 1;
        order(
            member as u16,
            member as u16,
            FIRST + count,
            (7 + count % 2, 1_000_000 + count / 2),
            at / 20_000,
        )
    });
    for event in orders.by_ref().take(60 * 20_000) {
        is_repeat(&mut cursor, event);
    }
    let mut bookmark = cursor.bookmark();
    let largest = bookmark.len() + events_between_bookmarks(bookmark.len());
    while bookmark.len() < largest {
        let event = orders.next().unwrap();
        bookmark.extend(["\n", &serde_json::to_string(&event).unwrap()]);
        is_repeat(&mut cursor, event);
    }
    eprintln!(
        "the bookmark has {} MiB with its events, and its cursor {}",
        largest >> 20,
        cursor.heap_bytes() >> 20
    );
    assert!(bookmark.contains(r#""unconfirmed":null"#), "a node of 0.5.0 must refuse what it cannot read");
    let mut resumed = Cursor::from_bookmark(&bookmark).unwrap();
    assert!(resumed.save_brief() == cursor.save_brief());

    // The first order of the busiest member and of a quiet one is known, as a copy and as a retry.
    for member in [0, 1000] {
        assert!(is_repeat(&mut resumed, order(MEMBERS + member, member, 0, (7, 1_000_000), 70)));
        let (publisher, next) = (NodeId(member), resumed.positions()[&NodeId(member)]);
        let parts = resumed.divide(publisher, FIRST, next);
        let from = FIRST + 1;
        assert_eq!(
            parts,
            [
                Event::Abandoned { publisher, from, to: next },
                Event::Superseded { publisher, from: FIRST, to: from }
            ]
        );
        assert!(parts.into_iter().all(|mut it| resumed.admit(&mut it)));
        let Event::Order(mut retry) = order(member, member, 1 << 52, (8, 1_000_000), 70) else {
            unreachable!()
        };
        retry.conditions.writer = None;
        assert!(is_repeat(&mut resumed, Event::Order(retry)));
    }
    resumed.confirm(&resumed.positions());
    assert!(resumed.bookmark().len() < 20 << 20);
}

#[test]
fn members_that_hold_too_many_orders_open_cost_a_bookmark_only_their_own() {
    let mut cursor = Cursor::default();
    for (member, count) in (0..9).map(|it| (it, if it == 0 { 50_000 } else { 1 << 18 })) {
        for at in 0..count {
            is_repeat(&mut cursor, order(member, member, at, (7 + at % 2, at / 2), 0));
        }
    }
    let part = |saved: &str| {
        let mut cursor = Cursor::from_bookmark(saved).unwrap();
        cursor.confirm(&(1..9).map(|it| (NodeId(it), u64::MAX)).collect());
        let saved: Value = cursor.save_brief().parse().unwrap();
        ["memory", "writers", "unconfirmed"].map(|it| saved[it]["0"].to_string())
    };
    let bookmark = cursor.bookmark();
    assert!(bookmark.len() < 48 << 20, "{}", bookmark.len());
    let mut alone = Cursor::default();
    for at in 0..50_000 {
        is_repeat(&mut alone, order(0, 0, at, (7 + at % 2, at / 2), 0));
    }
    assert!(part(&bookmark) == part(&alone.bookmark()));
}

#[test]
#[should_panic(expected = "open bug 183.7")]
fn a_bookmark_knows_an_honest_members_abandoned_orders_however_many_the_others_have() {
    let mut cursor = Cursor::default();
    let plain = |member, sequence, id| {
        let Event::Order(it) = order(member, member, sequence, (1, id), 0) else { unreachable!() };
        Event::Order(Order { conditions: Conditions::default(), ..it })
    };
    for (member, count) in (0..=600).map(|it| (it, if it == 300 { 1000 } else { 2000 })) {
        assert!((0..count).all(|at| !is_repeat(&mut cursor, plain(member, at, at))));
        cursor.admit(&mut Event::Abandoned { publisher: NodeId(member), from: 0, to: count });
    }
    let mut cursor = Cursor::from_bookmark(&cursor.bookmark()).unwrap();
    let known = (0..1000).filter(|&at| is_repeat(&mut cursor, plain(300, at, at))).count();
    assert!(known >= 250);
    assert_eq!(known, 1000, "open bug 183.7");
}

#[test]
fn what_release_0_5_0_saved_opens_whole() {
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/fixtures/release-0.5.0/cursors");
    for name in ["bookmark.txt", "command.json", "python.json", "python-brief.json"] {
        let text = std::fs::read_to_string(format!("{folder}/{name}")).unwrap();
        let line = text.lines().next().unwrap();
        let mut saved: Value = line.parse().unwrap();
        saved.as_object_mut().unwrap().remove("output");
        assert_eq!(Cursor::load(line).unwrap().save().parse::<Value>().unwrap(), saved, "{name}");

        // Each has read the order `BTC last`, which was not on the tape.
        let mut cursor = Cursor::from_bookmark(&text).unwrap();
        let (publisher, numbers) = (NodeId(1), cursor.in_doubt(NodeId(1)).unwrap());
        assert_eq!(numbers.end - numbers.start, 13, "{name}");
        cursor.admit(&mut Event::Abandoned { publisher, from: numbers.start, to: numbers.end });
        let retry = json!({"type": "order", "publisher": 1, "sequence": 1u64 << 60, "id": "ffff", "instant_ns": 0,
            "arrived_ns": 0, "arrival": "late", "text": "BTC last"});
        assert!(is_repeat(&mut cursor, json::decode_event(retry.to_string().as_bytes()).unwrap().unwrap()));
    }
}
