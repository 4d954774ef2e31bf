use super::*;
use crate::server::places::Places;
use std::io::Read;
use std::net::{Shutdown, TcpListener};
use tokio_rustls::rustls::server::{ClientHello, ResolvesServerCert};
use tokio_rustls::rustls::sign::CertifiedKey;
use tokio_rustls::rustls::{ClientConfig, ClientConnection, RootCertStore, crypto};

/// The names that callers asked for, as their handshakes were begun.
#[derive(Debug, Default)]
struct Begun(Mutex<Vec<String>>);

impl ResolvesServerCert for Begun {
    fn resolve(&self, hello: ClientHello) -> Option<Arc<CertifiedKey>> {
        self.0.lock().unwrap().push(hello.server_name().unwrap().into());
        None
    }
}

#[test]
fn the_newest_caller_goes_first_and_one_who_has_left_costs_nothing() {
    let (provider, begun) = (Arc::new(crypto::aws_lc_rs::default_provider()), Arc::<Begun>::default());
    let server = ServerConfig::builder_with_provider(provider.clone()).with_safe_default_protocol_versions().unwrap();
    let server = Arc::new(server.with_no_client_auth().with_cert_resolver(begun.clone()));
    let client = ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions().unwrap();
    let client = Arc::new(client.with_root_certificates(RootCertStore::empty()).with_no_client_auth());
    let (listener, places, line) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), Places::new(90), Arc::<Handshakes>::default());

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().max_blocking_threads(1).build().unwrap();
    runtime.block_on(async {
        let (release, held) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || held.recv());
        let (mut callers, mut shaking) = (Vec::new(), Vec::new());
        for name in ["first", "gone", "evicted", "last"] {
            let mut caller = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            ClientConnection::new(client.clone(), name.try_into().unwrap()).unwrap().write_tls(&mut caller).unwrap();
            if name == "gone" {
                caller.shutdown(Shutdown::Write).unwrap();
            }
            let socket = listener.accept().unwrap().0;
            socket.set_nonblocking(true).unwrap();
            let socket = Weighed(socket.try_into().unwrap(), places.take());
            let (shared, server) = (line.clone(), server.clone());
            shaking.push(tokio::spawn(async move { shared.shake(socket, server).await.is_some() }));
            callers.push(caller);
            while line.waiting().len() < callers.len() {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        }
        shaking[2].abort();
        assert!(shaking.remove(2).await.is_err());
        assert_eq!(callers[2].read(&mut [0]).unwrap(), 0, "its socket is closed before its turn");
        drop(release);
        futures_util::future::join_all(shaking).await;
    });
    assert_eq!(*begun.0.lock().unwrap(), ["last", "first"]);
    assert!(line.shed.count() >= 1);
}

#[test]
fn a_storm_turns_out_no_caller_who_has_had_its_handshake() {
    let (places, line) = (Places::new(90), Arc::<Handshakes>::default());
    let runtime = tokio::runtime::Builder::new_current_thread().max_blocking_threads(1).build().unwrap();
    runtime.block_on(async {
        let (_release, held) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || held.recv());
        let signed = places.take();
        for _ in 0..1000 {
            let (place, line) = (places.take(), line.clone());
            tokio::spawn(async move { line.in_turn(place.most_in_line(), || Some(())).await.map(|()| place) });
            tokio::task::yield_now().await;
        }
        assert!(signed.lost().now_or_never().is_none());
        assert_eq!(line.shed.count() as usize + line.waiting().len(), 1000);
    });
}
