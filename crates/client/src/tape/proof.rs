//! The proof that a block is final, which `evencast verify` checks with the venue's roster alone.

use base64::prelude::{BASE64_STANDARD, Engine};

use crate::evidence::fetch_page;
use crate::{EvidenceError, Target};

/// As text it is [`Self::HEADING`], and then base64.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockProof(pub Vec<u8>);

impl BlockProof {
    pub const HEADING: &str = "evencast-block-1:";

    /// Asks each node in turn for it. It blocks.
    pub fn fetch(target: &Target, number: u64) -> Result<Self, EvidenceError> {
        let page = fetch_page(target, &format!("/v1/block/{number}"))?;
        Self::parse(&page).ok_or_else(|| EvidenceError::Declined(page.trim().into()))
    }

    /// Line breaks and spaces do not count.
    pub fn parse(text: &str) -> Option<Self> {
        let text: String = text.split_whitespace().collect();
        BASE64_STANDARD.decode(text.strip_prefix(Self::HEADING)?).ok().map(Self)
    }
}

impl std::fmt::Display for BlockProof {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}{}", Self::HEADING, BASE64_STANDARD.encode(&self.0))
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;

    use super::*;
    use crate::Endpoint;

    #[test]
    fn a_proof_waits_for_a_block_that_its_node_is_still_fetching() {
        let (node, proof) = (TcpListener::bind("127.0.0.1:0").unwrap(), BlockProof(vec![7]));
        let target = Target::new(Endpoint::Tcp(node.local_addr().unwrap()));
        let answers = ["202 Accepted\r\n\r\nstill fetching".to_owned(), format!("200 OK\r\n\r\n{proof}")];
        std::thread::spawn(move || {
            for (answer, mut client) in answers.into_iter().zip(node.incoming().map(Result::unwrap)) {
                BufReader::new(&client).lines().find(|line| line.as_ref().unwrap().is_empty());
                write!(client, "HTTP/1.1 {answer}").unwrap();
            }
        });
        assert_eq!(BlockProof::fetch(&target, 1).unwrap().0, proof.0);
    }
}
