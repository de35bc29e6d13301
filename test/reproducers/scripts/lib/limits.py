"""Extends routed.Fleet by followers, CPU starvation, delay and loss for each path, and an open-loop load at the rated rate.

Needs root, Go, linux/amd64 and at least four cores.
The nodes' data is in a tmpfs. Exit codes: 0 handled, 1 failure present, 2 set-up error."""
import collections
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

from lib import routed
from lib.routed import require, run_shell

Sample = collections.namedtuple("Sample", "time status index staleness lag duration")
Write = collections.namedtuple("Write", "time status duration key_count code")
IS_CONTROL = "--control" in sys.argv
CORES = sorted(os.sched_getaffinity(0))


def report_result(is_present, message):
    print(("PRESENT: " if is_present else "handled: ") + message, flush=True)
    sys.exit(1 if is_present else 0)


def get_percentile(values, fraction):
    return round(sorted(values)[min(len(values) - 1, int(len(values) * fraction))], 2) if values else None


def read_steal_ticks():
    return sum(int(fields[8]) for fields in map(str.split, Path("/proc/stat").read_text().splitlines()) if fields[0] in {f"cpu{core}" for core in CORES})


class LimitsFleet(routed.Fleet):
    def __init__(self, region_sizes, voter_count):
        os.environ.setdefault("REPRO_TMPFS_SIZE", "14g")
        super().__init__(region_sizes, voter_count)
        self.helper = self.directory / "limits_client"
        subprocess.run(["go", "build", "-o", self.helper, Path(__file__).absolute().parents[1] / "limits_client/main.go"], check=True)
        self.shared_cores, self.node_cores, self.starvers, self.forwarding_hosts = CORES, {}, {}, set()
        self.flood_counts, self.control_groups, self.limited_disk_names, self.steal_samples = collections.defaultdict(list), set(), set(), []
        self.load_writes, self.stalls, self.router, self.driver = collections.defaultdict(list), [], None, None

    def start_driver(self):
        self.driver = self.processes["driver"] = subprocess.Popen([self.helper, "driver"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        threading.Thread(target=self.read_records, daemon=True).start()
        threading.Thread(target=self.sample_steal, daemon=True).start()

    def sample_steal(self):
        while self.is_running:
            self.steal_samples.append((time.time(), read_steal_ticks()))
            time.sleep(0.5)

    def get_steal_share(self, start_time):
        """Returns the share of the allowed cores that this machine's own hypervisor has taken since start_time."""
        at, ticks = next((sample for sample in reversed(self.steal_samples) if sample[0] <= start_time), self.steal_samples[0])
        return round((read_steal_ticks() - ticks) / os.sysconf("SC_CLK_TCK") / len(CORES) / (time.time() - at), 2)

    def read_records(self):
        for line in self.driver.stdout:
            with contextlib.suppress(ValueError):
                kind, name, *fields = json.loads(line)
                if kind == "sample":
                    self.samples[name].append(Sample(*fields))
                elif kind == "write":
                    self.load_writes[name].append(Write(*fields))
                elif kind == "flood":
                    self.flood_counts[name].append(fields)
                else:
                    self.stalls.append(fields)

    def send_command(self, names, **command):
        command.setdefault("Token", self.token)
        print(json.dumps({"Namespaces": [self.namespaces[name].path for name in names], **command}), file=self.driver.stdin, flush=True)

    def start_sampling(self, names, prefix=""):
        for name in names:
            self.send_command([name], Kind="sample", Name=name, Prefix=prefix)

    def set_load(self, changes_per_second=3000, name="rated", nodes=None, batch_size=5, value_size=735, is_random=False, key_count=20011, token=None):
        """The default is the rated load: 3,000 changes and 2.25 MB of JSON a second."""
        self.send_command(nodes or self.voters, Kind="load", Name=name, Prefix=f"{name}/", ChangesPerSecond=changes_per_second,
                          BatchSize=batch_size, ValueSize=value_size, IsRandom=is_random, KeyCount=key_count, Token=token or self.token)

    def set_flood(self, nodes, client_count=0, name="flood", path=""):
        """Each client gets path again after the last response."""
        self.send_command(nodes, Kind="load", Name=name, Path=path, ClientCount=client_count, Token=self.token)

    def summarize_flood(self, start_time, name="flood"):
        """Returns the responses a second for each outcome."""
        counts = collections.Counter()
        for at, outcome, count in list(self.flood_counts[name]):
            counts[outcome] += count * (at >= start_time)
        return {outcome: round(count / (time.time() - start_time)) for outcome, count in counts.items() if count}

    def create_token(self, name, *flags):
        result = self.run_client("v1", "token", "create", name, *flags)
        require(result.returncode == 0, f"token create failed: {result.output}")
        return result.stdout.strip()

    def set_network(self, get_delay_ms, get_loss=lambda source, destination: 0):
        """Both arguments take the names of a packet's source and destination. The delay is for one direction."""
        if not self.router:
            run_shell("ip tuntap add delay mode tun multi_queue; ip link set delay txqueuelen 20000 up; ip route add default dev delay table 100;"
                      "for path in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 > $path; done;"
                      "ip rule add priority 10 iif delay lookup main; ip rule add priority 11 iif lo lookup main; ip rule add priority 12 lookup 100")
            self.router = self.processes["router"] = subprocess.Popen([self.helper, "router", "delay"], stdin=subprocess.PIPE, text=True)
        names = [next(iter(self.numbers)), *self.numbers]
        print(json.dumps({"delays": [[get_delay_ms(a, b) for b in names] for a in names],
                          "losses": [[get_loss(a, b) for b in names] for a in names]}), file=self.router.stdin, flush=True)

    def set_regional_network(self, loss=0.0, remote_delay_ms=40, local_delay_ms=5):
        self.set_network(lambda a, b: local_delay_ms if self.regions[a] == self.regions[b] else remote_delay_ms, lambda a, b: loss)

    def reserve_core(self, name, core_count=1):
        """Gives the node a host with cores of its own. Call it before set_network and start_node."""
        self.shared_cores, self.node_cores[name] = self.shared_cores[:-core_count], self.shared_cores[-core_count:]
        for pid in (os.getpid(), self.driver.pid):
            subprocess.run(["taskset", "-apc", ",".join(map(str, self.shared_cores)), str(pid)], capture_output=True)

    def spawn_node(self, name, *arguments, environment=None):
        cores = self.node_cores.get(name, self.shared_cores)
        with open(self.directory / f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(
                [*self.namespaces[name].prefix, "taskset", "-c", ",".join(map(str, cores)), self.binary, *map(str, arguments)], stdout=log, stderr=log,
                env={**os.environ, **({} if name in self.node_cores else {"GOMAXPROCS": "4" if name in self.voters else "2"}), **(environment or {})})

    def start_node(self, name, *flags):
        if name in self.unfounded_names:
            self.unfounded_names.remove(name)
            subprocess.run([self.binary, "member", "found", *self.get_node_flags(name)], check=True, capture_output=True)
        self.spawn_node(name, "voter" if name in self.voters else "replica", *self.get_node_flags(name), *flags)

    def add_follower(self, name, region):
        """Creates the follower's host. Call it before set_network."""
        self.regions[name] = region
        self.add_host(name)

    def start_follower(self, name, upstreams, token, *flags):
        """The upstreams listen on loopback without TLS, so their hosts forward port 7100 to it."""
        for upstream in set(upstreams) - self.forwarding_hosts:
            self.forwarding_hosts.add(upstream)
            self.namespaces[upstream].run("echo 1 > /proc/sys/net/ipv4/conf/wan/route_localnet; nft 'add table ip nat;"
                                          "add chain ip nat in { type nat hook prerouting priority -100; };"
                                          "add rule ip nat in tcp dport 7100 dnat to 127.0.0.1'")
        (self.directory / f"{name}.token").write_text(token)
        self.spawn_node(name, "follower", "--name", name, "--upstream", ",".join(f"http://{self.addresses[upstream]}:7100" for upstream in upstreams),
                        "--token-file", self.directory / f"{name}.token", "--data-dir", self.directory / name, *flags)

    def starve(self, name, stop_ms, run_ms, busy_percent=100):
        """Stops the node for stop_ms in every stop_ms + run_ms. A reserved core is busy for busy_percent of that, as under a hypervisor's steal."""
        self.end_starvation(name)
        cores, busy_percent = self.node_cores.get(name, self.shared_cores), busy_percent * (name in self.node_cores)
        self.starvers[name] = subprocess.Popen(["taskset", "-c", ",".join(map(str, cores)), "nice", "-n", "-20", self.helper, "starve",
                                                str(self.processes[name].pid), str(stop_ms), str(run_ms), str(busy_percent)])

    def end_starvation(self, name):
        if process := self.starvers.pop(name, None):
            process.terminate()
            process.wait()

    def create_disk(self, name, size="4G"):
        """Puts the node's data on an ext4 file system of its own. Call it before start_node."""
        image, mount_point = self.directory / f"{name}.image", self.directory / name
        mount_point.mkdir()
        run_shell(f"truncate -s {size} {image}; mkfs.ext4 -q -E lazy_itable_init=0,lazy_journal_init=0 {image}; mount -o loop {image} {mount_point};"
                  f"rmdir {mount_point}/lost+found")

    def write_control_group(self, name, controller, version_1_settings, version_2_settings):
        """Moves the running node into a control group of its own, with the settings for the mounted version."""
        is_version_1 = Path("/sys/fs/cgroup", controller).is_dir()
        group = Path("/sys/fs/cgroup", controller if is_version_1 else "", f"epilog-limits-{self.directory.name}-{name}")
        group.mkdir(exist_ok=True)
        self.control_groups.add(group)
        for file_name, value in (version_1_settings if is_version_1 else version_2_settings).items():
            (group / file_name).write_text(str(value))
        (group / "cgroup.procs").write_text(str(self.processes[name].pid))

    def limit_disk(self, name, bytes_per_second=0, operations_per_second=0):
        """Limits the writes to the disk of create_disk. 0 removes a limit."""
        device = os.stat(self.directory / name).st_dev
        device = f"{os.major(device)}:{os.minor(device)}"
        self.limited_disk_names.add(name)
        self.write_control_group(
            name, "blkio", {"blkio.throttle.write_bps_device": f"{device} {bytes_per_second}", "blkio.throttle.write_iops_device": f"{device} {operations_per_second}"},
            {"io.max": f"{device} wbps={bytes_per_second or 'max'} wiops={operations_per_second or 'max'}"})

    def limit_cpu(self, name, cores=None, period_ms=100):
        """Sets a CPU quota, or removes it if cores is None."""
        quota = round(cores * period_ms * 1000) if cores else None
        self.write_control_group(name, "cpu", {"cpu.cfs_period_us": period_ms * 1000, "cpu.cfs_quota_us": quota or -1},
                                 {"cpu.max": f"{quota or 'max'} {period_ms * 1000}"})

    def get_cpu_seconds(self, name):
        fields = Path(f"/proc/{self.processes[name].pid}/stat").read_text().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def get_anonymous_mib(self, name):
        return next(int(line.split()[1]) // 1024 for line in Path(f"/proc/{self.processes[name].pid}/status").read_text().splitlines() if line.startswith("RssAnon"))

    def count_received_bytes(self, name):
        line = next(row for row in Path("/proc/self/net/dev").read_text().splitlines() if row.strip().startswith(f"h{self.numbers[name]}:"))
        return int(line.split(":")[1].split()[8])

    def get_metrics(self, name):
        lines = self.send_request(name, "GET", "/metrics")[1].splitlines()
        return {line.rsplit(" ", 1)[0]: float(line.rsplit(" ", 1)[1]) for line in lines if line.startswith(("epilog", "go_", "process_"))}

    def summarize_lag(self, names, start_time, end_time=float("inf")):
        samples = [(s, name) for name in names for s in list(self.samples[name]) if start_time <= s.time < end_time]
        answered = [(s, name) for s, name in samples if s.status == 404]
        lags = [s.lag for s, _ in answered]
        return {"p50": get_percentile(lags, 0.5), "p99": get_percentile(lags, 0.99), "max": round(max(lags, default=0), 2),
                "at": max(answered, key=lambda pair: pair[0].lag)[1] if answered else None, "over_3s": sum(lag > 3 for lag in lags),
                "reads": len(samples), "failed": len(samples) - len(answered), "max_staleness": max((s.staleness for s, _ in answered), default=None),
                "understated": sum(0 <= s.staleness < s.lag - 0.002 for s, _ in answered), "max_read_seconds": round(max((s.duration for s, _ in samples), default=0), 2)}

    def summarize_load(self, start_time, name="rated", end_time=None):
        end_time = end_time or time.time()
        writes = [w for w in list(self.load_writes[name]) if start_time <= w.time + w.duration < end_time]
        committed = [w for w in writes if w.status == 200]
        times = [start_time, *sorted(w.time + w.duration for w in committed), end_time]
        return {"changes_per_second": round(sum(w.key_count for w in committed) / (end_time - start_time)),
                "errors": dict(collections.Counter(w.code or w.status for w in writes if w.status != 200)), "count": len(writes),
                "p50": get_percentile([w.duration for w in committed], 0.5), "p99": get_percentile([w.duration for w in committed], 0.99),
                "max_gap": round(max(b - a for a, b in zip(times, times[1:])), 2),
                "machine_steal": self.get_steal_share(start_time), "driver_stall": round(max((stall for at, stall in list(self.stalls) if start_time <= at < end_time), default=0), 2)}

    def list_leadership_ends(self):
        """Returns "voter: reason" for each end of a leadership, in order."""
        lines = [(line.split()[0], name, line.split("reason=")[1].strip('"')) for name in self.voters
                 for line in (self.directory / f"{name}.log").read_text().splitlines() if "leadership ends" in line]
        return [f"{name}: {reason}" for _, name, reason in sorted(lines)]

    def get_term(self):
        return max(self.get_status(name).get("term", 0) for name in self.voters if name in self.processes)

    def write_rule_file(self, file_name, key_count, prefix=""):
        """Each entry has about 700 bytes that compress about fivefold."""
        with open(self.directory / file_name, "w") as file:
            for number in range(key_count):
                noise = os.urandom(110).hex()
                value = "".join(f"address=10.{int(noise[n:n + 2], 16)}.{int(noise[n + 2:n + 4], 16)}.1 port=443 weight=10 health_check=/healthz "
                                f"action=forward timeout_ms=900 token={noise[n + 4:n + 44]};" for n in range(0, 220, 44))
                file.write(f'{{"key":"{prefix}{number:07d}","value":"{value}"}}\n')


@contextlib.contextmanager
def create_fleet(region_sizes, voter_count=3, voter_regions=None):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    require(len(CORES) >= 4, f"{len(CORES)} cores, expected at least 4")
    fleet = LimitsFleet(region_sizes, voter_count)
    fleet.regions.update(zip(fleet.voters, voter_regions or []))
    try:
        fleet.create_deployment()
        fleet.start_driver()
        yield fleet
    finally:
        fleet.is_running = False
        for name in list(fleet.starvers):
            fleet.end_starvation(name)
        for name in fleet.limited_disk_names & fleet.processes.keys():
            with contextlib.suppress(OSError):
                fleet.limit_disk(name)
        for name in list(fleet.processes):
            fleet.stop_node(name)
        for group in fleet.control_groups:
            group.rmdir()
        for namespace in fleet.namespaces.values():
            namespace.process.kill()
        if log_directory := os.environ.get("REPRO_LOG_DIRECTORY"):
            os.makedirs(log_directory, exist_ok=True)
            for path in fleet.directory.glob("*.log"):
                shutil.copy(path, log_directory)
