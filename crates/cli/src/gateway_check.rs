//! Whether gateways have taken up a change of tokens or a revocation, by their metrics.

use crate::seconds;
use crate::terminal::{Code, Terminal};
use serde_json::json;
use std::collections::BTreeMap;
use std::thread;
use std::time::{Duration, Instant};

const ANSWER_PATIENCE: Duration = Duration::from_secs(4);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Gateways {
    /// Each gateway's --monitor address
    #[arg(value_name = "HOST:PORT", required = true)]
    monitors: Vec<String>,
    /// How long they get
    #[arg(long, value_name = "SECONDS", default_value = "20", value_parser = seconds)]
    timeout: Duration,
}

impl Gateways {
    /// Waits until each shows `wanted` for this series, and so has `what`.
    pub fn confirm(&self, series: &str, wanted: f64, what: &str, terminal: &Terminal) -> Code {
        let doubts: BTreeMap<_, _> = thread::scope(|scope| {
            let asking = self.monitors.iter().map(|it| (it, scope.spawn(move || self.doubt(it, series, wanted))));
            let asked = Vec::from_iter(asking).into_iter();
            asked.filter_map(|(monitor, asked)| Some((monitor, asked.join().expect("it does not panic")?))).collect()
        });
        if doubts.is_empty() {
            terminal.result(json!({ "outcome": "done" }), format!("Each of those gateways has {what}."));
            return Code::Done;
        }
        let lines = String::from_iter(doubts.iter().map(|(monitor, why)| format!("\n  {monitor}: {why}")));
        let text = format!(
            "unknown: these gateways were not seen to have {what}, so what you took away may work there:{lines}"
        );
        terminal.result(json!({ "outcome": "unknown", "gateways": doubts }), text);
        Code::Unknown
    }

    fn doubt(&self, monitor: &str, series: &str, wanted: f64) -> Option<String> {
        let agent: ureq::Agent =
            ureq::Agent::config_builder().proxy(None).timeout_global(Some(ANSWER_PATIENCE)).build().into();
        let figure = |text: String| {
            text.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' ')?.parse::<f64>().ok())
        };
        let began = Instant::now();
        loop {
            let answer = agent.get(format!("http://{monitor}/metrics")).call();
            let why = match answer.and_then(|mut it| it.body_mut().read_to_string()).map(figure) {
                Ok(Some(found)) if found == wanted => return None,
                Ok(Some(_)) => "it has another version".into(),
                Ok(None) => format!("it shows no {series}"),
                Err(why) => format!("it does not answer ({why})"),
            };
            if began.elapsed() >= self.timeout {
                return Some(why);
            }
            thread::sleep(POLL_INTERVAL);
        }
    }
}
