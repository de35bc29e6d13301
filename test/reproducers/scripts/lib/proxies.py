"""Shared code of the proxy reproducers: a cluster, `epilog render`, and real nginx, HAProxy and Traefik processes."""

import collections
import contextlib
import http.client
import json
import os
import signal
import socket
import subprocess
import sys
import traceback
from pathlib import Path

from lib.namespace_cluster import create_deployment, enter_namespace, wait_until

IS_CONTROL = "--control" in sys.argv
CHECKOUT = Path.cwd()
PROXY_PORT, PROBE_PORT = 8080, 8099
Response = collections.namedtuple("Response", "status body headers")


class SetupError(Exception):
    pass


def require_condition(predicate, timeout, description):
    result = wait_until(predicate, timeout)
    if not result:
        raise SetupError(f"timeout after {timeout} s: {description}")
    return result


def send_http(port, path="/", headers=None, source="127.0.0.1", method="GET", body=None, timeout=10):
    """Uses a new connection from the loopback address source. The status is 0 after a connection error."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout, source_address=(source, 0))
    with contextlib.closing(connection):
        try:
            connection.request(method, path, body, headers or {})
            response = connection.getresponse()
            return Response(response.status, response.read().decode(errors="replace").strip(), response.headers)
        except (OSError, http.client.HTTPException) as error:
            return Response(0, repr(error), {})


def get_proxy_status(source):
    return send_http(PROXY_PORT, source=source).status


def get_proxy_body(host="shop.test"):
    return send_http(PROXY_PORT, headers={"Host": host}).body


class Cluster:
    def __init__(self, deployment, peer_ports, node_flags):
        self.deployment, self.directory, self.binary = deployment, deployment.directory, deployment.binary
        self.http_ports, self.peer_ports, self.node_flags = dict(deployment.http_ports), peer_ports, node_flags
        self.processes = {}

    def get_endpoint(self, name):
        return f"127.0.0.1:{self.http_ports[name]}"

    def get_etcd_endpoint(self, name):
        return f"127.0.0.1:{self.http_ports[name] + 3000}"

    def list_node_flags(self, name):
        mode = "linearizable" if name.startswith("voter") else "local"
        return ["--etcd", self.get_etcd_endpoint(name), "--etcd-mode", mode, *self.node_flags]

    def start_node(self, name, *flags):
        self.deployment.start_node(name, *self.list_node_flags(name), *flags)

    def is_ready(self, name):
        return send_http(self.http_ports[name], "/readyz", timeout=3).status == 200

    def wait_until_ready(self, *names):
        require_condition(lambda: all(map(self.is_ready, names)), 60, f"{names} are ready")

    def build_environment(self, nodes="voter-1", token=None):
        return dict(os.environ, EPILOG_TOKEN=token or self.deployment.token,
                    EPILOG_ENDPOINTS=",".join(map(self.get_endpoint, nodes.split(","))))

    def run_epilog(self, *arguments, nodes="voter-1", token=None, check=True, quiet=False, timeout=150):
        """Runs one command against the comma-separated nodes. With check, a non-zero exit code is a SetupError."""
        arguments = list(map(str, arguments))
        result = subprocess.run([self.binary, *arguments], env=self.build_environment(nodes, token), cwd=self.directory,
                                stdin=subprocess.DEVNULL, capture_output=True, text=True, errors="replace", timeout=timeout)
        if not quiet:
            print(f"$ epilog {' '.join(argument[:80] for argument in arguments)}\n  exit {result.returncode}: "
                  f"{(result.stdout + result.stderr).strip()[:1000]}", flush=True)
        if check and result.returncode != 0:
            raise SetupError(f"epilog {arguments[:3]} exited with {result.returncode}: {result.stderr}")
        return result

    def create_token(self, name, *flags):
        return self.run_epilog("token", "create", name, *flags, "--yes", quiet=True).stdout.strip()

    def put_value(self, key, value, node="voter-1"):
        response = send_http(self.http_ports[node], f"/v1/kv/{key}", {"Authorization": f"Bearer {self.deployment.token}"},
                             method="PUT", body=value.encode())
        if response.status != 200:
            raise SetupError(f"PUT {key} returned {response.status}: {response.body}")
        return json.loads(response.body)["index"]

    def import_addresses(self, prefix, count, value="1"):
        """Stores count addresses of 10.0.0.0/8 under prefix."""
        self.write_file("feed.txt", "".join(f"10.{i >> 16}.{i >> 8 & 255}.{i & 255}\n" for i in range(count)))
        self.run_epilog("import", "--prefix", prefix, "--value", value, "feed.txt")

    def write_file(self, name, content):
        (self.directory / name).write_text(content)
        return name

    def read_file(self, name):
        return (self.directory / name).read_text(errors="replace")

    def start_process(self, name, *command, environment=None):
        """The process leads its own process group, and logs to NAME.log."""
        with open(self.directory / f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(list(map(str, command)), cwd=self.directory, env=environment,
                                                    stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
        return self.processes[name]

    def stop_process(self, name, signal_number=signal.SIGKILL):
        process = self.processes.pop(name)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal_number)
        process.wait(30)

    def start_follower(self, name, token, upstreams, *flags):
        self.http_ports.setdefault(name, 15000 + len(self.http_ports))
        self.start_process(name, self.binary, "follower", "--name", name, "--data-dir", name, "--upstream",
                           ",".join(map(self.get_endpoint, upstreams.split(","))), "--token-file",
                           self.write_file(f"{name}.token", token), "--http", self.get_endpoint(name),
                           *self.list_node_flags(name), *flags)
        self.wait_until_ready(name)

    def start_render(self, *arguments, nodes="replica-1", token=None, name="render"):
        """Returns once the file is registered."""
        print(f"$ epilog render {' '.join(map(str, arguments))} &   # at {nodes}", flush=True)
        process = self.start_process(name, self.binary, "render", *arguments, environment=self.build_environment(nodes, token))
        record = self.directory / f".{arguments[arguments.index('--output') + 1]}.registered"
        require_condition(lambda: record.exists() or process.poll() is not None, 60, "render registers its file")
        return process

    def start_haproxy(self, rules, global_lines="", is_awaited=True):
        """rules are lines of the frontend, in which DIRECTORY is replaced. The admin socket is admin.sock."""
        self.write_file("haproxy.cfg", f"""global
    stats socket DIRECTORY/admin.sock mode 660 level admin
    nbthread 2
    maxconn 1000
    {global_lines}
