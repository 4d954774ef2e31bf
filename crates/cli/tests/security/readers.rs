//! Revoking an access key also ends what it could read at archives.

use crate::rig::{Rig, eventually};
use crate::service::{Service, gateway};
use crate::shell::private_host;
use fleet::Derived::Wallet;

#[test]
fn an_archive_refuses_a_reader_whose_access_key_is_revoked_also_on_an_open_link_and_after_a_restart() {
    let rig = Rig::start(1);
    let keygen = |name| rig.shell.json(&format!("keygen {name}.key"), 0)["address"].as_str().unwrap().to_owned();
    let ([archive, leaked, reader], host) = (["archive", "leaked", "reader"].map(keygen), private_host());
    rig.shell.events(&format!("admin grant-access {leaked} --roles read --timeout 100"), 0);
    let serve =
        || Service::start(&rig, &format!("archive --key archive.key --listen {host}:8446 --reader {leaked},{reader}"));
    let address = |key: &str| format!("ridgeline://{archive}@{host}:8446?key={key}.key");
    let history = |key| {
        let line = format!("history w0 --timeout 5 --database {}", address(key));
        rig.shell.command(&line).output().unwrap()
    };
    let first = serve();
    let (_gateway, api) = gateway(&rig, &format!("--anonymous history:all --archive {}", address("leaked")));
    let path = format!("/v1/accounts/{}/history", Wallet(0).address());
    assert_eq!(api.get_patiently(&path).status, 200);
    eventually("it has noted the access key", || rig.shell.path("network/archive-readers.json").exists());

    rig.shell.events(&format!("admin revoke-access {leaked} --timeout 100"), 0);
    let is_refused = || String::from_utf8(history("leaked").stderr).unwrap().contains("has been revoked");
    eventually("the key is refused", is_refused);
    assert_ne!(api.get(&path).status, 200);
    eventually("it has noted that", || rig.shell.read("network/archive-readers.json").contains("true"));
    first.stop();
    let _second = serve();
    eventually("another reader is answered", || history("reader").status.success());
    assert!(is_refused());
}

#[test]
fn the_deployed_files_give_a_reader_a_key_of_its_own() {
    for file in ["systemd/ridgeline-gateway.service", "kubernetes/gateway.yaml"] {
        let text = std::fs::read_to_string(format!("{}/../../deploy/{file}", env!("CARGO_MANIFEST_DIR"))).unwrap();
        assert!(text.contains("?key=reader.key") && !text.contains("?key=access.key"), "{file}");
    }
}
