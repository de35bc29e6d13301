"""Shared code of the rule set reproducers: a five-voter cluster, the command line, and proxies."""

import contextlib
import http.client
import os
import shutil
import signal
import subprocess
import sys
import traceback
from pathlib import Path

from lib.namespace_cluster import create_deployment, enter_namespace, wait_until

IS_CONTROL = "--control" in sys.argv
PROXY_PORT = 18080
VOTERS = {f"voter-{i}": f"127.0.0.1:{14900 + 2 * i}" for i in range(1, 6)}


class SetupError(Exception):
    pass


class Cluster:
    def __init__(self, deployment):
        self.deployment, self.directory, self.background_processes = deployment, deployment.directory, []
        self.environment = dict(os.environ, EPILOG_TOKEN=deployment.token,
                                EPILOG_ENDPOINTS=",".join(map(self.get_endpoint, deployment.voter_names)))

    def get_endpoint(self, name):
        return f"127.0.0.1:{self.deployment.http_ports[name]}"

    def run_epilog(self, *arguments, check=True, quiet=False):
        """Runs one command. With check, a non-zero exit code is a SetupError."""
        arguments = list(map(str, arguments))
        result = subprocess.run([self.deployment.binary, *arguments], env=self.environment, cwd=self.directory,
                                stdin=subprocess.DEVNULL, capture_output=True, text=True)
        if not quiet:
            print(f"$ epilog {' '.join(arguments)}\n  exit {result.returncode}: {(result.stdout + result.stderr).strip()[:400]}")
        if check and result.returncode != 0:
            raise SetupError(f"epilog {arguments} exited with {result.returncode}: {result.stderr}")
        return result

    def start_process(self, log_name, *command):
        with open(self.directory / log_name, "a") as log:
            process = subprocess.Popen(list(map(str, command)), env=self.environment, cwd=self.directory,
                                       stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
        self.background_processes.append(process)
        return process

    def start_nginx(self, http_directives, response):
        """Starts nginx on PROXY_PORT, and returns the manual's reload command for it."""
        require_program("nginx")
        temp_paths = "".join(f"{name}_temp_path temp;" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
        self.write_file("nginx.conf", f"pid nginx.pid; events {{}} http {{ access_log off; {temp_paths} {http_directives} "
                                      f"server {{ listen 127.0.0.1:{PROXY_PORT}; return 200 {response}; }} }}")
        flags = ["-e", "stderr", "-p", str(self.directory), "-c", str(self.directory / "nginx.conf")]
        self.start_process("nginx.log", "nginx", *flags, "-g", "daemon off;")
        if not wait_until(lambda: fetch_body(PROXY_PORT) is not None, 30):
            raise SetupError((self.directory / "nginx.log").read_text())
        return f"{Path('examples/nginx-lua/reload.sh').resolve()} {self.directory}/nginx.pid {' '.join(flags)}"

    def write_file(self, name, content):
        (self.directory / name).write_text(content)
        return name


def require_program(name):
    if not shutil.which(name):
        raise SetupError(f"{name} is not on PATH")


def fetch_body(port, path="/", headers=None):
    """Returns the response body, or None after a connection error."""
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=5)) as connection:
        try:
            connection.request("GET", path, headers=headers or {})
            return connection.getresponse().read().decode()
        except (OSError, http.client.HTTPException):
            return None


def stop_process(process):
    """Sends SIGTERM first, so that a render ends its reload command, which has its own process group."""
    process.terminate()
    if not wait_until(lambda: process.poll() is not None, 10):
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()


def list_sites(site_count):
    return {f"site-{i}": f"127.0.0.1:{14950 + 2 * i}" for i in range(1, site_count + 1)}


def start_nodes(deployment):
    for name in deployment.http_ports:
        deployment.start_node(name)
    if not wait_until(lambda: deployment.try_write("voter-1") and all(map(deployment.is_ready, deployment.http_ports)), 60):
        raise SetupError("the cluster did not form")


def run_reproducer(find_violation, site_count=0):
    """Calls find_violation(cluster). Exits 1 if it returns a message, 0 if it returns None, and 2 if it raises."""
    enter_namespace()
    try:
        with create_deployment(VOTERS, list_sites(site_count)) as deployment:
            start_nodes(deployment)
            cluster = Cluster(deployment)
            try:
                violation = find_violation(cluster)
            finally:
                for process in reversed(cluster.background_processes):
                    stop_process(process)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(f"BUG: {violation}" if violation else "OK: the bug did not occur")
    sys.exit(1 if violation else 0)
