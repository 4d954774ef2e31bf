//! A server's address in either of libpq's two forms. Each option in it works, or is refused by its name.

use super::tls::Files;
use crate::Error;
use percent_encoding::percent_decode_str;
use std::net::IpAddr;
use std::time::Duration;
use tokio_postgres::Config;
use tokio_postgres::config::{Host, SslMode};
use tokio_postgres_rustls::MakeRustlsConnect;

const CONNECT_PATIENCE: Duration = Duration::from_secs(5);

pub(super) struct Address {
    pub(super) config: Config,
    pub(super) tls: MakeRustlsConnect,
}

impl Address {
    /// It reads the files of certificates, and connects to nothing. No error quotes a value, which may be a password.
    pub fn parse(text: &str) -> Result<Self, Error> {
        let is_url = text.starts_with("postgres://") || text.starts_with("postgresql://");
        let (base, options) = if is_url { split_url(text) } else { split_keywords(text) }.ok_or_else(unreadable)?;
        let (mut files, mut mode, mut passed_on) = (Files::default(), "prefer", Vec::new());
        // Whatever follows a password may be the rest of it.
        let mut may_name = !(is_url && text[base.len()..].contains('@'));
        for (name, value) in &options {
            match (name.as_str(), value.as_str()) {
                ("sslmode", "disable" | "allow" | "prefer" | "require" | "verify-ca" | "verify-full") => mode = value,
                ("sslrootcert", "system") if mode == "prefer" => mode = "verify-full",
                ("sslrootcert", "system") => {}
                ("sslrootcert", _) => files.roots = Some(value),
                ("sslcert", _) => files.certificate = Some(value),
                ("sslkey", _) => files.key = Some(value),
                // These ask for what is done anyway.
                ("client_encoding", _) if ["utf8", "utf-8", "auto"].contains(&&*value.to_lowercase()) => {}
                ("gssencmode", "disable" | "prefer") | ("sslcompression", "0") | ("sslsni", "1") => {}
                (name, _) => {
                    // The driver has another name for one option.
                    let known_as = if name == "keepalives_count" { "keepalives_retries" } else { name };
                    let keyword = format!("{known_as}='{}'", value.replace('\\', r"\\").replace('\'', r"\'"));
                    if keyword.parse::<Config>().is_err() {
                        return Err(unsupported(name, may_name));
                    }
                    passed_on.push(if is_url { format!("{known_as}={}", encode(value)) } else { keyword });
                }
            }
            may_name &= name != "password";
        }
        let rest = if is_url { format!("{base}?{}", passed_on.join("&")) } else { passed_on.join(" ") };
        let mut config: Config = rest.parse().map_err(|_| unreadable())?;
        if config.get_connect_timeout().is_none() {
            config.connect_timeout(CONNECT_PATIENCE);
        }
        // The certificate is checked against the host's name.
        if config.get_hosts().is_empty() {
            config.get_hostaddrs().to_vec().iter().for_each(|address| _ = config.host(address.to_string()));
        }
        if config.get_hosts().is_empty() {
            return Err(Error::Unfit("its address names no host. For a socket, add host=/var/run/postgresql".into()));
        }

        let is_socket =
            config.get_hostaddrs().is_empty() && config.get_hosts().iter().all(|it| matches!(it, Host::Unix(_)));
        let encrypts = match mode {
            "disable" => false,
            "allow" | "prefer" => !is_on_this_machine(&config) || (files != Files::default() && !is_socket),
            // PostgreSQL has no TLS on its socket.
            _ => !is_socket,
        };
        config.ssl_mode(if encrypts { SslMode::Require } else { SslMode::Disable });
        Ok(Self { config, tls: super::tls::connector(encrypts.then_some(files))? })
    }
}

fn is_on_this_machine(config: &Config) -> bool {
    let is_loopback = |address: &IpAddr| address.to_canonical().is_loopback();
    let is_local = |host: &Host| match host {
        Host::Tcp(name) => name.eq_ignore_ascii_case("localhost") || name.parse().is_ok_and(|it| is_loopback(&it)),
        Host::Unix(_) => true,
    };
    config.get_hosts().iter().all(is_local) && config.get_hostaddrs().iter().all(is_loopback)
}

type Options = Vec<(String, String)>;

/// The driver cannot be asked for the options that it does not know. Like it, this takes all before the first `@` for the login.
fn split_url(url: &str) -> Option<(&str, Options)> {
    let login = url.find('@').unwrap_or(0);
    let (base, query) = url.split_at(url[login..].find('?').map_or(url.len(), |at| login + at));
    let decode = |text| Some(percent_decode_str(text).decode_utf8().ok()?.into_owned());
    let pairs =
        query.trim_start_matches('?').split_terminator('&').map(|pair| pair.split_once('=').unwrap_or((pair, "")));
    Some((base, pairs.map(|(name, value)| Some((decode(name)?, decode(value)?))).collect::<Option<_>>()?))
}

