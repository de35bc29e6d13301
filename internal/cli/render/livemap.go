package render

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/cli/render/runtimeapi"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

const (
	// liveCheckInterval is how soon a restart or a reload of HAProxy is noticed without a change.
	liveCheckInterval = 100 * time.Millisecond
	// liveFailureDelay is how long HAProxy may be unreachable, as during a restart, before that is a failure.
	liveFailureDelay = 5 * time.Second
	// minTimedDeltaCount commands are timed before their speed is judged.
	minTimedDeltaCount = 4
	// fileIntervalPerKey spaces the rewrites of the file beside a LiveMap. Writing a key takes about 0.5 µs, so
	// the rewrites take 5% of a core. maxFileInterval keeps them well within the default timeout of --wait.
	fileIntervalPerKey = 10 * time.Microsecond
	maxFileInterval    = 10 * time.Second
)

// errUnreachable reports that no process of HAProxy has the map, so that none can accept or refuse a state.
var errUnreachable = errors.New("cannot reach the map in HAProxy")

// LiveMap keeps the copy of a map file in a running HAProxy equal to the prefix.
//
// It sits between the watch and the file: a state reaches HAProxy at once, and then the mirror from which the file is
// written at its own, slower rate. The reports name the index of the file, and only while HAProxy is synchronized. So
// when --wait passes, HAProxy serves the change and would also load it at its next start. And a value that HAProxy
// refuses stays out of the file, where it would prevent that start.
type LiveMap struct {
	// Address is that of a `stats socket` with `level admin`.
	Address string
	// Name is the map's path in HAProxy's configuration. If it is empty, that path must lead to the output file.
	Name string
	// IsNetworkMap selects FormatHAProxyIPMap instead of FormatHAProxyMap.
	IsNetworkMap bool

	renderer *Renderer
	// source follows the watch. accepted has the last state of source that HAProxy has not refused.
	source, accepted *mirror
	// allowsEmpty is false if source must have had a key before it may replace the map.
	allowsEmpty bool
	// revision is that of the map after the last update, or "" if its content is unknown.
	revision          string
	hasOrderedLookups bool
	// replacementTime is the duration of the last replacement.
	replacementTime time.Duration
	// refusal lasts until HAProxy accepts a state. Its entry is not sent to the same process again, since each
	// attempt takes memory there.
	refusal           *runtimeapi.RefusedEntryError
	refusingProcessID string
	failingSince      time.Time
	loggedError       string
	status            atomic.Pointer[liveStatus]
}

// liveStatus is what a report says about HAProxy.
type liveStatus struct {
	// isSynchronized is set while the process that accepts connections has every state of accepted.
	isSynchronized bool
	// isFailing is set for a failure that an operator must know of. failedIndex is the state that caused it, or 0.
	isFailing   bool
	failedIndex uint64
}

// attachMirror makes source the next origin of the map, and returns the mirror for the file.
func (l *LiveMap) attachMirror(renderer *Renderer, source *mirror) *mirror {
	if l.source != source {
		l.renderer, l.source, l.allowsEmpty = renderer, source, renderer.isPrefixKnown || renderer.AllowEmpty
		l.accepted = &mirror{
			prefix: source.prefix, clusterID: source.clusterID, siteName: source.siteName,
			changed: make(chan struct{}, 1),
		}
		source.queue = &deltaQueue{isNetworkMap: l.IsNetworkMap}
		l.revision = ""
		l.status.Store(&liveStatus{})
	}
	return l.accepted
}

// followPrefix updates HAProxy after each event, until the watch fails or ctx ends.
func (l *LiveMap) followPrefix(ctx context.Context, connection *client.Client) error {
	watchResult := make(chan error, 1)
	go func() { watchResult <- l.source.followPrefix(ctx, connection) }()
	check := time.NewTicker(liveCheckInterval)
	defer check.Stop()
	for {
		start := time.Now()
		if err := l.updateMap(ctx); err != nil {
			// An attempt can format the whole map, so each change must not cause another.
			syncutil.Sleep(ctx, max(liveCheckInterval, 10*min(time.Since(start), liveFailureDelay/10)))
		}
		select {
		case <-l.source.changed:
		case <-check.C:
		case err := <-watchResult:
			return err
		}
	}
}

