//! What a gate keeps on disk. Every change is whole, and safe from a power cut when it returns.
//!
//! ```text
//! unsettled/CARD        the card's signed fare, from before it is sent until it is settled
//! owed/CARD-AMOUNT-ID   a fare of which that amount is good for a ride, until the barrier has opened for it
//! honoured/ID           a fare that got its ride without a receipt, for the operator's books
//! honoured/ID-SUM       an unsettled fare that has got cheaper rides for that sum so far
//! refused/AMOUNT        a fare of this amount was refused, and none as large has been executed since
//! returning/ID          the till's debit that gives back what is owed of that fare, until it is settled
//! doubted/ID            such a debit that was never settled
//! refunded/ID           an owed fare that is not given back, since it has been refunded, or may have been
//! withdrawn/ID          an unsettled fare that is sent again only at its card's tap
//! receipts/ID           every receipt, as `ridgeline verify` reads it
//! attested/ID           the validators' word that a fare was paid, where no receipt could be had
//! ```

use super::fare::{self, held_until, is_past_grace, is_stale, is_well_signed, price_of};
use crate::{AnyReceipt, SavedReceipt, lock_folder};
use protocol::{Address, Amount, AttestedPayment, NetworkId, Time, Transaction, TransferId, codec};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

const DAY: Duration = Duration::from_secs(86_400);

pub(super) struct Folder {
    unsettled: PathBuf,
    owed: PathBuf,
    honoured: PathBuf,
    refused: PathBuf,
    withdrawn: PathBuf,
    receipts: PathBuf,
    returning: PathBuf,
    attested: PathBuf,
    doubted: PathBuf,
    refunded: PathBuf,
    _lock: File,
}

/// A file of `owed/`.
pub(super) struct Owed {
    card: Address,
    pub amount: u64,
    pub id: TransferId,
}

/// What a card has paid already toward one ride.
pub(super) struct Credit {
    /// The largest first.
    parts: Vec<Owed>,
    /// What the ride leaves of the last part.
    change: u64,
    pub lacking: Amount,
}

impl Credit {
    /// Of the fare that pays for most of the ride. None unless all of it is paid for.
    pub fn id(&self) -> Option<TransferId> {
        self.parts.first().filter(|_| self.lacking == Amount::ZERO).map(|part| part.id)
    }
}

impl Folder {
    pub fn open(path: &Path) -> io::Result<Self> {
        let path = &std::path::absolute(path)?;
        let missing = path.ancestors().take_while(|it| !it.exists()).count();
        let folders = [
            "unsettled",
            "owed",
            "honoured",
            "refused",
            "withdrawn",
            "receipts",
            "returning",
            "attested",
            "doubted",
            "refunded",
        ]
        .map(|name| path.join(name));
        folders.iter().try_for_each(fs::create_dir_all)?;
        // A new folder outlasts a power cut only once the one that names it is synced.
        path.ancestors().take(missing + 1).try_for_each(sync)?;
        let [unsettled, owed, honoured, refused, withdrawn, receipts, returning, attested, doubted, refunded] = folders;
        let _lock = lock_folder(path, Duration::ZERO)?;
        Ok(Self {
            unsettled,
            owed,
            honoured,
            refused,
            withdrawn,
            receipts,
            returning,
            attested,
            doubted,
            refunded,
            _lock,
        })
    }

    pub fn file_of(&self, card: Address) -> PathBuf {
        self.unsettled.join(card.to_string())
    }

    /// None also if its file is damaged.
    pub fn fare_of(&self, card: Address) -> Option<Transaction> {
        load(&self.file_of(card)).filter(|fare| fare.signer() == card)
    }

    pub fn keeps(&self, fare: &Transaction) -> bool {
        self.fare_of(fare.signer()).as_ref() == Some(fare)
    }

    pub fn has_nothing_of(&self, card: Address) -> io::Result<bool> {
        Ok(!self.file_of(card).try_exists()? && self.owed_to(card)?.is_empty())
    }

    pub fn unsettled(&self) -> io::Result<Vec<Transaction>> {
        let fares = files_in(&self.unsettled)?.iter().filter_map(|file| load(file)).collect();
        // Rule 1: one of them may have been saved this instant.
        sync(&self.unsettled).map(|()| fares)
    }

    /// With those that cannot be read.
    pub fn count_unsettled(&self) -> io::Result<usize> {
        Ok(files_in(&self.unsettled)?.len())
    }

