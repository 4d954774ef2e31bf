use super::*;
use serde_json::Value;
use tokio::io::duplex;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::time::sleep;

/// It answers each request with its name, while it is awake.
async fn gateway(name: &'static str, mut is_awake: watch::Receiver<bool>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            while stream.read(&mut [0; 4096]).await.is_ok_and(|it| it > 0) {
                is_awake.wait_for(|&it| it).await.map(drop).unwrap();
                let answer = format!("HTTP/1.1 200\r\ncontent-length: {}\r\n\r\n{name}", name.len());
                let _ = stream.write_all(answer.as_bytes()).await;
            }
        }
    });
    address
}

async fn tap(front: &Arc<Front>, gate: &mut Gate) -> Reply {
    let troubles = Arc::<Troubles>::default();
    let reply = front.exchange(gate, WARMING, Instant::now() + WARM_EVERY, &troubles).await.unwrap();
    assert_eq!(troubles.broken_connections.load(Ordering::Relaxed), 0, "it has dialled");
    reply.unwrap()
}

fn ms(it: &Value) -> Option<Duration> {
    it.as_u64().map(Duration::from_millis)
}

/// A pipe to a gateway that does what the `taps` under way say. It counts the requests that it takes, and those that it declines.
fn scripted(line: usize, taps: watch::Receiver<Value>, counts: Arc<[AtomicU64; 2]>) -> Option<Connection> {
    let (near, mut far) = duplex(4096);
    tokio::spawn(async move {
        let mut bytes = [0; 4096];
        while let Ok(length @ 1..) = far.read(&mut bytes).await {
            let (taps, mut head) = (taps.borrow().clone(), str::from_utf8(&bytes[..length]).unwrap().lines());
            let hedged_after = head.find_map(|it| it.strip_prefix("hedged-after: ")?.parse::<u64>().ok());
            let is_declined = hedged_after.is_some_and(|it| Some(it) < taps["usual_ms"].as_u64());
            counts[usize::from(is_declined)].fetch_add(1, Ordering::Relaxed);
            let answer = if is_declined {
                format!("HTTP/1.1 504\r\nhedge-after: {}\r\n\r\n", taps["usual_ms"])
            } else {
                sleep(ms(&taps["answers_after_ms"][line]).unwrap_or(Duration::MAX)).await;
                let status = if taps["fails"] == line { 504 } else { 200 };
                format!("HTTP/1.1 {status}\r\nstalled: {}\r\ncontent-length: 1\r\n\r\n{line}", taps["stalled"][line])
            };
            let _ = far.write_all(answer.as_bytes()).await;
        }
    });
    Some(Box::new(near))
}

/// The gate's connections are pipes, and nothing answers if it dials.
#[tokio::test(start_paused = true)]
async fn gates_hedge_as_the_table_of_cases_says() {
    let cases: Value = serde_json::from_str(include_str!("../../../client/tests/cases.json")).unwrap();
    let (addresses, bearers) = (vec![String::new(); 2], vec![String::new()]);
    let front = Arc::new(Front { addresses, bearers, ..Front::default() });
    let mut wrong = Vec::new();
    for case in cases["hedges"].as_array().unwrap() {
        let (script, counts) = (watch::Sender::new(Value::Null), Arc::<[AtomicU64; 2]>::default());
        let connections = [0, 1].map(|line| scripted(line, script.subscribe(), counts.clone()));
        let spares = Spares::new(case["gateways"].as_u64().unwrap_or(2) as usize, Spares::LEAST_DELAY);
        let lines = Arc::new(Lines { spares, hedges: true, connections }.into());
        let mut gate = Gate { number: 0, site: 0, gateways: [0, 1], lines, warm_at: Instant::now(), current: HOME };
        let (mut took, mut from) = (Duration::ZERO, 0);
        for taps in case["taps"].as_array().unwrap() {
            script.send_replace(taps.clone());
            for _ in 0..taps["times"].as_u64().unwrap() {
                if taps["after_news"] == true {
                    lock(&gate.lines).spares.set_well(HOME, true);
                }
                let began = Instant::now();
                gate.warm_at = began + WARM_EVERY;
                from = u64::from(tap(&front, &mut gate).await.body[0] - b'0');
                took = began.elapsed();
                counts[0].fetch_sub(1, Ordering::Relaxed);
                sleep(ms(&case["apart_ms"]).unwrap()).await;
            }
        }
        let [hedges, declined] = [0, 1].map(|it| counts[it].load(Ordering::Relaxed));
        let expected = ["hedges", "declined", "last_from"].map(|it| case[it].as_u64().unwrap_or(0));
        if [hedges, declined, from] != expected || Some(took) > ms(&case["last_within_ms"]) {
            wrong.push(format!("{}: {hedges} hedges, {declined} declined, from {from} in {took:?}", case["name"]));
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[tokio::test]
async fn a_gate_goes_home_when_it_has_asked_after_it_and_not_on_a_late_receipt() {
    let (home, spare) = (watch::Sender::new(false), watch::Sender::new(true));
    let addresses = vec![gateway("home", home.subscribe()).await, gateway("spare", spare.subscribe()).await];
    let (bearers, spare_after) = (vec![String::new()], Some(Duration::from_millis(150)));
    let front = Arc::new(Front { addresses, bearers, spare_after, ..Front::default() });
    let mut gate = front.connect_gate(0, 0).await.unwrap();
    let tap = async |gate: &mut Gate| tap(&front, gate).await.body;

    assert_eq!(tap(&mut gate).await, b"spare");
    assert!(gate.warm_at < Instant::now() + Duration::from_secs(15));
    // Longer than a tie.
    sleep(Duration::from_millis(50)).await;
    home.send_replace(true);
    while lock(&gate.lines).connections[HOME].is_none() {
        sleep(Duration::from_millis(1)).await;
    }
    assert!(lock(&gate.lines).spares.is_passed_over(HOME), "a late receipt has brought the gate home");
    while gate.current != HOME {
        gate.warm_at = gate.warm_at.checked_sub(Duration::from_secs(1)).unwrap();
        tap(&mut gate).await;
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}
