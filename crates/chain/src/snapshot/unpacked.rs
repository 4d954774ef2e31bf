//! The work on a part that needs none of the others, so that any thread can do it. Nothing vouches for its result yet.

use super::{Item, Part};
use crate::BadSnapshot;
use crate::memory::BlockResults;
use ledger::{Built, BuiltRows, PieceRecords};
use protocol::Header;
use protocol::codec::decode;
use std::sync::Arc;

/// A part that is decoded and hashed.
pub struct Unpacked {
    pub(super) index: u32,
    pub(super) items: Vec<(Item, Hashed)>,
}

/// Each field is for one kind of item.
#[derive(Default)]
pub(super) struct Hashed {
    pub accounts: Built,
    /// It has taken the item's rows.
    pub rows: BuiltRows,
    /// It has taken the item's records.
    pub block: Option<Arc<BlockResults>>,
}

impl Unpacked {
    pub fn new(part: &[u8]) -> Result<Self, BadSnapshot> {
        let Part { index, items } = decode(part)?;
        Ok(Self { index, items: items.into_iter().map(hash).collect() })
    }
}

fn hash(mut item: Item) -> (Item, Hashed) {
    if let Item::AccountsWithRecords(piece, list) = item {
        let records = PieceRecords::of(&piece, &list);
        item = Item::PackedAccounts(piece, records);
    }
    let mut hashed = Hashed::default();
    match &mut item {
        Item::Accounts(piece) => hashed.accounts = piece.build(&PieceRecords::default()),
        Item::PackedAccounts(piece, records) => hashed.accounts = piece.build(records),
        Item::Rows(piece) => hashed.rows = piece.build(),
        Item::Block(header, records) => {
            let header = |records| Header { records, ..Header::clone(header) };
            hashed.block = Some(Arc::new(BlockResults::new(std::mem::take(records), header)));
        }
        _ => {}
    }
    (item, hashed)
}
