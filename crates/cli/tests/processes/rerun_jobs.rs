//! By seed: every job that moves money runs again and again, from other folders and by other commands and signers. Runs are
//! killed and lose their answers, and between them the payer changes keys and signs what else the rules allow. Each payee has
//! what its job has reported, and never more than was ordered.

use crate::back_office::with_archive;
use crate::recipes::{id_of, keygen, run};
use crate::rig::{Rig, WALLETS};
use crate::service::{Caller, gateway};
use fastrand::Rng;
use fleet::Derived::{self, Wallet};
use protocol::{Idempotency, IdempotencyKey, Pay, fixtures};
use serde_json::Value;
use std::process::Stdio;
use std::thread;
use std::time::Duration;

const ROUNDS: usize = 6;
const LINES: u64 = 40;
const WAGE: u64 = 10;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Keyed,
    Referenced,
    CashOut,
    Mandated,
    Collect,
    Payout,
    Refund,
}

const KINDS: [Kind; 7] =
    [Kind::Keyed, Kind::Referenced, Kind::CashOut, Kind::Mandated, Kind::Collect, Kind::Payout, Kind::Refund];

/// No other job touches its accounts. Its payee has nothing to begin with.
struct Job<'a> {
    rig: &'a Rig,
    api: &'a Caller,
    random: Rng,
    kind: Kind,
    payer: Derived,
    payee: Derived,
    /// The key files of the owner, the card and the mandate; and the ids of the last two.
    owner: String,
    card: (String, String),
    mandate: (String, String),
    /// What a refund gives back.
    fare: String,
    /// Whether a run may be killed, or lose its answer.
    is_rough: bool,
    has_plan: bool,
    /// The most that any run has called paid.
    reported: u64,
}

