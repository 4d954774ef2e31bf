//! Q2: a read includes every transfer that its client was shown as final, in whichever way.

use crate::rig::{DEADLINE, Rig, SHARD, eventually, seats_of};
use crate::service::{Service, gateway, needs_of};
use crate::shell::BINARY;
use client::{Checkpoint, ReadToken, Subject};
use fleet::Derived::{Merchant, Wallet};
use protocol::{Certificate, Change, FinalHeader, Header, HistoryRoot, Kind, Seat, ShardId, Statement, Time, codec};
use std::os::unix::fs::DirBuilderExt;
use std::{fs, process::Command};

#[test]
fn a_balance_includes_a_fare_that_any_command_or_list_has_shown() {
    // More than a statement reads at a time, so the fare is not in its first piece.
    const EARLIER: usize = 4200;
    let rig = Rig::start(2);
    let shell = &rig.shell;
    let mut at_home = (0..).map(Wallet).filter(|&wallet| rig.shard_of(wallet) == SHARD);
    let (payer, neighbour) = (at_home.next().unwrap(), at_home.next().unwrap());
    let payee = (0..).map(Wallet).find(|&wallet| rig.shard_of(wallet) != SHARD).unwrap();
    let _archive = Service::start(&rig, "archive");
    let earlier = rig.pay(&Vec::from_iter((0..EARLIER).map(|_| rig.fare(payer, neighbour, 1))));
    assert!(earlier.iter().all(|payment| payment.word() == "paid"));

    // The payee's shard is not up together with the payer's from here on, so it cannot learn of the credit.
    rig.kill(seats_of(rig.shard_of(payee)));
    let order = format!("--from {payer} --to {payee} --amount 5 --reference r1");
    let paid = shell.json(&format!("pay {order} --receipt fare.json --state rider --timeout 100"), 0);
    let (id, day) = (paid["id"].as_str().unwrap(), archive::calendar::show(Time(paid["time"].as_u64().unwrap())));
    let day = &day[..10];
    let lookup = format!("lookup {id}");
    eventually("it is archived", || {
        shell.command(&format!("{lookup} --state rider")).output().unwrap().status.success()
    });

    let commands = [
        "verify fare.json".into(),
        "verify fare.json --online --timeout 100".into(),
        lookup,
        format!("history {payer}"),
        format!("history {payee} --reference r1"),
        format!("feed {payer} --count {}", EARLIER + 1),
        format!("statement {payer} {day} --timeout 100"),
    ];
    let run = |client: usize, line: &str| {
        shell.command(line).env("RIDGELINE_STATE", format!("client-{client}")).output().unwrap()
    };
    for (client, line) in commands.iter().enumerate() {
        assert!(String::from_utf8(run(client, line).stdout).unwrap().contains(id), "`{line}` does not show the fare");
    }
    let (_gateway, api) = gateway(&rig, "--anonymous history:all,balance:all --archive network/archive.sqlite");
    let (from, to) = (payer.address(), payee.address());
    let cursor = api.get_patiently(&format!("/v1/accounts/{from}/history?limit=2")).json["next"].take();
    let pages = [
        format!("/v1/transfers/{id}"),
        format!("/v1/accounts/{from}/history"),
        format!("/v1/accounts/{from}/feed?cursor={}", cursor.as_str().unwrap()),
        format!("/v1/accounts/{to}/transfers?reference=r1"),
        format!("/v1/accounts/{from}/statements/{day}"),
    ]
    .map(|path| (api.get_patiently(&path), path));
    pages.iter().for_each(|(page, path)| assert!(page.text.contains(id), "{path} does not show the fare"));

    rig.kill(seats_of(SHARD));
    rig.restart(seats_of(rig.shard_of(payee)));
    rig.wait_ready();
    let balance = format!("/v1/accounts/{to}/balance");
    assert_eq!(api.get_patiently(&balance).json["balance"], "10000", "to one who has seen nothing");
    let mut stale = Vec::new();
    for (client, line) in commands.iter().enumerate() {
        stale.extend((run(client, &format!("balance {payee} --timeout 0.7")).status.code() != Some(6)).then_some(line));
    }
    for (page, path) in &pages {
        let is_held =
            page.read_token.is_some() && api.having_seen(page).get(&format!("{balance}?wait_ms=700")).status == 504;
        stale.extend((!is_held).then_some(path));
    }
    assert!(stale.is_empty(), "the next balance leaves out the fare that these showed: {stale:#?}");

    rig.restart(seats_of(SHARD));
    for client in 0..commands.len() {
        assert!(run(client, &format!("balance {payee} --timeout 100")).stdout.starts_with(b"10,005"));
    }
    pages
        .iter()
        .for_each(|(page, _)| assert_eq!(api.having_seen(page).get_patiently(&balance).json["balance"], "10005"));
}

