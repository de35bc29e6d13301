package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"reflect"
	"strings"

	"github.com/alecthomas/kong"
	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/cli/terminal"
	"github.com/willabides/kongplete"
)

type rootCommand struct {
	Dev      devCommand      `cmd:"" group:"Run nodes:" help:"Run a whole cluster on this machine, and try faults on it."`
	Init     initCommand     `cmd:"" group:"Run nodes:" help:"Create the credentials and configuration of a new cluster."`
	Voter    voterCommand    `cmd:"" group:"Run nodes:" help:"Run a voter."`
	Replica  replicaCommand  `cmd:"" group:"Run nodes:" help:"Run a site's replica."`
	Follower followerCommand `cmd:"" group:"Run nodes:" help:"Run a server that follows another node."`

	Put    putCommand    `cmd:"" group:"Data:" help:"Set a key."`
	Get    getCommand    `cmd:"" group:"Data:" help:"Print the value of a key."`
	Del    delCommand    `cmd:"" group:"Data:" help:"Delete a key, or every key under a prefix."`
	List   listCommand   `cmd:"" group:"Data:" help:"Print the keys under a prefix."`
	Txn    txnCommand    `cmd:"" group:"Data:" help:"Commit several conditional changes atomically."`
	Watch  watchCommand  `cmd:"" group:"Data:" help:"Print the changes under a prefix as they commit."`
	Import importCommand `cmd:"" group:"Data:" help:"Write the keys of a file, and keep all others."`
	Export exportCommand `cmd:"" group:"Data:" help:"Print keys as JSON Lines, all at one index."`

	Apply    applyCommand    `cmd:"" group:"Rule sets:" help:"Make a prefix equal to a file or directory, in one transaction."`
	Diff     diffCommand     `cmd:"" group:"Rule sets:" help:"Show what apply would change."`
	History  historyCommand  `cmd:"" group:"Rule sets:" help:"Show who changed a prefix, when and why."`
	Rollback rollbackCommand `cmd:"" group:"Rule sets:" help:"Return a prefix to its state at an earlier index."`
	Rollout  rolloutCommand  `cmd:"" group:"Rule sets:" help:"Show, extend, finish or abort a version that only some sites have."`
	Override overrideCommand `cmd:"" group:"Rule sets:" help:"Give keys their own values at some sites."`
	Render   renderCommand   `cmd:"" group:"Rule sets:" help:"Keep a configuration file equal to a prefix."`
	Guard    guardCommand    `cmd:"" group:"Rule sets:" help:"Make the leader refuse implausible changes to a prefix."`
	Freeze   freezeCommand   `cmd:"" group:"Rule sets:" help:"Make the leader refuse every change to a prefix."`

	Site   siteCommand   `cmd:"" group:"Fleet:" help:"Add, list and retire sites."`
	Status statusCommand `cmd:"" group:"Fleet:" help:"Show how current each site is, and why one is behind."`
	Wait   waitCommand   `cmd:"" group:"Fleet:" help:"Wait until every site has applied an index."`
	Limits limitsCommand `cmd:"" group:"Fleet:" help:"Show and set the write rate that every site is sized for."`
	Verify verifyCommand `cmd:"" group:"Fleet:" help:"Check that every site holds the same data."`

	Member     memberCommand     `cmd:"" group:"Administration:" help:"List and change the voters."`
	Backup     backupCommand     `cmd:"" group:"Administration:" help:"Save the cluster's whole state to a file, from any running node."`
	Archive    archiveCommand    `cmd:"" group:"Administration:" help:"Keep the log in a directory or an S3 bucket, for a key's history and a restore to any time."`
	Restore    restoreCommand    `cmd:"" group:"Administration:" help:"Start a new history from a backup."`
	Token      tokenCommand      `cmd:"" group:"Administration:" help:"Create, list, rotate and revoke client tokens."`
	Audit      auditCommand      `cmd:"" group:"Administration:" help:"List who changed tokens, guards, sites and rule sets, however long ago."`
	Cert       certCommand       `cmd:"" group:"Administration:" help:"Inspect, renew and revoke node certificates, and rotate their authority."`
	Version    versionCommand    `cmd:"" group:"Administration:" help:"Print the version."`
	Completion completionCommand `cmd:"" group:"Administration:" help:"Print the script that enables completion in a shell."`
}

const rootHelp = `Examples:

	epilog dev
	epilog put routes/api 10.0.0.1:8080
	epilog get routes/api

` + exitCodeHelp

