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
fn two_archives_with_one_network_folder_keep_each_others_revoked_readers() {
    let (rig, host) = (Rig::start(1), private_host());
    let keygen =
        |name: String| rig.shell.json(&format!("keygen {name}.key"), 0)["address"].as_str().unwrap().to_owned();
    let [archives, readers] = ["archive", "reader"].map(|name| [0, 1].map(|at| keygen(format!("{name}{at}"))));
    let serve = |at: usize| {
        let own = format!("--key archive{at}.key --database {at}/archive.sqlite --record {at}/record");
        Service::start(&rig, &format!("archive {own} --listen {host}:845{at} --reader {}", readers[at]))
    };
    let history = |at: usize| {
        let address = format!("ridgeline://{}@{host}:845{at}?key=reader{at}.key", archives[at]);
        rig.shell.command(&format!("history w0 --timeout 5 --database {address}")).output().unwrap()
    };
    let is_refused = |at| String::from_utf8(history(at).stderr).unwrap().contains("has been revoked");
    let noted = |word| {
        std::fs::read_to_string(rig.shell.path("network/archive-readers.json")).map_or(0, |it| it.matches(word).count())
    };
    let running = [0, 1].map(|at| std::fs::create_dir(rig.shell.path(&at.to_string())).map(|()| serve(at)).unwrap());
    eventually("both answer", || (0..2).all(|at| history(at).status.success()));
    for (verb, word) in [("grant-access", "false"), ("revoke-access", "true")] {
        readers.iter().for_each(|key| drop(rig.shell.events(&format!("admin {verb} {key} --timeout 100"), 0)));
        eventually("both keys are noted", || noted(word) == 2);
    }
    running.into_iter().for_each(Service::stop);
    let _restarted = [0, 1].map(serve);
    eventually("both are refused", || (0..2).all(is_refused));
}

#[test]
fn the_deployed_files_give_a_reader_a_key_of_its_own() {
    for file in ["systemd/ridgeline-gateway.service", "kubernetes/gateway.yaml"] {
        let text = std::fs::read_to_string(format!("{}/../../deploy/{file}", env!("CARGO_MANIFEST_DIR"))).unwrap();
        assert!(text.contains("?key=reader.key") && !text.contains("?key=access.key"), "{file}");
    }
}
