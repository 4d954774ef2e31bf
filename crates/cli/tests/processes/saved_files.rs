//! Files as editors and spreadsheets save them give the same results as clean ones.

use crate::rig::Rig;
use crate::shell::Shell;
use fleet::{Derived, Network};
use std::fs;

/// As Windows PowerShell's `>` writes it.
pub fn save_as_utf16(shell: &Shell, name: &str) {
    let text = format!("\u{feff}{}", shell.read(name).replace('\n', "\r\n"));
    fs::write(shell.path(name), text.encode_utf16().flat_map(u16::to_le_bytes).collect::<Vec<_>>()).unwrap();
}

#[test]
fn every_row_of_opening_balances_is_read_or_the_file_is_refused() {
    let shell = Shell::new();
    let [a, b] = ["a", "b"].map(|name| shell.json(&format!("keygen {name}.key"), 0)["address"].clone());
    let (a, b) = (a.as_str().unwrap(), b.as_str().unwrap());
    let files = [
        format!("address,balance\r{a},1000\r\n{b},2500\n"),
        format!("Opening balances,\r\n\"address\",\"balance\"\r\n\"{a}\",\"1000\"\r\n{b},2500\r\n,\r\n"),
        format!("Account,Balance\n{a},1000\n{b},2500\n"),
        format!("Name;Balance;Address\nDepot;1 000;{}\nKiosk;2500;{b}\n", a.to_uppercase()),
    ];
    for (number, file) in files.iter().enumerate() {
        shell.write("saved.csv", file);
        shell.json(&format!("init --dir {number} --balances saved.csv --ignore-size"), 0);
        assert_eq!(Network::open(shell.path(&number.to_string())).unwrap().genesis().supply().0, 3500, "{file}");
    }
    for (row, complaint) in [
        ("#N/A,700".into(), "line 3: `#N/A` is not an address"),
        (format!("{b},\"2,500\""), "line 3: the balance `2,500` is ambiguous"),
        (format!("{b},2,500"), "line 3: there are more than 2 fields"),
        (format!("{b},25.00"), "line 3: the balance `25.00` is not a whole number"),
    ] {
        shell.write("saved.csv", &format!("address,balance\n{a},1000\n{row}\n"));
        shell.refuses("init --balances saved.csv --ignore-size", 1, complaint);
    }
    shell.write("saved.csv", &format!("address,balance,opened\n{a},1000,2027-01-04\n{b},2,500\n"));
    shell.refuses("init --balances saved.csv --ignore-size", 1, "may be one number or two");
    shell.refuses("init --balances saved.csv --ignore-size --total 3500", 1, "add up to 1002, and --total is 3500");
    shell.says("init --balances saved.csv --ignore-size --total 1,002", 2, "Write it in plain digits");
    shell.json("init --balances saved.csv --ignore-size --total 1002", 0);
}

#[test]
fn verify_tells_a_program_what_its_verdict_rests_on() {
    let rig = Rig::start(1);
    let shell = &rig.shell;
    shell.json("pay --from w0 --to m0 --amount 7 --receipt fare.json", 0);
    assert_eq!(shell.json("verify fare.json --online --timeout 100", 0)["rests_on"], "network");
    assert_eq!(shell.json("verify fare.json --offline", 0)["rests_on"], "checkpoint");

    // With no access key, the network is out of its reach.
    fs::create_dir(shell.path("stranger")).unwrap();
    fs::copy(shell.path("network/genesis.json"), shell.path("stranger/genesis.json")).unwrap();
    assert_eq!(shell.json("verify fare.json --dir stranger", 0)["rests_on"], "genesis");
}

#[test]
fn files_that_windows_has_saved_again_still_work() {
    let rig = Rig::start(1);
    let shell = &rig.shell;
    let paid = shell.json("pay --from w0 --to m0 --amount 7 --receipt fare.json --save-transfer sent.json", 0);
    shell.json("token add gate --scope pay", 0);
    shell.events("admin pause --draft draft.json", 0);
    let member = rig.network.member(crate::rig::seat(0));
    shell.write(
        "network/contacts",
        &format!("{}\t{} # seat 0\n", member.key.to_string().to_uppercase(), member.endpoint),
    );
    shell.write("topology.toml", include_str!("../../../../deploy/topology.toml"));
    node::key_file::write(&shell.path("w0.key"), &Derived::Wallet(0).key()).unwrap();
    let folder = "network/validators/shard-0-seat-0";
    let (plan, config) = (shell.json("deploy plan", 0), node::NodeConfig::load(&shell.path(folder)).unwrap());

    let in_network = ["genesis.json", "access.key", "contacts", "tokens.json"].map(|name| format!("network/{name}"));
    let others = ["fare.json", "sent.json", "draft.json", "topology.toml", "w0.key", &format!("{folder}/node.toml")];
    in_network.iter().map(String::as_str).chain(others).for_each(|name| save_as_utf16(shell, name));

    assert_eq!(shell.json("verify fare.json", 0)["id"], paid["id"]);
    assert_eq!(shell.json("pay --resend sent.json", 0)["id"], paid["id"]);
    assert_eq!(shell.json("pay --from w0.key --to m0 --amount 8", 0)["payer"], paid["payer"]);
    assert_eq!(shell.json("token list", 0)["name"], "gate");
    assert_eq!(shell.json("admin show draft.json", 0)["event"], "file");
    assert_eq!(shell.json("deploy plan", 0), plan);
    assert_eq!(node::NodeConfig::load(&shell.path(folder)).unwrap().listen, config.listen);

    shell.write("w0.key", "{\n  // mine\n}");
    shell.says("address w0.key", 1, "line 2 is not as `ridgeline keygen` writes it");
    shell.write("network/contacts", "# ours\n\nledger-1.example:7000\n");
    shell.says("balance w0", 1, "line 3 of network/contacts is not");
}

