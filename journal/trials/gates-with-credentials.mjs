// Gates with credentials over HTTPS, with bad input and faults. See journal/measurements/the-gateway-read-and-fuzzed.md.
//
//     make sdk && RIDGELINE_BINARY=$PWD/target/measure/ridgeline node journal/trials/gates-with-credentials.mjs [GATEWAY OPTIONS]

import { execFileSync } from "node:child_process";
import crypto from "node:crypto";
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
import tls from "node:tls";
import * as sdk from "../../sdk/typescript/dist/src/index.js";
import { Network, PATIENT, privateLoopback } from "../../sdk/typescript/dist/test/processes.js";

const [GATES, SECONDS, WALLETS] = [120, 70, 1000];
const [network, host, counts] = [new Network(), privateLoopback(), {}];
const count = (what) => Object.assign(counts, { [what]: (counts[what] ?? 0) + 1 });
const wrong = (what) => count("WRONG") && console.log("WRONG", what);
const pick = (all) => all[crypto.randomInt(all.length)];
const nowS = () => Math.floor(Date.now() / 1000);

process.on("uncaughtException", (error) => network.close().finally(() => process.exit(console.error(error) ?? 1)));
await network.init("--shards 2");
const genesis = sdk.genesisFromJson(network.genesisJson);
const committees = new sdk.Committees(genesis.directory.committees);
const wallets = Array.from({ length: WALLETS }, (_, at) => sdk.Wallet.demo(genesis, "wallet", at));
const [merchant, other] = [0, 1].map((at) => sdk.Wallet.demo(genesis, "merchant", at).address);
const certify = `req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key.pem -out cert.pem -subj /CN=gateway -addext subjectAltName=IP:${host}`;
execFileSync("openssl", certify.split(" "), { cwd: network.folder, stdio: "ignore" });
const ca = fs.readFileSync(`${network.folder}/cert.pem`);

const [issuer, stranger] = [0, 1].map(() => crypto.generateKeyPairSync("ed25519"));
const b64 = (it) => Buffer.from(typeof it === "string" ? it : JSON.stringify(it)).toString("base64url");
function jwt(claims, header = { alg: "EdDSA" }, key = issuer.privateKey) {
  const text = `${b64(header)}.${b64(typeof claims === "string" ? claims : { iss: "metro", aud: genesis.network, ...claims })}`;
  return `${text}.${crypto.sign(null, Buffer.from(text), key).toString("base64url")}`;
}
const usual = { sub: "gate", jti: "id", iat: nowS(), exp: nowS() + 3600, scope: "pay", payees: [merchant], max_amount: 500 };
const credential = (claims = {}, ...rest) => jwt({ ...usual, ...claims }, ...rest);
let list = { number: 1, revoked: {}, devices: {} };
const lists = http.createServer((_, reply) => reply.end(jwt(list))).listen(0, host);
await once(lists, "listening");
const key = Buffer.from(issuer.publicKey.export({ format: "jwk" }).x, "base64url");
const may_grant = { scopes: ["pay"], payees: [merchant], max_amount: 500 };
const metro = { key: key.toString("hex"), may_grant, revocations: `http://${host}:${lists.address().port}/` };
fs.writeFileSync(`${network.folder}/network/issuers.json`, JSON.stringify({ metro }));

const bearer = await network.token("books", "pay,balance:all");
const pids = await network.up();
async function startGateway() {
  const line = `gateway --listen ${host}:8443 --tls-cert cert.pem --tls-key key.pem --riders --stop-delay 0`;
  const started = network.start(line, ...process.argv.slice(2));
  await started.event("listening");
  return started;
}
let gateway = await startGateway();
const books = new sdk.Client(genesis, { gateways: (await network.gateway("--cores 1")).url, bearer });
const takings = async () => (await books.balance(merchant, PATIENT)).balance;
const before = await takings();

/** `next` gives the next answer, or undefined once the connection is over. */
async function connect() {
  const socket = tls.connect({ host, port: 8443, ca }).setNoDelay().setEncoding("latin1");
  socket.on("error", () => {});
  await once(socket, "secureConnect");
  const pieces = socket[Symbol.asyncIterator]();
  let unread = "";
  async function next() {
    for (;;) {
      const end = unread.indexOf("\r\n\r\n") + 4;
      const length = end + Number(/content-length: (\d+)/.exec(unread.slice(0, end))?.[1] ?? 0);
      if (end > 3 && unread.length >= length) {
        const answer = { status: Number(unread.slice(9, 12)), body: unread.slice(end, length) };
        unread = unread.slice(length);
        if (answer.status !== 100) return answer;
        continue;
      }
      const { value } = await pieces.next().catch(() => ({}));
      if (value === undefined) return undefined;
      unread += value;
    }
  }
  return { socket, next };
}

