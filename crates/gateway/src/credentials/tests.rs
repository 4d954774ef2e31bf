use super::*;
use crate::Access;
use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use futures_util::FutureExt;
use futures_util::future::join_all;
use jsonwebtoken::{EncodingKey, Header};
use protocol::{Address, Amount, PublicKey, SecretKey};
use serde_json::{Value, json};
use std::fs;
use std::net::TcpListener;

const NETWORK: NetworkId = NetworkId([7; 16]);

/// The issuer `metro`, whose server never answers, and whose list is on disk.
struct Stage {
    access: Access,
    signer: Signer,
    folder: tempfile::TempDir,
    _server: TcpListener,
}

fn key() -> SecretKey {
    SecretKey::derived("issuer", 0)
}

fn merchant(number: u64) -> Address {
    Address(SecretKey::derived("merchant", number).public())
}

fn grant() -> Grant {
    Grant { scopes: vec![Scope::Pay], payees: Some([merchant(0)].into()), max_amount: Some(Amount(500)) }
}

fn claims_with(name: &str, value: Value) -> Value {
    let mut claims = json!(Claims::new("gate", "first", now_s() + 3600, grant()));
    claims[name] = value;
    claims
}

impl Stage {
    fn new() -> Self {
        let (folder, server) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
        let (signer, file) = (Signer::new("metro", &key(), NETWORK), folder.path().join("issuers.json"));
        let revocations = format!("http://{}", server.local_addr().unwrap());
        let issuer = Issuer { key: key().public(), may_grant: grant(), revocations };
        Issuers::edit(&file, |all| all.add("metro", issuer)).unwrap().unwrap();
        let list = signer.sign(&json!({ "number": 1, "revoked": { "stolen": u64::MAX }, "devices": { "lost": 100 } }));
        fs::write(folder.path().join(format!("metro-{:.16}.jwt", key().public())), list).unwrap();
        let access = Access::new(folder.path().join("tokens.json"), Vec::new()).unwrap();
        let access = access.with_issuers(file, folder.path().into(), NETWORK).unwrap();
        Self { access, signer, folder, _server: server }
    }

    fn good(&self, device: &str) -> String {
        self.signer.sign(&claims_with("sub", device.into()))
    }

    async fn admit(&self, jwt: &str) -> Result<Caller, Refusal> {
        self.access.admit(Some(format!("Bearer {jwt}").as_bytes())).await
    }

    async fn refuses(&self, jwt: &str, phrase: &str) {
        let verdict = self.admit(jwt).await;
        assert!(matches!(&verdict, Err(Refusal::Unauthorized(why)) if why.contains(phrase)), "{phrase}: {verdict:?}");
    }

    fn change(&self, change: impl FnOnce(&mut Issuer)) -> Result<(), BadListing> {
        Issuers::edit(&self.folder.path().join("issuers.json"), |all| change(all.0.get_mut("metro").unwrap()))?;
        self.access.reload()
    }
}

