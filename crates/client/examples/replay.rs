//! The smallest engine: it goes on from a snapshot, which is a block's number, and counts each publisher's orders.
//!
//!     cargo run --profile dist -p evencast-client --example replay 127.0.0.1:7421 FIRST_BLOCK LAST_BLOCK

use std::collections::BTreeMap;

use evencast_client::{Tape, Target};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [api, first, last] = &arguments[..] else {
        return Err("give an endpoint, and the numbers of the first and last blocks".into());
    };
    let mut tape = Tape::connect(Target::new(api.parse()?), Some(first.parse()?)).await?;
    let (last, mut counts) = (last.parse::<u64>()?, BTreeMap::<_, u64>::new());
    while tape.cursor() <= last {
        for order in tape.next().await?.orders {
            *counts.entry(order.publisher).or_default() += 1;
        }
    }
    counts.iter().for_each(|(publisher, orders)| println!("{publisher} {orders}"));
    Ok(())
}