defaults
    mode http
    timeout connect 5s
    timeout client 30s
    timeout server 30s
frontend edge
    bind 127.0.0.1:{PROXY_PORT}
    {rules}
    http-request return status 200
""".replace("DIRECTORY", str(self.directory)))
        process = self.start_process("haproxy", "haproxy", "-W", "-db", "-f", "haproxy.cfg", "-S", self.directory / "master.sock")
        if is_awaited:
            require_condition(lambda: send_http(PROXY_PORT).status, 60, "HAProxy answers")
        return process

    def send_haproxy_command(self, command, socket_name="admin.sock"):
        with socket.socket(socket.AF_UNIX) as connection:
            connection.settimeout(30)
            connection.connect(str(self.directory / socket_name))
            connection.sendall(command.encode() + b"\n")
            connection.shutdown(socket.SHUT_WR)
            return b"".join(iter(lambda: connection.recv(65536), b"")).decode(errors="replace")

    NGINX_RELOAD = 'nginx -p "$PWD" -e error.log -c nginx.conf -s reload'

    def write_nginx_configuration(self, http_lines, main_lines="worker_shutdown_timeout 10s;"):
        temporary_paths = "".join(f"{name}_temp_path temp;\n" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
        self.write_file("nginx.conf", f"{main_lines}\ndaemon off;\nuser root;\npid nginx.pid;\nevents {{}}\n"
                        f"http {{\naccess_log off;\n{temporary_paths}{http_lines}\n}}\n")

    def start_nginx(self, http_lines, main_lines="worker_shutdown_timeout 10s;"):
        self.write_nginx_configuration(http_lines, main_lines)
        process = self.start_process("nginx", "nginx", "-p", self.directory, "-e", "error.log", "-c", "nginx.conf")
        require_condition(lambda: send_http(PROXY_PORT).status, 60, "nginx answers")
        return process

    def list_nginx_workers(self):
        pid = self.processes["nginx"].pid
        return set(Path(f"/proc/{pid}/task/{pid}/children").read_text().split())

    def reload_nginx(self):
        """Returns once the previous workers have exited."""
        previous = self.list_nginx_workers()
        self.processes["nginx"].send_signal(signal.SIGHUP)
        require_condition(lambda: not previous & self.list_nginx_workers(), 30, "the previous workers exit")

    def start_lua_nginx(self, nodes, options="", token=None, content=None):
        """Runs the recipe of docs/reference/nginx-lua.md: 403 for an address under edge/block/, else the host's route."""
        version = subprocess.run(["nginx", "-V"], capture_output=True, text=True).stderr
        modules = os.environ.get("NGINX_MODULES") or version.split("--modules-path=")[1].split()[0]
        endpoints = ", ".join(f'"{self.get_endpoint(name)}"' for name in nodes.split(","))
        token_file = self.directory / self.write_file("nginx.token", token or self.deployment.token)
        content = content or """
            if rules:match_cidr("edge/block/", ngx.var.remote_addr) then return ngx.exit(403) end
            ngx.say(rules:get_value("edge/routes/" .. ngx.var.host) or "none")"""
        return self.start_nginx(f"""lua_package_path "{CHECKOUT}/lua/?.lua;;";
            {os.environ.get("NGINX_HTTP_LINES", "")}
            init_worker_by_lua_block {{
                require("epilog").follow_prefix {{
                    prefix = "edge/", endpoints = {{ {endpoints} }}, token_file = "{token_file}", {options}
                }}
            }}
            server {{ listen 127.0.0.1:{PROXY_PORT}; location / {{ content_by_lua_block {{
                local rules = require("epilog").get_rules("edge/")
                {content}
            }} }} }}""", f"load_module {modules}/ndk_http_module.so;\nload_module {modules}/ngx_http_lua_module.so;\n")

    ROUTES_RENDER = ("--prefix", "routes/", "--format", "nginx-map", "--output", "routes.map", "--nginx-source", "$host",
                     "--nginx-variable", "pool", "--nginx-default", "none")
    ROUTES_NGINX = f"""include routes.map;
        server {{ listen 127.0.0.1:{PROBE_PORT}; return 200 "$epilog_loaded_pool"; }}
        server {{ listen 127.0.0.1:{PROXY_PORT}; return 200 "$pool"; }}"""
    NGINX_PROBE = ("--reload", NGINX_RELOAD, "--probe", f"http://127.0.0.1:{PROBE_PORT}/")

    def start_routes_recipe(self, nodes="replica-1", token=None, flags=NGINX_PROBE):
        """Runs the nginx recipe of docs/proxies.md. routes/shop.test must exist."""
        self.run_epilog("render", *self.ROUTES_RENDER, "--once", nodes=nodes, token=token, quiet=True)
        self.start_nginx(self.ROUTES_NGINX)
        return self.start_render(*self.ROUTES_RENDER, *flags, nodes=nodes, token=token)

    BLOCK_RENDER = ("--prefix", "block/", "--format", "haproxy-ip-map", "--output", "block.map", "--allow-empty")
    BLOCK_RULE = "http-request deny if { src,map_ip(DIRECTORY/block.map) -m found }"
    HAPROXY_SOCKET = ("--haproxy-socket", "./admin.sock")

    def start_block_recipe(self, nodes="replica-1", rules=BLOCK_RULE, flags=()):
        """Runs the HAProxy recipe of docs/proxies.md."""
        self.run_epilog("render", *self.BLOCK_RENDER, "--once", nodes=nodes, quiet=True)
        self.start_haproxy(rules)
        return self.start_render(*self.BLOCK_RENDER, *self.HAPROXY_SOCKET, *flags, nodes=nodes)


