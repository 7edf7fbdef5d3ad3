use std::fmt::Write;

use evencast_world::Venue;

pub fn describe(venue: &Venue, all: bool) -> anyhow::Result<String> {
    let mut text = String::new();
    let counts = [("orders", venue.orders.len()), ("events", venue.events.len())];
    let counts = counts.map(|(name, count)| (name.to_owned(), count.to_string()));
    for (name, value) in venue.parameters().into_iter().chain(counts) {
        writeln!(text, "{name:<44}{value}")?;
    }
    for phase in &venue.phases {
        writeln!(text, "phase {:?}: {} to {} s", phase.name, seconds(phase.from_ns), seconds(phase.to_ns))?;
    }
    if all {
        list(venue, &mut text)?;
    }
    Ok(text)
}

fn list(venue: &Venue, text: &mut String) -> std::fmt::Result {
    let network = &venue.network;
    for node in venue.ids() {
        let (host, name) = (network.host(node.into()), &venue.names[node.index()]);
        let (city, prefix) =
            (network.city_name(network.city_of(node.into())), network.subnet(host.subnet).prefix);
        write!(
            text,
            "node {node} {name:?}: {city}, {} in {prefix}, access {} us",
            host.address,
            host.access_ns / 1000
        )?;
        let role = venue.colludes[node.index()].then_some("colludes");
        for note in role.into_iter().chain(network.obstacles(node.into()).map(|obstacle| obstacle.name())) {
            write!(text, ", {note}")?;
        }
        writeln!(text)?;
    }
    for event in &venue.events {
        writeln!(text, "event at {} s: {:?}", seconds(event.at_ns), event.action)?;
    }
    for order in &venue.orders {
        writeln!(
            text,
            "order at {} s: {} bytes from node {}",
            seconds(order.at_ns),
            order.bytes,
            order.publisher
        )?;
    }
    Ok(())
}

fn seconds(nanos: u64) -> f64 {
    nanos as f64 / 1e9
}
