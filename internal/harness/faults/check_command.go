package faults

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/harness/checker"
	"github.com/hulvane/epilog/internal/harness/faults/load"
)

// LoadFlags are the workload's settings.
type LoadFlags struct {
	Seed      uint64 `default:"1" help:"Seed of the workload and of random faults."`
	WriteRate int    `default:"200" help:"Most transactions per second."`
	ReadRate  int    `default:"20" help:"Most reads per second at each endpoint."`
	FeedRate  int    `default:"1000" help:"Expiring keys put per second. Each is two changes."`
}

func (f LoadFlags) checkRates() error {
	if f.WriteRate < 1 || f.ReadRate < 1 || f.FeedRate < 0 {
		return fmt.Errorf("--write-rate is %d, --read-rate is %d and --feed-rate is %d, expected at least 1, 1 and 0",
			f.WriteRate, f.ReadRate, f.FeedRate)
	}
	return nil
}

// defaultFeedBatchSize keeps the clients' cost low enough to run many scenarios at once.
const defaultFeedBatchSize = 10

// startWorkload completes config with the flags.
func (f LoadFlags) startWorkload(ctx context.Context, config load.Config) *load.Workload {
	config.Seed, config.WriteRate, config.ReadRate, config.FeedRate = f.Seed, f.WriteRate, f.ReadRate, f.FeedRate
	return load.Start(ctx, config)
}

// CheckCommand is "epilog-bench check".
type CheckCommand struct {
	Endpoints     []string      `env:"EPILOG_ENDPOINTS" help:"Comma-separated host:port pairs of HTTP listeners, or URLs with http, https, resp, etcd or etcd-cache. TLS is the default except on loopback without --tls-ca."`
	Token         string        `env:"EPILOG_TOKEN" help:"Token that may read and write under epilog-check/."`
	TLSCA         string        `name:"tls-ca" env:"EPILOG_TLS_CA" placeholder:"FILE" help:"Authority of the nodes' TLS certificates."`
	Duration      time.Duration `default:"1m" help:"Duration of the load."`
	SettleTimeout time.Duration `default:"2m" help:"Time after the load in which every endpoint must return and converge."`
	ExpectFresh   bool          `help:"Also require every endpoint to reflect each commit within 3 s. Use it if no fault affects them."`
	Output        string        `default:"history.json.gz" placeholder:"FILE" help:"Where to save the history if a check fails."`
	History       string        `type:"existingfile" placeholder:"FILE" help:"Check this saved history instead of a cluster."`
	LoadFlags
}

// Help returns the details for --help.
func (*CheckCommand) Help() string {
	return "Inject faults by any means while it runs. It writes under a new prefix in epilog-check/ and " +
		"leaves those keys. " +
		"Exits with status 1 if a check fails.\n\nExample:\n\n  epilog-bench check --endpoints " +
		"127.0.0.1:7100,127.0.0.1:7115 --token \"$TOKEN\" --duration 2m"
}

// Run runs the command.
func (c *CheckCommand) Run(ctx context.Context) (err error) {
	var history *checker.History
	if c.History != "" {
		history, err = checker.LoadHistory(c.History)
	} else {
		history, err = c.recordHistory(ctx)
	}
	if err != nil {
		return err
	}
	report := checker.CheckHistory(history)
	fmt.Print(report)
	switch {
	case report.HasPassed():
		fmt.Println("PASS")
		return nil
	case c.History != "":
		return errors.New("a check failed")
	default:
		return errors.Join(fmt.Errorf("a check failed; the history is in %s", c.Output), history.Save(c.Output))
	}
}

func (c *CheckCommand) recordHistory(ctx context.Context) (*checker.History, error) {
	const progressInterval = 5 * time.Second
	endpoints, err := c.openEndpoints()
	if err := errors.Join(err, c.checkRates()); err != nil {
		return nil, err
	}
	workload := c.startWorkload(ctx, load.Config{Endpoints: endpoints, FeedBatchSize: defaultFeedBatchSize})
	for workload.GetTime() < c.Duration && syncutil.Sleep(ctx, min(progressInterval, c.Duration-workload.GetTime())) {
		slog.Info("running", "prefix", workload.GetPrefix(), "elapsed", workload.GetTime().Round(time.Second),
			"acknowledged_index", workload.GetHighestIndex())
	}
	history := workload.Finish(c.SettleTimeout)
	if c.ExpectFresh {
		for _, endpoint := range endpoints {
			history.Connected = append(history.Connected, checker.Period{Node: endpoint.Node, End: c.Duration})
		}
	}
	return history, ctx.Err()
}

func (c *CheckCommand) openEndpoints() (endpoints []load.Endpoint, err error) {
	tlsConfig := new(tls.Config)
	if c.TLSCA != "" {
		certificates, err := os.ReadFile(c.TLSCA)
		if err != nil {
			return nil, err
		}
		tlsConfig.RootCAs = x509.NewCertPool()
		if !tlsConfig.RootCAs.AppendCertsFromPEM(certificates) {
			return nil, fmt.Errorf("--tls-ca %s holds no PEM certificate", c.TLSCA)
		}
	}
	hasHTTP := false
	for _, address := range c.Endpoints {
		client, err := c.openClient(address, tlsConfig)
		if err != nil {
			return nil, fmt.Errorf("endpoint %q: %w", address, err)
		}
		hasHTTP = hasHTTP || client.GetFeatures().RequestIDs
		endpoints = append(endpoints, load.Endpoint{Node: address, Client: client})
	}
	if !hasHTTP || c.Token == "" {
		return nil, errors.New("expected --token, and --endpoints with at least one HTTP endpoint")
	}
	return endpoints, nil
}

func (c *CheckCommand) openClient(address string, tlsConfig *tls.Config) (load.Client, error) {
	if !strings.Contains(address, "://") {
		address = "//" + address
	}
	parsed, err := url.Parse(address)
	if err != nil {
		return nil, err
	}
	isLoopback := parsed.Hostname() == "localhost" || net.ParseIP(parsed.Hostname()).IsLoopback()
	dial, dialRESP, httpScheme := new(net.Dialer).DialContext, (&tls.Dialer{Config: tlsConfig}).DialContext, "https"
	if isLoopback && c.TLSCA == "" {
		dialRESP, httpScheme, tlsConfig = dial, "http", nil
	}
	switch scheme := cmp.Or(parsed.Scheme, httpScheme); scheme {
	case "http", "https":
		return load.NewHTTPClient(scheme+"://"+parsed.Host, c.Token, dial, tlsConfig), nil
	case "resp":
		return load.NewRESPClient(parsed.Host, c.Token, dialRESP), nil
	case "etcd", "etcd-cache":
		return load.NewEtcdClient(parsed.Host, c.Token, dial, tlsConfig, scheme == "etcd-cache")
	default:
		return nil, fmt.Errorf("the scheme is %q, expected http, https, resp, etcd or etcd-cache", scheme)
	}
}
