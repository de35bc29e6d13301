package render

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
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
// when --wait passes, HAProxy serves the change and would also load it at its next start. And an entry that HAProxy
// refuses is withheld from the file too, where it would prevent that start.
type LiveMap struct {
	// Address is that of a `stats socket` with `level admin`.
	Address string
	// Name is the map's path in HAProxy's configuration. If it is empty, that path must lead to the output file.
	Name string
	// IsNetworkMap selects FormatHAProxyIPMap instead of FormatHAProxyMap.
	IsNetworkMap bool

	renderer *Renderer
	// source follows the watch. accepted has its last selected state.
	source, accepted *mirror
	// allowsEmpty is false if source must have had a key before it may replace the map.
	allowsEmpty bool
	// revision is that of the map after the last update, or "" if its content is unknown.
	revision          string
	hasOrderedLookups bool
	sent              sentEntries
	// attemptedVersion is the runtimeapi.Map.Version that the last attempt found, or "".
	attemptedVersion string
	// replacementTime is the duration of the last replacement.
	replacementTime time.Duration
	// processID is that of the process from which the Renderer's constraints are, or "" after HAProxy was unreachable.
	processID string
	// installed is the file's last installation. installedSignal is notified at each.
	installed       atomic.Pointer[installation]
	installedSignal chan struct{}
	// isInvisible is set while HAProxy's processes are not visible, so that a reload in progress cannot be detected.
	isInvisible  atomic.Bool
	failingSince time.Time
	loggedError  string
	status       atomic.Pointer[liveStatus]
}

// installation is one version of the file. Two with the same index differ in their address.
type installation struct{ index uint64 }

// liveStatus is what a report says about HAProxy.
type liveStatus struct {
	// isSynchronized is set while the process that accepts connections has every state of accepted.
	isSynchronized bool
	// isFailing is set for a failure that an operator must know of. failedIndex is the state that caused it, or 0.
	isFailing   bool
	failedIndex uint64
	// settled is the last installation after which no process was about to take over with an earlier file, or nil.
	settled *installation
}

// attachMirror makes source the next origin of the map, and returns the mirror for the file.
func (l *LiveMap) attachMirror(renderer *Renderer, source *mirror) *mirror {
	if l.source != source {
		if l.renderer == nil {
			l.renderer = renderer // The reporter reads it concurrently once there is a status.
		}
		l.source, l.allowsEmpty = source, renderer.isPrefixKnown || renderer.AllowEmpty
		l.accepted = &mirror{
			prefix: source.prefix, clusterID: source.clusterID, siteName: source.siteName,
			changed: make(chan struct{}, 1),
		}
		l.revision, l.installedSignal = "", make(chan struct{}, 1)
		l.installed.Store(nil)
		l.sent.verifiedIndex.Store(0)
		l.status.Store(&liveStatus{})
	}
	return l.accepted
}

// followPrefix updates HAProxy after each event, until the watch fails or ctx ends.
func (l *LiveMap) followPrefix(ctx context.Context, connection *client.Client) error {
	watchResult := make(chan error, 1)
	go func() { watchResult <- l.source.followPrefix(ctx, connection) }()
	readbackContext, stopReadback := context.WithCancel(ctx)
	var readback sync.WaitGroup
	readback.Go(func() { l.repeatReadback(readbackContext) })
	defer readback.Wait()
	defer stopReadback()
	check := time.NewTicker(liveCheckInterval)
	defer check.Stop()
	for {
		start := time.Now()
		if err := l.updateMap(ctx); err != nil {
			// An attempt can format the whole map, so each change must not cause another.
			l.waitForRetry(ctx, 10*min(time.Since(start), liveFailureDelay/10))
		}
		select {
		case <-l.source.changed:
		case <-l.installedSignal:
		case <-check.C:
		case err := <-watchResult:
			return err
		}
	}
}

// waitForRetry returns after delay, or as soon as HAProxy has another map than the one on which the last attempt
// failed.
func (l *LiveMap) waitForRetry(ctx context.Context, delay time.Duration) {
	deadline := time.Now().Add(delay)
	for syncutil.Sleep(ctx, liveCheckInterval) && time.Now().Before(deadline) {
		session, err := runtimeapi.Open(ctx, l.Address)
		if err != nil {
			l.attemptedVersion = "" // In a container, the next process can have the same ID.
			continue
		}
		target, err := l.findMap(session)
		if session.Close(); err == nil && target.Version != l.attemptedVersion {
			return
		}
	}
}

// recordInstallation notes a new version of the file. It is safe to call during updateMap.
func (l *LiveMap) recordInstallation(index uint64) {
	l.installed.Store(&installation{index})
	syncutil.Notify(l.installedSignal)
}