function request(signed, token) {
  const body = JSON.stringify({ bytes: Buffer.from(sdk.encode(sdk.SignedTransfer, signed)).toString("base64") });
  const chunks = body.match(/.{1,90}/g).map((it) => `${it.length.toString(16)}\r\n${it}\r\n`);
  const framed = pick([`content-length: ${body.length}\r\n\r\n${body}`, `transfer-encoding: chunked\r\n\r\n${chunks.join("")}0\r\n\r\n`]);
  const extra = pick(["", "prefer: return=minimal\r\n", "expect: 100-continue\r\n"]);
  return `POST /v1/transfers?wait_ms=2000 HTTP/1.1\r\nread-token: none\r\nauthorization: Bearer ${token}\r\n${extra}${framed}`;
}
const fare = (to = merchant, amount = 1n) => sdk.signTransfer(genesis, pick(wallets), { to, amount, lifetimeMs: 110_000 });
const [paid, doubtful] = [new Set(), new Map()];
function notePaid(signed, { body }) {
  const receipt = sdk.decode(sdk.Receipt, new Uint8Array(Buffer.from(JSON.parse(body).receipt.bytes, "base64")));
  sdk.verifyReceipt(receipt, genesis.network, committees);
  if (sdk.idOf(receipt) !== sdk.idOf(signed)) wrong("another fare's receipt");
  paid.add(sdk.idOf(signed));
  doubtful.delete(sdk.idOf(signed));
}

// Each on one kept connection, behind a good credential.
const good = credential();
const [head, claims, signature] = good.split(".");
const hmac = `${b64({ alg: "HS256" })}.${claims}`;
const text = JSON.stringify({ iss: "metro", aud: genesis.network, ...usual });
const cases = {
  "a list of audiences": [200, credential({ aud: ["x", genesis.network] })],
  "unknown claims and headers": [200, credential({ x: {} }, { alg: "EdDSA", typ: "at+jwt", kid: "k" })],
  "an empty list of payees": [403, credential({ payees: [] })],
  "no scope in it": [403, credential({ scope: "" })],
  "another payee": [403, good, other],
  "too much": [403, good, merchant, 501n],
  ...Object.fromEntries(
    Object.entries({
      "alg none": `${b64({ alg: "none" })}.${claims}.`,
      "HS256 by the public key": `${hmac}.${crypto.createHmac("sha256", key).update(hmac).digest("base64url")}`,
      "ES256 in the header": credential({}, { alg: "ES256" }),
      "an unknown critical header": credential({}, { alg: "EdDSA", crit: ["x"], x: 1 }),
      "a stranger's key in the header": credential({}, { alg: "EdDSA", jwk: stranger.publicKey.export({ format: "jwk" }) }, stranger.privateKey),
      "no signature": `${head}.${claims}.`,
      "a signature of zeros": `${head}.${claims}.${Buffer.alloc(64).toString("base64url")}`,
      "a longer signature": `${good}AA`,
      "a padded signature": `${good}==`,
      "four parts": `${good}.${signature}`,
      "other claims": `${head}.${credential({ sub: "x" }).split(".")[1]}.${signature}`,
      "two expiries": jwt(text.replace("{", `{"exp":1,`)),
      "two audiences": jwt(text.replace("{", `{"aud":"x",`)),
      "claims in a list": jwt(JSON.stringify(["metro"])),
      "deep claims": jwt(`{"iss":"metro","x":${"[".repeat(2000)}`),
      "the revocation list": jwt(list),
      ...Object.fromEntries(
        [
          ...[undefined, null, "", [], "x", ["x"], 7].map((aud) => ({ aud })),
          ...[undefined, null, "Metro", ["metro"], key.toString("hex")].map((iss) => ({ iss })),
          ...[undefined, null, -1, 0, nowS(), `${nowS() + 99}`].map((exp) => ({ exp })),
          ...[nowS() + 600, "soon"].map((nbf) => ({ nbf })),
          ...[undefined, "", "x".repeat(129)].flatMap((it) => [{ sub: it }, { jti: it }]),
          ...[undefined, "pay operate", "pay,operate", ["pay"]].map((scope) => ({ scope })),
          ...[undefined, [other], ["x"]].map((payees) => ({ payees })),
          ...[undefined, 501, -1, 1e30].map((max_amount) => ({ max_amount })),
        ].map((change) => [`${Object.entries(change)[0].map((it) => JSON.stringify(it))}`, credential(change)]),
      ),
    }).map(([name, token]) => [name, [401, token]]),
  ),
};
const kept = await connect();
for (const [name, tried] of Object.entries(cases)) {
  for (const [status, token, ...terms] of [[200, good], tried]) {
    const signed = await fare(...terms);
    let answer;
    do {
      kept.socket.write(request(signed, token));
      answer = await kept.next();
    } while (answer.status === 504);
    if (answer.status === 200) notePaid(signed, answer);
    if (answer.status !== status) wrong(`${name}: ${answer.status} ${answer.body.slice(0, 200)}`);
  }
  count("odd credentials");
}

