//! U6: who would be left behind by an upgrade. Each is asked in a hello, whose layout is the same in every build.

use super::Admin;
use futures_util::future::join_all;
use net::LinkError;
use protocol::version::LINK_VERSION;
use protocol::{Action, Directory, Member, Rules};
use std::time::Duration;

/// An upgrade cannot be undone, so one that is only slow must not pass for silent. One that is down mostly refuses at once.
const HELLO_PATIENCE: Duration = Duration::from_secs(30);

impl Admin<'_> {
    /// Fails while a validator or standby is too old for an upgrade. Otherwise it warns of each that is silent.
    pub(super) async fn judge_builds(&self, action: &Action, directory: &Directory) -> Result<Vec<String>, String> {
        let Action::Upgrade { rules } = action else { return Ok(Vec::new()) };
        let (stranger, network) = (node::key_file::generate(), self.network.genesis().network);
        let patience = self.timeout.map_or(HELLO_PATIENCE, |_| HELLO_PATIENCE.min(self.patience() / 2));
        let greet = async |member| {
            let ask = async {
                loop {
                    match net::known_rules(&stranger, network, member).await {
                        Err(LinkError::TimedOut) => {}
                        answer => return answer,
                    }
                }
            };
            let answer = tokio::time::timeout(patience, ask).await;
            (self.name(member, directory), answer.unwrap_or(Err(LinkError::TimedOut)))
        };
        let (mut old, mut silent) = (Vec::new(), Vec::new());
        for (name, answer) in join_all(directory.validators().map(greet)).await {
            match answer {
                // Governance refuses rules that are newer still, in words that fit better.
                Ok(known) if known < Rules::NEWEST.min(*rules) => old.push(name),
                Err(LinkError::Version(version)) if version < LINK_VERSION => old.push(name),
                Ok(_) => {}
                Err(why) => silent.push(format!(
                    "{name} is silent ({why}). Unless its build knows rules {rules}, it cannot take part again"
                )),
            }
        }
        if old.is_empty() {
            return Ok(silent);
        }
        let refusal = format!(
            "these run a build that is too old for rules {rules}: {}. Restart each with this build first",
            old.join("; ")
        );
        Err([vec![refusal], silent].concat().join(".\nMind: "))
    }

    fn name(&self, Member { key, endpoint }: &Member, directory: &Directory) -> String {
        let place =
            directory.seat_of(key).map_or("the standby".into(), |(shard, seat)| format!("validator {shard}/{seat}"));
        let folder = self.network.find(key).map_or(format!("{key:?}"), |id| id.to_string());
        format!("{place} ({folder}) at {endpoint}")
    }
}
