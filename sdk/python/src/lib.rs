//! The Rust client, for the package in `../ridgeline`, which gives it Python's types. Records cross as JSON.
#![cfg(feature = "extension")]

mod hearsay;
mod link;
mod proofs;
mod signing;

use client::ErrorCode;
use pyo3::prelude::*;

pyo3::import_exception!(ridgeline.errors, Error);

fn error(code: ErrorCode, why: impl std::fmt::Display) -> PyErr {
    Error::new_err((code.word(), format!("{why:#}")))
}

fn malformed(why: impl std::fmt::Display) -> PyErr {
    error(ErrorCode::Malformed, why)
}

fn decode<T: borsh::BorshDeserialize>(bytes: &[u8]) -> PyResult<T> {
    protocol::codec::decode(bytes).map_err(malformed)
}

#[pymodule]
mod _native {
    #[pymodule_export]
    use super::{
        link::Batch, link::Link, proofs::Verifier, proofs::denial_in, proofs::is_refund, proofs::may_open_for,
        signing::Key, signing::Signed,
    };
}
