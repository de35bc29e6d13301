package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/hulvane/epilog/internal/service/apitypes"
)

// GetStatus returns the status of the first endpoint that answers, ready or not.
func (c *Client) GetStatus(ctx context.Context) (Status, error) {
	return fetchJSON[Status](ctx, c, newCall(kindQuery, http.MethodGet, statusPath, nil))
}

// GetFleetStatus returns the status of every voter and every site on the roster, as a
// current endpoint sees them if there is one. WithSites narrows them.
func (c *Client) GetFleetStatus(ctx context.Context, options ...Option) (FleetStatus, error) {
	request := newCall(kindFleet, http.MethodGet, "/v1/fleet/status", nil, options...)
	request.query.Del("min_percent") // A status has no verdict.
	return fetchJSON[FleetStatus](ctx, c, request)
}

// WaitFleet returns once every site that is not in maintenance has applied index, or after
// timeout with Complete false and the sites that are behind. To show progress, call it
// repeatedly with a short timeout and WithNamesOnly: the node remembers which
// sites are done. It confirms them before it reports Complete, which can prolong that call by a few seconds.
func (c *Client) WaitFleet(
	ctx context.Context, index uint64, timeout time.Duration, options ...Option,
) (WaitResult, error) {
	options = append([]Option{withNumber("index", index), WithTimeout(timeout)}, options...)
	return fetchJSON[WaitResult](ctx, c, newCall(kindFleet, http.MethodGet, "/v1/fleet/wait", nil, options...))
}

// VerifyFleet compares the state of every site at one index. A site that has not
// answered after timeout makes the verdict VerdictIncomplete.
func (c *Client) VerifyFleet(ctx context.Context, timeout time.Duration, options ...Option) (VerifyResult, error) {
	options = append([]Option{WithTimeout(timeout)}, options...)
	return fetchJSON[VerifyResult](ctx, c, newCall(kindFleet, http.MethodPost, "/v1/fleet/verify", nil, options...))
}

// WithFullVerification makes VerifyFleet read every value at every node, which takes 1 to 2 minutes for 30 GB.
func WithFullVerification() Option { return withParameter("full", "true") }

// SetMaintenance records whether a site is expected to be down.
func (c *Client) SetMaintenance(ctx context.Context, name string, isEnabled bool, options ...Option) (uint64, error) {
	return c.commitWrite(ctx,
		newPost("/v1/sites/"+url.PathEscape(name)+"/maintenance", apitypes.Maintenance{Enabled: &isEnabled}, options))
}

// ReportRenderer tells the first endpoint, which is taken to be the program's own site,
// how far a program that renders a prefix has got. It makes one attempt.
func (c *Client) ReportRenderer(ctx context.Context, report RendererReport) error {
	request := newCall(kindQuery, http.MethodPut, renderersPath, apitypes.Marshal(report), WithFileID(report.FileID))
	request.isProbed, request.ephemeral, request.siteName = report.IsProbed, report.Ephemeral, report.Site
	request.readbackAge = report.ReadbackAge
	receiveJSON(request, &struct{}{})
	return c.sendAttempt(ctx, 0, request)
}

// RemoveRenderer ends the registration of a RendererReport's Output at the first endpoint.
// It makes one attempt.
func (c *Client) RemoveRenderer(ctx context.Context, output string, options ...Option) error {
	request := newCall(kindQuery, http.MethodDelete, renderersPath, nil, options...)
	request.query.Set("output", output)
	receiveJSON(request, &struct{}{})
	return c.sendAttempt(ctx, 0, request)
}

// WithFileID limits RemoveRenderer to the registration with that RendererReport.FileID.
func WithFileID(fileID string) Option { return func(c *call) { c.fileID = fileID } }

// WithSites selects the nodes of GetFleetStatus, WaitFleet and VerifyFleet.
func WithSites(selector SiteSelector) Option {
	parameters := map[string]string{
		"site": strings.Join(selector.Sites, ","), "region": strings.Join(selector.Regions, ","), "role": selector.Role,
		"only": strings.Join(selector.Only, ","),
	}
	if selector.MinPercent != 0 {
		parameters["min_percent"] = strconv.FormatFloat(selector.MinPercent, 'f', -1, 64)
	}
	return func(c *call) {
		for name, value := range parameters {
			if value != "" {
				c.query.Set(name, value)
			}
		}
	}
}

// WithRenderers makes WaitFleet wait also for each site's renderers of keys under prefix.
func WithRenderers(prefix string) Option { return withParameter("render_prefix", prefix) }

// WithReadbackSince makes WithRenderers also wait until each renderer that changes HAProxy's running map has compared
// it with the keys after start. An earlier confirmation of the index misses what another program has changed since.
func WithReadbackSince(start time.Time) Option {
	return func(c *call) { c.readbackAge = max(time.Since(start), time.Nanosecond) }
}
