package client

import (
	"context"
	"net/http"
	"net/url"

	"github.com/hulvane/epilog/internal/service/apitypes"
)

// Under a rollout or an override, two sites have different states at one index. So a Client that fails over tells the
// other endpoint whose state to serve: that of the first endpoint's site. Until the first endpoint has answered, it
// keeps the site of whichever did, so that its reads at least fit together.

// BaseSite stands for the state without any rollout or override, wherever a site is named. Voters serve it.
const BaseSite = apitypes.BaseSite

const authorizePath, renderersPath = "/v1/authorize", "/v1/renderers"

// Explanation says what decides the state of a key at a site.
type Explanation = apitypes.Explanation

// OverlaySummary identifies the rollout or the override of an Explanation.
type OverlaySummary = apitypes.OverlaySummary

// WithSite makes a read or a watch show the state of the site called name, or with BaseSite the base. Every
// replica and voter can serve any site's state. An empty name has no effect.
func WithSite(name string) Option {
	switch name {
	case "":
		return func(*call) {}
	case BaseSite: // A node of an older release ignores the header, and has only the base.
		return func(c *call) { c.siteName = BaseSite }
	}
	return withParameter("site", name)
}

// SiteName returns the site whose state c reads without WithSite. It is "" until a node has named one.
func (c *Client) SiteName() string {
	name, _ := c.siteName.Load().(string)
	return name
}

// ObserveSite sets SiteName unless it is known, for example to the one of an earlier process. That takes effect if the
// first endpoint is down.
func (c *Client) ObserveSite(name string) {
	if name != "" {
		c.siteName.CompareAndSwap(nil, name)
	}
}

// chooseSite prepares the attempt of request at position.
func (c *Client) chooseSite(request *call, position int) {
	if request.hasAddedSite {
		request.query.Del("site")
	}
	known := c.SiteName()
	hasOwnSite := request.query.Has("site") || request.query.Has("cursor") || request.accept == apitypes.OwnerPageType
	switch request.siteHeader, request.hasAddedSite = "", false; {
	case request.siteName != "":
		request.siteHeader = request.siteName
	case hasOwnSite || request.kind == kindWrite || request.kind == kindFleet:
	case position == 0 || known == "":
		request.siteHeader = apitypes.QuerySite
	default:
		request.siteHeader = known
	}
	// That route takes no site from a header, since a proxy forwards those of its own client.
	if request.path == authorizePath && request.siteHeader != "" && request.siteHeader != apitypes.QuerySite {
		request.query.Set("site", request.siteHeader)
		request.hasAddedSite = true
	}
}

// learnSite takes SiteName from a response in which the endpoint at position has named its own site.
func (c *Client) learnSite(request *call, position int, response *http.Response) {
	name := response.Header.Get(apitypes.HeaderSite)
	isOwnSite := request.siteHeader == apitypes.QuerySite || request.path == renderersPath
	switch {
	case name == "" || !isOwnSite:
	case position != 0:
		c.ObserveSite(name)
	case name != c.SiteName():
		c.siteName.Store(name)
	}
}

// Explain says which rollout or override, if any, decides the state of key.
func (c *Client) Explain(ctx context.Context, key string, options ...Option) (Explanation, error) {
	request := newCall(kindRead, http.MethodGet, "/v1/explain/"+url.PathEscape(key), nil, options...)
	return fetchJSON[Explanation](ctx, c, request)
}
