package render

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

const (
	// installRetryInterval spaces the attempts to install a rule set that failed, in
	// case the cause was outside the rule set. A new commit is tried without this delay.
	installRetryInterval = 5 * time.Second
	// readRetryInterval spaces the attempts to scan or watch the prefix.
	readRetryInterval = time.Second
)

// Renderer writes the keys under Prefix to File. It is not safe for concurrent use.
type Renderer struct {
	Client *client.Client
	// FirstEndpoint identifies the endpoint of Client that receives the reports.
	FirstEndpoint string
	Prefix        string
	Format        Formatter
	// Matching describes the lookups in the output of Format.
	Matching KeyMatching
	File     File
	// LiveMap, if set, also receives each change. Format must be the one that it names.
	LiveMap *LiveMap
	// AllowEmpty renders a prefix that is not known to have had keys, which is
	// otherwise an error: a mistyped prefix must not remove every route.
	AllowEmpty bool
	// MinInterval is the least time between two renderings. It bounds the rate
	// of reloads under a stream of commits.
	MinInterval time.Duration
	// Ephemeral, unless it is 0, ends the file's registration once the reports have stopped for that long.
	Ephemeral time.Duration
	// IsTokenRotated says that the client's token can change, so that Run outlasts
	// the refusal of a token that has worked before.
	IsTokenRotated bool
	Logger         *slog.Logger

	// snapshot keeps its memory between renderings.
	snapshot Snapshot
	// isPrefixKnown is set once Prefix has had keys, or File was rendered from it, in this cluster.
	isPrefixKnown bool
	// supersededIndex is a recorded index that the cluster's history does not contain.
	supersededIndex uint64
	// earlierState keeps the progress of fetchStateWithoutKeys for the current mirror, since the node's log moves on.
	earlierState   *mirror
	loggedWarnings []string
	reporter       *reporter
	// constraints is nil while nothing is known of HAProxy.
	constraints atomic.Pointer[mapConstraints]
}

// RenderOnce makes the file equal to the prefix at one index.
func (r *Renderer) RenderOnce(ctx context.Context) error {
	r.reporter = newReporter(r)
	defer r.reporter.sendSingleReport(ctx)
	m, err := r.loadMirror(ctx)
	if err != nil {
		r.reporter.recordReadFailure()
		return err
	}
	if r.LiveMap != nil {
		m = r.LiveMap.attachMirror(r, m)
		if err := r.LiveMap.updateMap(ctx); err != nil {
			r.reporter.recordInstallation(m, 0, stepError{apitypes.RenderProbe, err})
			return fmt.Errorf("%s is unchanged: %s", r.File.Path, err.Error())
		}
	}
	err = r.installMirror(ctx, m)
	if errors.Is(err, errFileIsNewer) {
		r.Logger.Info("another process has rendered a later index", "path", r.File.Path)
		return nil
	}
	return err
}

// Run keeps the file current until ctx ends. After a failure it keeps the last
// good file and retries, unless the token is refused and cannot change, or the file
// cannot be registered. The file stays registered at the site's node afterwards; see Unregister.
func (r *Renderer) Run(ctx context.Context) error {
	r.reporter, r.File.isWatched = newReporter(r), true
	if r.File.ReloadCommand != "" && r.File.ProbeURL == "" && !r.File.TrustsReload {
		r.Logger.Error("the file follows the prefix, but --wait fails: a reload command can succeed while the proxy " +
			"keeps its old rules; pass --probe, or --trust-reload to accept the command's exit code")
	}
	reportContext, stopReports := context.WithCancel(ctx)
	var reports sync.WaitGroup
	reports.Go(func() { r.reporter.run(reportContext) })
	err := r.keepCurrent(ctx)
	stopReports()
	reports.Wait()
	return err
}

