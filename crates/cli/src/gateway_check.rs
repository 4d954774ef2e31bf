//! Whether gateways have taken up a change of tokens or a revocation, by their metrics.

use crate::seconds;
use crate::terminal::{Code, Terminal};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::thread;
use std::time::{Duration, Instant};

const ANSWER_PATIENCE: Duration = Duration::from_secs(4);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Gateways {
    /// The --monitor address of each gateway and refund service
    #[arg(value_name = "HOST:PORT", required = true)]
    monitors: Vec<String>,
    #[command(flatten)]
    patience: Patience,
}

/// For a command that takes access away.
#[derive(clap::Args)]
pub struct Check {
    /// The --monitor address of each gateway and refund service. Exits with 0 only once they have the change, and otherwise with 6
    #[arg(long, env = "RIDGELINE_GATEWAY_MONITORS", value_name = "HOST:PORT", value_delimiter = ',')]
    check: Vec<String>,
    #[command(flatten)]
    patience: Patience,
}

#[derive(clap::Args)]
struct Patience {
    /// How long the gateways get
    #[arg(long, value_name = "SECONDS", default_value = "20", value_parser = seconds)]
    timeout: Duration,
}

/// The latest version of a file, whose checksum a gateway shows as the value of one series.
pub struct Version<'a> {
    /// The one whose verb `check` asks for it.
    pub command: &'static str,
    pub name: String,
    pub series: String,
    /// Reads it anew, since a gateway may skip to somebody else's later edit.
    pub checksum: Box<dyn Fn() -> anyhow::Result<f64> + Sync + 'a>,
}

impl Check {
    /// Tells of an edit, by these `fields` and this `text`, and whether the gateways have it.
    pub fn report(self, version: &Version, mut fields: Value, text: &str, terminal: &Terminal) -> Code {
        if self.check.is_empty() {
            (fields["outcome"], fields["gateways"]) = ("unknown".into(), "unknown".into());
            let doubt = format!(
                "unknown: no gateway has confirmed it. Once they have the file, run `ridgeline {} check HOST:PORT…` \
                 with their --monitor addresses.",
                version.command
            );
            terminal.result(fields, format!("{text}\n{doubt}"));
            return Code::Unknown;
        }
        terminal.warn(text);
        Gateways { monitors: self.check, patience: self.patience }.confirm(version, fields, terminal)
    }
}

impl Gateways {
    /// Waits until each has that version, and says so beside these `fields`.
    pub fn confirm(&self, version: &Version, mut fields: Value, terminal: &Terminal) -> Code {
        let what = &version.name;
        let doubts: BTreeMap<_, _> = thread::scope(|scope| {
            let asking = self.monitors.iter().map(|it| (it, scope.spawn(move || self.doubt(it, version))));
            let asked = Vec::from_iter(asking).into_iter();
            asked.filter_map(|(monitor, asked)| Some((monitor, asked.join().expect("it does not panic")?))).collect()
        });
        if doubts.is_empty() {
            fields["outcome"] = "done".into();
            terminal.result(fields, format!("Each of those gateways has {what}."));
            return Code::Done;
        }
        let lines = String::from_iter(doubts.iter().map(|(monitor, why)| format!("\n  {monitor}: {why}")));
        let text = format!(
            "unknown: these gateways were not seen to have {what}, so what you took away may work there:{lines}"
        );
        fields["outcome"] = "unknown".into();
        fields["gateways"] = json!(doubts);
        terminal.result(fields, text);
        Code::Unknown
    }

    fn doubt(&self, monitor: &str, Version { series, checksum, .. }: &Version) -> Option<String> {
        let agent: ureq::Agent =
            ureq::Agent::config_builder().proxy(None).timeout_global(Some(ANSWER_PATIENCE)).build().into();
        let figure = |text: String| {
            text.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' ')?.parse::<f64>().ok())
        };
        let began = Instant::now();
        loop {
            let answer = agent.get(format!("http://{}/metrics", monitor.trim())).call();
            let why = match answer.and_then(|mut it| it.body_mut().read_to_string()).map(figure) {
                Ok(Some(found)) => match checksum() {
                    Ok(wanted) if wanted == found => return None,
                    Ok(_) => "it has another version".into(),
                    Err(why) => format!("{why:#}"),
                },
                Ok(None) => format!("it shows no {series}"),
                Err(why) => format!("it does not answer ({why})"),
            };
            if began.elapsed() >= self.patience.timeout {
                return Some(why);
            }
            thread::sleep(POLL_INTERVAL);
        }
    }
}