// updateMap brings HAProxy to the current state of source, and passes that state on unless HAProxy refuses it.
func (l *LiveMap) updateMap(ctx context.Context) error {
	state, queue := l.source.takeState()
	var err error
	if state.hasHeldKeys || l.allowsEmpty {
		err = l.sendState(ctx, state, queue)
	}
	if err != nil {
		l.revision = "" // The commands of queue are lost.
	} else {
		l.refusal = nil
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	l.recordOutcome(state.index, err)
	// Other failures do not hold the file back: the first start of HAProxy needs it, and with --strict its own
	// rendering reports the entry. A refusal does, also while HAProxy is down, which could not start on that entry.
	if l.refusal == nil {
		l.accepted.adoptState(state)
	}
	return err
}

// sendState uses a new connection, because an old one would stay with the previous process after a reload.
func (l *LiveMap) sendState(ctx context.Context, state *mirror, queue deltaQueue) error {
	session, err := runtimeapi.Open(ctx, l.Address)
	if err != nil {
		return fmt.Errorf("%w: %w", errUnreachable, err)
	}
	defer session.Close()
	target, err := l.findMap(session)
	if err != nil {
		return err
	}
	isKnown := target.Revision == l.revision
	if isKnown && !queue.needsReplacement && len(queue.deltas) == 0 {
		return nil
	} else if !isKnown {
		l.setStatus(func(status *liveStatus) { status.isSynchronized = false })
	}
	// The replacement also repairs a delta that has failed, or explains its failure.
	if !isKnown || queue.needsReplacement || l.sendDeltas(target, queue.deltas) != nil {
		if err := l.replaceMap(target, state); err != nil {
			return err
		}
	}
	if !isKnown {
		l.renderer.Logger.Info("loaded the map into HAProxy",
			"map", target.Name, "index", state.index, "key_count", state.values.Len())
	}
	target, err = l.findMap(session)
	l.revision = target.Revision
	return err
}

// sendDeltas gives up once a replacement would be sooner. Before version 2.9, a deletion costs HAProxy a hundredth
// of one, so a stream of deletions could otherwise delay a later block without bound.
func (l *LiveMap) sendDeltas(target runtimeapi.Map, deltas []delta) error {
	start := time.Now()
	for sentCount, change := range deltas {
		if sentCount >= minTimedDeltaCount &&
			time.Since(start)/time.Duration(sentCount)*time.Duration(len(deltas)-sentCount) > l.replacementTime {
			return runtimeapi.ErrNeedsReplacement
		}
		if err := change.sendTo(target, l.hasOrderedLookups); err != nil {
			return err
		}
	}
	return nil
}

// replaceMap sends the lines that the file of state has.
func (l *LiveMap) replaceMap(target runtimeapi.Map, state *mirror) (err error) {
	start := time.Now()
	entries, err := l.listEntries(state)
	if err != nil {
		return err
	}
	if l.refusal != nil && l.refusingProcessID == target.ProcessID && slices.Contains(entries, l.refusal.Entry) {
		return l.refusal
	}
	if l.hasOrderedLookups, err = target.HasOrderedLookups(); err != nil {
		return err
	}
	err = target.ReplaceEntries(entries)
	l.replacementTime = time.Since(start)
	if refusal, isRefused := errors.AsType[*runtimeapi.RefusedEntryError](err); isRefused {
		l.refusal, l.refusingProcessID = refusal, target.ProcessID
	}
	return err
}

// listEntries parses the Formatter's output, so that the map and the file cannot differ.
func (l *LiveMap) listEntries(state *mirror) ([]runtimeapi.Entry, error) {
	var snapshot Snapshot
	state.copyTo(&snapshot)
	var content strings.Builder
	output := &Output{Writer: bufio.NewWriterSize(&content, outputBufferSize)}
	if err := errors.Join(l.renderer.Format(output, &snapshot), output.Flush()); err != nil {
		return nil, err
	}
	if err := output.unrenderable.buildError(); err != nil && l.renderer.File.IsStrict {
		return nil, fmt.Errorf("the map is unchanged because of --strict: %w", err)
	}
	entries := make([]runtimeapi.Entry, 0, len(snapshot.Items))
	for line := range strings.Lines(strings.TrimPrefix(content.String(), fileHeader)) {
		key, value, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " ")
		entries = append(entries, runtimeapi.Entry{Key: key, Value: value})
	}
	return entries, nil
}

