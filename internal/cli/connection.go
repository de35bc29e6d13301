package cli

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/alecthomas/kong"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/cli/bundle"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// defaultEndpoint is the default --http of a node on this host.
const defaultEndpoint = "127.0.0.1:7100"

// clientFlags is embedded by each command that calls a cluster.
type clientFlags struct {
	outputFlags
	Endpoints    []string      `group:"Connection:" env:"EPILOG_ENDPOINTS" placeholder:"HOST:PORT" help:"Addresses or URLs of nodes (default: the running 'epilog dev', or else 127.0.0.1:7100)."`
	Node         string        `group:"Connection:" placeholder:"NAME" help:"Use only this node of the running 'epilog dev'."`
	Token        string        `group:"Connection:" env:"EPILOG_TOKEN" placeholder:"SECRET" help:"Token to authenticate with."`
	TokenFile    string        `group:"Connection:" env:"EPILOG_TOKEN_FILE" placeholder:"FILE" help:"File that holds the token. It takes precedence over EPILOG_TOKEN."`
	TLSCA        string        `group:"Connection:" name:"tls-ca" env:"EPILOG_TLS_CA" placeholder:"FILE" help:"Authority of the nodes' --tls-cert (default: the system's)."`
	RetryTimeout time.Duration `group:"Connection:" env:"EPILOG_RETRY_TIMEOUT" default:"10s" help:"How long to retry a request that fails."`

	hasCredentialFlag bool
}

// connect returns a client. Its connections end with the process.
func (f *clientFlags) connect(_ context.Context, streams *console) (*client.Client, error) {
	return f.connectWithLogger(streams, slog.New(warningHandler{streams}))
}

// connectWithLogger is connect for a command that has a log of its own.
func (f *clientFlags) connectWithLogger(streams *console, logger *slog.Logger) (*client.Client, error) {
	config := client.Config{
		Endpoints: f.Endpoints, Token: f.Token, RetryTimeout: max(f.RetryTimeout, time.Nanosecond), Logger: logger,
		ExactKeys: true, // The commands have already converted or refused each key, as their flags say.
	}
	err := f.readCredentials(&config)
	if err == nil {
		err = f.addDevDefaults(streams, &config)
	}
	if err != nil {
		return nil, newExitError(exitUsage, "%w", err)
	}
	connection, err := client.New(config)
	if err != nil {
		return nil, newExitError(exitUsage, "%w", err)
	}
	return connection, nil
}

// AfterApply makes a credential on the command line, even an empty one, replace both variables and the token of
// `epilog dev`. Otherwise a shell that has exported the administrator's file would run --token with an administrator's
// rights.
func (f *clientFlags) AfterApply(parsed *kong.Context) error {
	isGiven := func(name string) bool {
		return slices.ContainsFunc(parsed.Path, func(element *kong.Path) bool {
			return element.Flag != nil && element.Flag.Name == name && !element.Resolved
		})
	}
	hasToken, hasFile := isGiven("token"), isGiven("token-file")
	if hasToken && !hasFile {
		f.TokenFile = ""
	} else if hasFile && !hasToken {
		f.Token = ""
	}
	f.hasCredentialFlag = hasToken || hasFile
	return nil
}

// chooseDevToken returns the token for the nodes of cluster.
func (f *clientFlags) chooseDevToken(cluster *devcluster.Description) string {
	if f.hasCredentialFlag {
		return f.Token
	}
	return cmp.Or(f.Token, cluster.AdminToken)
}

func (f *clientFlags) readCredentials(config *client.Config) (err error) {
	if f.TokenFile != "" {
		config.GetToken, err = bundle.FollowTokenFile(f.TokenFile)
		if err != nil {
			return err
		}
	}
	config.GetTLS, err = bundle.FollowClientTLS(f.TLSCA)
	return err
}

// addDevDefaults completes config from a running `epilog dev`, whose token goes
// only to its own nodes.
func (f *clientFlags) addDevDefaults(streams *console, config *client.Config) error {
	if len(f.Endpoints) > 0 {
		if f.Node != "" {
			return fmt.Errorf(
				"--node %s selects a node of `epilog dev`, and cannot be combined with --endpoints or EPILOG_ENDPOINTS",
				f.Node)
		}
		for _, cluster := range devcluster.ListRunning() {
			if cluster.HasEndpoints(f.Endpoints) {
				config.Token = f.chooseDevToken(cluster)
			}
		}
		return nil
	}
	cluster := findDevCluster(streams)
	if cluster == nil && f.Node != "" {
		return fmt.Errorf("--node %s needs a running `epilog dev`; for another cluster, pass the node's address "+
			"to --endpoints", f.Node)
	} else if cluster == nil {
		config.Endpoints = []string{defaultEndpoint}
		return nil
	}
	config.Endpoints, config.Token = cluster.ListEndpoints(), f.chooseDevToken(cluster)
	if f.Node == "" {
		return nil
	}
	node, err := cluster.FindNode(f.Node)
	if err == nil {
		config.Endpoints = []string{node.HTTP}
	}
	return err
}

