//! The test of an open bug passes only while it fails in the stated way.

use ridgeline_protocol::fixtures::expected_failure;

#[test]
fn a_bug_that_still_shows_passes() {
    expected_failure("a-1", "paid twice", || panic!("a fare was paid twice"));
    expected_failure("a-1", "paid twice", || assert_eq!(2, 1, "a fare was paid twice"));
}

#[test]
#[should_panic(expected = "a-1 no longer shows")]
fn a_bug_that_no_longer_shows_fails() {
    expected_failure("a-1", "paid twice", || ());
}

#[test]
#[should_panic(expected = "failed with: no such file")]
fn a_failure_for_another_reason_fails() {
    expected_failure("a-1", "paid twice", || panic!("no such file"));
}