func (r *Renderer) keepCurrent(ctx context.Context) error {
	var m *mirror
	var hasLoaded bool
	for ctx.Err() == nil {
		var err error
		if m == nil {
			m, err = r.loadMirror(ctx)
		}
		if err == nil && !hasLoaded {
			if err := r.requireRegistration(ctx); err != nil && ctx.Err() == nil {
				return err
			}
		}
		if err == nil {
			hasLoaded = true
			err = r.followMirror(ctx, m)
		}
		if ctx.Err() != nil {
			return nil
		}
		r.reporter.recordReadFailure()
		switch client.CodeOf(err) {
		case client.Unauthenticated, client.Forbidden:
			isTokenFinal := !r.IsTokenRotated || !hasLoaded
			if isTokenFinal && (r.isRefusedByFirstEndpoint(ctx) || r.requireRegistration(ctx) != nil) {
				return err
			}
		case client.NotStored:
			if !hasLoaded {
				return err
			}
		case client.Compacted, client.HistoryMismatch, client.Internal:
			m = nil // The watch cannot resume.
		}
		r.Logger.Error("cannot read the prefix; the file stays as it is", "prefix", r.Prefix, "error", err)
		syncutil.Sleep(ctx, readRetryInterval)
	}
	return nil
}

// isRefusedByFirstEndpoint reports whether the site's own node refuses the token too. While that node is down, the
// refusal may be from a stale fallback that has yet to learn of the token.
func (r *Renderer) isRefusedByFirstEndpoint(ctx context.Context) bool {
	code := client.CodeOf(r.reporter.sendReport(context.WithoutCancel(ctx), r.reporter.buildReport()))
	return code == client.Unauthenticated || code == client.Forbidden
}

// loadMirror scans a state of the prefix that is not older than the file, or than the map in HAProxy.
func (r *Renderer) loadMirror(ctx context.Context) (*mirror, error) {
	state, hasContent, err := r.File.readState()
	if err != nil {
		return nil, err
	}
	if err := r.loadConstraints(); err != nil {
		return nil, err
	}
	r.Client.ObserveSite(state.Site)
	bound := client.WithMinIndex(state.Index)
	if r.LiveMap != nil && state.Index != 0 {
		bound = client.WithMinIndex(max(state.Index, r.File.readSentIndex(state.ClusterID)))
	}
	if state.Index == 0 && hasContent {
		// The file's index is unknown, so only a current state is sure to be as new.
		bound = client.WithMaxStaleness(client.FreshnessLimit)
	}
	m, err := scanPrefix(ctx, r.Client, r.Prefix, bound)
	code := client.CodeOf(err)
	if code == client.IndexNotReached || code == client.HistoryMismatch {
		// Either every endpoint is behind, or the cluster was restored or replaced.
		// A state that the leader confirms is right in both cases.
		m, _ = scanPrefix(ctx, r.Client, r.Prefix, client.WithLinearizable()) // The first error explains more.
	}
	switch {
	case m == nil && !hasContent && code == client.IndexNotReached:
		return nil, fmt.Errorf("%s is not written, because it was rendered at index %d; to accept an older index, "+
			"delete the hidden %s file beside it and start again: %w", r.File.Path, state.Index, stateSuffix, err)
	case m == nil && hasContent && (code == client.IndexNotReached || code == client.TooStale):
		return nil, fmt.Errorf("%s is unchanged, because it may be newer than every endpoint: %w", r.File.Path, err)
	case m == nil:
		return nil, err
	case m.index < state.Index:
		r.supersededIndex, r.isPrefixKnown = state.Index, false
	case state.isFromOtherCluster(m.clusterID):
		r.isPrefixKnown = false
	case state.Index != 0 && string(state.Prefix) == r.Prefix:
		r.isPrefixKnown = true
	}
	return m, nil
}

