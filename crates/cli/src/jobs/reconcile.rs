//! `ridgeline reconcile` (I7).

use super::{Desk, DeskArgs};
use crate::accounts::{Account, Signer};
use crate::pay::earlier_network::Earlier;
use crate::pay::{units, unsettled};
use crate::saving::parse;
use crate::terminal::{Code, Terminal, grouped};
use anyhow::{Context, Error, Result, anyhow, bail, ensure};
use archive::{Archive, ArchivedTransfer, Direction, Location, calendar, patiently};
use client::{ErrorCode, ReadToken};
use office::past;
use office::payout::Plan;
use protocol::{
    Address, Amount, Day, Debit, Fare, Idempotency, IdempotencyKey, Imported, Leg, OperationId, Refund, RowSubject,
    Rules, Terms, Time, TransferId, Unsigned, gist,
};
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

const EXAMPLES: &str = "\
Examples:
  ridgeline reconcile --owner m0
  ridgeline reconcile --owner m0 --dir new --old-database network/archive.sqlite wages.plan receipts/*.json

Exit codes: 0 the account is reconciled, 6 something cannot be ruled out, or no proof came. It is safe to run it again.";

/// So many kept credits are named. The export's shortfalls.csv has them all.
const MOST_SHOWN: usize = 20;
/// Of a payment that its owner has only named.
const UNKNOWN_ID: TransferId = TransferId([0; 32]);

/// Tell the ledger what an account has paid before an upgrade or a recovery, so that it no longer answers `gap`
///
/// It moves no money. It writes the keys of the orders, refunds and payouts that the archives show from before rules 8. After
/// a recovery it also writes those of lost payments whose payees have kept the money, as far as the old archive, the --state
/// folder and your files show them. It marks the account as reconciled only if nothing else can be missing.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The account's own key: a key file, or a demo account such as m0
    #[arg(long, value_name = "KEY")]
    owner: Signer,
    /// Receipts, saved payments and payout plans from before a recovery. Each plan's lines can then not be prepared again
    files: Vec<PathBuf>,
    /// A payment whose payee has kept the money, by its idempotency key or else its reference. Give it once for each
    #[arg(long, num_args = 3, value_names = ["KEY", "ADDRESS", "UNITS"])]
    paid: Vec<String>,
    /// The same for a refund, by its fare's id and its idempotency key
    #[arg(long, num_args = 3, value_names = ["FARE", "KEY", "UNITS"])]
    refunded: Vec<String>,
    /// An archive of a network that this one continues. Give it once for each
    #[arg(long, value_name = "DATABASE")]
    old_database: Vec<Location>,
    /// Your word that what this lists as open hides no payment of the account's
    #[arg(long)]
    nothing_else: bool,
    #[command(flatten)]
    desk: DeskArgs,
}

#[derive(Default)]
struct Findings {
    entries: Vec<Imported>,
    /// D5: the credits whose payees have them, though their debits are lost.
    kept: Vec<(Address, Amount)>,
    /// The payments that may have sent those, each with its legs.
    advanced: BTreeMap<TransferId, Vec<Leg>>,
    /// Those that the owner has named with `--paid`.
    named: Vec<(Address, Amount)>,
    /// What may hide a payment.
    open: Vec<String>,
}

pub fn run(args: Args, terminal: &Terminal) -> Result<Code> {
    let (desk, mut found) = (Desk::open(args.desk, terminal)?, Findings::default());
    let (gate, key) = (&desk.gate, args.owner.key(desk.gate.genesis())?);
    let (account, networks) = (Address(key.public()), Earlier::all(&gate.network)?);
    if networks.len() < gate.genesis().continues.len() {
        found.open.push("this folder lacks the cut of an earlier network. Copy it to beside the genesis".into());
    }
    found.kept = networks.iter().flat_map(Earlier::kept_credits).collect();
    for paid in args.paid.chunks(3) {
        let payee = paid[1].parse::<Account>().map_err(Error::msg)?.payee(gate.genesis())?;
        found.add_named(&paid[0], payee, units(&paid[2]).map_err(Error::msg)?);
    }
    for refund in args.refunded.chunks(3) {
        let fare = refund[0].parse().map_err(|_| anyhow!("`{}` is not the id of a fare", gist(&refund[0])))?;
        let (key, amount) = (IdempotencyKey::of_text(&refund[1]), units(&refund[2]).map_err(Error::msg)?);
        found.write(RowSubject::refund(fare, key, amount), UNKNOWN_ID, Time::NEVER);
    }
    for path in &args.files {
        found.read_file(path, account).with_context(|| format!("cannot use {}", path.display()))?;
    }
    for paid in fs::read_dir(gate.paid_folder()).into_iter().flatten() {
        let signed = unsettled::load(&paid?.path())?;
        if signed.account() == account && signed.network() != gate.genesis().network {
            found.add_if_kept(signed.unsigned());
        }
    }
    if gate.genesis().rules() < Rules::KEYS {
        let Some(_) = crate::balance::read(gate, account, terminal)? else { return Ok(Code::Unknown) };
        if let Err(why) = found.read_archive((&desk, &desk.archive), account, &gate.token()?, |_| true) {
            found.open.push(format!("this network's archive cannot show all of the time before rules 8: {why}"));
        }
    }
    for earlier in &networks {
        let (network, none) = (earlier.genesis().network, ReadToken::default());
        let read = earlier.archive_among(&args.old_database).and_then(|archive| {
            found.read_archive((&desk, &archive), account, &none, |row| earlier.has_carried(&row.settlement))?;
            earlier.require_reaches_cut(archive)
        });
        // The export has the keys of all that it counts, from rules 8 on.
        if let Some(why) = read.err().filter(|_| earlier.genesis().rules() < Rules::KEYS) {
            found.open.push(format!("the network {network} began before rules 8, and {why:#}"));
        }
        if !earlier.lists_all_debts() {
            found.open.push(format!("the export of {network} does not list all that it leaves out"));
        }
    }
    found.open_kept_credits();

    let is_complete = found.open.is_empty() || args.nothing_else;
    desk.run(
        async |office| office.import(&key, &found.entries, is_complete).await,
        |()| found.show(is_complete, terminal),
    )
}

impl Findings {
    /// Unless it would have lapsed, had it been written at `time`.
    fn write(&mut self, subject: RowSubject, first: TransferId, time: Time) {
        let life = if let RowSubject::Refund { .. } = subject { Refund::DAYS + 1 } else { Idempotency::MAX_DAYS };
        let age = Day::of(calendar::now()).0.saturating_sub(Day::of(time).0);
        if let Some(days) = u32::from(life).checked_sub(age) {
            self.entries.push(Imported { subject, first, days: days.max(1) as u16 });
        }
    }

    /// The rows by which the ledger would know this payment, if it were sent today.
    fn add(&mut self, body: Unsigned, time: Time) {
        let Some((id, nonce, debit)) = parts_of(body) else { return };
        if matches!(body, Unsigned::Operation(it) if it.action.rules() >= Rules::KEYS) {
            return body.subject().into_iter().for_each(|(subject, _)| self.write(subject, id, time));
        }
        if let [leg] = &debit.legs[..]
            && let Ok(fare) = leg.reference.as_str().parse()
            && let RowSubject::Refund { fare, key, amount, .. } =
                RowSubject::refund(fare, IdempotencyKey(nonce), leg.amount)
        {
            // As a numbered one, it is not counted again beside a refund's own list of them.
            self.write(RowSubject::Refund { fare, key, amount, is_numbered: true }, id, time);
        }
        // An authorization's total denies a second debit with `expected`.
        if debit.expected.is_none() && debit.legs.iter().any(|leg| !leg.reference.as_str().is_empty()) {
            self.write(RowSubject::payment(IdempotencyKey::of_order(&debit), Terms::of_debit(&debit)), id, time);
        }
    }

    /// A credit does not name its payer, so every payment that may be behind a kept one counts as paid.
    fn add_if_kept(&mut self, body: Unsigned) {
        let Some((id, _, debit)) = parts_of(body) else { return };
        if debit.paying_legs().any(|leg| self.is_kept(leg)) {
            self.advanced.insert(id, debit.paying_legs().cloned().collect());
            self.add(body, Time::NEVER);
        }
    }

    fn is_kept(&self, leg: &Leg) -> bool {
        self.kept.contains(&(leg.payee, leg.amount))
    }

    fn add_named(&mut self, name: &str, payee: Address, amount: Amount) {
        let reference = name.parse().ok();
        let legs = vec![Leg { payee, amount, reference: reference.clone().unwrap_or_default() }];
        let debit = Debit { authorization: None, expected: None, close: false, legs };
        for key in
            [IdempotencyKey::of_text(name)].into_iter().chain(reference.map(|_| IdempotencyKey::of_order(&debit)))
        {
            self.write(RowSubject::payment(key, Terms::of_debit(&debit)), UNKNOWN_ID, Time::NEVER);
        }
        self.named.push((payee, amount));
    }

    /// A match by payee and amount does not prove whose a credit is, so even those that have one need the owner's word.
    fn open_kept_credits(&mut self) {
        let mut rest = self.kept.clone();
        let legs = self.advanced.values().flatten().map(|leg| (leg.payee, leg.amount));
        for credit in legs.chain(self.named.iter().copied()) {
            rest.iter().position(|it| *it == credit).map(|at| rest.remove(at));
        }
        let (matched, unshown) = (self.kept.len() - rest.len(), rest.len().saturating_sub(MOST_SHOWN));
        let shown = rest.iter().take(MOST_SHOWN);
        self.open
            .extend(shown.map(|(payee, amount)| format!("{payee} has kept a credit of {amount} whose debit is lost")));
        self.open.extend((unshown > 0).then(|| format!("the export's shortfalls.csv has {unshown} more such credits")));
        self.open.extend(
            (matched > 0).then(|| format!("{matched} kept credits match payments of yours, by payee and amount alone")),
        );
    }

    fn read_file(&mut self, path: &Path, account: Address) -> Result<()> {
        let bytes = fs::read(path)?;
        if let Ok(plan) = parse::<Plan>(&bytes) {
            ensure!(plan.account == account, "it is the plan of another account");
            // A plan does not have its holds' sums. So a new hold is denied for its terms, which stops it just as well.
            plan.keys().for_each(|(key, id)| self.write(RowSubject::payment(key, Terms([0; 16])), id, Time::NEVER));
            return Ok(());
        }
        let payment = match (unsettled::load(path), crate::verify::unverified_payment(&bytes)) {
            (Ok(signed), _) if signed.account() == account => {
                self.add_if_kept(signed.unsigned());
                return Ok(());
            }
            (_, Some(payment)) if payment.payer() == account => payment,
            (Err(_), None) => bail!("it is no plan, no saved payment, and no receipt of a payment that was paid"),
            _ => bail!("it is a payment of another account"),
        };
        self.add_if_kept(match &payment {
            Fare::Transfer(it) => it.into(),
            Fare::Operation(it) => it.into(),
        });
        Ok(())
    }

    fn read_archive(
        &mut self,
        (desk, archive): (&Desk, &Archive),
        account: Address,
        token: &ReadToken,
        is_counted: impl Fn(&ArchivedTransfer) -> bool,
    ) -> Result<()> {
        let (since, patience, mut holds) = (past::start_of_keys(), desk.gate.patience, BTreeSet::<OperationId>::new());
        let list = |before| patiently(patience, || archive.history(account, before, past::PAGE, token));
        let walked = past::walk(archive, since, list, |movement| {
            let is_own =
                |row: &&ArchivedTransfer| movement.direction == Direction::Debit && row.leg().unwrap_or(0) == 0;
            if let Some(row) = movement.transfer().filter(is_own) {
                let operation = row.part_of.as_ref().map(|whole| &whole.operation);
                let body = operation.map_or((&row.transfer).into(), Unsigned::from);
                let has_row = operation.is_some_and(|it| it.action.rules() >= Rules::KEYS);
                match is_counted(row) {
                    false => self.add_if_kept(body),
                    true if !has_row && archive.genesis().rules() < Rules::KEYS => self.add(body, row.time),
                    true => {}
                }
                holds.extend(
                    operation.and_then(|it| it.action.debit().filter(|it| it.expected.is_some())?.authorization),
                );
            }
            movement.time() >= since
        });
        for id in holds {
            let Some(hold) = patiently(patience, || archive.opening_of(account, id, token))? else { continue };
            if let Some(terms) = hold.operation.action.terms().filter(|it| it.reference.as_str().starts_with("payout "))
            {
                let key = IdempotencyKey::of_text(terms.reference.as_str());
                self.write(RowSubject::payment(key, Terms::of_authorization(terms)), id, hold.time);
            }
        }
        Ok(walked?)
    }

    fn show(&self, is_complete: bool, terminal: &Terminal) -> Result<Code> {
        let (outcome, count) = (if is_complete { "reconciled" } else { "unknown" }, self.entries.len() as u64);
        let mut text = format!("{outcome}: the ledger has the {} keys that were found", grouped(count));
        let mut unpaid = Vec::new();
        for (id, legs) in &self.advanced {
            text += &format!("\n  {id} counts as paid:");
            for leg @ Leg { payee, amount, .. } in legs {
                if self.is_kept(leg) {
                    text += &format!("\n    {payee} has kept a credit of {amount}");
                } else {
                    text += &format!("\n    {payee} has NOT kept its {amount}. Pay that under a new key");
                    unpaid.push(json!({ "id": id, "payee": payee, "amount": amount }));
                }
            }
        }
        let mut json = json!({
            "outcome": outcome,
            "keys": count,
            "counted_as_paid": Vec::from_iter(self.advanced.keys()),
            "unpaid_legs": unpaid,
            "open": self.open,
        });
        if !is_complete {
            json["code"] = json!(ErrorCode::Gap);
            text += "\nThe account is not reconciled yet, since these are open:";
            text.extend(self.open.iter().map(|it| format!("\n  {it}")));
            text += "\nCheck them against your books. For each that is yours, add a file, --paid or --refunded. Then add --nothing-else.";
        }
        terminal.answer(json, text).map(|done| if is_complete { done } else { Code::Unknown })
    }
}

/// The id, the nonce and the debit of a payment.
fn parts_of(body: Unsigned) -> Option<(TransferId, [u8; 16], Debit)> {
    match body {
        Unsigned::Transfer(it) => Some((it.id(), it.nonce, it.as_debit())),
        Unsigned::Operation(it) => Some((it.id(), it.nonce, it.action.debit()?.clone())),
    }
}