impl Job<'_> {
    fn ordered(&self) -> u64 {
        match self.kind {
            Kind::CashOut => 10_000,
            Kind::Payout => LINES * WAGE,
            _ => 250,
        }
    }

    fn new_key(&mut self) -> (String, String) {
        let file = format!("{}.key", self.random.u64(..));
        (keygen(self.rig, &file), file)
    }

    fn begin(&mut self) {
        let Self { rig, payer, payee, .. } = *self;
        let ((card, card_file), (office, office_file)) = (self.new_key(), self.new_key());
        self.card = (card_file, id_of(rig, &format!("card issue --owner {payer} --key {card} --limit 9000")));
        self.mandate =
            (office_file, id_of(rig, &format!("mandate --owner {payer} --key {office} --to {payee} --limit 900")));
        if self.kind == Kind::Mandated && self.random.bool() {
            run(rig, &format!("pay --from {payer} --to m1 --amount 1 --idempotency-key k"), 0);
        }
        if self.kind == Kind::Refund {
            run(rig, &format!("top-up --from m0 --to {payee} --amount 500 --idempotency-key {payee}"), 0);
            self.fare = id_of(rig, &format!("pay --from {payee} --to {payer} --amount 500"));
        }
    }

    fn signer(&mut self) -> String {
        let (payer, (file, card)) = (self.payer, &self.card);
        match self.random.bool() {
            true => format!("--account {payer} --signer {}", self.owner),
            false => format!("--account {payer} --under {card} --signer {file}"),
        }
    }

    /// Its exit code and its answer, unless it was killed.
    fn attempt(&mut self, line: &str) -> Option<(i32, Value)> {
        let fault = if self.is_rough { self.random.u8(..4) } else { u8::MAX };
        let folder = if self.is_rough { self.random.u8(..3) } else { self.random.u8(3..) };
        let line =
            format!("{line} --json --state {}-{folder} --timeout {}", self.payer, if fault == 0 { 0 } else { 100 });
        let mut child = self.rig.shell.command(&line).stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
        if fault == 1 {
            thread::sleep(Duration::from_millis(self.random.u64(..80)));
            child.kill().unwrap();
        }
        let ended = child.wait_with_output().unwrap();
        println!("{line}: {:?} {:.300}", ended.status.code(), String::from_utf8_lossy(&ended.stdout));
        Some((ended.status.code()?, serde_json::from_slice(&ended.stdout).unwrap()))
    }

    /// A refusal that names the first payment reports that one as paid.
    fn pays(&mut self, line: &str) -> u64 {
        let is_paid = self.attempt(line).is_some_and(|(code, said)| code == 0 || said["first"].is_string());
        if is_paid { self.ordered() } else { 0 }
    }

    /// Returns what it reports as paid.
    fn run_once(&mut self) -> u64 {
        let Self { payer, payee, .. } = *self;
        let (from, signer) = (format!("--account {payer} --from {} --to {payee}", self.owner), self.signer());
        match self.kind {
            Kind::Keyed => match self.random.u8(..4) {
                0 if self.owner == payer.to_string() => self.pays_by_http(),
                0 | 1 => self.pays(&format!("pay {from} --amount 250 --idempotency-key k")),
                2 => self.pays(&format!("top-up {from} --amount 250 --idempotency-key k")),
                _ => self.pays(&format!("debit {signer} --to {payee}=250 --idempotency-key k")),
            },
            Kind::Referenced => {
                let mut legs = [format!("--to {payee}=250"), "--to m1=50".into()];
                self.random.shuffle(&mut legs);
                let order = format!("{} --reference ride", legs.join(" "));
                if self.random.bool() {
                    return self.pays(&format!("debit {signer} {order}"));
                }
                let held =
                    self.attempt(&format!("hold {signer} --key {} --amount 900 --reference ride", Wallet(0).address()));
                let hold = held
                    .and_then(|(code, said)| Some(said[if code == 0 { "id" } else { "first" }].as_str()?.to_owned()));
                hold.map_or(0, |hold| self.pays(&format!("capture {hold} --account {payer} --signer w0 {order}")))
            }
            Kind::CashOut => {
                if self.reported > 0 {
                    let key = self.random.u64(..);
                    run(self.rig, &format!("top-up --from m0 --to {payer} --amount 100 --idempotency-key {key}"), 0);
                }
                let said = self.attempt(&format!("cash-out {from} --idempotency-key k")).filter(|it| it.0 == 0);
                said.map_or(0, |(_, said)| said["legs"][0]["amount"].as_u64().unwrap_or(1))
            }
            Kind::Mandated => {
                if self.is_rough && self.random.bool() {
                    let claim = format!("reconcile --account {payer} --owner {} --paid k {payee} 250", self.owner);
                    self.attempt(&claim);
                }
                let (file, mandate) = &self.mandate;
                self.pays(&format!(
                    "debit --account {payer} --under {mandate} --signer {file} --to {payee}=250 --idempotency-key k"
                ))
            }
            Kind::Collect => {
                let (file, mandate) = &self.mandate;
                self.pays(&format!("collect {mandate} --account {payer} --signer {file} --to {payee} --owed 250"))
            }
            Kind::Payout => self.pays_out(),
            Kind::Refund => self.pays(&format!("refund {} {signer} --amount 250 --idempotency-key k", self.fare)),
        }
    }

    fn pays_by_http(&self) -> u64 {
        let idempotency = Idempotency::new(IdempotencyKey::of_text("k"));
        let pay = Pay { idempotency, all: false, debit: fixtures::debit(None, &[(self.payee.address(), 250)]) };
        let answer = self.api.operate(&self.rig.operation(self.payer, &self.payer.key(), pay));
        if answer.kind().1 == "paid" || answer.json["receipt"]["first"].is_string() { 250 } else { 0 }
    }

    fn pays_out(&mut self) -> u64 {
        let Self { rig, payer, payee, .. } = *self;
        let mut write = |name: &str, month| {
            let mut lines = Vec::from_iter((0..LINES).map(|line| format!("{payee},{WAGE},{month}-{line}\n")));
            self.random.shuffle(&mut lines);
            rig.shell.write(name, &lines.concat());
            format!("{name} --signer {} --plan {name}.plan", self.owner)
        };
        let [files, edited] = [write(&format!("{payer}.csv"), "may"), write(&format!("{payer}-edited.csv"), "june")];
        let prepare = |files| format!("payout prepare {files} --account {payer} --idempotency-key k");
        self.has_plan |= self.attempt(&prepare(&files)).is_some_and(|it| it.0 == 0);
        if !self.has_plan {
            return 0;
        }
        assert!(self.attempt(&prepare(&edited)).is_none_or(|it| it.0 != 0), "one key has prepared two files");
        if self.is_rough && self.random.bool() {
            let plan: Value = serde_json::from_str(&rig.shell.read(&format!("{payer}.csv.plan"))).unwrap();
            let (hold, taken) = (plan["holds"][0].as_str().unwrap(), WAGE * 8 * self.random.u64(1..=LINES / 8));
            self.attempt(&format!("debit --account {payer} --under {hold} --signer {} --to m1={taken}", self.owner));
        }
        self.attempt(&format!("payout run {files}")).and_then(|it| it.1["paid"].as_u64()).unwrap_or(0) * WAGE
    }

    fn change_a_key(&mut self) {
        let Self { rig, payer, .. } = *self;
        let ((key, file), owner) = (self.new_key(), self.owner.clone());
        match self.random.u8(..6) {
            // A cash-out may have left nothing for the deposit of a new key.
            0 if self.kind != Kind::CashOut => {
                run(rig, &format!("account set-key {payer} {key} --keep-authorizations --signer {owner}"), 0);
                self.owner = file;
            }
            1 => {
                let replace = format!("card replace {} --account {payer} --owner {owner} --key {key}", self.card.1);
                self.card = (file, id_of(rig, &format!("{replace} --limit 9000")));
            }
            2 => {
                run(rig, &format!("account set-mandate-key {payer} {} {key} --signer {owner}", self.mandate.1), 0);
                self.mandate.0 = file;
            }
            _ => {}
        }
    }

    fn check(&self) -> u64 {
        // After this receipt, a reading of the payer has all that its runs have sent.
        let nothing = format!("close {} --account {} --signer m2", protocol::NO_AUTHORIZATION, self.payer);
        run(self.rig, &nothing, 3);
        run(self.rig, &format!("balance {}", self.payer), 0);
        let got = run(self.rig, &format!("balance {}", self.payee), 0)["balance"].as_u64().unwrap();
        assert!(
            (self.reported..=self.ordered()).contains(&got),
            "{:?}: {got}, of {} reported",
            self.kind,
            self.reported
        );
        got
    }
}

