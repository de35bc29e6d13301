package proxies

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/syncutil"
)

// nginxConfig has one process. Each server passes /backend on, and answers any other path by itself, which is the
// cheapest request that a lookup can be compared with.
const nginxConfig = `load_module /usr/lib/nginx/modules/ndk_http_module.so;
load_module /usr/lib/nginx/modules/ngx_http_lua_module.so;
daemon off; master_process off; pid nginx.pid; events {}
http {
    access_log off; keepalive_requests 1000000; client_body_temp_path temp; proxy_temp_path temp;
    fastcgi_temp_path temp; uwsgi_temp_path temp; scgi_temp_path temp;
    lua_package_path "%[1]s/?.lua;;";
    # The waits of a later case would fail for a registration that outlasts this nginx.
    init_worker_by_lua_block {
        require("epilog").follow_prefix { prefix = "block/", endpoints = { "%[2]s" }, ephemeral = 3 }
    }
    upstream epilog { server %[2]s; keepalive 64; }
    upstream backend { server %[6]s; keepalive 64; }
    proxy_http_version 1.1;
    proxy_set_header Connection "";
    server { listen %[3]s; location / { empty_gif; } location /backend { proxy_pass http://backend; } }
    server {
        listen %[4]s;
        access_by_lua_block {
            local reason = require("epilog").get_rules("block/"):match_cidr("block/", ngx.var.http_subject)
            if reason then
                ngx.header.reason = reason
                return ngx.exit(403)
            end
        }
        location / { empty_gif; }
        location /backend { proxy_pass http://backend; }
    }
    server {
        listen %[7]s;
        access_by_lua_block { local address = ngx.var.http_subject }
        location / { empty_gif; }
        location /backend { proxy_pass http://backend; }
    }
    server {
        listen %[5]s;
        auth_request /authorize;
        location / { empty_gif; }
        location /backend { proxy_pass http://backend; }
        location = /authorize {
            proxy_pass http://epilog/v1/authorize?deny=block/&header=Subject;
            proxy_set_header Host 127.0.0.1;
            proxy_set_header Connection "";
        }
    }
}
`

const backendConfig = `daemon off; master_process off; pid backend.pid; events {}
http {
    access_log off; keepalive_requests 1000000; client_body_temp_path temp; proxy_temp_path temp;
    fastcgi_temp_path temp; uwsgi_temp_path temp; scgi_temp_path temp;
    server { listen %s; location / { empty_gif; } }
}
`

// measureNginx measures the Lua module, and beside it auth_request, with nginx on one core.
func (b *benchmark) measureNginx(ctx context.Context) error {
	plain, lua, authorize := b.formatProxyAddress(1), b.formatProxyAddress(2), b.formatProxyAddress(3)
	backend, emptyLua := b.formatProxyAddress(4), b.formatProxyAddress(6)
	err := cmp.Or(b.writeFile("backend.conf", backendConfig, backend),
		b.writeFile("nginx.conf", nginxConfig, b.LuaDir, b.replica.HTTP, plain, lua, authorize, backend, emptyLua))
	if err != nil {
		return err
	}
	marker := b.drawAddress().String()
	if _, err := b.writer.Txn(ctx, client.Txn{Ops: []client.Op{buildPut(marker, "marker")}}); err != nil {
		return err
	}
	_, stopBackend, err := b.startProgram("nginx", "-e", "stderr", "-p", b.directory, "-c", "backend.conf")
	if err != nil {
		return err
	}
	defer stopBackend()
	pid, stop, err := b.startProgram(
		"taskset", "-c", b.serverCore, "nginx", "-e", "stderr", "-p", b.directory, "-c", "nginx.conf")
	if err != nil {
		return err
	}
	defer stop()
	loadTime, err := waitForReason(ctx, lua, marker, "marker")
	if err != nil {
		return err
	}
	b.recordDuration("nginx: start to the first lookup", loadTime)
	err = b.measureChanges(ctx, "nginx, mixed changes", lua, b.drawChange, map[string]int{"nginx": pid})
	if err != nil {
		return err
	}

	defer b.startChanges(ctx)()
	for range roundCount {
		for _, route := range []struct{ name, path string }{{"proxying", "/backend"}, {"answering", "/"}} {
			err := b.compareNginxServers(ctx, "nginx "+route.name, route.path, plain, emptyLua, lua, authorize)
			if err != nil {
				return err
			}
		}
	}
	process, err := procfs.NewProc(pid)
	if err != nil {
		return err
	}
	status, err := process.NewStatus()
	b.recordValue("nginx: peak memory of the worker", "MB", float64(status.VmHWM)/1e6)
	return err
}

// compareNginxServers measures each server once. The first makes no lookup.
func (b *benchmark) compareNginxServers(ctx context.Context, name, path string, servers ...string) error {
	var plainRate float64
	for index, lookup := range []string{"no lookup", "Lua without a lookup", "the Lua module", "auth_request"} {
		result, err := b.runWrk(ctx, servers[index], fmt.Sprintf("%q", path))
		if err != nil {
			return err
		}
		if index == 0 {
			plainRate = result.rate
			b.recordValue(name+", no lookup", "requests/s", plainRate)
		} else {
			b.recordValue(name+", "+lookup, "of that", result.rate/plainRate)
		}
		b.recordDuration(name+", "+lookup+": slowest request", result.maxLatency)
	}
	return nil
}

// startChanges makes untimed changes until stop is called. No other code may use b.random meanwhile.
func (b *benchmark) startChanges(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		syncutil.Repeat(ctx, time.Second/time.Duration(b.ChangesPerSecond), nil, func() {
			_, err := b.writer.Txn(ctx, client.Txn{Ops: []client.Op{b.drawChange()}})
			if err != nil && ctx.Err() == nil {
				slog.Error("a change has failed", "error", err)
			}
		})
	})
	return func() {
		cancel()
		group.Wait()
	}
}