/// G1: the first shard's keys sign a copy of the directory in which the second has retired.
#[test]
fn a_false_retirement_in_a_copy_takes_nothing_out_of_the_token_file() {
    let (rig, other) = (Rig::start(2), ShardId(1));
    let genesis = rig.network.genesis();
    let balance_in = |shard| {
        let wallet = (0..).map(Wallet).find(|&wallet| rig.shard_of(wallet) == shard).unwrap();
        rig.shell.json(&format!("balance {wallet} --timeout 100"), 0);
    };
    balance_in(other);

    let read = rig.block_on(rig.client.read(Subject::Counts(SHARD), &mut ReadToken::default(), DEADLINE));
    let (mut reading, mut copy) = (read.unwrap().reading.into_inner(), genesis.directory.clone());
    copy.apply(&Change::Retire(other, HistoryRoot::default()));
    copy.version = u64::MAX;
    reading.roots.directory = copy.hash();
    let header = Header { state: reading.roots.hash(), ..reading.at.header };
    let statement = Statement { kind: Kind::Vote, block: header.id(), ..reading.at.certificate.statement };
    let digest = statement.digest(&genesis.scope(SHARD));
    let sign = |id| node::key_file::read(&rig.network.folder(id).join(node::KEY_FILE)).unwrap().sign(&digest);
    let signatures = Seat::all().zip(seats_of(SHARD).map(sign)).collect();
    reading.at = FinalHeader { header, certificate: Certificate { statement, signatures } };
    let checkpoint = Checkpoint { introductions: Vec::new(), directory: None, copy: Some((copy, reading)) };
    fs::write(rig.network.checkpoint_file(), codec::encode(&checkpoint)).unwrap();

    balance_in(SHARD);
    let file = fs::read_to_string(rig.shell.path(&format!("network/client/read-token-{:.8}", genesis.network)));
    let token: ReadToken = file.unwrap().lines().next().unwrap().parse().unwrap();
    assert!(token.shards().any(|shard| shard == other), "it has forgotten a shard that sits");
}

/// The fault may pass, and the next balance would then go by the old token.
#[test]
fn a_fare_is_not_shown_as_final_while_a_fault_keeps_it_out_of_the_token() {
    let rig = Rig::start(1);
    let (shell, pay) = (&rig.shell, "pay --from w0 --to m0 --amount 5 --timeout 100");
    shell.json(&format!("{pay} --receipt fare.json --state elsewhere"), 0);
    let draft = shell.path(&format!("network/client/read-token-{:.8}.new", rig.network.genesis().network));
    fs::create_dir_all(&draft).unwrap();

    let unknown = shell.json(&format!("{pay} --expires-in 110"), 6);
    shell.says("verify fare.json", 6, "cannot update the read token");

    fs::remove_dir(draft).unwrap();
    shell.json(&format!("pay --resend {} --timeout 100", unknown["transfer_file"].as_str().unwrap()), 0);
    shell.json("verify fare.json", 0);
    assert_eq!(shell.json("balance w0 --timeout 100", 0)["balance"], 9990);
}

#[test]
fn a_request_without_a_read_token_is_refused_and_told_what_to_send() {
    let rig = Rig::stopped(1, |_| ());
    let (_gateway, newcomer) = gateway(&rig, "--anonymous pay,balance:all,history:all");
    let mut forgetful = newcomer.clone();
    forgetful.headers.clear();
    let (shop, fare) = (Merchant(0).address(), rig.fare(Wallet(0), Merchant(0), 1));

    let pages =
        ["balance", "history", "feed", "transfers", "statements/2027-01-01"].map(|it| format!("accounts/{shop}/{it}"));
    let paths = pages.into_iter().chain(["shards/0/reading".into(), format!("transfers/{}", fare.transfer.id())]);
    let ask = |path: String| {
        [&forgetful, &newcomer].map(|caller| caller.get(&format!("/v1/{path}?wait_ms=0{}", needs_of(&path))))
    };
    for [refused, taken] in paths.map(ask).chain([[forgetful.submit(&fare, 0), newcomer.submit(&fare, 0)]]) {
        assert_eq!(refused.kind(), (400, "malformed"));
        assert!(refused.text.contains("`Read-Token: none`"), "{}", refused.text);
        assert!(matches!(taken.status, 501 | 504), "{}", taken.text);
    }
    assert_eq!(forgetful.get("/v1/genesis").status, 200);
}

