//! Real readers of the tape, on the client library.

use std::sync::Arc;

use evencast_client::{Error, Tape, Target};
use evencast_types::NodeId;
use tokio::time::timeout;

use super::clients::{ROAM_EVERY, Recorder};
use crate::record::{Fact, Taped};

/// One stays with each node until that is removed. Each starts again past a `too_old`.
pub(super) async fn start(recorder: &Arc<Recorder>, nodes: Vec<(NodeId, Target)>) -> anyhow::Result<()> {
    for (node, target) in nodes {
        let tape = Tape::connect(target.clone(), None).await?;
        recorder.add(Fact::Tape(node.0.into(), Taped::From(tape.cursor())));
        tokio::spawn(read(Arc::clone(recorder), node, target, tape));
    }
    Ok(())
}

/// It ends if the library gives up, and the blocks that are then missing tell of that.
async fn read(recorder: Arc<Recorder>, node: NodeId, target: Target, mut tape: Tape) {
    let say = |taped| recorder.add(Fact::Tape(node.0.into(), taped));
    while !recorder.removed().contains(&node) {
        match timeout(ROAM_EVERY, tape.next()).await {
            Ok(Ok(block)) => recorder.see_block(node.0.into(), &block),
            Ok(Err(Error::TooOld { first })) => {
                say(Taped::TooOld { first });
                say(Taped::From(first));
                tape = loop {
                    match Tape::connect(target.clone(), Some(first)).await {
                        Ok(tape) => break tape,
                        Err(_) => tokio::time::sleep(ROAM_EVERY).await,
                    }
                };
            }
            Ok(Err(_)) => return,
            Err(_) => {}
        }
    }
    say(Taped::Left);
}
