package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/alecthomas/kong"

	etcdapi "github.com/hulvane/epilog/internal/api/etcd"
	"github.com/hulvane/epilog/internal/base/handover"
	"github.com/hulvane/epilog/internal/cli/bundle"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/node/server"
)

// nodeFlags is embedded by voter, replica and follower. A flag takes precedence over its
// EPILOG_* variable, and that over the configuration file.
type nodeFlags struct {
	ConfigPath string `name:"config" placeholder:"FILE" help:"Configuration file: the epilog.yaml of the node's bundle."`
	Check      bool   `help:"Validate the settings and credentials, and exit. It works beside the running node."`
	bundle.Config
}

// addNodeVariables removes the flags of nodeFlags that a kind of node lacks, and gives each other
// one its environment variable.
func addNodeVariables(application *kong.Application) {
	for _, command := range application.Children {
		if role := peer.Role(command.Name); role == peer.Voter || role == peer.Replica || role == peer.Follower {
			command.Flags = slices.DeleteFunc(command.Flags, func(flag *kong.Flag) bool { return !hasFlag(role, flag) })
			for _, flag := range command.Flags {
				flag.Envs = []string{"EPILOG_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))}
				flag.Tag.Envs = flag.Envs
			}
		}
	}
}

func hasFlag(role peer.Role, flag *kong.Flag) bool {
	switch group := flag.Tag.Group; {
	case group == "Upstream:":
		return role == peer.Follower
	case flag.Name == "uplink-mbit": // A follower may be an upstream.
		return true
	case group == "Peers:" || group == "Voters only:" || flag.Name == "bundle-dir":
		return role != peer.Follower
	default:
		return true
	}
}

// BeforeResolve makes kong take unset flags from the configuration file.
func (*nodeFlags) BeforeResolve(ctx context.Context, streams *console, parsed *kong.Context) error {
	flags := parsed.Flags()
	path, _ := parsed.FlagValue(
		flags[slices.IndexFunc(flags, func(flag *kong.Flag) bool { return flag.Name == "config" })]).(string)
	if inherited, _ := handover.GetInherited(); path == "" || inherited.IsReverted() { // runNode reports the error.
		return nil
	}
	settings, err := server.RetryWhileDiskFails(ctx, newLogger(streams.stderr, slog.LevelError, false),
		func() (bundle.Config, error) { return bundle.LoadConfig(path) })
	parsed.AddResolver(kong.ResolverFunc(func(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
		if text, _ := settings.FindValue(flag.Name); text != "" && os.Getenv(flag.Envs[0]) == "" {
			return text, nil
		}
		return nil, nil
	}))
	return err
}

func (f *nodeFlags) runNode(ctx context.Context, streams *console, role peer.Role) error {
	handoverConfig, err := f.configureHandover()
	if err != nil {
		return err
	}
	config, err := f.BuildNodeConfig(role)
	if err != nil {
		return newExitError(exitUsage, "%w", err)
	}
	var level slog.Level
	if err := level.UnmarshalText([]byte(f.LogLevel)); err != nil {
		return err
	}
	config.Logger = newLogger(streams.stderr, level, f.LogFormat == "json")
	slog.SetDefault(config.Logger)
	serverConfig := server.Config{
		Node: config, HTTP: f.HTTP, Metrics: f.Metrics, TLSCertFile: f.TLSCert, TLSKeyFile: f.TLSKey,
		RESP: f.RESP, RESPSocket: f.RESPSocket, Etcd: f.Etcd, EtcdMode: etcdapi.Mode(f.EtcdMode),
		Handover: handoverConfig,
	}
	if role == peer.Follower {
		upstream, err := f.BuildFollowerConfig()
		if err != nil {
			return newExitError(exitUsage, "%w", err)
		}
		serverConfig.Follower = &upstream
	}
	if f.Check {
		if err := server.Check(serverConfig); err != nil {
			return err
		}
		_, err := fmt.Fprintln(streams.stdout, handover.CheckOutput, handover.FirstIndexOutput)
		return err
	}
	// It may execute the program again, which needs systemd's variables.
	serverConfig.ConfigureScheduler(config.Logger, f.ConfigPath, f.TokenFile, f.TLSCA, f.ClusterCA)
	serverConfig.Handover.Activated = handover.TakeActivatedListeners()
	return server.Run(ctx, serverConfig)
}

// configureHandover makes SIGHUP request a handover. After a failed one, it restores the settings from before.
func (f *nodeFlags) configureHandover() (config server.HandoverConfig, err error) {
	requests := make(chan os.Signal, 1)
	signal.Notify(requests, syscall.SIGHUP)
	config.Requests = requests
	if config.Inherited, err = handover.GetInherited(); err != nil {
		return config, err
	}
	if config.Inherited.IsReverted() {
		if err := json.Unmarshal(config.Inherited.Settings, &f.Config); err != nil {
			return config, err
		}
	}
	if config.Command, err = handover.FindCommand(config.Inherited); err == nil {
		config.Settings, err = json.Marshal(f.Config)
	}
	return config, err
}

func newLogger(output io.Writer, level slog.Level, asJSON bool) *slog.Logger {
	options := &slog.HandlerOptions{Level: level}
	if asJSON {
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}

const nodeSettingsHelp = `Each flag is also a key of the configuration file, where paths are relative to that file. A flag overrides its variable, which overrides the file.

SIGHUP makes the node hand over to the binary now at its path, with the current file, while its connections stay open.

`

type voterCommand struct{ nodeFlags }

func (*voterCommand) Help() string {
	return nodeSettingsHelp + `Example:

	epilog voter --config voter-1/epilog.yaml --data-dir /var/lib/epilog`
}

func (c *voterCommand) Run(ctx context.Context, streams *console) error {
	return c.runNode(ctx, streams, peer.Voter)
}

type replicaCommand struct{ nodeFlags }

func (*replicaCommand) Help() string {
	return nodeSettingsHelp + `Example:

	epilog replica --config fra-1/epilog.yaml --data-dir /var/lib/epilog \
	    --resp 127.0.0.1:6379`
}

func (c *replicaCommand) Run(ctx context.Context, streams *console) error {
	return c.runNode(ctx, streams, peer.Replica)
}

type followerCommand struct{ nodeFlags }

func (*followerCommand) Help() string {
	return `A follower serves reads from its own disk like a replica, but takes the log from the HTTP listener of another node. It needs only a token and outbound TCP, and honors HTTPS_PROXY.

` + nodeSettingsHelp + `Example:

	epilog follower --upstream fra-1.example.net:7100,fra-2.example.net:7100 \
	    --token-file /etc/epilog/token --data-dir /var/lib/epilog --resp 127.0.0.1:6379`
}

func (c *followerCommand) Run(ctx context.Context, streams *console) error {
	return c.runNode(ctx, streams, peer.Follower)
}