// findDevCluster returns the running `epilog dev`, or nil.
func findDevCluster(streams *console) *devcluster.Description {
	running := devcluster.ListRunning()
	if len(running) == 0 {
		return nil
	}
	if len(running) > 1 {
		streams.printNotice("%d local clusters are running; using %s", len(running), running[0].Directory)
	}
	return running[0]
}

// reportWrite prints the index of a commit, unless the write has failed with err.
func (f *clientFlags) reportWrite(streams *console, index uint64, err error) error {
	if err != nil {
		return err
	}
	return f.printResult(streams, apitypes.WriteResult{Index: index}, "index %d", index)
}

// readFlags is embedded by each command that reads keys.
type readFlags struct {
	MinIndex     uint64        `group:"Consistency:" placeholder:"INDEX" help:"Never read a state older than this index."`
	Timeout      time.Duration `group:"Consistency:" help:"How long a node waits for --min-index (default: 3s)."`
	MaxStaleness time.Duration `group:"Consistency:" help:"Fail if the node may be further behind than this."`
	Linearizable bool          `group:"Consistency:" help:"Reflect every acknowledged write. Needs a majority of voters."`
	Index        uint64        `group:"Consistency:" placeholder:"INDEX" help:"Read the state at exactly this index."`
	siteFlags
}

// siteFlags is embedded by each command that can show a site's state.
type siteFlags struct {
	AsSite string `placeholder:"NAME" help:"Show this site's state, with its rollouts and overrides. --as-site=- shows the base."`
}

func (f *readFlags) buildOptions() []client.Option {
	options := []client.Option{client.WithMinIndex(f.MinIndex), client.WithSite(f.AsSite)}
	if f.Timeout != 0 {
		options = append(options, client.WithTimeout(f.Timeout))
	}
	if f.MaxStaleness != 0 {
		options = append(options, client.WithMaxStaleness(f.MaxStaleness))
	}
	if f.Linearizable {
		options = append(options, client.WithLinearizable())
	}
	if f.Index != 0 {
		options = append(options, client.WithIndex(f.Index))
	}
	return options
}

// writeFlags is embedded by each command that changes keys.
type writeFlags struct {
	Message  string `short:"m" placeholder:"TEXT" help:"Reason for the change, shown by 'epilog history'."`
	Override bool   `help:"Bypass guards and freezes. Needs an administrator's token, and is recorded."`
}

// annotateTxn adds the flags to txn.
func (f *writeFlags) annotateTxn(txn client.Txn) client.Txn {
	txn.Message, txn.Override = cmp.Or(f.Message, txn.Message), f.Override || txn.Override
	return txn
}

// messageFlags is embedded by each command that commits an administrative change.
type messageFlags struct {
	Message string `short:"m" placeholder:"TEXT" help:"Reason for the change, shown by 'epilog audit'."`
}

func (f *messageFlags) withMessage() client.Option { return client.WithMessage(f.Message) }

// directoryFlags is embedded by each command that uses a deployment directory.
type directoryFlags struct {
	Dir string `env:"EPILOG_DIR" placeholder:"DIR" help:"Directory from 'epilog init' (default: that of the running 'epilog dev')."`
}

func (f *directoryFlags) resolveDirectory(streams *console) error {
	if f.Dir != "" {
		return nil
	}
	cluster := findDevCluster(streams)
	if cluster == nil {
		return newExitError(exitUsage, "--dir is missing; pass the directory that `epilog init` created")
	}
	f.Dir = devcluster.BuildDeploymentPath(cluster.Directory)
	return nil
}

func (f *directoryFlags) openDeployment(streams *console) (*bundle.Deployment, error) {
	if err := f.resolveDirectory(streams); err != nil {
		return nil, err
	}
	return bundle.Open(f.Dir)
}

// deploymentFlags is embedded by each command that uses both a deployment
// directory and its running cluster.
type deploymentFlags struct {
	directoryFlags
	clientFlags
	deployment *bundle.Deployment
}

// connect also opens the deployment, and defaults the token to the deployment's.
func (f *deploymentFlags) connect(ctx context.Context, streams *console) (_ *client.Client, err error) {
	if f.Dir == "" && len(f.Endpoints) > 0 {
		return nil, newExitError(exitUsage,
			"--dir is missing; pass the directory that `epilog init` created for these endpoints")
	}
	if f.deployment, err = f.openDeployment(streams); err != nil {
		return nil, err
	}
	if f.Token == "" {
		f.Token, _ = bundle.ReadAdminToken(f.Dir) // An operator may keep the token elsewhere.
	}
	return f.clientFlags.connect(ctx, streams)
}

// optionalPrefix accepts a prefix as an argument, or as the flag that the
// rule-set commands use.
type optionalPrefix struct {
	Argument string `arg:"" optional:"" name:"prefix" help:"Key prefix (default: every key)."`
	Flag     string `name:"prefix" placeholder:"PREFIX" help:"The same as the argument."`
}

func (p *optionalPrefix) getPrefix() string { return cmp.Or(p.Argument, p.Flag) }
