//! What `ridgeline status` finds out. With `--json` it is printed as it is.

use super::health::{Health, not_ready, time_offset_s};
use crate::orders::{self, Order};
use anyhow::Result;
use client::{Client, fresh};
use fleet::Network;
use governance::Governance;
use protocol::wire::Status;
use protocol::{BuildId, Condition, Member, NetworkId, PublicKey, Rules, Seat, ShardId, Time};
use serde::Serialize;
use std::time::{Duration, SystemTime};

/// An idle shard makes a block a second.
const SAMPLE: Duration = Duration::from_millis(1100);

#[derive(Serialize)]
pub struct Survey {
    pub network: NetworkId,
    pub derived_keys: bool,
    /// N3: how many more must be listed before validators drop any block.
    pub missing_archives: usize,
    /// N3: why the listed ones are fewer copies than they seem. None if governance's validators do not say.
    pub archive_faults: Option<Vec<String>>,
    /// V4. False while governance does not answer.
    pub all_keys_have_all_roles: bool,
    pub shards: Vec<Shard>,
    /// None while it does not answer.
    pub governance: Option<Overview>,
}

#[derive(Serialize)]
pub struct Shard {
    pub shard: ShardId,
    pub ready: usize,
    /// Worked out last, from all the rest.
    pub health: Health,
    /// How far its newest final block is dated ahead of this machine's clock. None if too few validators say.
    pub time_offset_s: Option<i64>,
    pub buckets: usize,
    /// Of the certificates made while the survey watched. None if there was none.
    pub fast_share: Option<f64>,
    pub assessed: Option<Assessed>,
    /// By seat.
    pub members: Vec<Named>,
    /// By seat; null for one that did not answer.
    pub validators: Vec<Option<Status>>,
}

/// G4: what governance believes of a shard.
#[derive(Default, Serialize)]
pub struct Assessed {
    pub role: String,
    pub verdict: String,
    pub for_s: u64,
    pub transfers_per_s: u32,
    pub delay_ms: u32,
    /// By seat.
    pub absent_ms: Vec<u32>,
}

#[derive(Serialize)]
pub struct Named {
    pub key: PublicKey,
    pub endpoint: String,
    pub site: Option<String>,
    /// If this machine knows it.
    pub folder: Option<String>,
}

#[derive(Serialize)]
pub struct Overview {
    /// A shard that has yet to switch to them is listed among the orders.
    pub rules: Rules,
    pub paused: bool,
    pub suspended: bool,
    pub decisions: u64,
    pub last_decision: Option<String>,
    pub orders: Vec<Order>,
    pub spares: usize,
    pub standbys: Vec<Standby>,
    pub retired: Vec<ShardId>,
}

#[derive(Serialize)]
pub struct Standby {
    #[serde(flatten)]
    pub named: Named,
    pub state: String,
    /// By its last report to governance.
    pub build: Option<BuildId>,
}

impl Survey {
    pub async fn take(client: &Client, network: &Network, only: Option<ShardId>, patience: Duration) -> Result<Self> {
        let state = fresh::governance(client, patience).await.ok();
        let directory = match &state {
            Some(state) => state.directory().clone(),
            None => fresh::directory_of_the_shards(client, patience).await?,
        };
        let name = |member: &Member| Named {
            key: member.key,
            endpoint: member.endpoint.clone(),
            site: state.as_ref().and_then(|state| state.site(&member.key)).map(String::from),
            folder: network.find(&member.key).map(|id| id.to_string()),
        };

        let committees: Vec<_> = directory.sitting().filter(|it| only.is_none_or(|only| only == it.shard())).collect();
        let seats = committees.iter().flat_map(|committee| Seat::all().map(|seat| (committee.shard(), seat)));
        let asked_at = Time::from(SystemTime::now());
        let reports = async {
            state.as_ref()?;
            client.archive_reports(network.genesis().network, None, patience).await
        };
        let (statuses, reports) = tokio::join!(client.statuses(seats, patience), reports);
        let mut statuses = statuses.into_iter();
        let shards = committees.iter().map(|committee| {
            let (shard, validators) = (committee.shard(), statuses.by_ref().take(Seat::COUNT).collect::<Vec<_>>());
            let shard = Shard {
                shard,
                ready: Seat::COUNT - not_ready(&validators).count(),
                health: Health::Well,
                time_offset_s: time_offset_s(&validators, asked_at),
                buckets: directory.placement.count_of(shard),
                fast_share: None,
                assessed: state.as_ref().and_then(|state| Assessed::of(state, shard)),
                members: committee.members.iter().map(name).collect(),
                validators,
            };
            Shard { health: Health::of(&shard), ..shard }
        });
        let faults =
            reports.map(|it| protocol::archives::faults(network.genesis(), &directory.archives, &it, asked_at));
        Ok(Self {
            archive_faults: faults.map(|all| all.iter().map(ToString::to_string).collect()),
            network: network.genesis().network,
            derived_keys: network.genesis().derived_keys,
            missing_archives: protocol::archives::missing(network.genesis(), &directory.archives),
            all_keys_have_all_roles: state
                .as_ref()
                .is_some_and(|it| it.access_keys().all(|(_, roles)| roles == protocol::Roles::ALL)),
            shards: shards.collect(),
            governance: state.as_ref().map(|state| Overview::of(state, name)),
        })
    }

