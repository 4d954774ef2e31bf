//! The ground floor against hostile input, other implementations, and its own pinned formats.

mod addresses;
mod certificates;
mod decoding;
mod expected_failures;
mod fingerprints;
mod genesis;
mod governance;
mod largest;
mod merkle;
mod proofs;
mod samples;
mod signatures;
mod times;
mod vectors;
mod vectors_5;
mod vectors_8;