def run_reproducer(find_violation, voter_count=1, replica_count=1, node_flags=()):
    """Calls find_violation(cluster). Exits 1 if it returns a message, 0 if it returns None, and 2 if it raises."""
    enter_namespace()
    ports = {f"voter-{i}": 14900 + 2 * i for i in range(1, voter_count + 1)}
    ports |= {f"replica-{i}": 14950 + 2 * i for i in range(1, replica_count + 1)}
    addresses = [{name: f"127.0.0.1:{port}" for name, port in ports.items() if name.startswith(role)} for role in ("voter", "replica")]
    try:
        with create_deployment(*addresses) as deployment:
            cluster = Cluster(deployment, ports, node_flags)
            try:
                for name in ports:
                    cluster.start_node(name)
                require_condition(lambda: deployment.try_write("voter-1"), 60, "the cluster forms")
                cluster.wait_until_ready(*ports)
                violation = find_violation(cluster)
            finally:
                for name in list(cluster.processes):
                    cluster.stop_process(name)
                if os.environ.get("REPRO_SHOW_LOGS"):
                    for name in os.environ["REPRO_SHOW_LOGS"].split(","):
                        for path in cluster.directory.glob(name):
                            print(f"--- {path.name}\n{path.read_text(errors='replace')[-3000:]}")
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(f"BUG: {violation}" if violation else "OK: the bug did not occur")
    sys.exit(1 if violation else 0)
