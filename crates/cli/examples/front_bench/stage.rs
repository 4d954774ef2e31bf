//! What every measurement stands on: a network, a certificate, an issuer of credentials, and gateways.

use anyhow::{Context, Result};
use fleet::Network;
use gateway::credentials::{Claims, Issuer, Issuers, RevocationList, Signer};
use gateway::{Grant, Scope};
use protocol::{Amount, SecretKey};
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::thread;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::client::Resumption;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::{CertificateDer, pem::PemObject};
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

pub const MERCHANTS: u64 = 9000;

pub struct Stage {
    pub binary: PathBuf,
    pub dir: PathBuf,
    pub network: Network,
    pub wallets: u64,
}

pub struct Gateway {
    pub process: Process,
    pub address: String,
}

fn issuer_key() -> SecretKey {
    SecretKey::derived("issuer", 0)
}

fn grant() -> Grant {
    Grant { max_amount: Some(Amount(u64::MAX)), ..Grant::of(vec![Scope::Pay]) }
}

impl Stage {
    /// Writes `tls.pem` and `issuers.json`, and serves the issuer's revocation list.
    pub fn prepare(&self, is_rsa: bool) -> Result<()> {
        let algorithm = if is_rsa { &rcgen::PKCS_RSA_SHA256 } else { &rcgen::PKCS_ECDSA_P256_SHA256 };
        let key = rcgen::KeyPair::generate_for(algorithm)?;
        let certificate = rcgen::CertificateParams::new(["127.0.0.1".into()])?.self_signed(&key)?;
        std::fs::write(self.dir.join("tls.pem"), certificate.pem() + &key.serialize_pem())?;

        let server = TcpListener::bind("127.0.0.1:0")?;
        let revocations = format!("http://{}", server.local_addr()?);
        let issuer = Issuer { key: issuer_key().public(), may_grant: grant(), revocations };
        Issuers::edit(&self.dir.join("issuers.json"), |all| all.add("bench", issuer))?.map_err(anyhow::Error::msg)?;
        let list = self.signer().sign(&RevocationList::default());
        thread::spawn(move || {
            for mut stream in server.incoming().flatten() {
                BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
                let _ = write!(stream, "HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n{list}", list.len());
            }
        });
        Ok(())
    }

    fn signer(&self) -> Signer {
        Signer::new("bench", &issuer_key(), self.network.genesis().network)
    }

    /// One for each of those gates.
    pub fn credentials(&self, gates: impl Iterator<Item = usize>) -> Vec<String> {
        let (signer, grant) = (self.signer(), grant());
        let claims = |nth| Claims::new(&format!("gate-{nth}"), &format!("{nth:032}"), u64::MAX, grant.clone());
        gates.map(|nth| signer.sign(&claims(nth))).collect()
    }

    /// It resumes no session.
    pub fn tls(&self) -> Result<TlsConnector> {
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file(self.dir.join("tls.pem"))?)?;
        let builder = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into());
        let mut config =
            builder.with_safe_default_protocol_versions()?.with_root_certificates(roots).with_no_client_auth();
        config.resumption = Resumption::disabled();
        Ok(Arc::new(config).into())
    }

    pub fn start_gateway(&self, command: &str) -> Result<Gateway> {
        let (program, line) = command.split_once(' ').context("--gateway takes a program and its arguments")?;
        let program = if program == "ridgeline" { &self.binary } else { Path::new(program) };
        let line = format!("{line} --listen 127.0.0.1:0 --tls-cert tls.pem --tls-key tls.pem --issuers issuers.json");
        let (process, said) = Process::start(program, &self.dir, &line)?;
        Ok(Gateway { process, address: said["url"].as_str().context(said.clone())?.replace("https://", "") })
    }
}

pub struct Process(pub Child);

impl Process {
    /// Returns its first line too.
    pub fn start(binary: &Path, dir: &Path, line: &str) -> Result<(Self, serde_json::Value)> {
        let mut command = Command::new(binary);
        command
            .args(line.split(' '))
            .arg("--json")
            .current_dir(dir)
            .env("RIDGELINE_LOG", "warn")
            .stdout(Stdio::piped());
        let mut process = Self(command.spawn()?);
        let first = BufReader::new(process.0.stdout.as_mut().context("no output")?).lines().next();
        Ok((process, serde_json::from_str(&first.context("it said nothing")??)?))
    }

    pub fn cpu_seconds(&self) -> Result<f64> {
        cpu_seconds(self.0.id())
    }

    pub fn resident_bytes(&self) -> Result<f64> {
        let pages = std::fs::read_to_string(format!("/proc/{}/statm", self.0.id()))?;
        Ok(pages.split(' ').nth(1).context("no size")?.parse::<f64>()? * 4096.0)
    }
}

pub fn cpu_seconds(pid: u32) -> Result<f64> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat"))?;
    let ticks = stat.split(' ').skip(13).take(2).map(str::parse::<f64>).sum::<Result<f64, _>>()?;
    Ok(ticks / 100.0)
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}
