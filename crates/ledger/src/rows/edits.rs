//! N3: how one set of rows differs from an earlier one.

use super::Rows;
use super::tree::{Kept, Span, Tree};
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::Row;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct RowEdit(Edit);

#[derive(Clone, BorshSerialize, BorshDeserialize)]
enum Edit {
    Removed(Row),
    Added(Kept),
}

impl Rows {
    /// It looks only where the two share nothing.
    pub fn edits_since(&self, earlier: &Self) -> Vec<RowEdit> {
        let mut edits = Vec::new();
        compare(&earlier.tree, &self.tree, &mut edits);
        edits
    }

    pub fn edit(&mut self, RowEdit(edit): &RowEdit) {
        let (Edit::Removed(row) | Edit::Added(Kept { row, .. })) = edit;
        let (id, mut removed) = (row.identity(), None);
        self.change(id, |rows, place| {
            removed = place.ok().map(|at| rows.remove(at).row);
            if let Edit::Added(kept) = *edit {
                rows.insert(place.unwrap_or_else(|at| at), Kept { path: id.path, ..kept });
            }
        });
        removed.inspect(|old| self.tally(id.bucket(), old, -1));
        if let Edit::Added(_) = edit {
            self.tally(id.bucket(), row, 1);
        }
    }
}

fn compare(old: &Tree, new: &Tree, edits: &mut Vec<RowEdit>) {
    if old.is_same(new) {
        return;
    }
    if let (Some(old), Some(new)) = (old.halves(), new.halves()) {
        return old.iter().zip(new).for_each(|(old, new)| compare(old, new, edits));
    }
    // One of the two is a leaf, so the other's rows are each compared with few.
    let [old, new] = [old, new].map(|tree| Vec::from_iter(tree.walk(Span::ALL, |_, _| true)));
    let lacks = |all: &[&Kept], kept: &Kept| !all.iter().any(|it| (it.row, it.is_sent) == (kept.row, kept.is_sent));
    edits.extend(old.iter().filter(|it| lacks(&new, it)).map(|it| RowEdit(Edit::Removed(it.row))));
    edits.extend(new.iter().filter(|it| lacks(&old, it)).map(|&&it| RowEdit(Edit::Added(it))));
}