    pub fn keep(&self, fare: &Transaction) -> io::Result<()> {
        save_whole(&self.file_of(fare.signer()), &fare.to_bytes())
    }

    pub fn keep_receipt(&self, id: TransferId, receipt: &SavedReceipt<impl AnyReceipt>) -> io::Result<()> {
        save_whole(&self.receipts.join(id.to_string()), &serde_json::to_vec_pretty(receipt)?)
    }

    pub fn keep_attested(&self, proof: &AttestedPayment) -> io::Result<()> {
        save_whole(&self.attested.join(proof.claim.id.to_string()), &codec::encode(proof))
    }

    fn is_proven_paid(&self, fare: TransferId) -> bool {
        self.was_paid(fare) == Some(true)
    }

    /// None if it keeps no proof either way.
    fn was_paid(&self, fare: TransferId) -> Option<bool> {
        if self.attested.join(fare.to_string()).exists() {
            return Some(true);
        }
        let receipt = fs::read(self.receipts.join(fare.to_string())).ok()?;
        Some(serde_json::from_slice::<serde_json::Value>(&receipt).ok()?["summary"]["outcome"].as_str()? == "paid")
    }

    pub fn all_owed(&self) -> io::Result<Vec<Owed>> {
        self.owed_from("")
    }

    /// None if its file is damaged.
    pub fn owed_fare(&self, owed: &Owed) -> Option<Transaction> {
        load(&self.path_of(owed)).filter(|it| it.id() == owed.id)
    }

    /// Rule 8: whether it may have to be given back, though its proof could not be kept, or a file has been lost or damaged.
    pub fn lacks_proof(&self, owed: &Owed, network: NetworkId) -> bool {
        if self.honoured.join(owed.id.to_string()).exists() || self.return_of(owed.id).exists() {
            return false;
        }
        self.owed_fare(owed).is_none_or(|fare| {
            let is_settled_fare = fare.network() == network && held_until(&fare).is_none() && !self.keeps(&fare);
            is_settled_fare && self.was_paid(owed.id).is_none()
        })
    }

    pub fn note_honoured(&self, fare: &Transaction) -> io::Result<()> {
        save_whole(&self.honoured.join(fare.id().to_string()), &fare.to_bytes())
    }

    pub fn forget(&self, fare: &Transaction) -> io::Result<()> {
        remove(&self.file_of(fare.signer()))?;
        set_mark(&self.withdrawal_of(fare), false)
    }

    /// What it has not been honoured for.
    pub fn rest_of(&self, fare: &Transaction) -> io::Result<Amount> {
        if !self.is_withdrawn(fare)? {
            return Ok(price_of(fare));
        }
        let start = format!("{}-", fare.id());
        let sum_of = |file: &PathBuf| file.file_name()?.to_str()?.strip_prefix(&start)?.parse().ok();
        let honoured = files_in(&self.honoured)?.iter().filter_map(sum_of).max().unwrap_or(0);
        Ok(Amount(price_of(fare).0.saturating_sub(honoured)))
    }

    /// The file for `more` of the fare, and for whatever is owed of it already.
    fn place_for(&self, fare: &Transaction, more: Amount) -> io::Result<PathBuf> {
        let (card, id) = (fare.signer(), fare.id());
        let earlier = self.owed_to(card)?.into_iter().find(|it| it.id == id);
        let place = self.path_of(&Owed { card, amount: more.0 + earlier.as_ref().map_or(0, |it| it.amount), id });
        earlier.map_or(Ok(()), |it| fs::rename(self.path_of(&it), &place)).map(|()| place)
    }

    pub fn owe(&self, fare: &Transaction) -> io::Result<()> {
        fs::rename(self.file_of(fare.signer()), self.place_for(fare, self.rest_of(fare)?)?)?;
        sync(&self.owed).and_then(|()| sync(&self.unsettled))?;
        set_mark(&self.withdrawal_of(fare), false)
    }

    pub fn withdraw(&self, fare: &Transaction) -> io::Result<()> {
        set_mark(&self.withdrawal_of(fare), true)
    }

    pub fn is_withdrawn(&self, fare: &Transaction) -> io::Result<bool> {
        self.withdrawal_of(fare).try_exists()
    }

