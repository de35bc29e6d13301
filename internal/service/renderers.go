package service

import (
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/base/fsutil"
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
	return s.renderers.recordReport(caller, report, time.Now())
}

// RemoveRenderer ends the registration of the renderer of output, whose prefix caller must be able to read.
func (s *Service) RemoveRenderer(caller *Caller, output string) error {
	return s.renderers.removeRenderer(caller, output)
}

// LoadRenderers reads the registered renderers from the file at path, and keeps that file current from
// then on, also after an error. Each of them is failing until it reports.
func (s *Service) LoadRenderers(path string) error { return s.renderers.loadFile(path, time.Now()) }

// rendererTable holds the last report of each registered renderer. No time limit and no restart ends a
// registration, because the proxy keeps running the last file. It is safe for concurrent use.
type rendererTable struct {
	mutex sync.Mutex
	// path is empty if the table is in memory only.
	path     string
	byOutput map[string]rendererRecord
	// isUnsaved is set while the file at path lacks a change.
	isUnsaved bool
}

type rendererRecord struct {
	apitypes.RendererReport
	receivedAt, failingSince time.Time
	// secretExpiresAt is that of the token that sent the report, or zero.
	secretExpiresAt time.Time
}

func (t *rendererTable) loadFile(path string, now time.Time) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.path, t.byOutput = path, map[string]rendererRecord{}
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var reports []apitypes.RendererReport
	err = cmp.Or(err, json.Unmarshal(content, &reports))
	for _, report := range reports {
		t.byOutput[report.Output] = rendererRecord{RendererReport: report, receivedAt: now, failingSince: now}
	}
	return err
}

// saveLocked writes each renderer as the next start must see it: unconfirmed.
func (t *rendererTable) saveLocked() error {
	if !t.isUnsaved || t.path == "" {
		return nil
	}
	var reports []apitypes.RendererReport
	for _, record := range t.byOutput {
		if !record.Once {
			record.Index, record.Failure = 0, apitypes.RenderSilent
		}
		reports = append(reports, record.RendererReport)
	}
	err := fsutil.WriteFileAtomic(t.path, apitypes.Marshal(reports), 0o600)
	t.isUnsaved = err != nil
	return err
}

// recordReport needs the right to read the prefix of report, and that of the one it replaces.
func (t *rendererTable) recordReport(caller *Caller, report apitypes.RendererReport, now time.Time) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous, found := t.byOutput[report.Output]
	if err := caller.checkPrefix(report.Prefix); err != nil {
		return err
	}
	switch {
	case found && caller.checkPrefix(previous.Prefix) != nil:
		return errcode.New(errcode.Forbidden, "a renderer of another prefix has reported the output %q", report.Output)
	case found && report.Once && !previous.Once:
		return nil // A single run does not show that the registered renderer works.
	case report.Once && report.Failure == "":
		delete(t.byOutput, report.Output)
		t.isUnsaved = t.isUnsaved || found
		return t.saveLocked()
	case !found && len(t.byOutput) >= maxRendererCount:
		return errcode.New(errcode.Overloaded, "the node is at its limit of %d renderers", maxRendererCount)
	}
	record := rendererRecord{RendererReport: report, receivedAt: now, failingSince: now}
	if previous.Failure != "" {
		record.failingSince = previous.failingSince
	}
	if caller.HasToken() {
		record.secretExpiresAt = caller.record.Load().ExpiresAt
	}
	if t.byOutput == nil {
		t.byOutput = map[string]rendererRecord{}
	}
	t.byOutput[report.Output] = record
	t.isUnsaved = t.isUnsaved || !found || report.Once != previous.Once || !slices.Equal(report.Prefix, previous.Prefix)
	return t.saveLocked()
}

func (t *rendererTable) removeRenderer(caller *Caller, output string) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	record, found := t.byOutput[output]
	if !found {
		return errcode.New(errcode.NotFound, "no renderer of the output %.600q is registered at this node", output)
	} else if caller.checkPrefix(record.Prefix) != nil {
		return errcode.New(errcode.Forbidden, "this token may not read the prefix that is rendered to %q", output)
	}
	delete(t.byOutput, output)
	t.isUnsaved = true
	err := t.saveLocked()
	if err != nil {
		t.byOutput[output] = record
	}
	return err
}

// listSecretExpiries returns when the secret of each renderer expires.
func (t *rendererTable) listSecretExpiries() (expiries []time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, record := range t.byOutput {
		expiries = append(expiries, record.secretExpiresAt)
	}
	return expiries
}

// listRenderers returns the renderers in the order of their outputs.
func (t *rendererTable) listRenderers(now time.Time) (renderers []apitypes.Renderer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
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
