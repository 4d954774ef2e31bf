//! How readers reach the index. On the archive's machine they use a socket in its folder, and the folder's mode decides who
//! may. From elsewhere they use TLS, with a key that the archive's operator has listed.
//!
//! Each side sends frames: a length of four bytes, and so many bytes. The archive says hello, and the reader sends requests. All of
//! them are answered from one moment of the index, until it sends an empty frame.

mod reader;
mod readers;
mod server;
mod stream;

pub(crate) use reader::Reader;
pub use readers::Readers;
pub use server::Listening;
pub(crate) use server::Server;

use crate::Error;
use crate::index::keys::FORMAT;
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{NetworkId, SecretKey};
use std::path::Path;

#[derive(BorshSerialize, BorshDeserialize)]
struct Hello {
    format: u32,
    network: NetworkId,
}

impl Hello {
    fn of(network: NetworkId) -> Self {
        Self { format: FORMAT, network }
    }
}

/// The last byte of each frame of an answer.
const MORE: u8 = 0;
const LAST: u8 = 1;
const FAILED: u8 = 2;

/// What an archive may say instead of an answer.
#[derive(BorshSerialize, BorshDeserialize)]
enum Failure {
    Unfit(String),
    Corrupt(String),
    File(String, String),
    Other(String),
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        match error {
            Error::Unfit(why) => Self::Unfit(why),
            Error::Corrupt(why) => Self::Corrupt(why),
            Error::File { path, why } => Self::File(path.display().to_string(), why),
            Error::Database(why) => Self::Other(why),
            other => Self::Other(other.to_string()),
        }
    }
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::Unfit(why) => Self::Unfit(why),
            Failure::Corrupt(why) => Self::Corrupt(why),
            Failure::File(path, why) => Self::File { path: path.into(), why },
            Failure::Other(why) => Self::Database(why),
        }
    }
}

pub(crate) fn read_key(file: &Path) -> Result<SecretKey, Error> {
    node::key_file::read(file).map_err(|why| Error::Unfit(why.to_string()))
}