#[tokio::test]
async fn only_what_its_issuer_has_signed_with_eddsa_for_this_network_is_taken() {
    let stage = Stage::new();
    let good = stage.good("gate-17");
    assert_eq!(stage.admit(&good).await.unwrap().holder.as_deref(), Some("gate-17@metro"));

    let [_, body, signature] = good.split('.').collect::<Vec<_>>()[..] else { panic!("a JWT has three parts") };
    for signature in ["", signature] {
        stage.refuses(&format!("{}.{body}.{signature}", BASE64.encode(r#"{"alg":"none"}"#)), "malformed").await;
    }
    let whole: Value = serde_json::from_slice(&BASE64.decode(body).unwrap()).unwrap();
    let keyed_by_public =
        jsonwebtoken::encode(&Header::default(), &whole, &EncodingKey::from_secret(&key().public().0).unwrap());
    stage.refuses(&keyed_by_public.unwrap(), "not signed with EdDSA").await;

    let sign = |name, key, network| Signer::new(name, &key, network).sign(&claims_with("sub", "gate".into()));
    stage.refuses(&sign("metro", key(), NetworkId([8; 16])), "another network").await;
    stage.refuses(&sign("metro", SecretKey::derived("issuer", 1), NETWORK), "signature").await;
    stage.refuses(&sign("tram", key(), NETWORK), "not known here").await;
    stage.refuses(&stage.signer.sign(&RevocationList::default()), "malformed").await;
    stage.refuses(&good.repeat(10), "at most 3072 bytes").await;
}

#[tokio::test]
async fn a_credential_has_all_its_claims_and_no_more_than_its_issuer_may_grant() {
    let stage = Stage::new();
    for (claim, value, phrase) in [
        ("scope", json!("pay history:all"), "may not grant the scope history:all"),
        ("payees", json!([merchant(0), merchant(1)]), "may not grant payments to toll1"),
        ("payees", Value::Null, "may not grant payments to any payee"),
        ("max_amount", json!(501), "may not grant amounts over 500"),
        ("max_amount", Value::Null, "may not grant amounts over 500"),
        ("exp", Value::Null, "malformed"),
        ("exp", json!(now_s()), "expired"),
        ("nbf", json!(now_s() + 600), "not valid yet"),
        ("jti", json!(""), "1 to 128 bytes"),
        ("jti", json!("stolen"), "revoked"),
    ] {
        stage.refuses(&stage.signer.sign(&claims_with(claim, value)), phrase).await;
    }
}

#[tokio::test]
async fn an_expiry_may_have_a_fraction() {
    let stage = Stage::new();
    stage.admit(&stage.signer.sign(&claims_with("exp", json!(now_s() as f64 + 3600.5)))).await.unwrap();
    stage.refuses(&stage.signer.sign(&claims_with("exp", json!(now_s() as f64 - 0.5))), "expired").await;
    let list: RevocationList = serde_json::from_value(json!({ "number": 1, "revoked": { "id": 7.5 } })).unwrap();
    assert_eq!(list.revoked["id"], 7);
}

#[tokio::test]
async fn a_cached_credential_expires() {
    let stage = Stage::new();
    let brief = stage.signer.sign(&claims_with("exp", json!(now_s() + 5)));
    stage.admit(&brief).await.unwrap();
    thread::sleep(Duration::from_secs(5));
    assert!(
        matches!(stage.admit(&brief).now_or_never(), Some(Err(Refusal::Unauthorized(why))) if why.contains("expired"))
    );
}

#[tokio::test]
async fn the_cache_follows_a_change_of_the_issuer_and_a_weak_key_changes_nothing() {
    let stage = Stage::new();
    let good = stage.good("gate");
    stage.admit(&good).await.unwrap();
    stage.change(|it| it.may_grant.max_amount = Some(Amount(100))).unwrap();
    stage.refuses(&good, "amounts over 100").await;
    stage.change(|it| it.may_grant = grant()).unwrap();
    stage.admit(&good).await.unwrap();

    assert!(stage.change(|it| it.key = PublicKey([0; 32])).unwrap_err().to_string().contains("weak"));
    stage.admit(&good).await.unwrap();
    fs::write(stage.folder.path().join("issuers.json"), "{}").unwrap();
    stage.access.reload().unwrap();
    stage.refuses(&good, "not known here").await;
}

#[tokio::test]
async fn a_forgery_is_refused_before_and_after_its_issuers_key_has_a_table() {
    let stage = Stage::new();
    for number in 0..40 {
        let [good, other] = ["gate", "other"].map(|name| stage.good(&format!("{name}-{number}")));
        let [(claims, _), (_, signature)] = [&good, &other].map(|jwt| jwt.rsplit_once('.').unwrap());
        stage.refuses(&format!("{claims}.{signature}"), "signature is not").await;
        stage.admit(&good).await.unwrap();
    }
}

#[tokio::test]
async fn a_full_queue_refuses_at_once_and_holds_up_no_cached_device() {
    let stage = Stage::new();
    let (known, new) = (stage.good("known"), stage.good("new"));
    stage.admit(&known).await.unwrap();
    let mut queued =
        Vec::from_iter((0..MAX_QUEUED + 100).map(|_| Box::pin(tokio::task::unconstrained(stage.admit(&new)))));
    {
        let _stalled = stage.access.credentials.as_ref().unwrap().issuers.write().unwrap();
        queued.retain_mut(|it| it.now_or_never().inspect(|it| assert!(matches!(it, Err(Refusal::Busy)))).is_none());
        assert!((MAX_QUEUED..=MAX_QUEUED + 1).contains(&queued.len()));
        assert!(stage.admit(&known).now_or_never().unwrap().is_ok());
    }
    assert!(join_all(queued).await.iter().all(Result::is_ok));
}

/// `DEVICES=1000000` gives the figures of `docs/credentials.md`.
#[tokio::test]
async fn a_cold_gateway_verifies_each_of_a_whole_fleet_once() {
    let (stage, grant) = (Stage::new(), grant());
    let count: u32 = std::env::var("DEVICES").map_or(50_000, |count| count.parse().unwrap());
    let claims = |number| Claims::new(&format!("gate-{number}"), &format!("{number:032}"), u64::MAX, grant.clone());
    let fleet = Vec::from_iter((0..count).map(|number| stage.signer.sign(&claims(number))));
    let resident = || {
        fs::read_to_string("/proc/self/status").unwrap().lines().find(|it| it.starts_with("VmRSS")).map(String::from)
    };

    let (before, began) = (resident(), Instant::now());
    for crowd in fleet.chunks(MAX_QUEUED) {
        assert!(join_all(crowd.iter().map(|jwt| stage.admit(jwt))).await.iter().all(Result::is_ok));
    }
    let cold = began.elapsed();
    assert!(fleet.iter().all(|jwt| matches!(stage.admit(jwt).now_or_never(), Some(Ok(_)))));
    println!(
        "each: {:?} cold, {:?} cached; {before:?} to {:?}",
        cold / count,
        (began.elapsed() - cold) / count,
        resident()
    );
}

#[tokio::test]
async fn a_revoked_device_needs_a_credential_that_is_dated_after_that() {
    let (stage, mut claims) = (Stage::new(), claims_with("sub", "lost".into()));
    claims["iat"] = 101.into();
    assert!(stage.admit(&stage.signer.sign(&claims)).await.is_ok());
    claims["iat"] = 100.9.into();
    stage.refuses(&stage.signer.sign(&claims), "revoked").await;
    claims.as_object_mut().unwrap().remove("iat");
    stage.refuses(&stage.signer.sign(&claims), "revoked").await;
}
