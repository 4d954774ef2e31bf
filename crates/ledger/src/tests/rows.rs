//! The trie of rows against a plain map.

use crate::{Account, RowImport, Rows};
use protocol::fixtures::address;
use protocol::{Amount, Backing, Day, IdempotencyKey, Row, RowId, RowSubject, Run, Terms, TransferId};
use std::collections::{BTreeMap, BTreeSet};

fn through_pieces(rows: &Rows) -> Rows {
    let mut import = RowImport::begin(rows.root());
    for mut piece in rows.cuttings().map(|it| it.piece()) {
        let built = piece.build();
        import.add(&piece, built).unwrap();
    }
    assert!(import.is_complete());
    import.finish()
}

#[test]
fn whatever_was_done_it_has_the_rows_of_a_map_and_the_root_of_a_tree_that_is_built_anew() {
    let (mut random, accounts) = (fastrand::Rng::with_seed(1), Vec::from_iter((0..12).map(address)));
    let (mut rows, mut model, mut sent) = (Rows::default(), BTreeMap::<RowId, Row>::new(), BTreeSet::new());
    for _ in 0..400 {
        let (before, root_before) = (rows.clone(), rows.root());
        let account = Account::new(accounts[random.usize(..accounts.len())]);
        let (bucket, most, today) = (account.bucket(), random.usize(1..300), Day(random.u32(..6)));
        match random.u8(..8) {
            0 => {
                let due = model.values().filter(|it| it.last_day < today && it.bucket() != bucket).take(most);
                let due = Vec::from_iter(due.copied());
                assert_eq!(rows.sweep(today, most, |it| it != bucket), due);
                due.iter().for_each(|row| _ = model.remove(&row.identity()));
            }
            1 => {
                let unsent = model.iter().filter(|(id, _)| id.bucket() == bucket && !sent.contains(*id)).take(most);
                let (ids, unsent): (Vec<_>, Vec<_>) = unsent.map(|(&id, &row)| (id, row)).unzip();
                assert_eq!(rows.send(Run::of(bucket), most), unsent);
                sent.extend(ids);
            }
            2 => {
                rows.give_up(bucket);
                model.retain(|id, _| id.bucket() != bucket);
            }
            _ => (0..random.choice([1, 9, 200]).unwrap()).for_each(|_| {
                let key = IdempotencyKey::of_text(&random.u32(..900).to_string());
                let refund = RowSubject::refund(TransferId([random.u8(..3); 32]), key, Amount(1));
                let subject = random.choice([refund, RowSubject::payment(key, Terms([0; 16]))]).unwrap();
                let backing = random.choice([Backing::Allowance, Backing::Deposit]).unwrap();
                let (account, last_day) = (*account.address(), Day(random.u32(..9)));
                let row = Row { account, subject, last_day, backing, ..Row::gap(bucket, Default::default()) };
                rows.insert(row);
                model.entry(row.identity()).or_insert(row);
            }),
        }
        sent.retain(|id| model.contains_key(id));

        let (copy, own) = (through_pieces(&rows), || model.values().filter(|it| it.account == *account.address()));
        assert!(rows.iter().eq(model.values()) && copy.iter().eq(model.values()));
        let deposits = own().filter(|it| it.backing == Backing::Deposit).count() as u32;
        assert_eq!((rows.deposits(&account), copy.deposits(&account), copy.root()), (deposits, deposits, rows.root()));
        assert_eq!(rows.count(bucket), model.keys().filter(|id| id.bucket() == bucket).count() as u64);
        for row in own().step_by(97) {
            assert!(rows.like(&account, row.subject).eq(own().filter(|it| it.subject.is_like(&row.subject))));
        }
        if sent.is_empty() {
            assert_eq!(Rows::of(model.values().copied()).root(), rows.root());
        }
        assert_eq!(through_pieces(&before).root(), root_before);
    }
}
