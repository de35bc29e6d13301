package replica

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/hulvane/epilog/internal/node"
)

// FollowerConfig configures OpenFollower. Its fields are the settings of `epilog follower`.
type FollowerConfig struct {
	// Upstreams holds the HTTP listeners to follow, as host:port or URLs, in order of preference.
	Upstreams []string
	Token     string
	// GetToken, if set, replaces Token. It is called for each request, possibly concurrently.
	GetToken      func() string
	DataDirectory string
	// Name defaults to the host's.
	Name string
	// Ephemeral is how long checks of the fleet fail for this server after it has vanished without Close.
	// The default is 5 minutes.
	Ephemeral time.Duration
	// TLS overrides the default TLS configuration, such as the trusted roots.
	TLS *tls.Config
	// ClusterCAFile, if set, is the cluster's ca.pem. By default the upstream sends it.
	ClusterCAFile string
	// MaxStaleness, if positive, fails every read above it.
	MaxStaleness time.Duration
	// ServeStaleOnStart serves a complete local state before any upstream is reachable.
	ServeStaleOnStart bool
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// OpenFollower is Open for a follower. It opens no port, and does not wait for an upstream.
func OpenFollower(config FollowerConfig) (*Replica, error) {
	switch {
	case config.DataDirectory == "":
		return nil, errors.New("open a follower: DataDirectory is empty")
	case config.GetToken == nil && config.Token == "":
		return nil, errors.New("open a follower: neither Token nor GetToken is set")
	case config.GetToken == nil:
		config.GetToken = func() string { return config.Token }
	}
	opened, err := node.OpenFollower(node.Config{
		DataDirectory: config.DataDirectory, MaxStaleness: config.MaxStaleness,
		ServeStaleOnStart: config.ServeStaleOnStart, Logger: config.Logger,
	}, node.FollowerConfig{
		Name: config.Name, Upstreams: config.Upstreams, GetToken: config.GetToken, TLS: config.TLS,
		AuthorityFile: config.ClusterCAFile, Ephemeral: config.Ephemeral,
	})
	if err != nil {
		return nil, fmt.Errorf("open a follower in DataDirectory %q: %w", config.DataDirectory, err)
	}
	return startNode(opened.Service(), opened.Run), nil
}
