"""The example topology under a real Prometheus: no alert while it is well, and the right ones for each fault."""
import base64
import json
import re
import shutil
import ssl
import sys
import urllib.parse
import urllib.request
from contextlib import suppress

import tools
from example import REFUNDS, Example
from stage import DEPLOY, eventually

# Its two archives do share this machine.
ALWAYS = {"ArchiveNotApart"}
# Other tests fill this machine's disk and take its cores. Neither can fire within a quarter of an hour.
OF_THE_MACHINE = {"DiskFilling", "FastPathLost"}
# Their faults take a liar, a load, a wrong clock, a bad disk or days. alerts.test.yml has them, and monitoring.rs their metrics.
NOT_STAGED = {
    *("ValidatorLied", "ShardSlow", "ShardOverloaded", "LeadersKeepChanging", "BacklogHigh", "GatewayFull", "HandshakesShed"),
    *("AccessKeyFull", "ShardHasWrongTime", "ShardRolledBack", "SnapshotsFailing", "HistoryFileDamaged", "HistoryNotDeleted"),
    *("OrderStuck", "TooFewArchives"),
}


def get(url, **request):
    unchecked = ssl.create_default_context()
    unchecked.check_hostname, unchecked.verify_mode = False, ssl.CERT_NONE
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=unchecked))
    with suppress(OSError), opener.open(urllib.request.Request(url, **request), timeout=30) as response:
        return response.read().decode()
    return None


def post(url, token, body):
    """Only what the server counts of it matters."""
    get(url, data=body.encode(), headers={"Authorization": f"Bearer {token}", "Read-Token": "none"})


class Prometheus:
    def __init__(self, stage, home, config, host):
        self.url, self.seen = f"http://{host}:9090", set()
        options = [f"--config.file={config}", "--storage.tsdb.path=tsdb", f"--web.listen-address={host}:9090"]
        stage.start("prometheus", *tools.debian(home, "prometheus", "prometheus"), *options)

    def query(self, expression):
        """The labels of each series. None while it does not answer."""
        answer = get(f"{self.url}/api/v1/query?query={urllib.parse.quote(expression)}")
        return answer and [series["metric"] for series in json.loads(answer)["data"]["result"]]

    def until(self, what, expression, holds):
        """A failure names the alerts that it has then."""
        try:
            eventually(what, lambda: (found := self.query(expression)) is not None and holds(found))
        except AssertionError as error:
            raise AssertionError(f"{error}. The alerts: {self.query('ALERTS')}") from None

    def raises(self, *alerts):
        """Each is a name and some labels. One that has no `alertstate` may be pending, since it would take minutes to fire."""
        for name, labels in alerts:
            self.until(f"there is {name}{{{labels}}}", f'ALERTS{{alertname="{name}", {labels}}}', bool)
            self.seen.add(name)

    def ends(self, what, names):
        self.until(what, f'ALERTS{{alertname=~"{"|".join(names)}"}}', lambda found: not found)


def rehearsal(stage, home):
    promtool = tools.debian(home, "promtool", "prometheus")
    names = set(re.findall("alert: (.*)", (DEPLOY / "prometheus/alerts.yml").read_text()))
    network = Example(stage, home)
    config = network.prometheus_config()
    prometheus = Prometheus(stage, home, config, network.hosts["desk"])
    network.at_desk("status", "--wait", 200)
    network.admin("resume")
    network.start_refund_service()

    targets = re.findall(r'targets"?: \["(127.*?)"', config.read_text())
    assert len(targets) == len(network.running) == 44
    for target in targets:
        eventually(f"{target} is ready", lambda target=target: get(f"http://{target}/ready"))
        stage.run(*promtool, "check", "metrics", input=get(f"http://{target}/metrics"))
    # Three scrapes of each, so that every rule has been evaluated on all, and rates have their two.
    prometheus.until("it has all", "up == 1 and sum_over_time(up[5m]) >= 3", lambda found: len(found) == len(targets))
    prometheus.ends("no alert is firing or pending", names - ALWAYS - OF_THE_MACHINE)
    prometheus.raises(*((name, "") for name in ALWAYS))

    faults_in_shards_and_services(network, prometheus)
    network.kill(*(f"shard-gov-seat-{seat}" for seat in range(3)))
    prometheus.raises(("GovernanceDown", ""))
    assert prometheus.seen == names - NOT_STAGED - OF_THE_MACHINE, "stage each alert's fault, or say why not"


