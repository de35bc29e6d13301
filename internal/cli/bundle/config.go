package bundle

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"

	"github.com/hulvane/epilog/internal/cli/textfile"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/node"
)

// ConfigFile is the name of a bundle's configuration file.
const ConfigFile = "epilog.yaml"

const (
	maxConfigSize   = 1 << 20
	bytesPerMegabit = 1_000_000 / 8
)

// Config is a node's settings. Each field is both a key of ConfigFile and a flag
// of `epilog voter`, `epilog replica` and `epilog follower`; its help tag documents it.
type Config struct {
	BundleDir string `yaml:"bundle-dir,omitempty" type:"path" placeholder:"DIR" help:"Directory with the node's credentials and genesis.json (default: that of --config)."`
	DataDir   string `yaml:"data-dir,omitempty" type:"path" placeholder:"DIR" help:"Directory for replicated state."`

	Address       string `yaml:"address,omitempty" group:"Peers:" placeholder:"HOST:PORT" help:"UDP address at which other nodes reach this one. A voter also uses the next port."`
	Listen        string `yaml:"listen,omitempty" group:"Peers:" placeholder:"IP:PORT" help:"UDP address to bind (default: --address if it is local, else its port on every interface)."`
	Region        string `yaml:"region,omitempty" group:"Peers:" help:"Nodes of one region prefer each other as peers."`
	FailureDomain string `yaml:"failure-domain,omitempty" group:"Peers:" help:"Nodes with the same label avoid each other as peers (default: the host of --address)."`
	UplinkMbit    int    `yaml:"uplink-mbit,omitempty" group:"Peers:" help:"Capacity of the node's link in Mbit/s (default: 1000 for a voter, else 200)."`

	Upstream  AddressList   `yaml:"upstream,omitempty" group:"Upstream:" placeholder:"HOST:PORT" help:"HTTP listeners of the nodes to follow, as addresses or URLs, in order of preference. Each address of a name counts."`
	TokenFile string        `yaml:"token-file,omitempty" group:"Upstream:" type:"path" placeholder:"FILE" help:"File that holds the token with which to follow. It is read again for each request."`
	Name      string        `yaml:"name,omitempty" group:"Upstream:" help:"Name of this server (default: the host's)."`
	Ephemeral time.Duration `yaml:"ephemeral,omitempty" group:"Upstream:" help:"How long checks such as --wait fail for this server after it has vanished (default: 5m)."`
	TLSCA     string        `yaml:"tls-ca,omitempty" name:"tls-ca" group:"Upstream:" type:"path" placeholder:"FILE" help:"Authority of the upstreams' --tls-cert (default: the system's)."`
	ClusterCA string        `yaml:"cluster-ca,omitempty" name:"cluster-ca" group:"Upstream:" type:"path" placeholder:"FILE" help:"The cluster's ca.pem, with which to verify the voters' signatures (default: the one that the upstream sends)."`

	HTTP     string `yaml:"http,omitempty" name:"http" group:"Clients:" default:"127.0.0.1:7100" help:"Address of the HTTP API and the dashboard."`
	TLSCert  string `yaml:"tls-cert,omitempty" name:"tls-cert" group:"Clients:" type:"path" placeholder:"FILE" help:"Certificate of the client listeners. Required on an address other than loopback."`
	TLSKey   string `yaml:"tls-key,omitempty" name:"tls-key" group:"Clients:" type:"path" placeholder:"FILE" help:"Private key of --tls-cert."`
	RESP     string `yaml:"resp,omitempty" name:"resp" group:"Clients:" placeholder:"HOST:PORT" help:"Address of the Redis protocol (default: off)."`
	Etcd     string `yaml:"etcd,omitempty" group:"Clients:" placeholder:"HOST:PORT" help:"Address of the etcd v3 protocol (default: off)."`
	EtcdMode string `yaml:"etcd-mode,omitempty" group:"Clients:" enum:",local,cache,linearizable" default:"" placeholder:"MODE" help:"Contract of --etcd: local (local reads, no writes), cache (the same, but current while connected) or linearizable (etcd's own; a voter's default). A replica or a follower must choose."`

	Metrics    string `yaml:"metrics,omitempty" group:"Clients:" placeholder:"HOST:PORT" help:"Address that serves only /metrics, without TLS or a token. It reveals no keys (default: off)."`
	RESPSocket string `yaml:"resp-socket,omitempty" name:"resp-socket" group:"Clients:" type:"path" placeholder:"FILE" help:"Unix socket of the Redis protocol, open to the node's user and group (default: off)."`

	AnonymousRead PrefixList `yaml:"anonymous-read,omitempty" group:"Clients:" placeholder:"PREFIX" help:"Key prefixes that loopback clients may read without a token, or '*' for everything (default: none)."`

	MaxStaleness      time.Duration `yaml:"max-staleness,omitempty" group:"Clients:" help:"Refuse reads while the node is staler than this (default: no limit)."`
	ServeStaleOnStart bool          `yaml:"serve-stale-on-start,omitempty" group:"Clients:" help:"After a start, serve the local state before any peer is reachable."`

	MemoryLimitMiB int `yaml:"memory-limit-mib,omitempty" name:"memory-limit-mib" placeholder:"MIB" help:"Memory that no client can take the node past (default: the limit of its control group, else the host's memory)."`

	LogRetention  time.Duration `yaml:"log-retention,omitempty" default:"10m" help:"How long the node keeps the replicated log."`
	LogLevel      string        `yaml:"log-level,omitempty" enum:"debug,info,warn,error" default:"info" help:"Least severe message to log: ${enum}."`
	LogFormat     string        `yaml:"log-format,omitempty" enum:"text,json" default:"text" help:"Format of log messages: ${enum}."`
	IsolationFile string        `yaml:"isolation-file,omitempty" type:"path" hidden:"" help:"Drop all peer traffic while this file exists."`

	Witness          string `yaml:"witness,omitempty" group:"Voters only:" type:"path" placeholder:"FILE" help:"File outside --data-dir that detects a lost or rolled-back disk (default: in the directory <data-dir>-witness if it exists, else in --bundle-dir)."`
	LeaderRegion     string `yaml:"leader-region,omitempty" group:"Voters only:" help:"Region in which the leader should run."`
	MaxLogMbit       int    `yaml:"max-log-mbit,omitempty" group:"Voters only:" help:"Upper limit on writes, in Mbit/s of compressed log; the sites' lag can lower it (default: 96 with sites)."`
	MaxKeysPerSecond int    `yaml:"max-keys-per-second,omitempty" group:"Voters only:" help:"Upper limit on writes, in changed keys per second (default: 500000)."`

	ForceUpgrade bool `yaml:"force-upgrade,omitempty" group:"Voters only:" help:"Start for the first time after an upgrade although some sites cannot read the new log format."`
}

