//! Unconfirmed orders that few nodes hold when their publisher loses its disk.

use evencast_proto::Record;

use crate::faults::{heal, replace_disk, split};
use crate::net::{Net, id, ms};

#[test]
fn a_first_order_that_is_lost_with_its_disk_is_settled_though_no_other_follows() {
    let mut net = Net::new(5, 1).started();
    split(&mut net, &[&[0, 1], &[2, 3, 4]]);
    let (stray, _) = net.publish(0, 1, 10, ms(300))[0];
    split(&mut net, &[&[0, 2, 3, 4]]);
    replace_disk(&mut net, 0);
    net.run(ms(4000));
    heal(&mut net);
    net.run(ms(5000));
    let passes_over = |record: &Record| matches!(record, Record::Batch { batch, .. } if batch.header().publisher == id(0) && batch.header().passes_over(stray + 1));
    assert!((0..5).all(|node| net.records(node).iter().any(passes_over)));
}