// Run executes the command that arguments select, and returns its exit code.
func Run(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	exitCode, _ := runArguments(ctx, arguments, &console{stdin: stdin, stdout: stdout, stderr: stderr})
	return exitCode
}

// runArguments has already printed the error that it returns.
func runArguments(ctx context.Context, arguments []string, streams *console) (exitCode int, err error) {
	parser := newParser(ctx, streams)
	kongplete.Complete(parser)
	if len(arguments) == 0 || arguments[0] == "help" {
		arguments = append(arguments[min(1, len(arguments)):], "--help")
	} else if arguments[0] == "--version" {
		arguments = append([]string{"version"}, arguments[1:]...)
	}
	parsed, err := parser.Parse(arguments)
	if errors.Is(err, context.Canceled) { // A node was stopped while it retried its configuration file.
		return 0, nil
	} else if err != nil {
		if strings.HasPrefix(arguments[0], "-") {
			err = fmt.Errorf("%w; flags go after the command", err)
		}
		path := parser.Model.Name
		parseErr, ok := errors.AsType[*kong.ParseError](err)
		if ok && parseErr.Context != nil && parseErr.Context.Selected() != nil {
			path = parseErr.Context.Selected().FullPath()
		}
		streams.printNotice("epilog: %v\nRun '%s --help' for usage.", err, path)
		return exitUsage, err
	}
	defer queueDaemonLog(parsed.Selected().Target.Addr().Interface(), streams)()
	if err := runCommand(ctx, parsed, streams); err != nil {
		streams.printNotice("epilog: %v%s", err, terminal.Lines(suggestRemedy(err)))
		return chooseExitCode(err), err
	}
	return 0, nil
}

// connector is a command that embeds clientFlags.
type connector interface {
	connect(ctx context.Context, streams *console) (*client.Client, error)
}

// runCommand calls the Run method of the selected command with those of ctx, streams and a
// connected client that it has parameters for.
func runCommand(ctx context.Context, parsed *kong.Context, streams *console) error {
	var connectErr error // kong would start its message with the name of a Go type.
	bindErr := parsed.BindToProvider(func() (connection *client.Client, _ error) {
		connection, connectErr = parsed.Selected().Target.Addr().Interface().(connector).connect(ctx, streams)
		return connection, connectErr
	})
	parsed.Model.Children = nil // A server would retain the flags of every other command, which take 1 MB.
	runErr := parsed.Run()
	return cmp.Or(bindErr, connectErr, runErr)
}

func newParser(ctx context.Context, streams *console) *kong.Kong {
	return kong.Must(&rootCommand{},
		kong.Name("epilog"),
		kong.Description("Epilog is a replicated configuration store for edge fleets."),
		kong.Writers(streams.stdout, streams.stderr),
		kong.Bind(streams), kong.BindTo(ctx, (*context.Context)(nil)),
		kong.ConfigureHelp(kong.HelpOptions{
			Compact: true, NoExpandSubcommands: true, FlagsLast: true, WrapUpperBound: 120,
		}),
		kong.Help(printHelp),
		kong.KindMapper(reflect.String, kong.MapperFunc(decodeExactString)),
		kong.PostBuild(func(parser *kong.Kong) error {
			parser.Model.Detail = rootHelp
			addNodeVariables(parser.Model)
			return nil
		}),
	)
}

// decodeExactString replaces kong's string decoder, which turns bytes that are
// not UTF-8 into U+FFFD and so would change keys and values.
func decodeExactString(decoding *kong.DecodeContext, target reflect.Value) error {
	token, err := decoding.Scan.PopValue("string")
	if err == nil {
		target.SetString(fmt.Sprint(token.Value))
	}
	return err
}

type completionCommand struct {
	Shell string `arg:"" enum:"bash,zsh,fish" help:"One of ${enum}."`
}

func (*completionCommand) Help() string {
	return `Examples:

	echo 'source <(epilog completion bash)' >> ~/.bashrc
	epilog completion fish > ~/.config/fish/completions/epilog.fish`
}

// In each script the shell runs epilog with COMP_LINE set, which kongplete answers.
var completionScripts = map[string]string{
	"bash": "complete -o default -C epilog epilog",
	"zsh":  "autoload -U +X bashcompinit && bashcompinit\ncomplete -o default -C epilog epilog",
	"fish": "function __complete_epilog\n    set -lx COMP_LINE (commandline -cp)\n    epilog\nend\ncomplete -c " +
		"epilog -a '(__complete_epilog)'",
}

func (c *completionCommand) Run(streams *console) error {
	_, err := fmt.Fprintln(streams.stdout, completionScripts[c.Shell])
	return err
}
