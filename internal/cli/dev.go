package cli

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/internal/cli/terminal"
)

const (
	// slowStartDelay is when dev tells where the logs are. A start has no timeout,
	// because the recovery of a large state can take any time.
	slowStartDelay = 20 * time.Second
	// isolationDelay covers several polls of a node's isolation file.
	isolationDelay     = 300 * time.Millisecond
	parentPollInterval = 250 * time.Millisecond
)

type devCommand struct {
	Start   devStartCommand   `cmd:"" default:"withargs" help:"Start or resume the local cluster (the default)."`
	Isolate devIsolateCommand `cmd:"" help:"Cut nodes off from all their peers."`
	Heal    devHealCommand    `cmd:"" help:"Reconnect isolated nodes."`
}

type devStartCommand struct {
	Voters       *int          `placeholder:"5" help:"Number of voters."`
	Replicas     *int          `placeholder:"6" help:"Number of replicas."`
	Followers    *int          `placeholder:"0" help:"Number of followers of each replica."`
	DataDir      string        `default:".epilog-dev" help:"Directory of the cluster's data, credentials and logs."`
	BasePort     int           `placeholder:"7100" help:"First port. Each node takes three consecutive ones."`
	LogRetention time.Duration `default:"10m" help:"How long nodes keep the replicated log."`
}

func (*devStartCommand) Help() string {
	return `Each node is its own process on loopback, with production security. A node that exits is not restarted; DIR/cluster.json lists the process ID and the command of each. Ctrl-C stops the cluster, and the next run on the same directory resumes it. While it runs, other epilog commands use it without flags.

Examples:

	epilog dev
	epilog dev --followers 2
	epilog dev --voters 3 --replicas 2 --data-dir /tmp/small --base-port 7200`
}

func (c *devStartCommand) Run(ctx context.Context, streams *console) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if devcluster.IsTemporaryExecutable(executable) {
		go stopWithParent(ctx, stop)
	}
	unregister, err := devcluster.Register(c.DataDir)
	if err != nil {
		streams.printNotice("Other commands need --endpoints and --token to find this cluster: %v", err)
	} else {
		defer unregister()
	}
	cluster, err := c.startCluster(ctx, streams, executable)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	if err := printDevCluster(streams, &cluster.Description); err != nil {
		return err
	}
	for _, node := range cluster.Nodes {
		go reportExit(ctx, streams, node)
	}
	<-ctx.Done()
	return nil
}

func (c *devStartCommand) startCluster(
	ctx context.Context, streams *console, executable string,
) (*devcluster.Cluster, error) {
	defer terminal.StartSpinner(streams.stderr, "starting nodes").Stop()
	defer time.AfterFunc(slowStartDelay, func() {
		streams.printNotice("Some nodes are not ready yet; their logs are in %s.", filepath.Join(c.DataDir, "logs"))
	}).Stop()
	return devcluster.Start(ctx, devcluster.Options{
		Directory: c.DataDir, Executable: executable, VoterCount: c.Voters, ReplicaCount: c.Replicas,
		FollowerCount: c.Followers, BasePort: c.BasePort, LogRetention: c.LogRetention,
	})
}

// stopWithParent calls stop once the parent process has exited. `go run` dies of
// SIGTERM without forwarding it.
func stopWithParent(ctx context.Context, stop func()) {
	for parent := os.Getppid(); os.Getppid() == parent && ctx.Err() == nil; {
		time.Sleep(parentPollInterval)
	}
	stop()
}

func reportExit(ctx context.Context, streams *console, node *devcluster.Node) {
	<-node.Exited()
	if ctx.Err() == nil {
		streams.printNotice("%s exited (%s); its log is %s. Restart it with:\n  %s", node.Name, node.DescribeExit(),
			node.LogPath, quoteForShell(node.Command...))
	}
}

var shellWordPattern = regexp.MustCompile(`^[\w./:=@+-]+$`)

func quoteForShell(words ...string) string {
	quoted := make([]string, len(words))
	for i, word := range words {
		quoted[i] = word
		if !shellWordPattern.MatchString(word) {
			quoted[i] = "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
		}
	}
	return strings.Join(quoted, " ")
}

func printDevCluster(streams *console, cluster *devcluster.Description) error {
	err := printTable(streams, outputFlags{}, cluster.Nodes, "NAME PID HTTP REDIS ETCD",
		func(node *devcluster.Node) []any {
			return []any{node.Name, node.PID, node.HTTP, node.RESP, node.Etcd}
		})
	first, last := cluster.Nodes[0], cluster.Nodes[len(cluster.Nodes)-1]
	var pathCommand terminal.Lines
	if found, _ := exec.LookPath("epilog"); found != first.Command[0] {
		pathCommand = terminal.Lines("\n  export PATH=" + quoteForShell(filepath.Dir(first.Command[0])) + ":$PATH")
	}
	return errors.Join(err, streams.printLine(`
The cluster is ready. In another terminal, try:
%[1]s
  epilog put routes/api 10.0.0.1:8080
  epilog get routes/api --node %[2]s
  curl -i http://%[3]s/v1/kv/routes/api
  epilog dev isolate %[2]s
  epilog status
  epilog dev heal %[2]s

Dashboard: http://%[4]s/
Token and process IDs: %[5]s
Press Ctrl-C to stop.`, pathCommand, last.Name, last.HTTP, first.HTTP,
		filepath.Join(cluster.Directory, devcluster.DescriptionFile)))
}

// isolationFlags is embedded by dev isolate and dev heal.
type isolationFlags struct {
	Names   []string `arg:"" name:"name" help:"Nodes of the local cluster."`
	DataDir string   `placeholder:"DIR" help:"Directory of the cluster (default: that of the running 'epilog dev')."`
}

func (f *isolationFlags) setIsolated(streams *console, isolated bool, verb string) (err error) {
	var cluster *devcluster.Description
	if f.DataDir != "" {
		cluster, err = devcluster.ReadDescription(f.DataDir)
	} else if cluster = findDevCluster(streams); cluster == nil {
		err = errors.New("no local cluster is running; start one with `epilog dev`")
	}
	if err != nil {
		return err
	}
	for _, name := range f.Names {
		if _, err := cluster.FindNode(name); err != nil {
			return newExitError(exitNotFound, "%w", err)
		}
	}
	for _, name := range f.Names {
		if err := cluster.SetIsolated(name, isolated); err != nil {
			return err
		}
	}
	time.Sleep(isolationDelay)
	return streams.printLine("%s %s", verb, strings.Join(f.Names, ", "))
}

type devIsolateCommand struct{ isolationFlags }

func (*devIsolateCommand) Help() string {
	return `The node drops all peer traffic. Clients still reach it, and see its staleness grow.

Example:

	epilog dev isolate replica-1`
}

func (c *devIsolateCommand) Run(streams *console) error {
	return c.setIsolated(streams, true, "isolated")
}

type devHealCommand struct{ isolationFlags }

func (*devHealCommand) Help() string { return "Example:\n\n\tepilog dev heal replica-1" }

func (c *devHealCommand) Run(streams *console) error { return c.setIsolated(streams, false, "healed") }
