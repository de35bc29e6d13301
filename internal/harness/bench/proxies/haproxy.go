package proxies

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/hulvane/epilog/client"
)

const haproxyConfig = `global
    nbthread 4
    stats socket %[1]s/admin.sock level admin
defaults
    mode http
    timeout connect 5s
    timeout client 1m
    timeout server 1m
frontend edge
    bind %[2]s
    http-request set-var(txn.reason) req.hdr(subject),map_ip(%[1]s/block.map)
    http-request return status 403 content-type text/plain string no hdr Reason %%[var(txn.reason)] ` +
	`if { var(txn.reason) -m found }
    http-request return status 200
`

// measureHAProxy measures `render --haproxy-socket`.
func (b *benchmark) measureHAProxy(ctx context.Context) error {
	proxy, mapPath := b.formatProxyAddress(0), filepath.Join(b.directory, "block.map")
	if err := b.writeFile("haproxy.cfg", haproxyConfig, b.directory, proxy); err != nil {
		return err
	}
	renderPID, stopRender, err := b.startProgram(filepath.Join(b.BinDir, "epilog"), "render", "--endpoints",
		b.replica.HTTP, "--prefix", blockPrefix, "--format", "haproxy-ip-map", "--output", mapPath,
		"--haproxy-socket", filepath.Join(b.directory, "admin.sock"))
	if err != nil {
		return err
	}
	defer stopRender()
	if _, err := waitUntil(ctx, "the map file exists", func() bool {
		_, err := os.Stat(mapPath)
		return err == nil
	}); err != nil {
		return err
	}
	haproxyPID, stopHAProxy, err := b.startProgram("haproxy", "-db", "-f", "haproxy.cfg")
	if err != nil {
		return err
	}
	defer stopHAProxy()
	// A wait for an earlier write could pass on a status from before render registered.
	if _, err := b.writer.Txn(ctx, client.Txn{Ops: []client.Op{b.drawChange()}}); err != nil {
		return err
	} else if err := b.waitForSites(ctx); err != nil {
		return err
	}
	// HAProxy's own cost of a deletion depends on its version, so new blocks are also timed alone.
	pidsByName := map[string]int{"render": renderPID, "haproxy": haproxyPID}
	if err := b.measureChanges(ctx, "haproxy, new blocks", proxy, b.drawBlock, pidsByName); err != nil {
		return err
	}
	if err := b.measureChanges(ctx, "haproxy, mixed changes", proxy, b.drawChange, pidsByName); err != nil {
		return err
	}
	return b.measureSlowChanges(ctx, proxy)
}

// measureSlowChanges times what needs the whole file or the whole map.
func (b *benchmark) measureSlowChanges(ctx context.Context, proxy string) error {
	if _, err := b.timeChange(ctx, proxy, b.drawChange()); err != nil {
		return err
	}
	start := time.Now()
	if err := b.waitForSites(ctx); err != nil {
		return err
	}
	b.recordDuration("haproxy: --wait soon after another change", time.Since(start))

	address, reason := b.drawAddress().String(), fmt.Sprint("pair-", b.random.Uint64())
	ops := []client.Op{buildPut(address, reason), buildPut(b.drawAddress().String(), reason)}
	if _, err := b.writer.Txn(ctx, client.Txn{Ops: ops}); err != nil {
		return err
	}
	latency, err := waitForReason(ctx, proxy, address, reason)
	if err != nil {
		return err
	}
	b.recordDuration("haproxy: a transaction of two keys", latency)
	return nil
}