// findMap returns the one map that HAProxy has loaded from the output file.
func (l *LiveMap) findMap(session *runtimeapi.Session) (runtimeapi.Map, error) {
	maps, err := session.ListMaps()
	if err != nil {
		return runtimeapi.Map{}, fmt.Errorf("%w: %s", errUnreachable, err.Error())
	}
	var names []string
	var matches []runtimeapi.Map
	for _, candidate := range maps {
		names = append(names, candidate.Name)
		if candidate.Name == l.Name || l.Name == "" && isPathOf(candidate.Name, l.renderer.File.Path) {
			matches = append(matches, candidate)
		}
	}
	if len(matches) != 1 {
		return runtimeapi.Map{}, fmt.Errorf("%w: %d of its maps %q are the output, expected 1; spell the path in "+
			"one way in its configuration, and pass that as --haproxy-map if it differs",
			errUnreachable, len(matches), names)
	}
	return matches[0], nil
}

// isPathOf reports whether name, from HAProxy's configuration, is the file at the absolute path. The runtime API does
// not tell the directory from which a relative name was resolved, so it must be the end of path.
func isPathOf(name, path string) bool {
	if !filepath.IsAbs(name) {
		return strings.HasSuffix(path, "/"+filepath.Clean(name))
	}
	resolvedName, nameErr := filepath.EvalSymlinks(name)
	resolvedPath, pathErr := filepath.EvalSymlinks(path)
	return name == path || nameErr == nil && pathErr == nil && resolvedName == resolvedPath
}

// recordOutcome sets the status after the attempt to send the state at index.
func (l *LiveMap) recordOutcome(index uint64, err error) {
	if err == nil {
		l.failingSince, l.loggedError = time.Time{}, ""
		l.setStatus(func(status *liveStatus) { *status = liveStatus{isSynchronized: true} })
		return
	}
	if l.failingSince.IsZero() {
		l.failingSince = time.Now()
	}
	next := liveStatus{isFailing: time.Since(l.failingSince) >= liveFailureDelay}
	if errors.Is(err, runtimeapi.ErrRefused) || errors.Is(err, ErrUnrenderable) {
		next = liveStatus{isFailing: true, failedIndex: index}
	}
	if next.isFailing && err.Error() != l.loggedError {
		l.loggedError = err.Error()
		l.renderer.Logger.Error("HAProxy keeps its previous map", "index", index, "error", err)
	}
	l.setStatus(func(status *liveStatus) { *status = next })
}

// setStatus sends a report if update changes the status.
func (l *LiveMap) setStatus(update func(*liveStatus)) {
	status := *l.status.Load()
	if update(&status); *l.status.Swap(&status) != status {
		syncutil.Notify(l.renderer.reporter.changed)
	}
}

// qualifyReport withdraws the index of the file unless HAProxy has it. The caller has read that index before, and a
// state reaches the file only after the status reflects it. It is safe for concurrent use.
func (l *LiveMap) qualifyReport(report *client.RendererReport) {
	report.IsProbed = true
	status := l.status.Load()
	if status == nil || status.isSynchronized {
		return
	}
	report.Index = status.failedIndex
	if status.isFailing && report.Failure == "" {
		report.Failure = apitypes.RenderProbe
	}
}