// A quarter each: revoked by id, revoked by device, expiring, and good. A forged card may be a copy of a true one.
const began = Date.now();
const [revokedAt, expiryS] = [began + 20_000, nowS() + 30];
async function gate(nth) {
  const token = credential({ sub: `gate-${nth}`, jti: `id-${nth}`, ...(nth % 4 === 2 && { exp: expiryS }) });
  const [mayEnd, mustEnd] = [[revokedAt, revokedAt + 15_000], [revokedAt, revokedAt + 15_000], [expiryS * 1000, expiryS * 1000], [Infinity, Infinity]][nth % 4];
  for (let link; Date.now() < began + SECONDS * 1000; await sleep(crypto.randomInt(400))) {
    link ??= await connect().catch(() => {});
    if (!link) continue;
    const turn = [];
    for (let left = crypto.randomInt(1, 5); left > 0; left--) {
      const [signed, roll] = [await fare(), crypto.randomInt(10)];
      if (roll < 2) turn.push({ signed: { ...signed, signature: (await fare()).signature }, isForged: true });
      if (roll > 0) turn.splice(crypto.randomInt(turn.length + 1), 0, { signed });
    }
    const [sentAt, all] = [Date.now(), turn.map((it) => request(it.signed, token)).join("")];
    const cut = crypto.randomInt(all.length);
    link.socket.write(all.slice(0, cut), () => link?.socket.write(all.slice(cut)));
    for (const { signed, isForged } of turn) {
      const answer = await link?.next();
      const status = answer?.status ?? "no answer";
      count(`${isForged ? "forged" : "true"} card, ${status}`);
      const due = [...(sentAt < mustEnd ? [isForged ? 422 : 200, 504] : []), ...(Date.now() >= mayEnd ? [401] : [])];
      if (!answer) link = undefined;
      else if (!due.includes(status)) wrong(`gate ${nth} at ${sentAt - began} ms: ${status} ${answer.body.slice(0, 200)}`);
      if (status === 200) notePaid(signed, answer);
      else if (!isForged && status !== 401) doubtful.set(sdk.idOf(signed), signed);
    }
  }
}

// Beside them, damaged requests. Their cards are forged, so none may pay.
async function vandal() {
  const lines = ["GET /v1/genesis", "HEAD /openapi.json", "OPTIONS *", "CONNECT a:1", "TRACE /", "GET http://a", "GET /v1/directory?wait_ms=1"];
  const splinters = ["\r", "\n", "\r\n", "\0", " ", "%", "\xff", "?", "#", "/", "9".repeat(30), "-", '"', "[".repeat(3000), "a".repeat(70_000), ""];
  while (Date.now() < began + SECONDS * 1000) {
    const forged = request({ ...(await fare()), signature: (await fare()).signature }, good);
    let sent = pick([forged, forged, `${pick(lines)} HTTP/1.1\r\nread-token: none\r\nauthorization: Bearer ${good}\r\n\r\n`]);
    for (let left = crypto.randomInt(3); left > 0; left--) {
      const at = crypto.randomInt(sent.length);
      sent = sent.slice(0, at) + pick(splinters) + sent.slice(at + crypto.randomInt(3));
    }
    const link = await connect().catch(() => sleep(100));
    link?.socket.write(sent, "latin1");
    const answer = await Promise.race([link?.next(), sleep(100)]);
    link?.socket.destroy();
    count(`damaged, ${answer?.status ?? "no answer in 100 ms"}`);
    if (answer?.status === 500 || (answer?.status === 200 && sent.startsWith("POST"))) wrong(sent.slice(0, 600));
  }
}

async function faults() {
  const at = (second) => sleep(began + second * 1000 - Date.now());
  const signal = (name, which) => Object.entries(pids).map(([folder, pid]) => which.test(folder) && process.kill(pid, name));
  const restart = async (name) => {
    if (gateway.child.exitCode !== null || gateway.child.signalCode !== null) wrong("the gateway has died");
    await gateway.stop(name);
    gateway = await startGateway();
  };
  await at(8).then(() => signal("SIGSTOP", /^shard-0-/));
  await at(12).then(() => signal("SIGCONT", /^shard-0-/));
  await at(20);
  const some = (kind, name, value) => Object.fromEntries(Array.from({ length: GATES / 4 }, (_, it) => [`${name}-${4 * it + kind}`, value]));
  list = { number: 2, revoked: some(0, "id", usual.exp), devices: some(1, "gate", usual.iat) };
  await at(24).then(() => signal("SIGKILL", /^shard-1-.*0$/));
  // The issuer is put back from a backup, and then its server is lost.
  await at(40).then(() => (list = { number: 1, revoked: {}, devices: {} }));
  await at(44).then(() => restart("SIGKILL"));
  await at(52).then(() => lists.close());
  await at(58).then(() => restart("SIGTERM"));
  await at(SECONDS).then(() => restart("SIGTERM"));
}
await Promise.all([faults(), vandal(), vandal(), ...Array.from({ length: GATES }, (_, nth) => gate(nth))]);

counts["sent again"] = doubtful.size;
await Promise.all([...doubtful].map(async ([id, it]) => (await books.pay(it, PATIENT)).outcome === "paid" && paid.add(id)));
await sleep(3000);
const got = (await takings()) - before;
if (got !== BigInt(paid.size)) wrong(`the merchant got ${got}`);
console.log(Object.fromEntries(Object.entries({ ...counts, "paid, and the merchant got": paid.size }).sort()));
await network.close();
process.exit(counts.WRONG ? 1 : 0);
