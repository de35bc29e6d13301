package render

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/bootclock"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// reportTimeout bounds how long a node that hangs delays the exit.
const reportTimeout = 2 * time.Second

// stepError is the failure of a step that a site's status names.
type stepError struct {
	step apitypes.RenderFailure
	error
}

func (e stepError) Unwrap() error { return e.error }

// reporter tells the site's node how far a Renderer has got. Once the file is registered,
// no failure to report affects it. It is safe for concurrent use.
type reporter struct {
	renderer *Renderer
	output   string
	proxyID  string
	changed  chan struct{}

	// sendMutex is held during a report, and guards hasWarned and fileID.
	sendMutex sync.Mutex
	hasWarned bool
	fileID    string

	mutex sync.Mutex
	// The last installation was of source at index.
	source                      *mirror
	index                       uint64
	installFailure, readFailure apitypes.RenderFailure
}

func newReporter(renderer *Renderer) *reporter {
	host, _ := os.Hostname() // The path alone still identifies the file.
	var qualifiers []string
	if renderer.LiveMap != nil {
		qualifiers = []string{renderer.LiveMap.Address}
	}
	return &reporter{
		renderer: renderer, output: host + ":" + renderer.File.Path,
		proxyID: renderer.File.identifyProxy(qualifiers...), changed: make(chan struct{}, 1),
	}
}

// identifyFile returns an ID that differs between all existing files with that path, on any host and in
// any container, and between their proxies, or "" if the directory is missing. It can change at a reboot.
func identifyFile(path, proxyID string) string {
	path, linkErr := resolveLinks(path)
	var directory syscall.Stat_t
	if linkErr != nil || syscall.Stat(filepath.Dir(path), &directory) != nil {
		return ""
	}
	bootID := []byte(bootclock.ReadBootID())
	return fmt.Sprintf("%.16x%s%s", sha256.Sum256(fmt.Append(bootID, directory.Dev, directory.Ino)),
		apitypes.ProxySeparator, proxyID)
}

// recordInstallation notes the outcome err of installing source at index.
func (r *reporter) recordInstallation(source *mirror, index uint64, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.source, r.index, r.installFailure, r.readFailure = source, index, "", ""
	if r.renderer.LiveMap != nil {
		r.renderer.LiveMap.recordInstallation(index)
	}
	if failure, found := errors.AsType[stepError](err); found {
		r.installFailure = failure.step
	} else if err != nil && !errors.Is(err, errFileIsNewer) {
		r.installFailure = apitypes.RenderInstall
	}
	syncutil.Notify(r.changed)
}

// recordReadFailure notes that the file no longer follows the prefix. That ends with
// the next installation, or the next progress of the watch.
func (r *reporter) recordReadFailure() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.readFailure = apitypes.RenderRead
	if r.source != nil {
		r.source.hasProgressed.Store(false)
	}
	syncutil.Notify(r.changed)
}

// checkFile withdraws the last installation and requests another if the file is no longer the installed one.
func (r *reporter) checkFile() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.source != nil && r.installFailure == "" && r.renderer.File.isOverwritten(r.index) {
		r.renderer.Logger.Warn("another program has changed or deleted the file, so it is rendered again",
			"path", r.renderer.File.Path)
		syncutil.Notify(r.source.changed)
		r.source = nil
	}
}

func (r *reporter) buildReport() client.RendererReport {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	report := client.RendererReport{
		Output: r.output, Prefix: []byte(r.renderer.Prefix), Failure: r.installFailure,
		IsProbed: r.renderer.File.ProbeURL != "", Ephemeral: r.renderer.Ephemeral,
	}
	if r.source != nil {
		report.Site = r.source.siteName
	}
	if r.source != nil && !r.renderer.File.isRepairPending() {
		report.Index = r.source.extendIndex(r.index)
	}
	if r.readFailure != "" && (r.source == nil || !r.source.hasProgressed.Load()) {
		report.Failure = r.readFailure
	}
	if r.renderer.LiveMap != nil {
		r.renderer.LiveMap.qualifyReport(&report, r.source)
	}
	// Without a command or a socket, the file itself is the result, and render claims nothing about a proxy.
	file := &r.renderer.File
	needsProof := file.isWatched && !file.TrustsReload && (file.ReloadCommand != "" || r.renderer.LiveMap != nil)
	if needsProof && !report.IsProbed && report.Failure == "" {
		report.Failure = apitypes.RenderProbe
	}
	return report
}

func (r *reporter) isInstallationServed(ctx context.Context) bool {
	r.mutex.Lock()
	index := r.index
	r.mutex.Unlock()
	return r.renderer.File.isServed(ctx, index)
}

// run repeats the report until ctx ends.
func (r *reporter) run(ctx context.Context) {
	syncutil.Repeat(ctx, apitypes.RendererReportInterval, r.changed, func() {
		r.checkFile()
		report := r.buildReport()
		// Each confirmation rests on a new answer of the proxy, which may have restarted since the installation.
		isConfirmation := report.Index != 0 && report.Failure == ""
		if isConfirmation && !r.isInstallationServed(context.WithoutCancel(ctx)) {
			report.Index = 0
		}
		// A request that was cancelled could arrive after Unregister.
		_ = r.sendReport(context.WithoutCancel(ctx), report) // The next report is the retry.
	})
}

// sendSingleReport ends a single run. It leaves a failure in the site's status, unless ctx has ended.
func (r *reporter) sendSingleReport(ctx context.Context) {
	if ctx.Err() == nil {
		report := r.buildReport()
		report.Once = true
		_ = r.sendReport(ctx, report) // The exit code has the same result.
	}
}

func (r *reporter) sendReport(ctx context.Context, report client.RendererReport) error {
	r.sendMutex.Lock()
	defer r.sendMutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	r.fileID = cmp.Or(identifyFile(r.renderer.File.Path, r.proxyID), r.fileID)
	report.FileID = r.fileID
	err := r.renderer.Client.ReportRenderer(ctx, report)
	if err != nil && !r.hasWarned && !report.Once {
		r.renderer.Logger.Warn("cannot report to the first endpoint, so it cannot confirm this file", "error", err)
	}
	r.hasWarned = err != nil
	return err
}
