// Command embedded-replica is an HTTP server that checks a blocklist and selects a
// pool for each request, from a replica inside its own process.
package main

import (
	"context"
	"errors"
	"flag"
	"log"
	"net/http"
	"net/netip"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/hulvane/epilog/replica"
)

func main() {
	var config replica.Config
	flag.StringVar(&config.ConfigFile, "config", "epilog.yaml", "configuration file of the site's bundle")
	flag.StringVar(&config.DataDirectory, "data-dir", "", "directory for replicated state")
	address := flag.String("listen", "127.0.0.1:8080", "HTTP address")
	flag.Parse()
	if err := runProxy(config, *address); err != nil {
		log.Fatal(err)
	}
}

func runProxy(config replica.Config, address string) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	rules, err := replica.Open(config)
	if err != nil {
		return err
	}
	server := &http.Server{Addr: address, ReadHeaderTimeout: 10 * time.Second}
	server.Handler = http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if err := routeRequest(rules, response, request); err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
		}
	})
	failed := make(chan error, 1)
	go func() { failed <- server.ListenAndServe() }()
	select {
	case <-ctx.Done():
	case <-rules.Done():
	case err = <-failed:
	}
	return errors.Join(err, server.Close(), rules.Close())
}

// routeRequest uses one view, so both lookups see the same rule set.
func routeRequest(rules *replica.Replica, response http.ResponseWriter, request *http.Request) error {
	view, err := rules.View()
	if err != nil {
		return err
	}
	client, err := netip.ParseAddrPort(request.RemoteAddr)
	if err != nil {
		return err
	}
	_, isBlocked, err := view.MatchCIDR("edge/blocklist/", client.Addr())
	if err != nil {
		return err
	}
	route, isRouted, err := view.MatchPrefix("edge/routes/", request.Host+request.URL.Path)
	switch {
	case err != nil:
		return err
	case isBlocked:
		response.WriteHeader(http.StatusForbidden)
	case !isRouted:
		response.WriteHeader(http.StatusNotFound)
	default:
		_, _ = route.Value.WriteTo(response) // A real proxy forwards the request to this pool.
	}
	return nil
}