#[test]
fn a_balance_includes_a_fare_that_was_shown_while_the_token_was_damaged() {
    let rig = Rig::start(2);
    let shell = &rig.shell;
    let payer = (0..).map(Wallet).find(|&wallet| rig.shard_of(wallet) == SHARD).unwrap();
    let payee = (0..).map(Wallet).find(|&wallet| rig.shard_of(wallet) != SHARD).unwrap();
    shell.json(&format!("balance {payer} --timeout 100"), 0);
    let token = format!("network/client/read-token-{:.8}", rig.network.genesis().network);
    let whole = shell.read(&token);
    shell.write(&token, "damaged");

    // The two shards are never up together, so the payee's cannot learn of the credit.
    rig.kill(seats_of(rig.shard_of(payee)));
    let pay = format!("pay --from {payer} --to {payee} --amount 5 --expires-in 110 --timeout 100");
    let is_shown = shell.command(&pay).output().unwrap().status.success();
    rig.kill(seats_of(SHARD));
    rig.restart(seats_of(rig.shard_of(payee)));
    rig.wait_ready();

    shell.write(&token, &whole);
    let balance = shell.command(&format!("balance {payee} --timeout 100")).output().unwrap();
    assert!(!(is_shown && balance.stdout.starts_with(b"10,000")), "the balance leaves out the fare");
}

/// One changed letter may leave a token that parses, and asks for less.
#[test]
fn with_a_damaged_token_no_new_fare_is_sent_and_a_paid_one_is_unknown() {
    let rig = Rig::start(1);
    let (shell, pay) = (&rig.shell, "pay --from w0 --to m0 --amount 5 --expires-in 110 --timeout 100 --reference");
    shell.json(&format!("{pay} first --receipt fare.json --save-transfer sent.json"), 0);
    let token = format!("network/client/read-token-{:.8}", rig.network.genesis().network);
    let whole = shell.read(&token);
    let lesser = whole.replace(whole.lines().next().unwrap(), &client::ReadToken::default().to_string());
    for damaged in ["damaged", "", &lesser] {
        shell.write(&token, damaged);
        shell.says(&format!("{pay} second"), 1, "nothing was sent");
        shell.says("balance w0 --timeout 100", 1, "cannot use the read token");
        for line in [&format!("{pay} first"), "pay --resend sent.json --timeout 100", "verify fare.json"] {
            shell.says(line, 6, "cannot use the read token");
        }
    }
    shell.write(&token, &whole);
    shell.json("verify fare.json", 0);
    assert_eq!(shell.json("balance w0 --timeout 100", 0)["balance"], 9995);
}

#[test]
fn from_a_read_only_folder_no_new_fare_is_sent_and_a_paid_one_is_unknown() {
    let rig = Rig::start(1);
    let (shell, pay) = (&rig.shell, "pay --from w0 --to m0 --amount 5 --expires-in 110 --timeout 100");
    shell.json(&format!("{pay} --receipt fare.json --save-transfer sent.json"), 0);
    let folder = shell.path("locked");
    fs::DirBuilder::new().mode(0o555).create(&folder).unwrap();
    // Permissions bind root only once it has given up this capability, which a container may have done for it.
    let is_root = fs::write(folder.join("probe"), "").is_ok();
    let codes = [pay, "pay --resend sent.json --timeout 100", "verify fare.json"].map(|line| {
        let mut command = Command::new(if is_root { "setpriv" } else { "env" });
        command.args(["--bounding-set=-dac_override", "--inh-caps=-dac_override"].iter().filter(|_| is_root));
        command.arg(BINARY).args(line.split(' ')).args(["--dir", "network", "--state", "locked"]);
        let output = command.current_dir(shell.path("")).output().unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(said.contains("Permission denied"), "{said}");
        output.status.code().unwrap()
    });
    assert_eq!(codes, [1, 6, 6]);
    assert_eq!(shell.json("balance w0 --timeout 100", 0)["balance"], 9995);
}

/// Q8. Heights of shards that do not exist stand for the rest of a large network.
#[test]
fn a_gateway_shortens_a_long_token_by_heights_at_which_its_credits_have_landed() {
    let rig = Rig::start(3);
    let shards = [0, 1, 2].map(ShardId);
    let [payer, near, far] = shards.map(|shard| (0..).map(Wallet).find(|&it| rig.shard_of(it) == shard).unwrap());
    let mut token = ReadToken::default();
    let paid = rig.pay(&[rig.fare(near, far, 1), rig.fare(payer, far, 1)]);
    paid.iter().for_each(|it| token.observe_receipt(it.receipt().unwrap()));
    let mut others = [ShardId::GOVERNANCE].into_iter().chain((2..).map(ShardId));
    while token.to_string().len() < 4000 {
        token.observe_dependencies(&[(others.next().unwrap(), protocol::Height(1))], 0);
    }

    let (_gateway, api) = gateway(&rig, "--anonymous balance:all");
    let answer = api.with("Read-Token", token.to_string()).get_patiently("/v1/shards/0/reading");

    let text = answer.json["read_token"].as_str().unwrap();
    assert!(text.len() < 4000, "{} characters", text.len());
    let floor = text.parse::<ReadToken>().unwrap().floor(shards[2]);
    assert!(floor.height.0 > 1 && floor.counts.len() < 2, "{floor:?}");
}
