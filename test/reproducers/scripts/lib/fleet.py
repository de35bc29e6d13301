"""Shared set-up of the reproducers of clones, clocks, delayed writes, leases and memory limits."""

import contextlib
import json
import os
import re
import shutil
import subprocess
import sys
import traceback
from pathlib import Path

from lib.namespace_cluster import create_deployment, wait_until

IS_CONTROL = "--control" in sys.argv
PEER_PORT = 7400
sys.stdout.reconfigure(line_buffering=True)


def exit_on_exception(*exception):
    traceback.print_exception(*exception)
    os._exit(2)


sys.excepthook = exit_on_exception


def require_setup(condition, message):
    """Returns condition, or exits with code 2 if it is false."""
    if not condition:
        print(f"setup error: {message}")
        sys.exit(2)
    return condition


def get_option(name, default):
    """Returns the value of --name=VALUE, converted to the type of default."""
    for argument in sys.argv[1:]:
        if argument.startswith(f"--{name}="):
            return type(default)(argument.split("=", 1)[1])
    return default


def report_result(has_bug, message):
    print(message)
    sys.exit(1 if has_bug else 0)


def run_shell(command):
    require_setup(subprocess.run(command, shell=True).returncode == 0, f"the command failed: {command}")


def get_http_address(deployment, name):
    return f"127.0.0.1:{deployment.http_ports[name]}"


def get_etcd_address(deployment, name):
    return f"127.0.0.1:{deployment.http_ports[name] + 200}"


def get_bundle_directory(deployment, name):
    return deployment.directory / "deployment/nodes" / name


def start_node(deployment, name, *flags, command_prefix=()):
    deployment.start_node(name, "--etcd", get_etcd_address(deployment, name), "--etcd-mode", "linearizable", *flags,
                          command_prefix=command_prefix)


def stop_node(deployment, name):
    process = deployment.processes.pop(name)
    process.terminate()
    process.wait()


def list_members(deployment, name):
    status, body = deployment.send_request(name, "GET", "/v1/members")
    return json.loads(body).get("items", []) if status == 200 else []


def list_voting_members(deployment, name):
    return sorted(member["name"] for member in list_members(deployment, name) if not member.get("learner"))


def find_leader(deployment, names=None):
    return next((name for name in names or deployment.voter_names
                 if name in deployment.processes and deployment.get_status(name).get("is_leader")), None)


def wait_for_leader(deployment, names=None, timeout=20):
    return require_setup(wait_until(lambda: find_leader(deployment, names), timeout), "no voter leads")


@contextlib.contextmanager
def create_fleet(voter_count, site_count):
    """Creates the bundles of voters v1... at 127.0.1.N and of replicas r1... at 127.0.2.N."""
    voters = {f"v{number}": f"127.0.1.{number}:{PEER_PORT}" for number in range(1, voter_count + 1)}
    sites = {f"r{number}": f"127.0.2.{number}:{PEER_PORT}" for number in range(1, site_count + 1)}
    with create_deployment(voters, sites) as deployment:
        deployment.site_names = list(sites)
        yield deployment


def start_all_nodes(deployment, *flags):
    """Starts the nodes that do not run, and waits until every voter votes and a write commits."""
    for name in deployment.http_ports:
        if name not in deployment.processes:
            start_node(deployment, name, *flags)
    require_setup(wait_until(lambda: all(map(deployment.is_ready, deployment.http_ports)), 40), "the cluster did not form")
    require_setup(wait_until(lambda: list_voting_members(deployment, "v1") == deployment.voter_names, 30), "a voter is still a learner")
    require_setup(wait_until(lambda: deployment.try_write("v1"), 20), "the first write failed")


@contextlib.contextmanager
def start_fleet(voter_count, site_count, *flags):
    with create_fleet(voter_count, site_count) as deployment:
        start_all_nodes(deployment, *flags)
        yield deployment


def set_address(bundle_directory, host):
    """Sets `address` in the bundle's epilog.yaml."""
    path = bundle_directory / "epilog.yaml"
    content, count = re.subn(r"(?m)^address:.*$", f"address: {host}:{PEER_PORT}", path.read_text())
    require_setup(count == 1, f"{path} has {count} address settings, expected 1")
    path.write_text(content)


def build_client_environment(deployment, name):
    return {**os.environ, "EPILOG_ENDPOINTS": get_http_address(deployment, name), "EPILOG_TOKEN": deployment.token}


def run_client(deployment, name, *arguments, timeout=180):
    return subprocess.run([deployment.binary, *map(str, arguments)], env=build_client_environment(deployment, name), cwd=deployment.directory,
                          stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=timeout)


