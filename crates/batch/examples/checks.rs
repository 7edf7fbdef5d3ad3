//! Times a signature's check among 4,000 keys: `cargo run --profile dist -p evencast-batch --example checks`.

use std::time::Instant;

use evencast_batch::crypto::{Hash, Production, SecretKey, Suite, prepare_key};

const KEYS: u32 = 4000;
const CHECKS: u32 = 40_000;
const ROUNDS: usize = 7;

fn hash(number: u32) -> Hash {
    blake3::hash(&number.to_le_bytes()).into()
}

fn main() {
    let secrets: Vec<_> = (0..KEYS).map(|number| SecretKey::from_bytes(hash(number))).collect();
    for secret in &secrets {
        prepare_key(&secret.public());
    }
    for (name, keys) in [("one key", 1), ("4,000 keys", KEYS as usize)] {
        let signed: Vec<_> = (KEYS..KEYS + CHECKS)
            .map(|number| {
                let digest = hash(number);
                let secret = &secrets[usize::from(u16::from_le_bytes([digest[0], digest[1]])) % keys];
                (secret.public(), digest, Production::sign(secret, &digest))
            })
            .collect();
        let signed = Vec::from_iter(signed.iter().map(|(key, digest, signature)| (key, *digest, signature)));
        for group in [1, 2, 4, 8] {
            let mut rounds = [(); ROUNDS].map(|()| {
                let start = Instant::now();
                assert!(signed.chunks(group).flat_map(Production::verify_each).all(|holds| holds));
                start.elapsed() / CHECKS
            });
            rounds.sort();
            let [best, median, worst] = [0, ROUNDS / 2, ROUNDS - 1].map(|at| rounds[at]);
            println!("{name}, {group} at a time: {median:.2?} a check, from {best:.2?} to {worst:.2?}");
        }
    }
}
