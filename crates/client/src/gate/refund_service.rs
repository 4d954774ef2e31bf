//! A gate's way to its merchant's `ridgeline refund-service`.

use super::{Charge, Report, Setback, Settled};
use crate::outgoing::{agent_config, base_url};
use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use protocol::{Amount, codec};
use serde::Deserialize;
use serde_json::{Value, json};
use std::io;
use std::time::Duration;

const PATIENCE: Duration = Duration::from_secs(10);

/// The gate takes its word, since it is the merchant's own, and has the key that would sign any proof.
#[derive(Clone)]
pub struct RefundService {
    agent: ureq::Agent,
    url: String,
    authorization: String,
}

impl RefundService {
    /// `bearer` is a token or a credential with the scope `refund:MERCHANT`, which no gateway may see. It sends nothing yet.
    pub fn new(url: &str, bearer: &str) -> io::Result<Self> {
        let (agent, url) = (agent_config(url, PATIENCE).build().into(), base_url("the refund service", url)?);
        Ok(Self { agent, url: url + "/v1/unused-fares", authorization: format!("Bearer {}", bearer.trim()) })
    }

    pub(super) async fn report(&self, report: &Report) -> Result<Settled, Setback> {
        let Report { fare, amount, receipt, attested } = report;
        let (bytes, attested) =
            (BASE64.encode(fare.to_bytes()), attested.as_ref().map(|it| BASE64.encode(codec::encode(it))));
        let body = json!({ "bytes": bytes, "amount": amount.map(|it| it.0.to_string()), "receipt": receipt, "attested": attested }).to_string();
        let request = self.agent.post(&self.url).header("Authorization", &self.authorization);
        let exchange = move || {
            let (head, mut answer) = request.content_type("application/json").send(body)?.into_parts();
            Ok((head.status.as_u16(), serde_json::from_slice::<Value>(&answer.read_to_vec()?).unwrap_or_default()))
        };
        let answered = tokio::task::spawn_blocking(exchange).await.expect("a request does not panic");
        let (status, answer) = answered.map_err(|why: ureq::Error| Setback::Service(why.to_string()))?;
        // A proxy or a wrong URL may say 200 to anything.
        let is_ours = status == 200 && answer["fare"] == fare.id().to_string();
        let outcome = Charge::deserialize(&answer["outcome"]).ok().filter(|it| is_ours && it.costs_nothing());
        let outcome = outcome.ok_or_else(|| Setback::Service(format!("it says {status}, and {}", answer["detail"])))?;
        Ok(Settled { outcome, amount: Amount(answer["amount"].as_str().and_then(|it| it.parse().ok()).unwrap_or(0)) })
    }
}