// LoadConfig reads a configuration file and resolves its paths against the
// file's directory. A key may have underscores in place of hyphens.
func LoadConfig(path string) (Config, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return Config{}, err
	}
	_, config, err := readConfigDocument(path)
	if err != nil {
		return Config{}, err
	}
	config.BundleDir = cmp.Or(config.BundleDir, ".")
	for field, value := range reflect.ValueOf(&config).Elem().Fields() {
		if field.Tag.Get("type") == "path" && !value.IsZero() && !filepath.IsAbs(value.String()) {
			value.SetString(filepath.Join(filepath.Dir(path), value.String()))
		}
	}
	return config, nil
}

// FindValue returns the setting called key as the text of a flag, or "" if it
// is not set. found is false if there is no such setting.
func (c *Config) FindValue(key string) (text string, found bool) {
	for field, value := range reflect.ValueOf(c).Elem().Fields() {
		if field.Tag.Get("yaml") != key+",omitempty" {
			continue
		}
		if !value.IsZero() {
			text = fmt.Sprint(value.Interface())
		}
		return text, true
	}
	return "", false
}

// minMemoryLimitMiB is the least at which the budget admits the largest value.
const minMemoryLimitMiB = 128

// BuildNodeConfig validates c and converts it for node.Open.
func (c *Config) BuildNodeConfig(role peer.Role) (node.Config, error) {
	switch {
	case c.BundleDir == "" && role != peer.Follower:
		return node.Config{}, errors.New(
			"no bundle is given; pass --config with the epilog.yaml that `epilog init` or `epilog site add` wrote")
	case c.DataDir == "":
		return node.Config{}, errors.New(
			"data-dir is not set; pass --data-dir, set EPILOG_DATA_DIR, or add data-dir to the configuration file")
	case c.Address == "" && role != peer.Follower:
		return node.Config{}, errors.New(
			"address is not set; pass --address with the host:port at which peers reach this node")
	case min(c.UplinkMbit, c.MaxLogMbit, c.MaxKeysPerSecond) < 0 || min(c.LogRetention, c.MaxStaleness) < 0:
		return node.Config{}, errors.New(
			"uplink-mbit, max-log-mbit, max-keys-per-second, log-retention and max-staleness cannot be negative")
	case c.MemoryLimitMiB != 0 && (c.MemoryLimitMiB < minMemoryLimitMiB || c.MemoryLimitMiB > math.MaxInt32):
		return node.Config{}, fmt.Errorf("memory-limit-mib is %d, expected at least %d and at most %d",
			c.MemoryLimitMiB, minMemoryLimitMiB, math.MaxInt32)
	}
	anonymousPrefixes, err := c.AnonymousRead.parsePrefixes()
	if err != nil {
		return node.Config{}, fmt.Errorf("anonymous-read: %w", err)
	}
	return node.Config{
		Role: role, BundleDirectory: c.BundleDir, DataDirectory: c.DataDir,
		Address: c.Address, ListenAddress: c.Listen, Region: c.Region, FailureDomain: c.FailureDomain,
		LogRetention: c.LogRetention, UplinkBytesPerSecond: c.UplinkMbit * bytesPerMegabit,
		MaxStaleness: c.MaxStaleness, ServeStaleOnStart: c.ServeStaleOnStart, IsolationFile: c.IsolationFile,
		AnonymousRead: anonymousPrefixes, MemoryLimit: int64(c.MemoryLimitMiB) << 20,
		WitnessPath: c.Witness, PreferredLeaderRegion: c.LeaderRegion, ForceUpgrade: c.ForceUpgrade,
		MaxLogBytesPerSecond: c.MaxLogMbit * bytesPerMegabit, MaxKeysPerSecond: c.MaxKeysPerSecond,
	}, nil
}

