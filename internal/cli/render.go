package cli

import (
	"context"
	"log/slog"
	"time"

	"github.com/hulvane/epilog/internal/render"
)

const maxTemplateSize = 16 << 20

type renderCommand struct {
	requiredPrefix
	Output         string        `short:"o" required:"" type:"path" placeholder:"FILE" help:"File to keep current."`
	Format         *string       `xor:"format" required:"" enum:"nginx-map,haproxy-map" placeholder:"FORMAT" help:"One of ${enum}."`
	Template       string        `xor:"format" required:"" placeholder:"FILE" help:"Go text/template to render instead of a --format."`
	Check          string        `placeholder:"COMMAND" help:"Shell command that must accept the new file before it is installed. EPILOG_RENDER_FILE holds its path."`
	Reload         string        `placeholder:"COMMAND" help:"Shell command to run after the file has changed."`
	CommandTimeout time.Duration `default:"1m" help:"Time limit of each command."`
	MinInterval    time.Duration `default:"1s" help:"Least time between two updates."`
	Once           bool          `help:"Render once and exit."`
	AllowEmpty     bool          `help:"Render the prefix even if it has no keys."`
	clientFlags
}

func (*renderCommand) Help() string {
	return `Each version of the file holds the prefix at one index, and replaces the last by an atomic rename. If a key or value cannot be written safely, or the check fails, the last good file stays.

Examples:

	epilog render --prefix routes/ --format nginx-map \
	    --output /etc/nginx/routes.map --reload 'nginx -s reload'
	epilog render --prefix pools/ --template pools.tmpl --output pools.cfg \
	    --check 'haproxy -c -f haproxy.cfg -f "$EPILOG_RENDER_FILE"' --once`
}

func (c *renderCommand) Run(ctx context.Context, streams *console) error {
	// Without a lower bound, a failure that repeats at once would spin.
	const shortestInterval = 10 * time.Millisecond
	format, err := c.chooseFormatter(ctx, streams)
	if err != nil {
		return newExitError(exitUsage, "%w", err)
	}
	connection, err := c.connect(streams)
	if err != nil {
		return err
	}
	renderer := &render.Renderer{
		Client: connection, Prefix: string(c.Prefix), Format: format, AllowEmpty: c.AllowEmpty, MinInterval: max(c.MinInterval, shortestInterval),
		File:   render.File{Path: c.Output, CheckCommand: c.Check, ReloadCommand: c.Reload, CommandTimeout: c.CommandTimeout},
		Logger: newLogger(streams.stderr, slog.LevelInfo, c.JSON),
	}
	if !c.Once {
		return renderer.Run(ctx)
	}
	_, err = renderer.RenderOnce(ctx)
	return err
}

func (c *renderCommand) chooseFormatter(ctx context.Context, streams *console) (render.Formatter, error) {
	if c.Format != nil {
		return map[string]render.Formatter{"nginx-map": render.FormatNginxMap, "haproxy-map": render.FormatHAProxyMap}[*c.Format], nil
	}
	text, err := streams.readText(ctx, c.Template, maxTemplateSize)
	if err != nil {
		return nil, err
	}
	return render.ParseTemplate(c.Template, string(text))
}
