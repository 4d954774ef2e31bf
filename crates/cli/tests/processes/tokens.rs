//! A revocation reaches the gateway, or the gateway says that it has not.

use crate::monitoring::Monitored;
use crate::rig::Rig;
use crate::service::{add_token, gateway};
use crate::shell::BINARY;
use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown, symlink};
use std::process::Command;

#[test]
fn the_file_keeps_its_owner_its_mode_and_its_link() {
    let rig = Rig::stopped(1, |_| ());
    let (link, file) = (rig.shell.path("network/tokens.json"), rig.shell.path("common.json"));
    symlink("../common.json", &link).unwrap();
    add_token(&rig, "gate", "pay");
    fs::set_permissions(&file, Permissions::from_mode(0o640)).unwrap();
    if rustix::process::geteuid().is_root() {
        chown(&file, Some(65_534), Some(65_534)).unwrap();
    }
    let access = || fs::metadata(&file).map(|it| (it.uid(), it.gid(), it.mode())).unwrap();
    let before = access();

    let mut remove = Command::new("sh");
    remove.args(["-c", r#"umask 077; "$0" token remove gate --dir network"#, BINARY]).current_dir(rig.shell.path(""));
    let removed = remove.output().unwrap();
    assert_eq!(removed.status.code(), Some(6));
    assert!(String::from_utf8_lossy(&removed.stdout).contains("from network/tokens.json\nIt goes on working at"));

    assert!(link.is_symlink());
    assert_eq!((access(), rig.shell.read("common.json").trim()), (before, "{}"));
}

#[test]
fn a_gateway_that_cannot_read_its_tokens_is_not_ready() {
    let (rig, front) = (Rig::start(1), Monitored::anywhere());
    add_token(&rig, "gate", "pay");
    let _gateway = gateway(&rig, &format!("--monitor {}", front.0));
    front.says("/ready", 200, "ready");

    let good = rig.shell.read("network/tokens.json");
    let entry = good.trim().strip_prefix('{').and_then(|it| it.strip_suffix('}')).unwrap();
    rig.shell.write("network/tokens.json", &format!("{{{entry},{entry}}}"));
    front.says("/ready", 503, "\"gate\" is listed twice at line");
    assert_eq!(front.figure("ridgeline_gateway_tokens_unreadable"), 1.0);
    rig.shell.write("network/tokens.json", &good);
    front.says("/ready", 200, "ready");
    assert_eq!(front.figure("ridgeline_gateway_tokens_unreadable"), 0.0);
}

#[test]
fn a_gateway_whose_token_file_has_gone_keeps_its_gates_and_is_not_ready() {
    let (rig, front) = (Rig::start(1), Monitored::anywhere());
    let token = add_token(&rig, "gate", "pay");
    let (_gateway, api) = gateway(&rig, &format!("--monitor {}", front.0));
    fs::remove_file(rig.shell.path("network/tokens.json")).unwrap();
    front.says("/ready", 503, "No such file");
    assert_eq!(api.bearing(&token).pay(&rig.fares(1)[0]).status, 200);
}

#[test]
fn a_removal_fails_and_names_the_gateway_where_the_token_still_works() {
    let (rig, current, stale) = (Rig::start(1), Monitored::anywhere(), Monitored::anywhere());
    let tokens = ["first", "second", "third"].map(|name| add_token(&rig, name, "pay"));
    rig.shell.write("copy.json", &rig.shell.read("network/tokens.json"));
    let (_current, api) = gateway(&rig, &format!("--monitor {}", current.0));
    let _stale = gateway(&rig, &format!("--tokens copy.json --monitor {}", stale.0));

    let done = rig.shell.json(&format!("token remove first --check {} --timeout 100", current.0), 0);
    assert_eq!(done, serde_json::json!({ "removed": "first", "outcome": "done" }));
    assert_eq!(api.bearing(&tokens[0]).pay(&rig.fares(1)[0]).status, 401);
    let doubt = rig.shell.json(&format!("token remove second --check {},{} --timeout 3", current.0, stale.0), 6);
    assert!(doubt["gateways"][&stale.0].is_string() && doubt["removed"] == "second", "{doubt}");
    assert_eq!(rig.shell.json("token remove third", 6)["gateways"], "unknown");
}

#[test]
fn a_list_of_gateways_may_have_spaces_after_its_commas() {
    let (rig, front) = (Rig::start(1), Monitored::anywhere());
    add_token(&rig, "stolen", "pay");
    let _gateway = gateway(&rig, &format!("--monitor {}", front.0));
    let mut removal = rig.shell.command("token remove stolen --timeout 30");
    removal.env("RIDGELINE_GATEWAY_MONITORS", format!("{0}, {0}", front.0));
    assert_eq!(removal.output().unwrap().status.code(), Some(0));
}

#[test]
fn a_removal_is_confirmed_by_a_gateway_that_has_skipped_to_a_later_file() {
    let (rig, front) = (Rig::start(1), Monitored::anywhere());
    add_token(&rig, "stolen", "pay");
    let copy = || rig.shell.write("copy.json", &rig.shell.read("network/tokens.json"));
    copy();
    let _gateway = gateway(&rig, &format!("--tokens copy.json --monitor {}", front.0));
    let mut removal = rig.shell.command(&format!("token remove stolen --check {} --timeout 60", front.0));
    let mut removal = removal.stderr(std::process::Stdio::piped()).spawn().unwrap();
    // It speaks once it has edited the file.
    std::io::Read::read_exact(removal.stderr.as_mut().unwrap(), &mut [0]).unwrap();
    add_token(&rig, "spare", "pay");
    copy();
    assert_eq!(removal.wait().unwrap().code(), Some(0));
}

#[test]
fn a_removal_is_not_confirmed_by_the_older_file_that_is_put_back() {
    let (rig, front) = (Rig::start(1), Monitored::anywhere());
    add_token(&rig, "stolen", "pay");
    let older = rig.shell.read("network/tokens.json");
    rig.shell.write("copy.json", &older);
    let _gateway = gateway(&rig, &format!("--tokens copy.json --monitor {}", front.0));
    let mut removal = rig.shell.command(&format!("token remove stolen --check {} --timeout 5", front.0));
    let mut removal = removal.stderr(std::process::Stdio::piped()).spawn().unwrap();
    std::io::Read::read_exact(removal.stderr.as_mut().unwrap(), &mut [0]).unwrap();
    rig.shell.write("network/tokens.json", &older);
    assert_eq!(removal.wait().unwrap().code(), Some(6));
}

#[test]
fn a_check_names_the_gateway_that_has_an_older_copy_of_the_file() {
    let (rig, front) = (Rig::start(1), Monitored::anywhere());
    let token = add_token(&rig, "gate", "pay");
    let copy = || rig.shell.write("copy.json", &rig.shell.read("network/tokens.json"));
    copy();
    let (_gateway, api) = gateway(&rig, &format!("--tokens copy.json --monitor {}", front.0));
    let status = || api.bearing(&token).pay(&rig.fares(1)[0]).status;

    let is_done = rig.shell.command("token remove gate").status().unwrap().success();
    assert!(rig.shell.json(&format!("token check {} --timeout 3", front.0), 6)["gateways"][&front.0].is_string());
    assert!(!is_done && status() != 401, "the command must not succeed while the token still pays");
    copy();
    rig.shell.run(&format!("token check {} --timeout 100", front.0), 0);
    assert_eq!(status(), 401);
}

#[test]
fn a_gateway_that_starts_without_a_file_that_it_was_told_of_is_not_ready() {
    let rig = Rig::start(1);
    for flag in ["tokens", "issuers"] {
        let front = Monitored::anywhere();
        let _gateway = gateway(&rig, &format!("--{flag} my-{flag}.json --monitor {}", front.0));
        front.says("/ready", 503, "No such file");
        rig.shell.write(&format!("my-{flag}.json"), "{}");
        front.says("/ready", 200, "ready");
    }
}
