//! Orders of different tokens under one id.

use evencast_client::{OrderId, PublishError, Publisher, Refusal, Submission};
use evencast_config::{Scope, Token, TokenHash, TokenLimits};

use crate::rig::{Chain, ME, Rig, handed_over, until};

const ID: OrderId = OrderId(1);
const REFUSED: Result<u64, PublishError> = Err(PublishError::Refused(Refusal::OldId));
const UNKNOWN: Result<u64, PublishError> =
    Err(PublishError::Unknown { id: ID, last_refusal: Some(Refusal::OldId) });

/// Each token's name and secret.
fn admit(rig: &Rig, tokens: &[(&str, &str)]) {
    let token = |&(name, secret): &(&str, &str)| {
        Token::new(name, &[Scope::Publish], TokenHash::of(secret), TokenLimits::default())
    };
    rig.settings.access.admit_only("credential", &Vec::from_iter(tokens.iter().map(token)));
}

/// Alice has published one order.
async fn after_alices_order() -> Rig {
    let mut rig = Rig::unix();
    rig.settings.tape.rosters_file = rig.directory.path().join("rosters.toml");
    rig.restart();
    admit(&rig, &[("alice", "a"), ("bob", "b")]);
    assert_eq!(send(&rig, "a", first()).await, Ok(0));
    rig.append(handed_over(Chain::new(ME.0).next([ID.0], b"buy")));
    until(|| rig.directory.path().join("senders").metadata().is_ok_and(|it| it.len() > 0)).await;
    rig
}

fn first() -> Submission {
    Submission::new("buy").with_id(ID)
}

fn retry() -> Submission {
    Submission::new("buy").retry_of(ID)
}

async fn send(rig: &Rig, secret: &str, order: Submission) -> Result<u64, PublishError> {
    let publisher = Publisher::connect(rig.target.clone().with_credential(secret)).await.unwrap();
    publisher.submit(order).await.confirmed().await.map(|it| it.sequence)
}

#[tokio::test]
async fn only_the_token_that_sent_an_order_is_told_its_number_even_after_a_restart() {
    let rig = after_alices_order().await;
    for _ in 0..2 {
        assert_eq!([send(&rig, "b", first()).await, send(&rig, "b", retry()).await], [REFUSED, UNKNOWN]);
        assert_eq!([send(&rig, "a", first()).await, send(&rig, "a", retry()).await], [Ok(0); 2]);
        rig.restart();
    }
    // Only the log has it now.
    rig.core().sequences = [(OrderId(9), 0)].into();
    assert_eq!([send(&rig, "b", retry()).await, send(&rig, "a", retry()).await], [UNKNOWN, Ok(0)]);
}

#[tokio::test]
async fn a_sender_that_the_disk_refused_is_saved_once_the_disk_is_mended() {
    let rig = after_alices_order().await;
    let [file, aside] = ["senders", "aside"].map(|it| rig.directory.path().join(it));
    let length = file.metadata().unwrap().len();
    std::fs::rename(&file, &aside).unwrap();
    std::fs::create_dir(&file).unwrap();
    let bobs = Submission::new("sell").with_id(OrderId(2));
    assert_eq!(send(&rig, "b", bobs.clone()).await, Ok(1));
    let mut chain = Chain::new(ME.0);
    chain.next([ID.0], b"buy");
    rig.append(handed_over(chain.next([2], b"sell")));
    tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    std::fs::remove_dir(&file).unwrap();
    std::fs::rename(&aside, &file).unwrap();
    until(|| file.metadata().unwrap().len() > length).await;
    rig.restart();
    assert_eq!(send(&rig, "a", bobs).await, REFUSED);
}

#[tokio::test]
async fn a_retry_is_known_under_a_renewed_token() {
    let rig = after_alices_order().await;
    admit(&rig, &[("alice", "new")]);
    assert_eq!([send(&rig, "new", first()).await, send(&rig, "new", retry()).await], [Ok(0); 2]);
    admit(&rig, &[("alice-2", "newer")]);
    assert_eq!([send(&rig, "newer", first()).await, send(&rig, "newer", retry()).await], [REFUSED, Ok(0)]);
}

#[tokio::test]
async fn only_a_retry_gets_the_number_of_an_order_whose_sender_is_unknown() {
    let rig = after_alices_order().await;
    std::fs::remove_file(rig.directory.path().join("senders")).unwrap();
    rig.restart();
    assert_eq!(send(&rig, "b", Submission::new("sell").with_id(OrderId(2))).await, Ok(1));
    assert_eq!([send(&rig, "b", first()).await, send(&rig, "a", retry()).await], [REFUSED, Ok(0)]);
}

#[tokio::test]
async fn any_token_may_retry_an_id_that_a_library_has_drawn() {
    let (rig, order) = (after_alices_order().await, Submission::new("sell"));
    assert_eq!(send(&rig, "a", order.clone()).await, Ok(1));
    assert_eq!(send(&rig, "b", order.clone().retry_of(order.id())).await, Ok(1));
}