#[test]
fn a_payout_refuses_by_its_line_each_row_that_it_might_misread() {
    let rig = Rig::stopped(1, |_| ());
    for (file, phrase) in [
        ("name,payee,amount,reference\nAnn,w1,100,wages\n#Bob,w2,2000,wages", "line 3: this may be a comment or a row"),
        ("reference,payee,amount\n#W12,w3,100\nwages,w1,100", "line 2: this may be a comment or a row"),
        ("name,payee,amount,reference\nAnn,w1,100,a\nname;payee;amount;reference\nBob;w2;100;a", "line 3: "),
        ("w1,100,a\npayee;amount;reference\nw2;100;a", "line 1: the payee `w1,100,a`"),
        ("payee,amount,reference\n#Name?,100,a\nw2,100,a", "line 2: the payee `#Name?`"),
        ("payee,amount,reference\nw1,1,200,\nw2,500,bonus", "line 2: `1,200` may be one number"),
        ("payee,amount,reference\nw1,1,200\nw2,500,bonus", "line 2: `1,200` may be one number"),
        ("payee,reference,amount,note\nw5,wages,1,200\nw6,wages,500", "line 2: `1,200` may be one number"),
    ] {
        rig.shell.write("pay.csv", file);
        rig.shell.says("payout prepare pay.csv --signer m0 --plan plan", 1, phrase);
    }
}

#[test]
fn devices_that_were_sorted_above_their_heading_are_revoked_too() {
    let rig = Rig::stopped(1, |_| ());
    let shell = &rig.shell;
    shell.json("credential new-issuer metro --revocations https://metro.example/revoked.jwt", 0);
    shell.write("gates.csv", "device,payees,max_amount\nbus-1,m0,5\nbus-2,m0,5\ngate-1,m0,5\ngate-2,m0,5\n");
    shell.json("credential issue gates.csv --out issued.csv", 0);
    for (row, file) in
        [("bus-l", "bus-l,\ndevice,where\ngate-1,north\n"), ("Stolen", "Stolen\n\ndevice,where\ngate-1,\n")]
    {
        shell.write("stolen.csv", file);
        shell.says("credential revoke --from-file stolen.csv", 1, &format!("named {row}. If that is a title"));
    }
    for row in ["bus-3,,500", "bus-3,mO,", "bus-3,mO,5OO"] {
        shell.write("more.csv", &format!("# New gates,,\n{row}\ndevice,payees,max_amount\nbus-4,m0,5\n"));
        shell.says("credential issue more.csv --out more-issued.csv", 1, "line 2: ");
    }
    shell.write("more.csv", "bus-3\ndevice,payees,max_amount\nbus-4,m0,5\n");
    shell.says("credential issue more.csv --out more-issued.csv", 1, "line 1: `bus-3` has no payees");
    shell.write("more.csv", "device,payees,max_amount,floor\nbus-4,m0,1,500\n");
    shell.says("credential issue more.csv --out more-issued.csv", 1, "`1,500` may be one number");
    shell.write("stolen.csv", "# Stolen in January,\nbus-1\ndevice,where\ngate-1,north\n");
    assert_eq!(shell.json("credential revoke --from-file stolen.csv", 6)["revoked"], 2);

    let mut lines = Vec::from_iter(shell.read("issued.csv").lines().map(String::from));
    lines.sort();
    shell.write("sorted.csv", &lines.join("\n"));
    assert_eq!(shell.json("credential revoke --from-file sorted.csv", 6)["revoked"], 2);

    shell.write("unknown.csv", "bus-8,north\ndevice,where\ngate-9,south\n");
    assert_eq!(shell.json("credential revoke --from-file unknown.csv --unrecorded", 6)["revoked"], 2);
    for step in ["Now publish issuer/public/revoked.jwt at https://metro.example/", "`ridgeline credential check HOST"]
    {
        shell.says("credential revoke gate-1", 6, step);
    }
    shell.write("unknown.csv", "bus-7,north\ndevice,where\ngate-1,south\n");
    shell.says("credential revoke --from-file unknown.csv", 1, "bus-7");
    shell.write("joined.csv", "device,where\ngate-2,south\nbus-6;north\n");
    shell.says("credential revoke --from-file joined.csv --unrecorded", 1, "another separator");
}

#[test]
fn an_ambiguous_payout_is_paid_only_with_the_total_of_its_senders_books() {
    let (_archive, rig) = crate::back_office::with_archive(1);
    let (shell, prepare) = (&rig.shell, "payout prepare pay.csv --signer m0 --plan plan --timeout 100");
    shell.write("pay.csv", "payee,amount,reference\nw1,1,200EUR40H\nw2,500\n");
    shell.says(prepare, 1, "line 2: `1,200EUR40H` may be one number or two");
    shell.says(&format!("{prepare} --total 1700"), 1, "add up to 501, and --total is 1700");
    shell.write("pay.csv", "payee,amount,reference\nw1,2,rent\n");
    shell.says(&format!("{prepare} --total 3"), 1, "add up to 2, and --total is 3");
    assert!(!shell.path("plan").exists());

    shell.write("pay.csv", "payee,amount,reference\nw1,2,\"101/2027 rent\"\n");
    let quoted = shell.json(&format!("{prepare} --dry-run"), 0);
    shell.write("pay.csv", "payee,amount,reference\nw1,2,101/2027 rent\n");
    assert_eq!(shell.json(&format!("{prepare} --total 2"), 0)["hash"], quoted["hash"]);
    shell.json("payout run pay.csv --signer m0 --plan plan --timeout 100", 0);
    assert_eq!(shell.json("balance w1 --timeout 100", 0)["balance"], 10_002);
}
