//! Governance records validators by key. People know them by shard, seat and host.

use protocol::{Committee, Directory, Member, PublicKey, Seat};
use std::collections::BTreeMap;

/// Decisions show a key whole, or its first digits.
const KEY_DIGITS: [usize; 2] = [8, 64];

/// By the key in hexadecimal. One who has left keeps the name of its last seat.
#[derive(Default)]
pub(super) struct Names(BTreeMap<String, String>);

impl Names {
    pub fn learn_directory(&mut self, directory: &Directory) {
        for Member { key, endpoint } in directory.standbys.iter().chain(&directory.notices.leaving) {
            self.0.entry(key.to_string()).or_insert_with(|| endpoint.clone());
        }
        directory.sitting().for_each(|committee| self.learn_committee(committee));
    }

    pub fn learn_committee(&mut self, committee: &Committee) {
        for seat in Seat::all() {
            let Member { key, endpoint } = committee.member(seat);
            self.learn(key, format!("{:?} seat {seat} at {endpoint}", committee.shard()));
        }
    }

    fn learn(&mut self, key: &PublicKey, name: String) {
        self.0.insert(key.to_string(), name);
    }

    /// None if no key begins so, or more than one.
    fn of(&self, digits: &str) -> Option<&str> {
        let digits = Some(digits).filter(|it| KEY_DIGITS.contains(&it.len()))?;
        let mut fitting = self.0.range(digits.to_owned()..).take_while(|(key, _)| key.starts_with(digits));
        let (_, name) = fitting.next()?;
        fitting.next().is_none().then_some(name.as_str())
    }

    /// The text, with names for validators' keys. Other keys, such as operators', have no name and stay.
    pub fn reword(&self, text: impl ToString) -> String {
        let text = text.to_string();
        let (mut reworded, mut rest) = (String::new(), text.as_str());
        while let Some(first) = rest.chars().next() {
            let end = rest.find(|it: char| it.is_alphanumeric() != first.is_alphanumeric()).unwrap_or(rest.len());
            let (word, after) = rest.split_at(end);
            // In `KEY at HOST:PORT`, the endpoint is name enough.
            let located = after.strip_prefix(" at ").filter(|it| it.split(' ').take(1).any(|it| it.contains(':')));
            rest = match (self.of(word), located) {
                (Some(_), Some(endpoint)) => endpoint,
                (name, _) => {
                    reworded.push_str(name.unwrap_or(word));
                    after
                }
            };
        }
        reworded
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_gets_its_name_unless_it_is_unknown_or_ambiguous() {
        let (mut names, key) = (Names::default(), PublicKey([0xab; 32]));
        names.learn(&key, "Å".into());
        assert_eq!(names.reword(format!("{key:?} is back, say [{key}, cdcdcdcd]")), "Å is back, say [Å, cdcdcdcd]");
        assert_eq!(names.reword(format!("to {key:?} at a.example:7, {key:?} at 12 ø")), "to a.example:7, Å at 12 ø");

        let mut twin = key;
        twin.0[31] = 0;
        names.learn(&twin, "B".into());
        assert_eq!(names.reword(format!("{key:?} {key} {twin}")), "abababab Å B");
    }
}