    /// A validator's counters start with its process, so only their rise says how things are now.
    pub async fn count_certificates(&mut self, client: &Client, patience: Duration) {
        let watched = |shard: &Shard| shard.furthest().map(|(seat, status)| (shard.shard, seat, status.clone()));
        let before: Vec<_> = self.shards.iter().filter_map(watched).collect();
        if before.is_empty() {
            return;
        }
        tokio::time::sleep(SAMPLE).await;
        let after = client.statuses(before.iter().map(|&(shard, seat, _)| (shard, seat)), patience).await;
        for (shard, ((_, _, before), after)) in
            self.shards.iter_mut().filter(|it| it.furthest().is_some()).zip(before.iter().zip(after))
        {
            let Some(after) = after else { continue };
            let fast = after.fast_certificates.saturating_sub(before.fast_certificates) as f64;
            let all = fast + after.commit_certificates.saturating_sub(before.commit_certificates) as f64;
            shard.fast_share = (all > 0.0).then(|| fast / all);
            shard.health = Health::of(shard);
        }
    }
}

impl Shard {
    pub fn furthest(&self) -> Option<(Seat, &Status)> {
        let answers = Seat::all().zip(&self.validators).filter_map(|(seat, status)| Some((seat, status.as_ref()?)));
        answers.max_by_key(|(_, status)| status.final_height)
    }
}

impl Assessed {
    fn of(state: &Governance, shard: ShardId) -> Option<Self> {
        let ((verdict, since), assessment) = (state.verdict(shard)?, state.assess(shard));
        Some(Self {
            role: state.role_in_words(shard)?,
            verdict: verdict.to_string(),
            for_s: state.time().since(since).as_secs(),
            transfers_per_s: assessment.transfers_per_s,
            delay_ms: assessment.delay_ms,
            absent_ms: assessment.absent_ms.into(),
        })
    }
}

impl Overview {
    fn of(state: &Governance, name: impl Fn(&Member) -> Named) -> Self {
        let directory = state.directory();
        let standby = |member: &Member| {
            let build = state.report(&member.key).map(|health| health.process.build);
            let state =
                match (state.report(&member.key).map(|health| &health.condition), directory.assignment(&member.key)) {
                    (None, _) => "silent".into(),
                    (Some(Condition::Following { caught_up: true }), Some(shard)) => format!("following shard {shard}"),
                    (Some(Condition::Backfilling), Some(shard)) => {
                        format!("fetching shard {shard}'s unarchived blocks")
                    }
                    (Some(_), Some(shard)) => format!("catching up with shard {shard}"),
                    (Some(Condition::Wiped), None) => "wiped".into(),
                    (Some(_), None) => "spare".into(),
                };
            Standby { named: name(member), state, build }
        };
        Self {
            rules: state.rules(),
            paused: state.policy().paused,
            suspended: state.is_suspended(),
            decisions: state.totals().decisions,
            last_decision: state
                .decisions()
                .next_back()
                .map(|it| format!("{} s ago, {}", state.time().since(it.time).as_secs(), it.cause)),
            orders: orders::pending(state),
            spares: state.spares().len(),
            standbys: directory.standbys.iter().map(standby).collect(),
            retired: directory.notices.retired.iter().map(|retirement| retirement.shard).collect(),
        }
    }
}
