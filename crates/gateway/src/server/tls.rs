//! The server's certificate, which it takes up anew when its files change.

use crate::threads::Checker;
use monitor::{Sheet, Trouble};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, UNIX_EPOCH};
use tokio::time::timeout;
use tokio_rustls::rustls::pki_types::pem::{self, PemObject};
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{CipherSuite, ServerConfig, crypto};
use x509_cert::Certificate;
use x509_cert::der::Decode;

const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
const READ_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub struct Tls(Arc<Files>);

struct Files {
    /// Of the certificates and of the key.
    paths: [PathBuf; 2],
    in_use: Mutex<Loaded>,
    unusable: Trouble,
    untimely: Trouble,
}

struct Loaded {
    texts: [String; 2],
    config: Arc<ServerConfig>,
    /// Since the Unix epoch.
    validity: Range<Duration>,
}

#[derive(Debug, thiserror::Error)]
#[error("cannot use {} for TLS: {why}", path.display())]
pub struct BadTls {
    path: PathBuf,
    why: String,
}

fn bad(path: &Path, why: impl ToString) -> BadTls {
    BadTls { path: path.into(), why: why.to_string() }
}

fn bad_pem(path: &Path, why: pem::Error) -> BadTls {
    match why {
        pem::Error::MissingSectionEnd { .. } => bad(path, "it is cut short, or still being written"),
        why => bad(path, why),
    }
}

fn read(paths: &[PathBuf; 2]) -> Result<[String; 2], BadTls> {
    let [certificates, key] = paths.each_ref().map(|path| input::read_text(path).map_err(|why| bad(path, why)));
    Ok([certificates?, key?])
}

/// While both `own` and its issuer's certificate hold. Any further one may be a cross-certificate that no caller needs.
fn validity_of(own: &Certificate, others: &[CertificateDer]) -> Range<Duration> {
    let dates = |it: &Certificate| {
        let validity = it.tbs_certificate.validity;
        validity.not_before.to_unix_duration()..validity.not_after.to_unix_duration()
    };
    let others = others.iter().filter_map(|it| Certificate::from_der(it).ok());
    let issuers = others.filter(|it| it.tbs_certificate.subject == own.tbs_certificate.issuer).map(|it| dates(&it));
    let (own, now) = (dates(own), UNIX_EPOCH.elapsed().unwrap_or_default());
    match issuers.max_by_key(|it| (it.contains(&now), it.end)) {
        Some(issuer) => own.start.max(issuer.start)..own.end.min(issuer.end),
        None => own,
    }
}

impl Loaded {
    /// It refuses a key that is not the certificate's, as when only one of the two files has been replaced.
    fn parse([certificates, key]: &[PathBuf; 2], texts: [String; 2]) -> Result<Self, BadTls> {
        let chain: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(texts[0].as_bytes()).collect();
        let chain = chain.map_err(|why| bad_pem(certificates, why))?;
        let key = PrivateKeyDer::from_pem_slice(texts[1].as_bytes()).map_err(|why| bad_pem(key, why))?;
        let own = chain.first().ok_or_else(|| bad(certificates, "it holds no certificate"))?;
        let own = Certificate::from_der(own).map_err(|why| bad(certificates, why))?;
        let validity = validity_of(&own, &chain[1..]);
        let mut provider = crypto::aws_lc_rs::default_provider();
        // Processors have instructions for its SHA-256. SHA-384 makes a handshake a quarter dearer.
        provider.cipher_suites.sort_by_key(|it| it.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
        let mut config = ServerConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()
            .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
            .map_err(|why| bad(certificates, why))?;
        config.alpn_protocols = vec![b"http/1.1".into(), b"http/1.0".into()];
        config.ignore_client_order = true;
        // A ticket would resume a session only here, and only for the last few hundred callers.
        config.send_tls13_tickets = 0;
        Ok(Self { texts, config: config.into(), validity })
    }

    /// Callers refuse it outside its dates.
    fn check_dates(&self) -> Result<(), &'static str> {
        match UNIX_EPOCH.elapsed().unwrap_or_default() {
            now if now < self.validity.start => Err("is not valid yet, or its issuer's is not"),
            now if now >= self.validity.end => Err("has expired, or its issuer's has"),
            _ => Ok(()),
        }
    }
}

impl Tls {
    /// Both are PEM files. The first holds the server's certificate, and then any that vouch for it.
    pub fn load(certificates: &Path, key: &Path) -> Result<Self, BadTls> {
        let paths = [certificates, key].map(PathBuf::from);
        let in_use = Loaded::parse(&paths, read(&paths)?)?.into();
        Ok(Self(Arc::new(Files { paths, in_use, unusable: Trouble::new(), untimely: Trouble::new() })))
    }

    fn in_use(&self) -> MutexGuard<'_, Loaded> {
        self.0.in_use.lock().expect("nothing panics under this lock")
    }

    pub(super) fn config(&self) -> Arc<ServerConfig> {
        self.in_use().config.clone()
    }

    /// Open connections are not touched.
    pub(super) async fn follow_renewals(self) {
        // A mount may hang, and the runtime's blocking threads sign the handshakes.
        let reader = Checker::start("certificate", 1);
        loop {
            let tls = self.clone();
            let renewed = timeout(READ_PATIENCE, reader.run(move || tls.renew())).await.ok().flatten();
            if let Err(why) = renewed.unwrap_or_else(|| Err(bad(&self.0.paths[0], "reading it or its key hangs"))) {
                self.0.unusable.warn(format_args!("{why}. It serves the earlier certificate"));
            }
            if let Err(why) = self.check() {
                self.0.untimely.warn(why);
            }
            tokio::time::sleep(RENEWAL_INTERVAL).await;
        }
    }

    fn renew(&self) -> Result<(), BadTls> {
        let (paths, texts) = (&self.0.paths, read(&self.0.paths)?);
        if texts != self.in_use().texts {
            let renewed = Loaded::parse(paths, texts)?;
            renewed.check_dates().map_err(|why| bad(&paths[0], format!("it {why}")))?;
            *self.in_use() = renewed;
            tracing::info!("it serves the new certificate in {}", paths[0].display());
        }
        Ok(())
    }

    pub(super) fn check(&self) -> Result<(), String> {
        let path = self.0.paths[0].display();
        self.in_use().check_dates().map_err(|why| format!("its certificate {why}; put a new one in {path}"))
    }

    pub(super) fn metrics(&self, sheet: &mut Sheet) {
        let expiry = self.in_use().validity.end.as_secs_f64();
        sheet.gauge("ridgeline_gateway_certificate_expiry_seconds", "When the one that it serves expires", expiry);
        let (help, failures) = ("Times that it could not use its certificate's files", self.0.unusable.count());
        sheet.counter("ridgeline_gateway_certificate_failures_total", help, failures as f64);
    }
}
