//! What the state of the running venue says against a roster, as one node shows it.

use anyhow::bail;
use evencast_config::NodeConfig;
use evencast_roster::{Amendment, Chain, Terms};

use super::{history, wire_switch};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Step {
    /// Proposing and approving, which need no node.
    Draft,
    Review,
    /// The first one that binds a signer. If the roster were then refused, it would keep its number from a revocation.
    Signature,
    Enactment {
        are_gone: bool,
    },
}

pub enum Objection {
    /// The roster would do harm now.
    Shown(String),
    /// It may, and no node here can tell.
    Unknown(String),
    /// It would, unless the members that the node cannot reach are gone for good.
    UnlessGone(String),
}

/// `terms` are as the amendment would make those of `chain`. A doubt stops only the steps that bind.
pub fn check(
    node: Option<&NodeConfig>,
    step: Step,
    chain: &Chain,
    amendment: &Amendment,
    terms: &Terms,
) -> anyhow::Result<()> {
    let (now, next) = (chain.terms().roster(), terms.roster());
    let objections = (!chain.is_draft()).then(|| {
        [wire_switch::objection(node, chain, &now, &next, amendment), history::objection(node, &now, &next)]
    });
    for objection in objections.into_iter().flatten().flatten() {
        match (objection, step) {
            (Objection::Shown(cause), _)
            | (Objection::Unknown(cause), Step::Signature | Step::Enactment { .. })
            | (Objection::UnlessGone(cause), Step::Enactment { are_gone: false }) => bail!(cause),
            (Objection::Unknown(cause) | Objection::UnlessGone(cause), Step::Review) => {
                eprintln!("note: {cause}")
            }
            (Objection::Unknown(_), Step::Draft) | (Objection::UnlessGone(_), _) => {}
        }
    }
    let has_one_signer = chain.terms().signers().threshold == 1;
    match step {
        Step::Draft => Ok(()),
        // An only signer knows that nobody else holds what it has signed, and can sign another roster `--instead`.
        Step::Signature if node.is_none() && has_one_signer => Ok(()),
        // Members that have stopped since the first signature must not keep its number from a revocation.
        _ => wire_switch::check_members_can_follow(
            node,
            matches!(step, Step::Enactment { .. }) && !has_one_signer,
            &now,
            &next,
        ),
    }
}
