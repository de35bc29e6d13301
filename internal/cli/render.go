package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/url"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/cli/render"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

const maxTemplateSize = 16 << 20

type renderCommand struct {
	requiredPrefix
	Output          string        `short:"o" required:"" placeholder:"FILE" help:"File to keep current."`
	Format          *string       `xor:"format" required:"" enum:"nginx-map,nginx-geo,haproxy-map,haproxy-ip-map" placeholder:"FORMAT" help:"One of ${enum}."`
	Template        string        `xor:"format" required:"" placeholder:"FILE" help:"Go text/template to render instead of a --format."`
	Mode            fileMode      `placeholder:"OCTAL" help:"Permissions of the file (default: those that it has, or 0600 if it is new)."`
	NginxBucketSize int           `default:"64" help:"The map_hash_bucket_size of the nginx that loads an nginx-map."`
	NginxSource     *string       `placeholder:"TEXT" help:"Make an nginx-map whole map blocks that look up this text, such as '$$uri', and respect case. For nginx-geo, the variable with the address."`
	NginxVariable   string        `placeholder:"NAME" help:"The variable that those blocks set. It makes an nginx-geo a whole geo block."`
	NginxDefault    string        `placeholder:"VALUE" help:"Its value if no key matches."`
	NginxIgnoreCase bool          `help:"Make an nginx-map only the entries of your own map block, whose keys nginx matches in any case."`
	Check           string        `placeholder:"COMMAND" help:"Shell command that must accept the new file before it is installed. EPILOG_RENDER_FILE holds its path."`
	Reload          string        `placeholder:"COMMAND" help:"Shell command to run after the file has changed."`
	Probe           string        `placeholder:"URL" help:"Where the proxy answers with the fingerprint of the file that it serves. --wait then passes only on that answer."`
	TrustReload     bool          `env:"EPILOG_TRUST_RELOAD" help:"Accept reloads that render cannot observe: without --probe, or of a proxy whose processes it cannot see. --wait can then pass while the proxy has old rules."`
	HaproxySocket   string        `placeholder:"PATH" help:"Change the map in a running HAProxy, without a reload, through this stats socket (or HOST:PORT) of level admin."`
	HaproxyMap      string        `placeholder:"PATH" help:"The map's path in HAProxy's configuration, if that does not lead to --output here, as in a container."`
	Ephemeral       time.Duration `placeholder:"DURATION" help:"Unregister the file at SIGTERM too, and once render has vanished for this long. For a server that may never return."`
	CommandTimeout  time.Duration `default:"1m" help:"Time limit of each command, and of the wait for --probe."`
	MinInterval     time.Duration `default:"1s" help:"Least time between two updates of the file."`
	Once            bool          `help:"Render once and exit."`
	AllowEmpty      bool          `help:"Render the prefix even if it has never had keys."`
	Lookup          *string       `enum:"exact,nested" placeholder:"KIND" help:"How the proxy looks up the keys of a haproxy-map or a template: exact, or nested for a prefix, a suffix or a network. It decides which changes can pass a withheld one."`
	Strict          bool          `help:"Keep the last good file, without any later change, while an entry cannot be rendered."`
	clientFlags
}

// fileMode is permission bits, always in octal as for chmod.
type fileMode struct{ permissions fs.FileMode }

func (m *fileMode) UnmarshalText(text []byte) error {
	bits, err := strconv.ParseUint(string(text), 8, 9)
	if err != nil || bits&0o400 == 0 {
		return fmt.Errorf("%q is not an octal mode that lets the owner read, such as 0640", text)
	}
	m.permissions = fs.FileMode(bits)
	return nil
}

func (*renderCommand) Help() string {
	return `Each version of the file holds the prefix at one index, and replaces the last by an atomic rename. If the check fails, or every endpoint is behind the file, the last good file stays.

A value that the format cannot hold is written as epilog-unrenderable. A transaction with such a key is withheld whole. Unrelated changes are installed, but --wait fails, and --once exits with code 9.

The file is registered at the first endpoint, and --wait waits for it from then on. Only Ctrl-C, --ephemeral or 'epilog site forget-render' ends that.

With --reload, --wait passes only on the proxy's answer to --probe, unless you pass --trust-reload.

With --haproxy-socket, each change reaches the running HAProxy at once, and the file follows within seconds, for HAProxy's next start. --wait waits for both.

Examples:

	epilog render --prefix routes/ --format nginx-map \
	    --nginx-source '$uri' --nginx-variable pool --nginx-default none \
	    --output /etc/nginx/routes.map --reload 'nginx -s reload' \
	    --probe http://127.0.0.1:8099/
	epilog render --prefix block/ --format haproxy-ip-map --allow-empty \
	    --output block.map --haproxy-socket /run/haproxy/admin.sock
	epilog render --prefix pools/ --template pools.tmpl --output pools.cfg \
	    --check 'haproxy -c -f haproxy.cfg -f "$EPILOG_RENDER_FILE"' --once`
}

