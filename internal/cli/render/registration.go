package render

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/hulvane/epilog/client"
)

// errNotRegistered reports that no node would make `--wait` wait for the file.
var errNotRegistered = errors.New("the first endpoint does not accept the file's registration")

// requireRegistration fails unless the first endpoint accepts a report now, or has accepted one for this file before.
//
// Reads fail over to the other endpoints, but reports do not. With a wrong port or scheme in the first endpoint, the
// file would follow the prefix while no node knows of it, and `--wait` would pass for a version that the proxy rejects.
// A registration outlasts restarts, so a later start may proceed while that node is down.
func (r *Renderer) requireRegistration(ctx context.Context) error {
	path, err := resolveLinks(r.File.Path)
	if err != nil {
		path = r.File.Path // The installation reports that error.
	}
	recordPath := buildSiblingPath(path, registrationSuffix)
	if endpoint, err := os.ReadFile(recordPath); err == nil && string(endpoint) == r.FirstEndpoint {
		return nil
	}
	// A node at its limit of renderers fails the prefix's waits instead of tracking the file.
	err = r.reporter.sendReport(context.WithoutCancel(ctx), r.reporter.buildReport())
	if err != nil && client.CodeOf(err) != client.Overloaded {
		return fmt.Errorf("%w, so --wait could not confirm %s; list the site's own node first: %w",
			errNotRegistered, r.File.Path, err)
	}
	_ = os.WriteFile(recordPath, []byte(r.FirstEndpoint), 0o644) // Without the record, the next start registers again.
	return nil
}

// Unregister removes the file from the site's status, after Run has returned.
func (r *Renderer) Unregister(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), reportTimeout)
	defer cancel()
	if path, err := resolveLinks(r.File.Path); err == nil {
		_ = os.Remove(buildSiblingPath(path, registrationSuffix)) // It is missing if the file was never registered.
	}
	err := r.Client.RemoveRenderer(ctx, r.reporter.output, client.WithFileID(r.reporter.fileID))
	if err != nil && client.CodeOf(err) != client.NotFound {
		r.Logger.Warn("cannot unregister the file; run `epilog site forget-render`",
			"output", r.reporter.output, "error", err)
	}
}
