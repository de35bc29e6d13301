package service

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

const (
	// maxRendererCount and maxOutputSize bound a node's status, which peers poll.
	maxRendererCount = 128
	maxOutputSize    = 512
	// rendererSilence is how long after its last report a renderer counts as failed.
	rendererSilence = 10 * apitypes.RendererReportInterval
	// rendererLifetime is how long after its last report a renderer is forgotten. It
	// lets an alert fire, and ends the alarm of a renderer that was killed for good.
	rendererLifetime = 10 * time.Minute
)

// RecordRenderer stores the report of a program that renders keys which caller may
// read. It works on a node that is not ready too.
func (s *Service) RecordRenderer(caller *Caller, report apitypes.RendererReport) error {
	switch {
	case report.Output == "" || len(report.Output) > maxOutputSize:
		return errcode.New(errcode.InvalidRequest, "output has %d bytes, expected 1 to %d",
			len(report.Output), maxOutputSize)
	case len(report.Prefix) > kv.MaxKeySize:
		return errcode.New(errcode.TooLarge, "prefix has %d bytes, over the limit of %d",
			len(report.Prefix), kv.MaxKeySize)
	case !report.Failure.IsValid():
		return errcode.New(errcode.InvalidRequest, "failure %.64q is unknown", report.Failure)
	}
	return s.renderers.recordReport(report, time.Now(), caller.checkPrefix)
}

// rendererTable holds the renderers' last reports, in memory only: each running
// renderer repeats its own. The zero value is empty. It is safe for concurrent use.
type rendererTable struct {
	mutex    sync.Mutex
	byOutput map[string]rendererRecord
}

type rendererRecord struct {
	apitypes.RendererReport
	receivedAt, failingSince time.Time
}

// recordReport needs checkPrefix to accept the prefix of report, and that of the one it replaces.
func (t *rendererTable) recordReport(
	report apitypes.RendererReport, now time.Time, checkPrefix func([]byte) error,
) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeExpiredLocked(now)
	previous, found := t.byOutput[report.Output]
	if err := checkPrefix(report.Prefix); err != nil {
		return err
	}
	switch {
	case found && checkPrefix(previous.Prefix) != nil:
		return errcode.New(errcode.Forbidden, "a renderer of another prefix has reported the output %q", report.Output)
	case report.Once && report.Failure == "":
		delete(t.byOutput, report.Output)
		return nil
	case !found && len(t.byOutput) >= maxRendererCount:
		return errcode.New(errcode.Overloaded, "the node is at its limit of %d renderers", maxRendererCount)
	}
	record := rendererRecord{RendererReport: report, receivedAt: now, failingSince: now}
	if previous.Failure != "" {
		record.failingSince = previous.failingSince
	}
	if t.byOutput == nil {
		t.byOutput = map[string]rendererRecord{}
	}
	t.byOutput[report.Output] = record
	return nil
}

func (t *rendererTable) removeExpiredLocked(now time.Time) {
	maps.DeleteFunc(t.byOutput, func(_ string, record rendererRecord) bool {
		return now.Sub(record.receivedAt) > rendererLifetime
	})
}

// listRenderers returns the renderers in the order of their outputs.
func (t *rendererTable) listRenderers(now time.Time) (renderers []apitypes.Renderer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeExpiredLocked(now)
	for _, record := range t.byOutput {
		renderer := apitypes.Renderer{
			Output: record.Output, Prefix: record.Prefix, Index: record.Index, Failure: record.Failure,
			Once: record.Once,
		}
		if !record.Once && now.Sub(record.receivedAt) > rendererSilence {
			renderer.Failure = apitypes.RenderSilent
		}
		if renderer.Failure != "" {
			renderer.FailingForMs = now.Sub(record.failingSince).Milliseconds()
		}
		renderers = append(renderers, renderer)
	}
	slices.SortFunc(renderers, func(a, b apitypes.Renderer) int { return cmp.Compare(a.Output, b.Output) })
	return renderers
}
