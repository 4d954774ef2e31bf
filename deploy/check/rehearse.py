"""The example topology under a real Prometheus: no alert while it is well, and the right ones for each fault."""
import json
import re
import shutil
import ssl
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
    *("ValidatorLied", "ShardSlow", "ShardOverloaded", "LeadersKeepChanging", "BacklogHigh", "FaresSlow", "FaresUnknown"),
    *("GatewayFull", "HandshakesShed", "AccessKeyFull", "ShardHasWrongTime", "ShardRolledBack", "DiskFull", "SnapshotsFailing"),
    *("HistoryFileDamaged", "HistoryNotDeleted", "OrderStuck", "RevocationsExpire", "RevocationsAboutToExpire", "TooFewArchives"),
}


def get(url, **request):
    unchecked = ssl.create_default_context()
    unchecked.check_hostname, unchecked.verify_mode = False, ssl.CERT_NONE
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=unchecked))
    with suppress(OSError), opener.open(urllib.request.Request(url, **request), timeout=30) as response:
        return response.read().decode()
    return None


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

    network.kill("front-2", "archive-2")
    network.certify("front-1", days=1)
    issuer = ["credential", "new-issuer", "metro", "--revocations", f"http://{network.hosts['desk']}:9091/revoked.jwt"]
    stage.ridgeline(*issuer, "--dir", "front-1")
    (stage.folder / "front-1/tokens.json").write_text("{")
    token = stage.ridgeline("token", "add", "gate", "--scope", "pay", "--dir", REFUNDS)[0]["token"]

    def is_stuck():
        headers = {"Authorization": f"Bearer {token}", "Read-Token": "none"}
        get(f"https://{network.hosts[REFUNDS]}:8445/v1/unused-fares", data=b'{"bytes": ""}', headers=headers)
        return 'outcome="stuck"} 0' not in (get(f"http://{network.hosts[REFUNDS]}:8446/metrics") or 'outcome="stuck"} 0')

    eventually("a report with the wrong token is counted", is_stuck)
    prometheus.raises(("RefundsStuck", firing))
    network.kill(REFUNDS)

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


def endpoint_of(validator, stage):
    rows = stage.ridgeline("deploy", "plan")[0]["validators"]
    return next(row["endpoint"] for row in rows if row["validator"] == validator)