def require_client(deployment, name, *arguments):
    """Returns the standard output of a command that must succeed."""
    result = run_client(deployment, name, *arguments)
    require_setup(result.returncode == 0, f"epilog {arguments} exited with code {result.returncode}: {result.stdout}{result.stderr}")
    return result.stdout


def print_client(deployment, name, *arguments):
    result = run_client(deployment, name, *arguments)
    print(f"$ epilog {' '.join(map(str, arguments))}  (at {name}, exit code {result.returncode})")
    print((result.stdout + result.stderr).rstrip()[:2500])
    return result


def print_log_tail(deployment, name, line_count=8):
    for line in deployment.read_log(name).splitlines()[-line_count:]:
        print(f"  {name}: {line[:330]}")


def put_key(deployment, name, key, value, query=""):
    """Returns the index of the write, or None if it failed."""
    status, body = deployment.send_request(name, "PUT", f"/v1/kv/{key}{query}", value.encode())
    return json.loads(body)["index"] if status == 200 else None


def get_value(deployment, name, key, query=""):
    """Returns the value, None if the key is absent, or "error N: ..." for another status."""
    status, body = deployment.send_request(name, "GET", f"/v1/kv/{key}{query}")
    return body.decode() if status == 200 else None if status == 404 else f"error {status}: {body.decode().strip()[:200]}"


def create_disk(deployment, name):
    """Puts the voter's data directory and witness on an ext4 image of its own. Call it before the first start."""
    image, mount_point = deployment.directory / f"{name}.image", deployment.directory / f"{name}.disk"
    mount_point.mkdir()
    run_shell(f"truncate -s 1G {image} && mkfs.ext4 -q {image} && mount -o loop {image} {mount_point}")
    link_disk(deployment, name)


def link_disk(deployment, name):
    mount_point = deployment.directory / f"{name}.disk"
    (mount_point / "data").mkdir(exist_ok=True, mode=0o700)
    (deployment.directory / name).symlink_to(mount_point / "data")
    path = get_bundle_directory(deployment, name) / "epilog.yaml"
    path.write_text(re.sub(r"(?m)^witness:.*\n", "", path.read_text()) + f"witness: {mount_point}/witness\n")


def clone_voter(deployment, name, clone_name, host):
    """Takes a block-level snapshot of the running voter's disk, and prepares a process for it at host."""
    source, directory = deployment.directory / f"{name}.disk", deployment.directory
    (directory / f"{clone_name}.disk").mkdir()
    run_shell(f"fsfreeze -f {source}; cp --sparse=always {directory}/{name}.image {directory}/{clone_name}.image; fsfreeze -u {source}")
    run_shell(f"mount -o loop {directory}/{clone_name}.image {directory}/{clone_name}.disk")
    shutil.copytree(get_bundle_directory(deployment, name), get_bundle_directory(deployment, clone_name))
    set_address(get_bundle_directory(deployment, clone_name), host)
    link_disk(deployment, clone_name)
    deployment.http_ports[clone_name] = max(deployment.http_ports.values()) + 1
    deployment.voter_names = [*deployment.voter_names, clone_name]


def drop_packets(first_network, second_network):
    """Drops the UDP packets between two networks, in both directions, until restore_network."""
    run_shell("nft add table ip faults && nft add chain ip faults input '{ type filter hook input priority 0; }'")
    for source, destination in ((first_network, second_network), (second_network, first_network)):
        run_shell(f"nft add rule ip faults input ip saddr {source} ip daddr {destination} ip protocol udp drop")


def restore_network():
    run_shell("nft delete table ip faults")


@contextlib.contextmanager
def create_memory_group(deployment, limit_mib, suffix=""):
    """Yields the command prefix that runs a node in a control group with that limit. Kills all nodes at the end."""
    name = f"epilog-memory-{deployment.directory.name}{suffix}"
    if parent := re.search(r"(?m)^\d+:memory:/(.*)$", Path("/proc/self/cgroup").read_text()):
        group, settings = Path("/sys/fs/cgroup/memory", parent[1], name), {"memory.limit_in_bytes": limit_mib << 20, "memory.swappiness": 0}
    else:
        group, settings = Path("/sys/fs/cgroup", name), {"memory.max": limit_mib << 20, "memory.swap.max": 0}
    group.mkdir()
    try:
        for file_name, value in settings.items():
            (group / file_name).write_text(str(value))
        yield ["sh", "-c", f'echo $$ > {group}/cgroup.procs && exec "$@"', "sh"]
    finally:
        for node_name in list(deployment.processes):
            deployment.kill_node(node_name)
        group.rmdir()
