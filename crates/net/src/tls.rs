//! TLS 1.3 with raw Ed25519 public keys on both sides (RFC 7250).
//!
//! TLS only proves that the other side holds the key that it shows. Whether that key is welcome is decided after the
//! handshake and before any frame, where the answer can say why.

use crate::LinkError;
use protocol::{PublicKey, SecretKey};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, aws_lc_rs, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, ClientConnection, Connection, DigitallySignedStruct, DistinguishedName, Error,
    PeerIncompatible, ServerConfig, ServerConnection, SignatureScheme,
};
use std::net::IpAddr;
use std::sync::Arc;

/// RFC 8410: in DER, an Ed25519 key is a fixed prefix and its 32 bytes.
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const SECRET_KEY_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

pub struct Tls {
    dialling: Arc<ClientConfig>,
    answering: Arc<ServerConfig>,
}

impl Tls {
    pub fn new(key: &SecretKey) -> Self {
        Self::showing(key.public(), key)
    }

    fn showing(public: PublicKey, key: &SecretKey) -> Self {
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![aws_lc_rs::kx_group::X25519],
            ..aws_lc_rs::default_provider()
        });
        let secret = PrivatePkcs8KeyDer::from([SECRET_KEY_PREFIX, key.seed()].concat());
        let signer = aws_lc_rs::sign::any_eddsa_type(&secret).expect("any 32 bytes are a seed");
        let shown = Arc::new(CertifiedKey::new(vec![[PUBLIC_KEY_PREFIX, &public.0].concat().into()], signer));
        let verifier = Arc::new(HoldsItsKey(provider.signature_verification_algorithms));

        let mut dialling = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the cipher suite is one of TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(shown.clone())));
        dialling.resumption = Resumption::disabled();

        let mut answering = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the cipher suite is one of TLS 1.3")
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(shown)));
        answering.session_storage = Arc::new(NoServerSessionStorage {});
        answering.send_tls13_tickets = 0;

        Self { dialling: Arc::new(dialling), answering: Arc::new(answering) }
    }

    pub fn dial(&self, address: IpAddr) -> Result<Connection, Error> {
        ClientConnection::new(self.dialling.clone(), address.into()).map(Connection::Client)
    }

    pub fn answer(&self) -> Result<Connection, Error> {
        ServerConnection::new(self.answering.clone()).map(Connection::Server)
    }
}

/// The key that the other side of a finished handshake has proven to hold.
pub fn proven_key(connection: &Connection) -> Result<PublicKey, LinkError> {
    assert!(!connection.is_handshaking(), "a key is proven only by the whole handshake");
    let shown = connection.peer_certificates().and_then(<[_]>::first).ok_or(Error::NoCertificatesPresented)?;
    Ok(parse_key(shown)?)
}

fn parse_key(der: &[u8]) -> Result<PublicKey, Error> {
    let key = der.strip_prefix(PUBLIC_KEY_PREFIX).and_then(|key| key.try_into().ok());
    key.map(PublicKey).ok_or(CertificateError::BadEncoding.into())
}

/// Accepts any Ed25519 key that signs the handshake.
#[derive(Debug)]
struct HoldsItsKey(WebPkiSupportedAlgorithms);

/// The two verifier traits have these methods in common.
macro_rules! handshake_signature_rules {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_tls13_signature_with_raw_key(message, &key.as_ref().into(), signature, &self.0)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for HoldsItsKey {
    fn verify_server_cert(
        &self,
        key: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        parse_key(key).map(|_| ServerCertVerified::assertion())
    }

    handshake_signature_rules!();
}

impl ClientCertVerifier for HoldsItsKey {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        parse_key(key).map(|_| ClientCertVerified::assertion())
    }

    handshake_signature_rules!();
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::fixtures::wallet;

    /// The keys that the dialler and the answerer each end up believing in.
    fn shake_hands(dialler: &Tls, answerer: &Tls) -> Result<(PublicKey, PublicKey), LinkError> {
        let mut ends = [dialler.dial([127, 0, 0, 1].into())?, answerer.answer()?];
        for _ in 0..4 {
            let mut flight = Vec::new();
            ends[0].write_tls(&mut flight)?;
            if !flight.is_empty() {
                ends[1].read_tls(&mut flight.as_slice())?;
                ends[1].process_new_packets()?;
            }
            ends.swap(0, 1);
        }
        Ok((proven_key(&ends[0])?, proven_key(&ends[1])?))
    }

    #[test]
    fn each_side_learns_the_key_of_the_other() {
        let keys = shake_hands(&Tls::new(&wallet(0)), &Tls::new(&wallet(1))).unwrap();
        assert_eq!(keys, (wallet(1).public(), wallet(0).public()));
    }

    #[test]
    fn neither_side_can_show_a_key_that_it_does_not_hold() {
        let (honest, impostor) = (Tls::new(&wallet(0)), Tls::showing(wallet(1).public(), &wallet(2)));
        for result in [shake_hands(&honest, &impostor), shake_hands(&impostor, &honest)] {
            assert!(matches!(result, Err(LinkError::Tls(Error::InvalidCertificate(CertificateError::BadSignature)))));
        }
    }
}