func (c *renderCommand) Run(ctx context.Context, streams *console) error {
	if os.Getpid() == 1 && !c.Once {
		exitCode, err := render.RunAsInit()
		if err != nil {
			return err
		}
		os.Exit(exitCode) // The child process has printed any error.
	}
	format, err := c.chooseFormatter(ctx, streams)
	if err != nil {
		return newExitError(exitUsage, "%w", err)
	}
	if c.Probe != "" && !isHTTPURL(c.Probe) {
		return newExitError(exitUsage, "--probe is %q, expected a URL such as http://127.0.0.1:8099/", c.Probe)
	}
	if c.Lookup != nil && c.Format != nil && *c.Format != "haproxy-map" {
		return newExitError(exitUsage,
			"--lookup needs --format haproxy-map or --template; %s has only one kind of lookup", *c.Format)
	}
	liveMap, err := c.buildLiveMap()
	if err != nil {
		return newExitError(exitUsage, "%w", err)
	}
	if c.Ephemeral != 0 {
		if err := apitypes.ValidateRendererEphemeral(c.Ephemeral); err != nil {
			return newExitError(exitUsage, "--%w", err)
		}
	}
	logger := newLogger(streams.stderr, slog.LevelInfo, c.JSON)
	connection, err := c.connectWithLogger(streams, logger)
	if err != nil {
		return err
	}
	renderer := &render.Renderer{
		Client: connection, Prefix: string(c.Prefix), Format: format, Matching: c.getKeyMatching(), Logger: logger,
		AllowEmpty: c.AllowEmpty, MinInterval: c.MinInterval, IsTokenRotated: c.TokenFile != "",
		LiveMap: liveMap, Ephemeral: c.Ephemeral,
		File: render.File{
			Path: expandOutputPath(c.Output), Mode: c.Mode.permissions,
			CheckCommand: c.Check, ReloadCommand: c.Reload, ProbeURL: c.Probe,
			CommandTimeout: c.CommandTimeout, IsStrict: c.Strict, TrustsReload: c.TrustReload,
		},
	}
	if len(c.Endpoints) > 0 {
		renderer.FirstEndpoint = c.Endpoints[0]
	}
	if c.Once {
		err := renderer.RenderOnce(ctx)
		if errors.Is(err, render.ErrUnrenderable) {
			// With a code of its own, a start script can still start the proxy on the installed file.
			return newExitError(exitCheckFailed, "%w", err)
		}
		return err
	}
	// SIGINT is a user's decision to stop. SIGTERM also precedes every restart, which may fail.
	interrupts := make(chan os.Signal, 1)
	signal.Notify(interrupts, os.Interrupt)
	err = renderer.Run(ctx)
	signal.Stop(interrupts)
	if len(interrupts) > 0 || c.Ephemeral != 0 && ctx.Err() != nil {
		renderer.Unregister(ctx)
	}
	return err
}

func (c *renderCommand) getKeyMatching() render.KeyMatching {
	if c.Lookup != nil && *c.Lookup == "exact" {
		return render.MatchExact
	} else if c.Lookup != nil || c.Format == nil {
		return render.MatchNested
	}
	return map[string]render.KeyMatching{
		"nginx-map": render.MatchExact, "nginx-geo": render.MatchNetwork,
		"haproxy-map": render.MatchOverlapping, "haproxy-ip-map": render.MatchNetwork,
	}[*c.Format]
}

// buildLiveMap returns nil without --haproxy-socket.
func (c *renderCommand) buildLiveMap() (*render.LiveMap, error) {
	switch {
	case c.HaproxySocket == "" && c.HaproxyMap != "":
		return nil, errors.New("--haproxy-map needs --haproxy-socket")
	case c.HaproxySocket == "":
		return nil, nil
	case c.Format == nil || !strings.HasPrefix(*c.Format, "haproxy-"):
		return nil, errors.New("--haproxy-socket needs --format haproxy-map or haproxy-ip-map")
	case c.Check+c.Reload+c.Probe != "":
		return nil, errors.New("--haproxy-socket replaces --check, --reload and --probe: " +
			"the running HAProxy checks, loads and confirms each change")
	}
	isNetworkMap := *c.Format == "haproxy-ip-map"
	return &render.LiveMap{Address: c.HaproxySocket, Name: c.HaproxyMap, IsNetworkMap: isNetworkMap}, nil
}

