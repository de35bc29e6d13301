package node

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/store/mapped"
)

// GenesisFileName is a file of a bundle directory, beside the credentials.
const GenesisFileName = "genesis.json"

// The subdirectories of a data directory.
const (
	StoreDirectoryName   = "store"
	CatchupDirectoryName = "catchup"
	RaftDirectoryName    = "raft"
)

// DefaultLogRetention replaces a zero Config.LogRetention.
const DefaultLogRetention = 10 * time.Minute

// Config configures a Node. The node's name comes from its certificate.
type Config struct {
	// Role must match the certificate.
	Role peer.Role
	// BundleDirectory holds the credentials and GenesisFileName.
	BundleDirectory string
	// DataDirectory holds only replicated state.
	DataDirectory string
	// Address is the peer host:port that other nodes use.
	Address string
	// ListenAddress is the ip:port to bind. It defaults to Address if that is
	// local, and otherwise to its port on every interface.
	ListenAddress string
	Region        string
	// FailureDomain defaults to the host of Address.
	FailureDomain string
	LogRetention  time.Duration
	// UplinkBytesPerSecond is the capacity of the node's link.
	UplinkBytesPerSecond int
	// MemoryLimit is the bytes that the process may use. It defaults to what its control groups or its host allow.
	MemoryLimit int64
	// hasDefaultMemoryLimit makes the node follow the changes of that default.
	hasDefaultMemoryLimit bool
	// MaxStaleness, if positive, fails every read and readiness above it.
	MaxStaleness time.Duration
	// ServeStaleOnStart serves a complete local state before reaching any peer.
	ServeStaleOnStart bool
	// DivergenceTimeout, if positive, makes Run fail that long after the node has found a divergence.
	DivergenceTimeout time.Duration
	// AnonymousRead lists the prefixes that loopback clients may read without a token.
	AnonymousRead []string
	// IsolationFile, if set, drops all peer traffic while that file exists.
	IsolationFile string
	Logger        *slog.Logger
	// Inheritance is nil unless the previous program of this process has handed over.
	Inheritance *Inheritance

	// The remaining fields apply to voters.

	// WitnessPath has the default of GetWitnessPath.
	WitnessPath           string
	PreferredLeaderRegion string
	// ForceUpgrade skips checkSiteFormats.
	ForceUpgrade bool
	// MaxLogBytesPerSecond and MaxKeysPerSecond are the admission limits, in
	// compressed log bytes and changed keys. 0 selects a limit that replicas on
	// 200 Mbit/s links can relay, or a higher one while the roster is empty.
	MaxLogBytesPerSecond, MaxKeysPerSecond int
}

func (c Config) withDefaults() Config {
	c.Logger = cmp.Or(c.Logger, slog.Default())
	c.LogRetention = cmp.Or(c.LogRetention, DefaultLogRetention)
	c.hasDefaultMemoryLimit = c.MemoryLimit == 0
	c.MemoryLimit = cmp.Or(c.MemoryLimit, mapped.ReadMemoryLimit())
	return c
}
