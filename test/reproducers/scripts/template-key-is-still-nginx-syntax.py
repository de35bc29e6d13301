#!/usr/bin/env python3
# In some layouts of a template, the key "default" routes every unknown host, and render exits with 0.
# In a location, the key "=/admin" is nginx's modifier, and takes over the path /admin.
# Expected: stored text is never syntax. --control uses ordinary keys.
from lib.proxies import IS_CONTROL, PROXY_PORT, run_reproducer, send_http

ENTRIES = {
    "indented_printf": '{{printf "    %s %s;" (nginx .Key) (nginx .Value)}}',
    "quoted_comment": "{{nginx .Key}} {{nginx .Value}}; # from {{json .FullKey}}",
    "two_lines": "{{nginx .Key}}\n    {{nginx .Value}};",
}
TEMPLATES = {name: ("hosts/", f"map $host ${name} {{\n{{{{range .Items}}}}{entry}\n{{{{end}}}}}}\n") for name, entry in ENTRIES.items()}
TEMPLATES["location"] = ("paths/", "{{range .Items}}location {{nginx .Key}} { return 200 {{nginx .Value}}; }\n{{end}}")


def find_violation(cluster):
    for key in ("hosts/a.test", "paths//admin"):
        cluster.run_epilog("put", key, "pool-a", "--wait")
    for key in ("hosts/b.test", "paths//b") if IS_CONTROL else ("hosts/default", "paths/=/admin"):
        cluster.run_epilog("put", key, "pool-b", "--wait")
    for name, (prefix, text) in TEMPLATES.items():
        cluster.write_file(f"{name}.conf", "" if name == "location" else f"map $host ${name} {{}}")
        cluster.run_epilog("render", "--prefix", prefix, "--template", cluster.write_file(f"{name}.tmpl", text),
                           "--output", f"{name}.conf", "--once", nodes="replica-1", check=False)
    cluster.start_nginx("".join(f"include {name}.conf;" for name in ENTRIES) + f"server {{ listen 127.0.0.1:{PROXY_PORT}; include location.conf;" +
                        "".join(f'location /{name} {{ return 200 "${name}"; }}' for name in ENTRIES) + "}")
    paths = [path for path in (*ENTRIES, "admin") if send_http(PROXY_PORT, "/" + path, {"Host": "unknown.test"}).body == "pool-b"]
    if paths:
        return f"nginx took the stored key for syntax in {paths}"


run_reproducer(find_violation)
