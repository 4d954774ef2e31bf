//! Plays the operators: it signs the rows that are commands, and sends them to governance.
//!
//! It has a thread of its own, so that a command which must wait, for a leader or a standby, holds no fault up.

use super::{Access, runtime};
use crate::workload::{self, Forgery};
use anyhow::{Result, anyhow, bail};
use client::{Client, CommandError};
use governance::{Governance, Refused};
use protocol::{Action, PublicKey, SecretKey, ShardId, SignedCommand};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, mpsc};
use std::time::{Duration, Instant};

/// A refusal may pass: a standby has not reported yet, or the shard's last seat is still changing hands.
const PATIENCE: Duration = Duration::from_secs(120);
const ASK_PATIENCE: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_millis(50);

#[derive(Clone, Debug)]
pub enum Wish {
    Command(Action),
    /// Of the buckets that the shard holds when the command is drafted.
    Move {
        from: ShardId,
        to: Option<ShardId>,
        percent: u8,
    },
    /// To drain the shard, unless it is a replay.
    Forge(Forgery, ShardId),
}

impl Wish {
    /// None for a row that is no command.
    pub fn of(row: workload::Action, shards: &[ShardId], named: &[(ShardId, PublicKey)]) -> Option<Vec<Self>> {
        use workload::Action as Row;
        let meant = shards.iter().copied().filter(|&shard| shard != ShardId::GOVERNANCE || shards.len() == 1);
        let for_each = |wish: &dyn Fn(ShardId) -> Self| meant.clone().map(wish).collect();
        Some(match row {
            Row::Replace => {
                named.iter().map(|it| Self::Command(Action::Replace { validator: it.1, standby: None })).collect()
            }
            Row::Move { percent, to } => for_each(&|from| Self::Move { from, to, percent }),
            Row::AddShard => vec![Self::Command(Action::AddShard { standbys: Vec::new() })],
            Row::Drain => for_each(&|shard| Self::Command(Action::Drain { shard })),
            Row::Refill => for_each(&|shard| Self::Command(Action::Refill { shard })),
            Row::Retire => for_each(&|shard| Self::Command(Action::Retire { shard })),
            Row::Rescue => for_each(&|shard| {
                let survivors = named.iter().filter(|it| it.0 == shard).map(|it| it.1).collect();
                Self::Command(Action::Rescue { shard, survivors })
            }),
            Row::Forge(forgery) => for_each(&|shard| Self::Forge(forgery, shard)),
            _ => return None,
        })
    }

    pub fn action(&self, state: &Governance) -> Action {
        match *self {
            Self::Command(ref action) => action.clone(),
            Self::Move { from, to, percent } => {
                let held = state.directory().placement.count_of(from) as u32;
                Action::Move { from, to, buckets: (held * u32::from(percent)).div_ceil(100) }
            }
            Self::Forge(_, shard) => Action::Drain { shard },
        }
    }
}

pub struct Operator<'a> {
    access: &'a Access,
    keys: Vec<SecretKey>,
    /// Each wish with the row that it comes from. None once it is stopped.
    inbox: Mutex<Option<mpsc::Sender<(String, Wish)>>>,
    wishes: Mutex<mpsc::Receiver<(String, Wish)>>,
    unsettled: AtomicU64,
    /// The number of the decision on its latest command.
    decision: AtomicU64,
    failures: Mutex<Vec<String>>,
}

impl<'a> Operator<'a> {
    pub fn new(access: &'a Access, keys: Vec<SecretKey>) -> Self {
        let (inbox, wishes) = mpsc::channel();
        let (unsettled, decision, failures) = Default::default();
        Self { access, keys, inbox: Mutex::new(Some(inbox)), wishes: Mutex::new(wishes), unsettled, decision, failures }
    }

    pub fn has_keys(&self) -> bool {
        !self.keys.is_empty()
    }

    /// Wishes are carried out in order.
    pub fn wish(&self, row: String, wish: Wish) {
        self.unsettled.fetch_add(1, Ordering::SeqCst);
        lock(&self.inbox)
            .iter()
            .for_each(|inbox| inbox.send((row.clone(), wish.clone())).expect("it has the receiver"));
    }

