//! `--https`: the gateways' certificate, and a credential for each gate, made as an operator makes them.

use super::front::SERVER_NAME;
use super::gateways::ridgeline;
use anyhow::{Context, Result, ensure};
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::path::Path;
use std::sync::Arc;
use std::{fs, thread};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::client::Resumption;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::{CertificateDer, pem::PemObject};
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

/// In a gateway's folder: its certificate, and the key.
pub const IDENTITY_FILE: &str = "tls.pem";
pub const ISSUERS_FILE: &str = "issuers.json";

/// An ECDSA one. Returns what trusts it.
pub fn make_certificate(network: &Path) -> Result<TlsConnector> {
    let identity = rcgen::generate_simple_self_signed([SERVER_NAME.into()])?;
    fs::write(network.join(IDENTITY_FILE), identity.cert.pem() + &identity.signing_key.serialize_pem())?;
    trust(network)
}

pub fn trust(network: &Path) -> Result<TlsConnector> {
    let (mut roots, path) = (RootCertStore::empty(), network.join(IDENTITY_FILE));
    roots.add(CertificateDer::from_pem_file(&path).with_context(|| format!("cannot read {}", path.display()))?)?;
    let builder = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into());
    let mut config = builder.with_safe_default_protocol_versions()?.with_root_certificates(roots).with_no_client_auth();
    // Separate gates could not use each other's sessions.
    config.resumption = Resumption::disabled();
    Ok(Arc::new(config).into())
}

/// Their issuer's revocation list is served for as long as this process runs.
pub fn issue_credentials(program: &Path, network: &Path, count: usize) -> Result<Vec<String>> {
    let run = |line: &str| -> Result<()> {
        let output = ridgeline(program, network, line).output()?;
        ensure!(output.status.success(), "`ridgeline {line}` failed: {}", String::from_utf8_lossy(&output.stdout));
        Ok(())
    };
    let server = TcpListener::bind("127.0.0.1:0")?;
    run(&format!("credential new-issuer lab --scope pay,balance:all --revocations http://{}", server.local_addr()?))?;
    let list = fs::read_to_string(network.join("issuer/public/revoked.jwt"))?;
    thread::spawn(move || {
        for mut stream in server.incoming().flatten() {
            BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
            _ = write!(stream, "HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{list}", list.len());
        }
    });

    let devices = String::from_iter((0..count).map(|number| format!("gate-{number},any,any\n")));
    fs::write(network.join("gates.csv"), format!("device,payees,max_amount\n{devices}"))?;
    run("credential issue gates.csv --scope pay,balance:all --out credentials.csv")?;
    credentials(network)
}

pub fn credentials(network: &Path) -> Result<Vec<String>> {
    let path = network.join("credentials.csv");
    let mut issued = csv::Reader::from_path(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let rows = issued.records().map(|row| Ok(row?.get(2).context("a row has no credential")?.into()));
    let credentials = rows.collect::<Result<Vec<String>>>()?;
    ensure!(!credentials.is_empty(), "{} has no credential", path.display());
    Ok(credentials)
}