// followMirror installs m after each change, until the watch fails. Events are
// applied meanwhile, so a slow command delays only the next rendering.
func (r *Renderer) followMirror(ctx context.Context, m *mirror) error {
	followPrefix := m.followPrefix
	if r.LiveMap != nil {
		m, followPrefix = r.LiveMap.attachMirror(r, m), r.LiveMap.followPrefix
		defer r.flushMirror(ctx, m)
	}
	watchResult := make(chan error, 1)
	go func() { watchResult <- followPrefix(ctx, r.Client) }()
	var retry <-chan time.Time
	reloadCheck := time.NewTicker(apitypes.RendererReportInterval)
	defer reloadCheck.Stop()
	for {
		select {
		case <-m.changed:
		case <-retry:
		case <-reloadCheck.C:
			if retry == nil && r.reloadReplacedFile(ctx, m) != nil {
				retry = time.After(installRetryInterval)
			}
			continue
		case err := <-watchResult:
			if retry != nil {
				syncutil.Notify(m.changed)
			}
			return err
		}
		start := time.Now()
		retry = nil
		if err := r.installMirror(ctx, m); err != nil && ctx.Err() == nil {
			r.Logger.Error("render failed", "index", r.snapshot.Index, "error", err)
			retry = time.After(installRetryInterval)
		}
		select {
		case <-time.After(r.computeInterval() - time.Since(start)):
		case err := <-watchResult: // The next watch must not wait for the interval: a LiveMap needs it at once.
			watchResult <- err
		}
	}
}

// computeInterval returns the least time between two renderings of the current size.
func (r *Renderer) computeInterval() time.Duration {
	if r.LiveMap == nil {
		return r.MinInterval
	}
	return max(r.MinInterval, min(time.Duration(len(r.snapshot.Items))*fileIntervalPerKey, maxFileInterval))
}

// flushMirror writes the changes that only HAProxy has so far. The next scan is bounded by the file's index, so it
// could otherwise take HAProxy back, as could a restart of HAProxy while no render runs.
func (r *Renderer) flushMirror(ctx context.Context, m *mirror) {
	if m.changedIndex <= r.snapshot.Index {
		return
	}
	if err := r.installMirror(context.WithoutCancel(ctx), m); err != nil {
		r.Logger.Error("render failed", "index", r.snapshot.Index, "error", err)
	}
}

// reloadReplacedFile reloads if the proxy serves another version, or if another render has replaced the file since
// the installation of m, as when it repairs the file. Rendering it too could make two processes replace each other's
// content without end.
func (r *Renderer) reloadReplacedFile(ctx context.Context, m *mirror) error {
	path, err := resolveLinks(r.File.Path)
	if err == nil {
		err = r.File.reloadIfPending(ctx, path, r.snapshot.Index)
	}
	if errors.Is(err, errFileIsOverwritten) {
		return nil // The reporter requests the repair.
	} else if errors.Is(err, errFingerprintRemoved) {
		syncutil.Notify(m.changed) // The other process has no probe, so it accepts the file with a fingerprint.
		return nil
	}
	if err != nil && ctx.Err() == nil {
		r.Logger.Error("render failed", "index", r.snapshot.Index, "error", err)
		r.reporter.recordInstallation(m, r.snapshot.Index, err)
	}
	return err
}

// installMirror installs the selected state of m. The mirror of a LiveMap holds one already.
func (r *Renderer) installMirror(ctx context.Context, m *mirror) (err error) {
	defer func() { r.reporter.recordInstallation(m, r.snapshot.Index, err) }()
	if r.LiveMap != nil {
		return r.installState(ctx, m)
	}
	state, isSelected, err := r.selectState(ctx, m, func(state *mirror, _ *deltaQueue) error {
		return r.installState(ctx, state)
	})
	if !isSelected {
		r.snapshot.Index = state.index // The failure is that of this index.
	}
	return err
}

func (r *Renderer) installState(ctx context.Context, state *mirror) error {
	r.isPrefixKnown = state.copyTo(&r.snapshot) || r.isPrefixKnown
	if !r.isPrefixKnown && !r.AllowEmpty {
		return stepError{apitypes.RenderEmpty, fmt.Errorf(
			"prefix %q has no keys at index %d; pass --allow-empty to render it", r.Prefix, r.snapshot.Index)}
	}
	result, err := r.File.install(ctx, r.formatSnapshot, &r.snapshot, r.supersededIndex)
	if result.isChanged {
		r.Logger.Info("rendered file",
			"path", r.File.Path, "index", r.snapshot.Index, "key_count", len(r.snapshot.Items))
	}
	for _, warning := range result.warnings {
		if !slices.Contains(r.loggedWarnings, warning) {
			r.Logger.Warn(warning, "path", r.File.Path)
		}
	}
	r.loggedWarnings = result.warnings
	return err
}
