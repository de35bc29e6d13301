package render

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/hulvane/epilog/client"
)

// retryInterval spaces the attempts to install a rule set that failed, in case
// the cause was outside the rule set. A new commit is tried without this delay.
const retryInterval = 5 * time.Second

// Renderer writes the keys under Prefix to File.
type Renderer struct {
	Client *client.Client
	Prefix string
	Format Formatter
	File   File
	// AllowEmpty renders a prefix without keys, which is otherwise an error: a
	// mistyped prefix must not remove every route.
	AllowEmpty bool
	// MinInterval is the least time between two renderings. It bounds the rate
	// of reloads under a stream of commits.
	MinInterval time.Duration
	Logger      *slog.Logger
}

// RenderOnce makes the file equal to the prefix at one index. It returns that
// index, even with an error, or 0 if it could not read the prefix.
func (r *Renderer) RenderOnce(ctx context.Context) (uint64, error) {
	snapshot := &Snapshot{Prefix: r.Prefix}
	for page, err := range r.Client.ScanPages(ctx, r.Prefix) {
		if err != nil {
			return 0, err
		}
		snapshot.Index = page.Index
		for _, item := range page.Items {
			snapshot.Items = append(snapshot.Items, Item{Key: strings.TrimPrefix(item.Key, r.Prefix), Value: string(item.Value)})
		}
	}
	return snapshot.Index, r.installSnapshot(ctx, snapshot)
}

func (r *Renderer) installSnapshot(ctx context.Context, snapshot *Snapshot) error {
	if len(snapshot.Items) == 0 && !r.AllowEmpty {
		return fmt.Errorf("prefix %q has no keys at index %d; pass --allow-empty to render it", r.Prefix, snapshot.Index)
	}
	content, err := r.Format(snapshot)
	if err != nil {
		return err
	}
	changed, err := r.File.Install(ctx, content)
	if changed {
		r.Logger.Info("rendered file", "path", r.File.Path, "index", snapshot.Index, "key_count", len(snapshot.Items))
	}
	return err
}

// Run keeps the file current until ctx ends. After a failure it keeps the last
// good file and retries, unless the token is refused.
func (r *Renderer) Run(ctx context.Context) error {
	for {
		index, err := r.RenderOnce(ctx)
		if code := client.CodeOf(err); code == client.Unauthenticated || code == client.Forbidden {
			return err
		}
		throttle := time.After(r.MinInterval)
		if err != nil && ctx.Err() == nil {
			r.Logger.Error("render failed", "index", index, "error", err)
		}
		if index != 0 {
			r.waitForChange(ctx, index, err != nil)
		}
		select {
		case <-throttle:
		case <-ctx.Done():
			return nil
		}
	}
}

// waitForChange returns once the prefix may differ from its state at index.
func (r *Renderer) waitForChange(ctx context.Context, index uint64, needsRetry bool) {
	if needsRetry {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, retryInterval)
		defer cancel()
	}
	for event, err := range r.Client.Watch(ctx, r.Prefix, index+1) {
		if err != nil || !event.Progress {
			return
		}
	}
}