/// `name=value name = 'a value'`, where a backslash keeps the next character.
fn split_keywords(mut text: &str) -> Option<(&str, Options)> {
    let mut options = Vec::new();
    while !text.trim().is_empty() {
        let (name, rest) = text.split_once('=').map(|(name, rest)| (name.trim(), rest.trim_start()))?;
        if !name.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'_') {
            return None;
        }
        let (is_quoted, mut value) = (rest.starts_with('\''), String::new());
        let mut chars = rest[usize::from(is_quoted)..].chars();
        loop {
            match chars.next() {
                None if is_quoted => return None,
                None => break,
                Some('\'') if is_quoted => break,
                Some(blank) if blank.is_whitespace() && !is_quoted => break,
                Some('\\') => value.extend(chars.next()),
                Some(other) => value.push(other),
            }
        }
        options.push((name.into(), value));
        text = chars.as_str();
    }
    Some(("", options))
}

fn encode(value: &str) -> impl std::fmt::Display {
    percent_encoding::utf8_percent_encode(value, percent_encoding::NON_ALPHANUMERIC)
}

fn unreadable() -> Error {
    Error::Unfit("expected postgres://USER:PASSWORD@HOST:PORT/DATABASE, or a file such as ./archive.sqlite".into())
}

fn unsupported(name: &str, may_name: bool) -> Error {
    const OF_LIBPQ: &str = "channel_binding client_encoding connect_timeout fallback_application_name gssdelegation gssencmode gsslib \
        hostaddr keepalives keepalives_count keepalives_idle keepalives_interval krbsrvname load_balance_hosts passfile port \
        replication require_auth requirepeer requiressl service ssl_max_protocol_version ssl_min_protocol_version sslcertmode \
        sslcompression sslcrl sslcrldir sslmode sslnegotiation sslpassword sslsni target_session_attrs tcp_user_timeout";
    let option = if may_name || OF_LIBPQ.split(' ').any(|it| it == name) {
        format!("the option `{name:.64}`")
    } else {
        "an option after the password".into()
    };
    Error::Unfit(format!("{option} in its address is not supported, or not with that value"))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Nothing is connected to.
    #[test]
    fn only_this_machine_is_reached_in_the_clear_unless_tls_is_disabled() {
        let folder = tempfile::TempDir::new().unwrap();
        let roots = folder.path().join("root.crt");
        std::fs::write(&roots, rcgen::generate_simple_self_signed([]).unwrap().cert.pem()).unwrap();
        let encrypts = |text: &str| {
            let address = Address::parse(&text.replace("ROOTS", roots.to_str().unwrap()));
            // A machine need not have certificates of its own.
            address.map_or_else(
                |why| why.to_string().contains("sslrootcert"),
                |it| it.config.get_ssl_mode() == SslMode::Require,
            )
        };
        for text in [
            "postgres://u@db.example/d",
            "postgres://u@192.0.2.1/d?sslmode=prefer",
            "postgres://u@localhost,db.example/d?sslmode=allow",
            "postgres://u@localhost.example/d",
            "postgres://u:?sslmode=disable&@db.example/d",
            "postgres://u@localhost/d?host=db.example",
            "postgres://u@localhost/d?sslmode=require",
            "postgres://u@localhost/d?sslrootcert=ROOTS",
            "host=localhost hostaddr=192.0.2.1",
            "hostaddr=192.0.2.1 password='a sslmode=disable'",
        ] {
            assert!(encrypts(text), "{text}");
        }
        for text in [
            "postgres://u@localhost/d",
            "postgres://u@127.1.2.3,[::1]:5/d",
            "postgres://u@/d?host=/run&sslmode=require",
            "postgres://u@db.example/d?sslmode=disable",
            "host = db.example sslmode = 'disable'",
        ] {
            assert_eq!(Address::parse(text).unwrap().config.get_ssl_mode(), SslMode::Disable, "{text}");
        }
    }

    #[test]
    fn values_reach_the_driver_as_they_were_written() {
        for text in [
            r"host=/run password='a b\'\\&%+' keepalives_count=3",
            "postgres:///?host=/run&password=a%20b'%5C%26%25+&keepalives_count=3",
        ] {
            let config = Address::parse(text).unwrap().config;
            assert_eq!((config.get_password(), config.get_keepalives_retries()), (Some(&br"a b'\&%+"[..]), Some(3)));
        }
    }
}
