//! The HTTP requests that we make ourselves.

use std::io::{self, ErrorKind::InvalidInput};
use std::sync::Arc;
use std::time::Duration;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use ureq::config::ConfigBuilder;
use ureq::http::Uri;
use ureq::tls::{Certificate, TlsConfig};
use ureq::typestate::AgentScope;

/// It trusts the machine's authorities, or those in the file that `SSL_CERT_FILE` names.
pub fn outgoing_tls() -> TlsConfig {
    let roots = rustls_native_certs::load_native_certs().certs;
    TlsConfig::builder()
        .root_certs(roots.iter().map(|root| Certificate::from_der(root).to_owned()).into())
        .unversioned_rustls_crypto_provider(Arc::new(aws_lc_rs::default_provider()))
        .build()
}

/// An answer of any status is a success.
pub(crate) fn agent_config(timeout: Duration) -> ConfigBuilder<AgentScope> {
    ureq::Agent::config_builder().tls_config(outgoing_tls()).http_status_as_error(false).timeout_global(Some(timeout))
}

/// To which a path can be added.
pub(crate) fn base_url(whose: &str, url: &str) -> io::Result<String> {
    let base = url.trim().trim_end_matches('/');
    let is_http = base.parse::<Uri>().is_ok_and(|it| matches!(it.scheme_str(), Some("http" | "https")));
    let why = || io::Error::new(InvalidInput, format!("{whose}'s URL must begin with http or https: {url}"));
    is_http.then(|| base.into()).ok_or_else(why)
}
