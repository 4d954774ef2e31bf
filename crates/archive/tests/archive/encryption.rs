//! A migration's TLS to a real PostgreSQL. Its name is `db.example`, which stands for another machine. `hostaddr` leads that to loopback.

use crate::migration::Old;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use ridgeline_archive::fixtures::Postgres;
use ridgeline_archive::{Error, Location};
use std::fs;
use tempfile::TempDir;

struct Authority {
    issuer: CertifiedIssuer<'static, KeyPair>,
    folder: TempDir,
}

impl Authority {
    fn new() -> Self {
        let mut about = CertificateParams::default();
        about.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        let issuer = CertifiedIssuer::self_signed(about, KeyPair::generate().unwrap()).unwrap();
        Self { issuer, folder: TempDir::new().unwrap() }
    }

    /// A certificate and its key.
    fn issue(&self, name: &str) -> [String; 2] {
        let (mut about, key) = (CertificateParams::new([name.into()]).unwrap(), KeyPair::generate().unwrap());
        about.distinguished_name.push(DnType::CommonName, name);
        [about.signed_by(&key, &self.issuer).unwrap().pem(), key.serialize_pem()]
    }

    /// An option that names a file with this text.
    fn option(&self, name: &str, text: &str) -> String {
        let path = self.folder.path().join(name);
        fs::write(&path, text).unwrap();
        format!("{name}={}", path.display())
    }

    fn trusted(&self) -> String {
        self.option("sslrootcert", &self.issuer.pem())
    }

    fn serve(&self, rule: &str) -> Postgres {
        let [certificate, key] = self.issue("db.example");
        Postgres::start_with_tls(&certificate, &key, &self.issuer.pem(), rule)
    }
}

fn at(server: &Postgres, host: &str, options: &str) -> Location {
    Location::Postgres(format!("postgres://ridgeline@{host}:{}/postgres?hostaddr=127.0.0.1&{options}", server.port()))
}

fn refusal(location: Location) -> String {
    match Old::unpack().migrate(&location) {
        Ok(_) => panic!("it has connected"),
        Err(Error::Database(why) | Error::Unfit(why)) => why,
        Err(other) => panic!("{other}"),
    }
}

/// Only one who has connected can tell that the database is empty.
fn assert_works(location: Location) {
    let refusal = refusal(location);
    assert!(refusal.contains("it lacks an index or a table's rows"), "{refusal}");
}

#[test]
fn a_database_is_read_over_verified_tls() {
    let authority = Authority::new();
    let server = authority.serve("hostssl all all 127.0.0.1/32 trust");
    for mode in
        ["", "sslmode=prefer&", "sslmode=require&", "sslmode=verify-ca&", "sslmode=verify-full&client_encoding=UTF8&"]
    {
        assert_works(at(&server, "db.example", &format!("{mode}{}", authority.trusted())));
    }
    assert!(refusal(at(&server, "db.example", "sslmode=disable")).contains("no encryption"));
}

/// It would take a connection in the clear too, so nothing falls back to one.
#[test]
fn a_server_with_another_name_or_authority_is_refused() {
    let (authority, stranger) = (Authority::new(), Authority::new());
    let server = authority.serve("host all all 127.0.0.1/32 trust");
    for (host, options) in [
        ("db.example", String::new()),
        ("db.example", "sslmode=require".into()),
        ("db.example", stranger.trusted()),
        ("other.example", authority.trusted()),
    ] {
        let why = refusal(at(&server, host, &options));
        assert!(why.contains("certificate") && why.contains("sslrootcert"), "{host} {options}: {why}");
    }
}

#[test]
fn a_server_without_tls_is_used_only_on_this_machine_or_if_tls_is_disabled() {
    let authority = Authority::new();
    let server = authority.serve("host all all 127.0.0.1/32 trust");
    server.execute("ALTER SYSTEM SET ssl = off");
    server.stop();
    server.restart();

    let why = refusal(at(&server, "db.example", &authority.trusted()));
    assert!(why.contains("does not support TLS") && why.contains("sslmode=disable"), "{why}");
    assert_works(at(&server, "db.example", "sslmode=disable"));
    assert_works(at(&server, "localhost", ""));
}

#[test]
fn a_role_can_log_in_with_a_certificate() {
    let authority = Authority::new();
    let server = authority.serve("hostssl all all 127.0.0.1/32 cert");
    let ([certificate, key], trusted) = (authority.issue("ridgeline"), authority.trusted());
    assert!(refusal(at(&server, "db.example", &trusted)).contains("client certificate"));
    let (certificate, key) = (authority.option("sslcert", &certificate), authority.option("sslkey", &key));
    assert_works(at(&server, "db.example", &format!("{trusted}&{certificate}&{key}")));
}

#[test]
fn a_password_can_be_bound_to_the_channel() {
    let authority = Authority::new();
    let server = authority.serve("hostssl all all 127.0.0.1/32 scram-sha-256");
    server.execute("ALTER ROLE ridgeline PASSWORD 'hunter2'");
    assert_works(at(
        &server,
        "db.example",
        &format!("password=hunter2&channel_binding=require&{}", authority.trusted()),
    ));
}

#[test]
fn its_files_may_begin_with_a_byte_order_mark() {
    let authority = Authority::new();
    let (server, [certificate, key]) =
        (authority.serve("hostssl all all 127.0.0.1/32 cert"), authority.issue("ridgeline"));
    let files = [("sslrootcert", authority.issuer.pem()), ("sslcert", certificate), ("sslkey", key)];
    let options = files.map(|(name, text)| authority.option(name, &format!("\u{feff}{text}")));
    assert_works(at(&server, "db.example", &options.join("&")));
}
