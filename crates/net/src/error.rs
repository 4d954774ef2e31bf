use protocol::codec::Malformed;
use protocol::version::LINK_VERSION;
use protocol::{NetworkId, PublicKey};
use std::io;

/// Why a link closed, or never opened.
#[derive(Debug, thiserror::Error)]
pub enum LinkError {
    #[error("{0}")]
    Io(#[from] io::Error),
    #[error("the other side closed the connection")]
    Closed,
    #[error("the other side did not answer in time")]
    TimedOut,
    #[error("TLS failed ({0}); check that the address is a Ridgeline validator's")]
    Tls(#[from] rustls::Error),
    #[error("the other side does not speak Ridgeline's protocol; check the address")]
    NotRidgeline,
    #[error("the other side speaks link version {0}, and this build version {LINK_VERSION}; upgrade the older one")]
    Version(u16),
    #[error("the other side is in network {theirs}, and this one in {ours}; check that both have the same genesis")]
    Network { ours: NetworkId, theirs: NetworkId },
    #[error("that address is held by the key {0}, which is not the one in the directory; check the address")]
    WrongKey(PublicKey),
    #[error("the key {0} is not in the validator's directory; use a key that is, or have the operators add this one")]
    NotListed(PublicKey),
    #[error(
        "the validator has no room for another connection of this access key; give some of its holders another key"
    )]
    Full,
    #[error("the other side sent a frame of {bytes} bytes, where the limit is {limit}")]
    FrameTooLarge { bytes: usize, limit: usize },
    #[error("the other side sent a {0}")]
    Malformed(#[from] Malformed),
    #[error("the other side does not read what it is sent")]
    NotReading,
}

impl LinkError {
    /// Whether the other side was reached and the two do not fit, so that dialling again soon cannot help.
    pub fn is_refusal(&self) -> bool {
        use LinkError::*;
        matches!(self, Tls(_) | NotRidgeline | Version(_) | Network { .. } | WrongKey(_) | NotListed(_) | Full)
    }
}
