//! A merchant's accountant, who has the command, a gateway's address and a token.

use crate::archive_damage::{await_archived, pay};
use crate::rig::{Rig, now};
use crate::service::{Service, add_token, gateway};
use crate::shell::Shell;
use archive::calendar;
use fleet::Derived::Merchant;
use std::time::Duration;

#[test]
fn a_token_alone_reads_what_the_database_gives() {
    let (rig, shop) = (Rig::start(1), Merchant(0).address());
    let _archive = Service::start(&rig, "archive");
    [(1, "bus/a"), (2, "bus/b&c"), (4, "tram/a")]
        .into_iter()
        .for_each(|(amount, reference)| pay(&rig, amount, reference));
    rig.shell.json("pay --from m0 --to w1 --amount 8 --reference bus/b&c", 0);
    await_archived(&rig, "network/archive.sqlite");
    let desk = Shell::new();
    desk.write("token", &format!("{}\n", add_token(&rig, "books", &format!("history:{shop}"))));
    let (_gateway, api) = gateway(&rig, "--archive network/archive.sqlite");
    let remote = |line: &str| format!("{line} --gateway {} --token-file token --timeout 30", api.url);

    // No day ends while this runs.
    let began = calendar::show(now() - Duration::from_secs(3600));
    let later = calendar::show(now() + Duration::from_secs(9 * 86_400));
    let period = format!("{} --last-day {} --day-starts {}", &began[..10], &later[..10], &began[11..16]);
    let totals = desk.events(&remote(&format!("totals {shop} {period} --delimiter /")), 0);
    let sums = Vec::from_iter(
        totals.iter().map(|it| format!("{} {} {} {}", it["kind"], it["prefix"], it["debit"], it["credit"])),
    );
    assert_eq!(sums, [r#""prefix" "bus/" 8 3"#, r#""prefix" "tram/" 0 4"#, r#""so far" null 8 7"#]);
    let sent = desk.json(&remote("history m0 --reference bus/b&c --outgoing"), 0);
    assert_eq!((sent["items"].as_array().unwrap().len(), &sent["items"][0]["amount"]), (1, &8.into()));

    for (line, count) in [
        (format!("totals m0 {period} --prefix bus"), 3),
        (format!("statement m0 {period}"), 6),
        (format!("statement m0 {period} --json"), 5),
        ("history m0 --limit 3".into(), 4),
        ("history m0 --reference bus/b&c".into(), 2),
        ("feed m0 --count 4 --json".into(), 4),
    ] {
        let [[far, _], [near, _]] = [desk.run(&remote(&line), 0), rig.shell.run(&line, 0)];
        let [far, near] = [&far, &near].map(|text| Vec::from_iter(text.lines().take(count)));
        assert_eq!((&far, far.len()), (&near, count), "{line}");
    }

    desk.says(&remote(&format!("totals m1 {period}")), 1, "403");
    desk.says(&format!("history m0 --gateway {}", api.url), 1, "RIDGELINE_TOKEN");
    desk.says(&format!("history m0 --gateway {}", api.url.replace("http:", "ftp:")), 1, "https://");
    assert_eq!(std::fs::read_dir(desk.path(".")).unwrap().count(), 1, "it has left files behind");
    desk.run(&remote("history m0 --state mine"), 0);
    assert!(
        std::fs::read_dir(desk.path("mine")).unwrap().any(|it| it
            .unwrap()
            .file_name()
            .to_string_lossy()
            .contains("read-token"))
    );
}