    fn withdrawal_of(&self, fare: &Transaction) -> PathBuf {
        self.withdrawn.join(fare.id().to_string())
    }

    /// If `amount` is not all the rest, the fare stays unsettled.
    pub fn honour(&self, fare: &Transaction, amount: Amount) -> io::Result<()> {
        let (left, bytes) = (self.rest_of(fare)?.0.saturating_sub(amount.0), fare.to_bytes());
        if left == 0 {
            self.note_honoured(fare)?;
            return self.owe(fare);
        }
        self.withdraw(fare)?;
        // Rule 2: in this order, a kill takes nothing from the rider.
        save_whole(&self.place_for(fare, amount)?, &bytes)?;
        save_whole(&self.honoured.join(format!("{}-{}", fare.id(), price_of(fare).0 - left)), &bytes)
    }

    pub fn honoured_in_a_day(&self) -> io::Result<usize> {
        let is_old = |file: &PathBuf| {
            file.metadata().and_then(|it| it.modified()).is_ok_and(|at| at.elapsed().is_ok_and(|age| age > DAY))
        };
        Ok(files_in(&self.honoured)?.iter().filter(|file| !is_old(file)).count())
    }

    /// Rule 6: a card with change signs for less than the price, so a refusal of any amount up to that counts.
    pub fn is_refused(&self, price: Amount) -> io::Result<bool> {
        Ok(!self.refusals_up_to(price)?.is_empty())
    }

    pub fn set_refused(&self, amount: Amount, is_refused: bool) -> io::Result<()> {
        if is_refused {
            return set_mark(&self.refused.join(amount.0.to_string()), true);
        }
        self.refusals_up_to(amount)?.iter().try_for_each(|mark| remove(mark))
    }

    fn refusals_up_to(&self, most: Amount) -> io::Result<Vec<PathBuf>> {
        let amount_of = |mark: &PathBuf| mark.file_name()?.to_str()?.parse().ok().map(Amount);
        Ok(files_in(&self.refused)?.into_iter().filter(|mark| amount_of(mark).is_some_and(|it| it <= most)).collect())
    }

    /// Rule 2: a fare of just that price, or else as many as it takes. Where the ride takes a hold on the account `held`,
    /// nothing adds up. It drops holds that are stale.
    pub fn credit(&self, card: Address, price: Amount, held: Option<Address>) -> io::Result<Credit> {
        let mut usable = Vec::new();
        for owed in self.owed_to(card)? {
            match load(&self.path_of(&owed)).filter(|fare| held_until(fare).is_some()) {
                // Rule 8: once nobody can tell whether it was given back, the operator bears that risk.
                _ if load(&self.return_of(owed.id)).is_some_and(|it| !is_past_grace(&it) && is_well_signed(&it)) => {}
                Some(hold) if is_stale(&hold) => remove(&self.path_of(&owed))?,
                Some(hold) if held.is_some_and(|account| account != hold.account()) => {}
                hold if owed.amount == price.0 || (held.is_none() && hold.is_none()) => usable.push(owed),
                _ => {}
            }
        }
        usable.sort_by_key(|owed| (owed.amount == price.0, owed.amount));
        let mut credit = Credit { parts: Vec::new(), change: 0, lacking: price };
        while credit.lacking > Amount::ZERO
            && let Some(owed) = usable.pop()
        {
            let used = owed.amount.min(credit.lacking.0);
            (credit.change, credit.lacking) = (owed.amount - used, Amount(credit.lacking.0 - used));
            credit.parts.push(owed);
        }
        Ok(credit)
    }

    pub fn spend(&self, Credit { mut parts, change, .. }: Credit) -> io::Result<()> {
        if let Some(last) = parts.pop_if(|_| change > 0) {
            fs::rename(self.path_of(&last), self.path_of(&Owed { amount: change, ..last }))?;
        }
        parts.iter().try_for_each(|part| fs::remove_file(self.path_of(part)))?;
        sync(&self.owed)
    }

    /// Rule 8: what is owed of fares that are proven paid and expire before `due`, each with its fare.
    pub fn unclaimed(&self, network: NetworkId, due: Time) -> io::Result<Vec<(Owed, Transaction)>> {
        let with_fare = |owed: Owed| {
            let fare = load(&self.path_of(&owed)).filter(|it| it.id() == owed.id && it.network() == network)?;
            let is_paid = self.is_proven_paid(owed.id);
            let is_due = is_paid && fare.expiry() < due && !self.return_of(owed.id).try_exists().ok()?;
            is_due.then_some((owed, fare))
        };
        Ok(self.owed_from("")?.into_iter().filter_map(with_fare).collect())
    }

