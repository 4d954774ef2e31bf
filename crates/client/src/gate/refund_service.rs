//! A gate's way to its merchant's `ridgeline refund-service`.

use super::{Charge, Report, Setback, Settled};
use crate::outgoing_tls;
use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use protocol::{Amount, codec};
use serde::Deserialize;
use serde_json::{Value, json};
use std::io::{self, ErrorKind::InvalidInput};
use std::time::Duration;
use ureq::http::Uri;

const PATIENCE: Duration = Duration::from_secs(10);

/// The gate takes its word, since it is the merchant's own, and has the key that would sign any proof.
#[derive(Clone)]
pub struct RefundService {
    agent: ureq::Agent,
    url: Uri,
    authorization: String,
}

impl RefundService {
    /// `bearer` is a token or a credential with the scope `refund:MERCHANT`, which no gateway may see. It sends nothing yet.
    pub fn new(url: &str, bearer: &str) -> io::Result<Self> {
        let is_http = |it: &Uri| matches!(it.scheme_str(), Some("http" | "https"));
        let path = format!("{}/v1/unused-fares", url.trim().trim_end_matches('/')).parse().ok().filter(is_http);
        let why =
            || io::Error::new(InvalidInput, format!("the refund service's URL must begin with http or https: {url}"));
        let config = ureq::Agent::config_builder().tls_config(outgoing_tls()).http_status_as_error(false);
        let agent = config.timeout_global(Some(PATIENCE)).build().into();
        Ok(Self { agent, url: path.ok_or_else(why)?, authorization: format!("Bearer {}", bearer.trim()) })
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