// updateMap brings HAProxy to the selected state of source, and passes that state on to the file.
func (l *LiveMap) updateMap(ctx context.Context) error {
	// The order matters. A reload that starts after the search reads this file or a later one, and one that has ended
	// before it shows as another process below.
	installed, processID := l.installed.Load(), l.processID
	isReloading, isVisible := true, !l.isInvisible.Load()
	if installed != l.status.Load().settled && processID != "" {
		isReloading, isVisible = findHAProxyReload(procDirectory, processID)
	}
	if l.source.selection != nil && len(l.source.selection.faults) > 0 {
		_ = l.useMap(ctx, func(runtimeapi.Map) error { return nil }) // Another process may accept those entries.
	}
	hasProgressed := l.source.hasProgressed.Swap(false)
	state, isSelected, err := l.renderer.selectState(ctx, l.source, func(state *mirror, queue *deltaQueue) error {
		if !state.hasHeldKeys && !l.allowsEmpty {
			return nil
		}
		return l.serveState(ctx, state, queue)
	})
	if err != nil {
		l.revision = "" // The commands of the queue are lost.
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	l.recordOutcome(state.index, err)
	if l.processID == processID {
		l.recordVisibility(isVisible)
	}
	if !isReloading && l.processID == processID || !state.hasHeldKeys && !l.allowsEmpty {
		l.setStatus(func(status *liveStatus) { status.settled = installed })
	}
	// A failure to send does not hold the file back, because the next start of HAProxy needs it.
	if isSelected {
		l.accepted.adoptState(state)
	}
	if isSelected && hasProgressed {
		l.accepted.hasProgressed.Store(true)
	}
	return err
}

func (l *LiveMap) recordVisibility(isVisible bool) {
	if wasInvisible := l.isInvisible.Swap(!isVisible); !isVisible && !wasInvisible && !l.renderer.File.TrustsReload {
		l.renderer.Logger.Error("HAProxy's processes are not visible, so --wait fails: a reload in progress could " +
			"lift a confirmed block; run render on its Linux host or in its PID namespace, or pass --trust-reload")
	}
}

// serveState sends state to HAProxy. It fails with a faultError if the file must not get that state either.
func (l *LiveMap) serveState(ctx context.Context, state *mirror, queue *deltaQueue) error {
	err := l.useMap(ctx, func(target runtimeapi.Map) error { return l.sendState(target, state, queue) })
	if refusal, isRefused := errors.AsType[*runtimeapi.RefusedEntriesError](err); isRefused {
		l.renderer.Logger.Error("HAProxy refuses an entry", "error", refusal)
		l.recordRefusal(state, refusal.Entries)
	} else if _, hasFaults := errors.AsType[*faultError](err); hasFaults || err == nil {
		return err
	} else if l.accepted.hasVersion(state.version) {
		return err
	}
	_, formatErr := l.listEntries(state)
	return cmp.Or(formatErr, err)
}

// recordRefusal adds the items of state that have the lines in entries to the Renderer's constraints.
func (l *LiveMap) recordRefusal(state *mirror, entries []runtimeapi.Entry) {
	constraints, isRefused := *l.renderer.constraints.Load(), map[runtimeapi.Entry]bool{}
	constraints.Refused = slices.DeleteFunc(slices.Clone(constraints.Refused), func(item Item) bool {
		return !l.source.hasItem(item)
	})
	for _, entry := range entries {
		if l.IsNetworkMap {
			entry.Key = "" // HAProxy parses every network, whose line can have another key than its item.
		}
		isRefused[entry] = true
	}
	state.values.Scan(func(key, value string) bool {
		entry := runtimeapi.Entry{Key: key, Value: value}
		if l.IsNetworkMap {
			entry.Key = ""
		}
		if isRefused[entry] && l.renderer.hasLine(key) {
			constraints.Refused = append(constraints.Refused, Item{key, value})
		}
		return true
	})
	l.renderer.setConstraints(constraints)
}

// useMap opens a new connection, because an old one would stay with the previous process after a reload.
func (l *LiveMap) useMap(ctx context.Context, use func(runtimeapi.Map) error) error {
	previousID := l.processID
	l.processID, l.attemptedVersion = "", ""
	session, err := runtimeapi.Open(ctx, l.Address)
	if err != nil {
		return fmt.Errorf("%w: %w", errUnreachable, err)
	}
	defer session.Close()
	target, err := l.findMap(session)
	if err != nil {
		return err
	}
	if l.attemptedVersion = target.Version; target.ProcessID != previousID {
		valueType, err := target.DetectValueType()
		if err != nil {
			return err
		}
		isExact, isNested, err := target.ClassifyLookups()
		if err != nil {
			return err
		}
		if l.renderer.setConstraints(mapConstraints{ValueType: valueType, IsExact: isExact, IsNested: isNested}) {
			l.source.hasOutdatedFaults = true
		}
		l.revision = ""
	}
	l.processID = target.ProcessID
	return use(target)
}

func (l *LiveMap) sendState(target runtimeapi.Map, state *mirror, queue *deltaQueue) error {
	isKnown := target.Revision == l.revision && !l.sent.hasDifference.Load()
	if isKnown && !queue.needsReplacement && len(queue.deltas) == 0 {
		return nil
	} else if !isKnown {
		l.setStatus(func(status *liveStatus) { status.isSynchronized = false })
	}
	l.sent.mutex.Lock()
	defer l.sent.mutex.Unlock()
	l.sent.mapVersion = ""
	// A disk that fails must not keep a block from HAProxy, and the file's installation reports it.
	_ = l.renderer.File.writeSentRecord(sentRecord{state.clusterID, state.index})
	// The replacement also repairs a delta that has failed, or explains its failure.
	if !isKnown || queue.needsReplacement || l.sendDeltas(target, queue.deltas) != nil {
		if err := l.replaceMap(target, state); err != nil {
			if len(queue.deltas) > 1 {
				l.revision = "" // Some of them may have been applied.
			}
			return err
		}
	}
	if !isKnown {
		l.renderer.Logger.Info("loaded the map into HAProxy",
			"map", target.Name, "index", state.index, "key_count", state.values.Len())
	}
	target, err := l.findMap(target.Session)
	l.revision, l.sent.mapVersion = target.Revision, target.Version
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
		if change.exists && !l.renderer.constraints.Load().ValueType.AcceptsValue(change.entry.Value) {
			return runtimeapi.ErrNeedsReplacement // Its Formatter reports the fault.
		}
		if err := change.sendTo(target, l.hasOrderedLookups); err != nil {
			return err
		}
		l.sent.recordDelta(change)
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
	if l.hasOrderedLookups, err = target.HasOrderedLookups(); err != nil {
		return err
	}
	err = target.ReplaceEntries(entries)
	if l.replacementTime = time.Since(start); err == nil {
		l.sent.recordReplacement(entries, state.index, start)
	}
	return err
}

// listEntries parses the Formatter's output, so that the map and the file cannot differ.
func (l *LiveMap) listEntries(state *mirror) ([]runtimeapi.Entry, error) {
	var snapshot Snapshot
	state.copyTo(&snapshot)
	var content strings.Builder
	output := newOutput(&content, snapshot.Prefix)
	formatErr := errors.Join(l.renderer.formatSnapshot(output, &snapshot), output.Flush())
	if err := cmp.Or(output.unrenderable.requireUsable(l.renderer.File.IsStrict), formatErr); err != nil {
		return nil, err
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
		l.setStatus(func(status *liveStatus) { *status = liveStatus{isSynchronized: true, settled: status.settled} })
		return
	}
	if l.failingSince.IsZero() {
		l.failingSince = time.Now()
	}
	next := liveStatus{isFailing: time.Since(l.failingSince) >= liveFailureDelay}
	if _, hasFaults := errors.AsType[stepError](err); hasFaults || errors.Is(err, runtimeapi.ErrRefused) {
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

// qualifyReport withdraws the index of the file unless HAProxy has it. The caller has read that index from source,
// and a state reaches the file only after the status reflects it. It is safe for concurrent use.
func (l *LiveMap) qualifyReport(report *client.RendererReport, source *mirror) {
	status := l.status.Load()
	report.IsProbed = !l.isInvisible.Load() // It is set before the status that settles an installation.
	// A single run confirms nothing, so it has no reload to wait for.
	if status == nil || status.isSynchronized && !l.renderer.File.isWatched {
		return
	} else if status.isSynchronized {
		if status.settled != l.installed.Load() {
			report.Index = min(report.Index, cmp.Or(status.settled, &installation{}).index)
		}
		if verifiedAt := l.sent.verifiedAt.Load(); verifiedAt != nil {
			report.ReadbackAge = max(time.Since(*verifiedAt), time.Nanosecond)
		}
		if report.Failure == "" && source != nil {
			report.Index = l.sent.limitIndex(report.Index, source)
		}
		return
	}
	report.Index = status.failedIndex
	if status.isFailing && report.Failure == "" {
		report.Failure = apitypes.RenderProbe
	}
}
