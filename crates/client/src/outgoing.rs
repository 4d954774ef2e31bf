//! TLS for the requests that we make ourselves.

use std::sync::Arc;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use ureq::tls::{Certificate, TlsConfig};

/// It trusts the machine's authorities, or those in the file that `SSL_CERT_FILE` names.
pub fn outgoing_tls() -> TlsConfig {
    let roots = rustls_native_certs::load_native_certs().certs;
    TlsConfig::builder()
        .root_certs(roots.iter().map(|root| Certificate::from_der(root).to_owned()).into())
        .unversioned_rustls_crypto_provider(Arc::new(aws_lc_rs::default_provider()))
        .build()
}
