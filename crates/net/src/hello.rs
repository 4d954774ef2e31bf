//! N4: the first bytes that each side sends inside TLS. Their layout is the same in every version.

use crate::LinkError;
use protocol::NetworkId;
use protocol::version::LINK_VERSION;

const MAGIC: &[u8] = b"ridgeline";
pub(crate) const HELLO_BYTES: usize = MAGIC.len() + 2 + 16 + 1;

/// What a dialler wants to be taken for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    Validator,
    Client,
}

/// The last byte of a hello: the dialler's role, or the answer to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Word {
    Iam(Role),
    /// In place of `Iam(Client)`, from one that was told `Full` and has work to do. A validator that does not know the
    /// word answers `Mismatch`.
    Insist,
    Welcome,
    NotListed,
    Full,
    /// The answer to a hello of another version or network. The bytes before it say which ours are.
    Mismatch,
    /// U6: a dialler's question, in place of a role. The answer repeats it, and two bytes follow: the newest rules that
    /// the build knows.
    Rules,
}

const WORDS: [(u8, Word); 8] = [
    (b'v', Word::Iam(Role::Validator)),
    (b'c', Word::Iam(Role::Client)),
    (b'i', Word::Insist),
    (b'w', Word::Welcome),
    (b'n', Word::NotListed),
    (b'f', Word::Full),
    (b'm', Word::Mismatch),
    (b'r', Word::Rules),
];

/// `version` is ours when we dial, and the link's when we answer.
pub(crate) fn encode(version: u16, network: NetworkId, word: Word) -> Vec<u8> {
    let (letter, _) = WORDS.into_iter().find(|&(_, known)| known == word).expect("every word has a letter");
    [MAGIC, &version.to_le_bytes(), &network.0, &[letter]].concat()
}

/// U6: the version of a link whose other side said `hello`. It is the last release's if that side is of it, and else ours.
pub(crate) fn common_version(hello: &[u8; HELLO_BYTES]) -> u16 {
    let last = LINK_VERSION - 1;
    if hello[MAGIC.len()..].starts_with(&last.to_le_bytes()) { last } else { LINK_VERSION }
}

pub(crate) fn decode(hello: &[u8; HELLO_BYTES], ours: NetworkId) -> Result<Word, LinkError> {
    let Some(&[low, high, ref network @ .., letter]) = hello.strip_prefix(MAGIC) else {
        return Err(LinkError::NotRidgeline);
    };
    let version = u16::from_le_bytes([low, high]);
    let word = WORDS.into_iter().find(|&(known, _)| known == letter).map(|(_, word)| word);
    // U6: the next release speaks our version too, and our answer tells it to.
    let will_speak_ours =
        version == LINK_VERSION + 1 && matches!(word, Some(Word::Iam(_) | Word::Insist | Word::Rules));
    if version != common_version(hello) && !will_speak_ours {
        return Err(LinkError::Version(version));
    }
    let theirs = NetworkId(network.try_into().expect("a hello has a fixed length"));
    if theirs != ours {
        return Err(LinkError::Network { ours, theirs });
    }
    word.ok_or(LinkError::NotRidgeline)
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::fixtures::NETWORK;

    #[test]
    fn the_layout_is_pinned() {
        assert_eq!(encode(LINK_VERSION, NETWORK, Word::Iam(Role::Client)), b"ridgeline\x07\x00a fixture's net.c");
        assert_eq!(decode(b"ridgeline\x07\x00a fixture's net.w", NETWORK).unwrap(), Word::Welcome);
        assert_eq!(decode(b"ridgeline\x07\x00a fixture's net.r", NETWORK).unwrap(), Word::Rules);
        assert_eq!(decode(b"ridgeline\x06\x00a fixture's net.w", NETWORK).unwrap(), Word::Welcome);
    }

    #[test]
    fn link_version_5_is_not_spoken() {
        assert!(matches!(decode(b"ridgeline\x05\x00a fixture's net.c", NETWORK), Err(LinkError::Version(5))));
    }
}