func isHTTPURL(text string) bool {
	parsed, err := url.Parse(text)
	return err == nil && parsed.Host != "" && (parsed.Scheme == "http" || parsed.Scheme == "https")
}

// expandOutputPath is kong.ExpandPath, except that it keeps a ".." whose lexical removal would select
// another directory, as after a symbolic link.
func expandOutputPath(path string) string {
	cleaned := kong.ExpandPath(path)
	if filepath.IsAbs(path) || !slices.Contains(strings.Split(path, "/"), "..") {
		return cleaned
	}
	base := "."
	if rest, isInHome := strings.CutPrefix(path, "~/"); isInHome {
		base, path = "~/", rest
	}
	path = strings.TrimSuffix(kong.ExpandPath(base), "/") + "/" + path
	directory, _ := filepath.Split(path)
	actual, actualErr := os.Stat(directory)
	lexical, lexicalErr := os.Stat(filepath.Dir(cleaned))
	if actualErr == nil && lexicalErr == nil && os.SameFile(actual, lexical) {
		return cleaned // The file's name in the site's status.
	}
	return path
}

func (c *renderCommand) chooseFormatter(ctx context.Context, streams *console) (render.Formatter, error) {
	if c.NginxBucketSize <= 0 {
		return nil, fmt.Errorf("--nginx-bucket-size is %d, expected a positive number", c.NginxBucketSize)
	}
	var formatName string
	if c.Format != nil {
		formatName = *c.Format
	}
	lookup := render.NginxLookup{Variable: c.NginxVariable, Default: c.NginxDefault}
	if c.NginxSource != nil {
		lookup.Source = *c.NginxSource
	}
	isNginxMap := formatName == "nginx-map"
	hasBlockFlags := c.NginxSource != nil || c.NginxVariable+c.NginxDefault != ""
	switch {
	case c.NginxIgnoreCase && (!isNginxMap || hasBlockFlags):
		return nil, errors.New("--nginx-ignore-case needs --format nginx-map, " +
			"and cannot be combined with --nginx-source, --nginx-variable or --nginx-default")
	case isNginxMap && !hasBlockFlags && !c.NginxIgnoreCase:
		return nil, errors.New("nginx ignores the case of the entries in a map block, so the key /sale would also " +
			"match /SALE; pass --nginx-source and --nginx-variable for whole blocks that match exactly, " +
			"or --nginx-ignore-case for the entries of your own block")
	case hasBlockFlags && formatName == "nginx-geo":
		return render.NewNginxGeoBlockFormatter(lookup)
	case hasBlockFlags && isNginxMap:
		return render.NewNginxBlocksFormatter(c.NginxBucketSize, lookup)
	case hasBlockFlags:
		return nil, errors.New(
			"--nginx-source, --nginx-variable and --nginx-default need --format nginx-map or nginx-geo")
	case formatName != "":
		return map[string]render.Formatter{
			"nginx-map": render.NewNginxMapFormatter(c.NginxBucketSize), "nginx-geo": render.FormatNginxGeo,
			"haproxy-map": render.FormatHAProxyMap, "haproxy-ip-map": render.FormatHAProxyIPMap,
		}[formatName], nil
	}
	text, err := streams.readText(ctx, c.Template, maxTemplateSize)
	if err != nil {
		return nil, err
	}
	return render.ParseTemplate(c.Template, string(text))
}

type forgetRenderCommand struct {
	Output string `arg:"" help:"The file as 'epilog status' names it: HOST:PATH."`
	clientFlags
}

func (*forgetRenderCommand) Help() string {
	return `Stop the render first, or it registers again. The first endpoint must be the node that lists the file. It needs the token of that render, or one that may write the prefix.

Example:

	epilog site forget-render edge-7:/etc/nginx/routes.map --endpoints 127.0.0.1:7100`
}

func (c *forgetRenderCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	if err := connection.RemoveRenderer(ctx, c.Output); err != nil {
		return err
	}
	return c.printResult(streams, map[string]string{"output": c.Output}, "unregistered %s", c.Output)
}