def faults_in_shards_and_services(network, prometheus):
    """All at once, each in a place of its own, so that their minutes do not add up."""
    stage, firing = network.stage, 'alertstate="firing"'
    network.admin("pause")
    (stage.folder / "cut").touch()
    for seat in range(3):
        network.admin("set-site", f"3/{seat}", "crowded")
    network.admin("remove-standby", endpoint_of("standby-0", stage))
    network.kill("standby-0")
    network.admin("suspend")

    network.kill(*(f"shard-1-seat-{seat}" for seat in range(3)))
    rebooted = [f"shard-2-seat-{seat}" for seat in range(7)]
    network.kill(*rebooted)
    for name in rebooted[1:]:
        shutil.rmtree(network.memory_of(name))
        network.start(name)

    config = stage.folder / network.units["shard-3-seat-6"][0] / "validators/shard-3-seat-6/node.toml"
    config.write_text(re.sub(r"min_free_bytes = \d+", f"min_free_bytes = {2**60}", config.read_text()))
    network.kill("shard-3-seat-6")
    network.start("shard-3-seat-6")

    network.kill("front-2", "archive-2")
    faults_of_a_gateway(network, prometheus)
    faults_of_the_refund_service(network, prometheus)

    prometheus.raises(
        ("GovernancePaused", ""),
        ("SiteCrowded", 'of="3"'),
        ("FewStandbys", ""),
        ("ShardRefusesTransfers", f'shard="3", {firing}'),
        ("ShardOneFailureFromStopping", f'shard="0", {firing}'),
        ("ShardHasNoQuorum", f'shard="1", {firing}'),
        ("ShardStalled", f'of="1", {firing}'),
        ("ValidatorDown", 'instance="shard-1-seat-0"'),
        ("MusterWaits", f'shard="2", peer="0", {firing}'),
        ("ValidatorNotBack", 'instance="shard-2-seat-1"'),
        ("GatewayDown", f'instance="{network.hosts["front-2"]}", {firing}'),
        ("ArchiveDown", f'instance="{network.hosts["archive-2"]}"'),
        ("ArchiveBehind", f'instance="{network.hosts["archive-1"]}"'),
        ("HistoryBehind", f'instance="{network.hosts["archive-1"]}"'),
        ("CertificateExpires", f'instance="{network.hosts["front-1"]}", {firing}'),
        ("RevocationsStale", firing),
        ("TokensUnreadable", firing),
        ("RevocationsExpire", firing),
        ("RevocationsAboutToExpire", firing),
        ("DiskFull", f'instance="shard-3-seat-6", {firing}'),
        ("RefundServiceDown", ""),
    )
    prometheus.until("all that run answer meanwhile", "up == 1", lambda found: len(found) == len(network.running))
    misleading = 'ALERTS{alertname="ShardHasWrongTime"} or ALERTS{alertname="ShardHasNoQuorum", shard!~"1|2"}'
    prometheus.until("no alert names a fault that is not there", misleading, lambda found: not found)

    (stage.folder / "cut").unlink()
    (stage.folder / "front-1/tokens.json").write_text("{}")
    for name in rebooted[0], *(f"shard-1-seat-{seat}" for seat in range(3)):
        network.start(name)
    network.admin("reopen")
    of_shards = ["ShardRefusesTransfers", "ShardOneFailureFromStopping", "ShardHasNoQuorum", "ShardStalled", "MusterWaits"]
    prometheus.ends("those pages end", [*of_shards, "TokensUnreadable"])


def faults_of_a_gateway(network, prometheus):
    stage, desk = network.stage, network.hosts["desk"]
    token = stage.ridgeline("token", "add", "gate", "--scope", "pay", "--dir", "front-1")[0]["token"]
    network.certify("front-1", days=1)
    # One issuer's server is down, and the other's list is about to expire.
    for name, port in ("down", 9091), ("brief", 9092):
        issuer = [name, "--issuer", name, "--revocations", f"http://{desk}:{port}/revoked.jwt", "--list-valid-for", "1day"]
        stage.ridgeline("credential", "new-issuer", *issuer, "--dir", "front-1")
    stage.start("lists", sys.executable, "-m", "http.server", "--bind", desk, "--directory", "brief/public", 9092)

    # The network is suspended, so this fare gets no receipt.
    fare = ["--from", "desk/rider.key", "--to", network.merchant, "--amount", 1, "--save-transfer", "fare.json"]
    stage.run(stage.binary, "pay", *fare, "--timeout", 1, "--dir", "desk", fails=True)
    signed = bytes.fromhex(json.loads((stage.folder / "fare.json").read_text())["signed"])
    body = json.dumps({"bytes": base64.b64encode(signed).decode()})
    url = f"https://{network.hosts['front-1']}:8443/v1/transfers?wait_ms=600"
    eventually("riders wait in vain", lambda: post(url, token, body) or prometheus.query('ALERTS{alertname="FaresSlow"}'))
    prometheus.raises(("FaresSlow", ""), ("FaresUnknown", ""))
    (stage.folder / "front-1/tokens.json").write_text("{")


def faults_of_the_refund_service(network, prometheus):
    wrong = network.stage.ridgeline("token", "add", "gate", "--scope", "pay", "--dir", REFUNDS)[0]["token"]
    url, stuck = f"https://{network.hosts[REFUNDS]}:8445/v1/unused-fares", 'ALERTS{alertname="RefundsStuck"}'
    eventually("reports with the wrong token are counted", lambda: post(url, wrong, '{"bytes": ""}') or prometheus.query(stuck))
    prometheus.raises(("RefundsStuck", 'alertstate="firing"'))
    network.kill(REFUNDS)


def endpoint_of(validator, stage):
    rows = stage.ridgeline("deploy", "plan")[0]["validators"]
    return next(row["endpoint"] for row in rows if row["validator"] == validator)