fn play(seed: u64) {
    let (_archive, rig) = with_archive(2);
    let (_gateway, api) = gateway(&rig, "--anonymous pay");
    let mut random = Rng::with_seed(seed);
    for (number, kind) in (1..).zip([KINDS, KINDS].concat()) {
        let (payer, payee) = (Wallet(number), Wallet(WALLETS + number));
        let mut job = Job {
            rig: &rig,
            api: &api,
            random: random.fork(),
            kind,
            payer,
            payee,
            owner: payer.to_string(),
            card: Default::default(),
            mandate: Default::default(),
            fare: String::new(),
            is_rough: true,
            has_plan: false,
            reported: 0,
        };
        job.begin();
        for round in 0..ROUNDS + 2 {
            job.is_rough = round < ROUNDS;
            job.reported = job.reported.max(job.run_once());
            job.check();
            job.change_a_key();
        }
        let got = job.check();
        match kind {
            Kind::CashOut => assert!(got >= 9_980, "{got}"),
            // The payer may have taken the rest of its hold.
            Kind::Payout => assert_eq!(job.reported, got),
            _ => assert_eq!(job.reported, job.ordered(), "{kind:?} was never finished"),
        }
    }
}

/// `RIDGELINE_RERUNS=100` plays that seed instead.
#[test]
fn each_payee_has_what_its_job_has_reported_and_no_more_than_was_ordered() {
    play(std::env::var("RIDGELINE_RERUNS").map_or(0, |it| it.parse().unwrap()));
}
