//! Faults that several tests make.

use crate::net::Net;

/// Datagrams pass only within each group.
pub fn split(net: &mut Net, groups: &[&[usize]]) {
    let groups: Vec<_> = groups.iter().map(|group| group.to_vec()).collect();
    net.passes = Box::new(move |from, to| groups.iter().any(|it| it.contains(&from) && it.contains(&to)));
}

pub fn heal(net: &mut Net) {
    net.passes = Box::new(|_, _| true);
}

pub fn replace_disk(net: &mut Net, node: usize) {
    net.kill(node);
    net.nodes[node].disk.clear();
    net.start(node);
}
