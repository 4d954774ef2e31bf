//! TLS to PostgreSQL. Whenever it is used, the server's certificate and name are verified.

use crate::Error;
use std::fmt::Display;
use std::sync::Arc;
use tokio_postgres_rustls::MakeRustlsConnect;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

/// As the options `sslrootcert`, `sslcert` and `sslkey` name them.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Files<'a> {
    /// The machine's own, if none.
    pub roots: Option<&'a str>,
    pub certificate: Option<&'a str>,
    pub key: Option<&'a str>,
}

/// Without `files` it trusts nobody, for a connection that does not use it.
pub(super) fn connector(files: Option<Files>) -> Result<MakeRustlsConnect, Error> {
    let roots = files.map_or(Ok(RootCertStore::empty()), |files| roots(files.roots))?;
    let builder = ClientConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()));
    let builder =
        builder.with_safe_default_protocol_versions().expect("the provider has them").with_root_certificates(roots);
    let mut config = match files.unwrap_or_default() {
        Files { certificate: Some(certificate), key: Some(path), .. } => {
            let key = PrivateKeyDer::from_pem_slice(read("sslkey", path)?.as_bytes())
                .map_err(|why| unusable("sslkey", path, why))?;
            let chain = certificates("sslcert", certificate)?;
            builder.with_client_auth_cert(chain, key).map_err(|why| match why {
                tokio_rustls::rustls::Error::InvalidCertificate(why) => {
                    unusable("sslcert", certificate, format!("it must be an X.509 certificate of version 3 ({why})"))
                }
                why => unusable("sslkey", path, why),
            })?
        }
        Files { certificate: None, key: None, .. } => builder.with_no_client_auth(),
        _ => return Err(Error::Unfit("its address needs both `sslcert` and `sslkey`, or neither".into())),
    };
    // `sslnegotiation=direct` needs it.
    config.alpn_protocols = vec![b"postgresql".into()];
    Ok(MakeRustlsConnect::new(config))
}

fn roots(path: Option<&str>) -> Result<RootCertStore, Error> {
    let mut roots = RootCertStore::empty();
    let found =
        path.map_or_else(|| Ok(rustls_native_certs::load_native_certs().certs), |it| certificates("sslrootcert", it))?;
    roots.add_parsable_certificates(found);
    if roots.is_empty() {
        let advice = "name the file of the server's authority with `sslrootcert`";
        return Err(Error::Unfit(format!("there is no certificate to verify PostgreSQL by: {advice}")));
    }
    Ok(roots)
}

fn certificates(option: &str, path: &str) -> Result<Vec<CertificateDer<'static>>, Error> {
    let found = CertificateDer::pem_slice_iter(read(option, path)?.as_bytes()).collect::<Result<Vec<_>, _>>();
    let found = found.map_err(|why| unusable(option, path, why))?;
    if found.is_empty() { Err(unusable(option, path, "it holds no certificate in PEM")) } else { Ok(found) }
}

fn read(option: &str, path: &str) -> Result<String, Error> {
    input::read_text(path).map_err(|why| unusable(option, path, why))
}

fn unusable(option: &str, path: &str, why: impl Display) -> Error {
    Error::Unfit(format!("`{option}` names {path}: {why}"))
}
