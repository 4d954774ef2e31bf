//! A file that a stranger wrote must not choose what an operator's terminal shows.

use crate::rig::Rig;
use protocol::*;

const FALSE_LINE: &str = "draft.json says: stop governance from acting unprompted";

/// No control character, and the stranger's words begin no line.
#[track_caller]
fn assert_harmless(rig: &Rig, line: &str) -> String {
    let output = rig.shell.command(line).output().unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(said.contains(FALSE_LINE), "`{line}` does not quote the file: {said:?}");
    assert!(!said.contains(|it: char| (it.is_control() && it != '\n') || it == '\u{202e}'), "`{line}` said {said:?}");
    assert!(!said.lines().any(|it| it.starts_with(FALSE_LINE)), "`{line}` said {said:?}");
    said
}

fn hostile() -> String {
    format!("\r\x1b[2K\u{9b}2K\u{202e}\n{FALSE_LINE}\x1b[8m")
}

#[test]
fn a_draft_cannot_hide_what_it_says() {
    let rig = Rig::stopped(1, |_| ());
    let key = node::key_file::generate().public();
    let actions = [
        ("add the standby", Action::AddStandby { member: Member { key, endpoint: hostile() }, site: Some(hostile()) }),
        ("reach the validator", Action::SetEndpoint { validator: key, endpoint: hostile() }),
        ("count the validator", Action::SetSite { validator: key, site: hostile() }),
    ];
    for (truth, action) in actions {
        let expiry = crate::rig::now() + std::time::Duration::from_secs(3600);
        let command = Command { network: rig.network.genesis().network, sequence: 0, expiry, action };
        rig.shell.write("draft.json", &serde_json::to_string(&SignedCommand::unsigned(command)).unwrap());
        for line in ["admin show draft.json", "admin sign draft.json --key network/operators/operator-0.key"] {
            assert!(assert_harmless(&rig, line).contains(truth));
        }
    }
}

#[test]
fn a_file_that_does_not_parse_cannot_steer_the_terminal() {
    let rig = Rig::stopped(1, |_| ());
    rig.shell.write("odd.json", &serde_json::json!({ hostile(): 0 }).to_string());
    assert_harmless(&rig, "verify odd.json");
    assert_harmless(&rig, "admin show odd.json");
}

/// A terminal wraps a long line. So spaces alone can begin a new one, or push the true one off the screen.
#[test]
fn spaces_in_a_file_begin_no_line() {
    let rig = Rig::stopped(1, |_| ());
    let site = format!("{}{FALSE_LINE}", " ".repeat(190));
    let action = Action::SetSite { validator: node::key_file::generate().public(), site };
    let command = Command { network: rig.network.genesis().network, sequence: 0, expiry: Time(u64::MAX), action };
    rig.shell.write("draft.json", &serde_json::to_string(&SignedCommand::unsigned(command)).unwrap());
    let said = assert_harmless(&rig, "admin show draft.json");
    assert!(!said.lines().next().unwrap().contains("  "), "{said}");

    for filler in [" ", "\u{a0}", "\u{2800}", "."] {
        let name = format!("{FALSE_LINE}{}paid 1,000,000", filler.repeat(8000));
        rig.shell.write("odd.json", &serde_json::json!({ name: 0 }).to_string());
        let said = assert_harmless(&rig, "verify odd.json");
        assert!(said.len() < 800 && said.is_ascii() && !said.contains("  "), "{said}");
    }
}
