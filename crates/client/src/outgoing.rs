//! The HTTP requests that we make ourselves.

use hyper_util::client::proxy::matcher::Matcher;
use std::io::{self, ErrorKind::InvalidInput};
use std::sync::Arc;
use std::time::Duration;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use ureq::Proxy;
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

/// The one that the environment names for this URL's scheme, unless `NO_PROXY` has its host, by name or by range. Left to
/// itself, ureq takes any proxy for every scheme.
pub fn outgoing_proxy(url: &str) -> Option<Proxy> {
    let variable = |name: String| {
        [name.to_uppercase(), name].into_iter().find_map(|it| std::env::var(it).ok().filter(|it| !it.is_empty()))
    };
    let url = url.trim().parse::<Uri>().ok()?;
    let proxy = [url.scheme_str()?, "all"].into_iter().find_map(|scheme| variable(format!("{scheme}_proxy")))?;
    let exempt = variable("no_proxy".into()).unwrap_or_default();
    Matcher::builder().all(&proxy).no(exempt).build_lossy().intercept(&url)?;
    // Only ureq knows the wildcards, as in `*.example.com`.
    let is_exempt = Proxy::try_from_env().is_some_and(|it| it.is_no_proxy(&url));
    Proxy::new(&proxy).ok().filter(|_| !is_exempt)
}

/// For requests to `url`. An answer of any status is a success.
pub(crate) fn agent_config(url: &str, timeout: Duration) -> ConfigBuilder<AgentScope> {
    let proxy = outgoing_proxy(url);
    if let Some(proxy) = &proxy {
        tracing::info!("requests to {url} go through the proxy {}:{}", proxy.host(), proxy.port());
    }
    let config = ureq::Agent::config_builder().tls_config(outgoing_tls()).proxy(proxy);
    config.http_status_as_error(false).timeout_global(Some(timeout))
}

/// To which a path can be added.
pub(crate) fn base_url(whose: &str, url: &str) -> io::Result<String> {
    let base = url.trim().trim_end_matches('/');
    let is_http = base.parse::<Uri>().is_ok_and(|it| matches!(it.scheme_str(), Some("http" | "https")));
    let why = || io::Error::new(InvalidInput, format!("{whose}'s URL must begin with http or https: {url}"));
    is_http.then(|| base.into()).ok_or_else(why)
}