    /// Each with the id of its fare. None if its file cannot be read.
    pub fn returns(&self) -> io::Result<Vec<(TransferId, Option<Transaction>)>> {
        let read = |file: &PathBuf| Some((file.file_name()?.to_str()?.parse().ok()?, load(file)));
        Ok(files_in(&self.returning)?.iter().filter_map(read).collect())
    }

    /// Unless the card has had its ride meanwhile.
    pub fn begin_return(&self, owed: &Owed, back: &Transaction) -> io::Result<bool> {
        if !self.path_of(owed).try_exists()? {
            return Ok(false);
        }
        save_whole(&self.return_of(owed.id), &back.to_bytes()).map(|()| true)
    }

    pub fn end_return(&self, fare: TransferId, is_paid: bool) -> io::Result<()> {
        if is_paid && let Some(owed) = self.owed_from("")?.iter().find(|it| it.id == fare) {
            remove(&self.path_of(owed))?;
        }
        set_mark(&self.return_of(fare), false)
    }

    /// It ends the return, and the ride stays owed.
    pub fn leave_to_refunds(&self, fare: TransferId) -> io::Result<()> {
        set_mark(&self.refunded.join(fare.to_string()), true)?;
        self.end_return(fare, false)
    }

    pub fn is_refunded(&self, fare: TransferId) -> bool {
        self.refunded.join(fare.to_string()).exists()
    }

    /// It makes room for the next.
    pub fn doubt_return(&self, fare: TransferId) -> io::Result<()> {
        fs::rename(self.return_of(fare), self.doubted.join(fare.to_string()))?;
        sync(&self.doubted).and_then(|()| sync(&self.returning))
    }

    pub fn is_return_doubted(&self, fare: TransferId) -> io::Result<bool> {
        self.doubted.join(fare.to_string()).try_exists()
    }

    /// None also if its file cannot be read.
    pub fn doubted_return(&self, fare: TransferId) -> Option<Transaction> {
        load(&self.doubted.join(fare.to_string()))
    }

    fn return_of(&self, fare: TransferId) -> PathBuf {
        self.returning.join(fare.to_string())
    }

    fn owed_to(&self, card: Address) -> io::Result<Vec<Owed>> {
        self.owed_from(&format!("{card}-"))
    }

    /// Those whose names begin with `start`.
    fn owed_from(&self, start: &str) -> io::Result<Vec<Owed>> {
        let parse = |file: &PathBuf| {
            let (card, rest) = file.file_name()?.to_str().filter(|name| name.starts_with(start))?.split_once('-')?;
            let (amount, id) = rest.split_once('-')?;
            Some(Owed { card: card.parse().ok()?, amount: amount.parse().ok()?, id: id.parse().ok()? })
        };
        Ok(files_in(&self.owed)?.iter().filter_map(parse).collect())
    }

    fn path_of(&self, Owed { card, amount, id }: &Owed) -> PathBuf {
        self.owed.join(format!("{card}-{amount}-{id}"))
    }
}

/// Whole or not at all, and safe from a power cut when it returns.
pub fn save_whole(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let draft = path.with_extension("new");
    let written = File::create(&draft).and_then(|mut file| file.write_all(bytes).and_then(|()| file.sync_all()));
    // On a full disk, the next fare needs the room.
    written.inspect_err(|_| drop(fs::remove_file(&draft)))?;
    fs::rename(draft, path)?;
    sync(&path.with_file_name("."))
}

fn set_mark(file: &Path, is_set: bool) -> io::Result<()> {
    match (file.try_exists()?, is_set) {
        (false, true) => save_whole(file, &[]),
        (true, false) => remove(file),
        _ => Ok(()),
    }
}

fn remove(file: &Path) -> io::Result<()> {
    fs::remove_file(file).and_then(|()| sync(&file.with_file_name(".")))
}

fn sync(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

fn load(file: &Path) -> Option<Transaction> {
    fare::decode(&fs::read(file).ok()?)
}

/// Without the drafts that [`save_whole`] was cut short in.
fn files_in(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let files = fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    Ok(files.into_iter().filter(|file| file.extension().is_none()).collect())
}