func readConfigDocument(path string) (*yaml.Node, Config, error) {
	text, err := textfile.ReadFile(path, maxConfigSize)
	if err != nil {
		return nil, Config{}, err
	}
	document, config, err := parseConfig(text)
	if err != nil {
		return nil, Config{}, fmt.Errorf("%s: %w", path, err)
	}
	return document, config, nil
}

// parseConfig returns a document whose content is one mapping, and its settings.
func parseConfig(text []byte) (document *yaml.Node, config Config, err error) {
	document = &yaml.Node{}
	if err := yaml.Unmarshal(text, document); err != nil {
		return nil, config, err
	}
	if len(document.Content) == 0 || document.Content[0].Kind != yaml.MappingNode {
		return nil, config, errors.New(`expected lines of the form "key: value"`)
	}
	for pair := range slices.Chunk(document.Content[0].Content, 2) {
		key := strings.ReplaceAll(pair[0].Value, "_", "-")
		if _, found := config.FindValue(key); !found {
			return nil, config, textfile.Errorf(pair[0].Line,
				"unknown key %q; the keys are the flags of `epilog voter --help`", pair[0].Value)
		}
		pair[0].Value = key
		// Decoding each setting by itself lets the error name its key.
		setting := yaml.Node{Kind: yaml.MappingNode, Content: pair}
		if invalid, ok := errors.AsType[*yaml.LoadErrors](setting.Decode(new(Config))); ok {
			return nil, config, textfile.Errorf(pair[1].Line, "cannot unmarshal %s: %s", key, invalid.Errors[0].Message)
		}
	}
	err = document.Decode(&config)
	return document, config, err
}

// writeConfig creates a configuration file, or updates the keys that describe
// site. It keeps the file's other keys and comments, and each setting for which it has no value.
func writeConfig(path string, site system.Site, role peer.Role, leaderRegion string) error {
	document, existing, err := readConfigDocument(path)
	if errors.Is(err, fs.ErrNotExist) {
		comment := fmt.Sprintf(
			"Start %s with: epilog %s --config %s --data-dir DIR\nEvery flag of that command is also a key here. "+
				"Paths are relative to this file.",
			site.Name, role, ConfigFile)
		document = &yaml.Node{
			Kind: yaml.DocumentNode, HeadComment: comment, Content: []*yaml.Node{{Kind: yaml.MappingNode}},
		}
	} else if err != nil {
		return err
	}
	isChanged := false
	for _, setting := range [][2]string{
		{"address", site.Address}, {"region", site.Region}, {"failure-domain", site.FailureDomain},
		{"leader-region", leaderRegion},
	} {
		if current, _ := existing.FindValue(setting[0]); setting[1] != "" && current != setting[1] {
			setMember(document.Content[0], setting[0], setting[1])
			isChanged = true
		}
	}
	if !isChanged {
		return nil
	}
	content, err := yaml.Marshal(document)
	if err != nil {
		return err
	}
	return writeIfChanged(path, content)
}

func setMember(mapping *yaml.Node, key, value string) {
	valueNode := &yaml.Node{Kind: yaml.ScalarNode, Tag: "!!str", Value: value}
	for pair := range slices.Chunk(mapping.Content, 2) {
		if pair[0].Value == key {
			pair[1] = valueNode
			return
		}
	}
	mapping.Content = append(mapping.Content, &yaml.Node{Kind: yaml.ScalarNode, Value: key}, valueNode)
}