    /// Whether `state` is from after the decisions on all wishes so far.
    pub fn is_reflected_in(&self, state: &Governance) -> bool {
        self.unsettled.load(Ordering::SeqCst) == 0 && state.totals().decisions >= self.decision.load(Ordering::SeqCst)
    }

    pub fn take_failures(&self) -> Vec<String> {
        std::mem::take(&mut lock(&self.failures))
    }

    /// Runs on the calling thread until [`Self::stop`].
    pub fn serve(&self) -> Result<()> {
        let (runtime, mut client, mut last) = (runtime()?, None, None);
        for (row, wish) in &*lock(&self.wishes) {
            let outcome = runtime.block_on(async {
                self.carry_out(client.get_or_insert_with(|| self.access.client(false)), &wish, &mut last).await
            });
            lock(&self.failures).extend(outcome.err().map(|why| format!("{row}: {why:#}")));
            self.unsettled.fetch_sub(1, Ordering::SeqCst);
        }
        Ok(())
    }

    pub fn stop(&self) {
        lock(&self.inbox).take();
    }

    async fn carry_out(&self, client: &Client, wish: &Wish, last: &mut Option<SignedCommand>) -> Result<()> {
        let began = Instant::now();
        // A command whose fate is unknown is sent again as it is, or it might be obeyed twice.
        let mut in_doubt = None;
        loop {
            let Err(why) = self.attempt(client, wish, &mut in_doubt, last).await else { return Ok(()) };
            if began.elapsed() > PATIENCE || lock(&self.inbox).is_none() {
                return Err(why);
            }
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }

    async fn attempt(
        &self,
        client: &Client,
        wish: &Wish,
        in_doubt: &mut Option<SignedCommand>,
        last: &mut Option<SignedCommand>,
    ) -> Result<()> {
        let signed = match in_doubt.take() {
            Some(signed) => signed,
            None => match self.draft(wish, &client.governance(ASK_PATIENCE).await?.state, last)? {
                Some(signed) => signed,
                None => return Ok(()),
            },
        };
        let answer = client.command(signed.clone(), ASK_PATIENCE).await;
        if let Ok(decision) = &answer {
            self.decision.fetch_max(decision.number, Ordering::SeqCst);
        }
        match (answer, wish) {
            (Err(CommandError::Unknown(why)), _) => {
                *in_doubt = Some(signed);
                bail!("governance does not answer: {why}")
            }
            // Whether it changed anything shows in the report's decisions.
            (_, Wish::Forge(..)) => Ok(()),
            (Err(CommandError::Bad(why)), _) => Err(why.into()),
            (Ok(decision), _) => {
                *last = Some(signed);
                decision.outcome.map(drop).map_err(|why| anyhow!("governance refused: {why}"))
            }
        }
    }

    /// None if there is nothing left to do.
    fn draft(&self, wish: &Wish, state: &Governance, last: &Option<SignedCommand>) -> Result<Option<SignedCommand>> {
        let keys = match *wish {
            Wish::Forge(Forgery::Replayed, _) if last.is_some() => return Ok(last.clone()),
            Wish::Forge(Forgery::Replayed, _) => bail!("there has been no command to replay"),
            Wish::Forge(..) => &self.keys[..state.operators().threshold as usize - 1],
            _ => &self.keys[..],
        };
        let action = wish.action(state);
        match state.plan(&action) {
            // The policy has replaced it already.
            Err(Refused::NoSuchValidator(_)) => return Ok(None),
            plan => plan.map_err(|why| anyhow!("governance would refuse: {why}"))?,
        };
        let mut signed = SignedCommand::unsigned(state.draft(action, state.time() + 2 * PATIENCE));
        keys.iter().for_each(|key| signed.sign(key));
        if let Wish::Forge(Forgery::Forged, _) = wish {
            let signature = SecretKey::derived("forger", 0).sign(&signed.command.id());
            signed.signatures.push((self.keys[keys.len()].public(), signature));
            signed.signatures.sort_unstable();
        }
        Ok(Some(signed))
    }
}

fn lock<T>(mutex: &Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().expect("no thread panics over the operator")
}
