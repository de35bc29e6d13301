package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/cli/ruleset/input"
	"github.com/hulvane/epilog/internal/cli/terminal"
)

// inputFlags is embedded by each command that reads a rule set.
type inputFlags struct {
	Format       input.Format    `group:"Input:" enum:"auto,jsonl,json,yaml,toml,csv,list,haproxy-map,nginx-map,consul,etcdctl,files" default:"auto" help:"One of ${enum}. auto goes by the extension; consul and etcdctl read those tools' JSON exports; files makes each file of a directory one value."`
	Keys         input.KeyMode   `group:"Input:" enum:"auto,full,relative" default:"auto" help:"Whether keys are full or relative to --prefix. auto means full in {key, value} records and relative elsewhere."`
	Flatten      bool            `group:"Input:" help:"Make each value of nested mappings and arrays one key, with the names joined by /."`
	Value        *string         `group:"Input:" placeholder:"TEXT" help:"Value of each key of a plain list (default: 1), or of a table or records without values."`
	KeyColumn    string          `group:"Input:" placeholder:"NAME" help:"CSV column or JSON member of the keys (default: key). A number in a list, or with --no-header."`
	ValueColumn  string          `group:"Input:" placeholder:"NAME" help:"CSV column or JSON member of the values (default: value)."`
	LastColumn   string          `group:"Input:" placeholder:"NAME" help:"Column or member of the last address of a range, whose first address is the key."`
	HAProxyMatch input.MatchType `group:"Input:" name:"haproxy-match" enum:",str,beg,end,sub,dom,dir,reg,int,ip" default:"" placeholder:"TYPE" help:"How HAProxy matches the keys of a map or ACL file: str (map), beg (map_beg), end, sub, dom, dir, reg, int or ip."`
	IgnoreColumn []string        `group:"Input:" placeholder:"NAME" help:"Columns or members to leave out. Any other unknown one is an error."`
	NoHeader     bool            `group:"Input:" help:"The first row of a CSV file is data. Column 1 holds the keys and column 2 the values."`
	SkipInvalid  bool            `group:"Input:" help:"Leave out, and count, the entries that cannot be stored as they are meant."`
	TTL          timeToLive      `group:"Input:" name:"ttl" placeholder:"DURATION" help:"Time to live of each key that has none of its own."`
	KeyFlags     keyFlags        `group:"Input:" embed:""`
}

// confirmFunc returns nil if the user accepts consequence.
type confirmFunc func(ctx context.Context, streams *console, consequence string) error

// openSource also starts a progress bar with the given verb, which the caller must stop.
func (f *inputFlags) openSource(
	ctx context.Context, streams *console, connection *client.Client, path, prefix, verb string, confirm confirmFunc,
) (*input.Source, *terminal.Progress, error) {
	rules, err := f.KeyFlags.fetchRules(ctx, connection, client.WithLinearizable(), client.WithSite(client.BaseSite))
	if err != nil {
		return nil, nil, err
	}
	var progress *terminal.Progress
	var stdin io.Reader
	if path == input.StandardInput {
		stdin = streams.openStdin(ctx)
	}
	source, err := input.OpenSource(path, stdin, input.Options{
		Prefix: prefix, Format: f.Format, Keys: f.Keys, Notation: rules, Flatten: f.Flatten,
		ListValue: f.Value, KeyColumn: f.KeyColumn, ValueColumn: f.ValueColumn, IgnoredColumns: f.IgnoreColumn,
		LastColumn: f.LastColumn, HAProxyMatch: f.HAProxyMatch,
		NoHeader: f.NoHeader, SkipInvalid: f.SkipInvalid, TTL: time.Duration(f.TTL),
		Notify: func(notice string) {
			if terminal.IsTerminal(streams.stderr) {
				fmt.Fprint(streams.stderr, "\r\x1b[K") // Erases the progress bar, which then redraws itself.
			}
			streams.printNotice("%s", notice)
		},
		ConfirmAllAddresses: func(key string) error {
			_, err := connection.Get(ctx, key, client.WithLinearizable())
			if client.CodeOf(err) != client.NotFound {
				return err
			}
			progress.Stop()
			return confirm(ctx, streams, fmt.Sprintf("add %q, which matches every address", key))
		},
	})
	if err != nil {
		return nil, nil, err
	}
	progress = terminal.StartByteProgress(streams.stderr, verb, source.Size())
	source.Progress = progress
	source.OpenFile = func(path string) (io.ReadCloser, error) { return openFile(ctx, path) }
	return source, progress, nil
}
