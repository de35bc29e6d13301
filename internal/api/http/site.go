package http

import (
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// getSiteOptions is query.getReadOptions for a read of keys, which may name a site.
//
// The parameter is for people, so an unknown name is an error. The header is for a client that keeps its site across a
// failover. An older node ignores it, whereas it would refuse the parameter.
func (x *exchange) getSiteOptions() service.ReadOptions {
	options := x.query.getReadOptions()
	if name := x.query.Get("site"); name != "" {
		options.Site = service.SiteOption{Name: name, MustExist: name != apitypes.BaseSite}
	} else if name := x.getRequestedSite(); name != apitypes.QuerySite {
		options.Site.Name = name
	}
	// The Accept of a subrequest is that of the proxy's client, which would evade the blocks of this site with it.
	if !x.isSubrequest && x.request.Header.Get("Accept") == apitypes.OwnerPageType {
		options.Site = service.Base // Owners and hidden values exist only there.
	}
	return options
}

// getRequestedSite ignores a name in a proxy's subrequest, whose headers the proxy's client may have written.
func (x *exchange) getRequestedSite() string {
	values := x.request.Header[apitypes.HeaderSite]
	if len(values) == 0 || x.isSubrequest && values[0] != apitypes.QuerySite {
		return ""
	}
	return values[0]
}

// setSite names no site before the switch to format 3. A client would pass it on to nodes that cannot take one.
func (x *exchange) setSite(name string) {
	if name != "" && x.service.SupportsSites() {
		x.writer.Header()[apitypes.HeaderSite] = []string{name}
	}
}

// checkRenderedSite withdraws the confirmation of a renderer that has the state of another site than the one
// that it reports to, as after a start during this node's outage. The response tells it which state to load.
func (x *exchange) checkRenderedSite(report *apitypes.RendererReport) {
	own, rendered := x.service.GetDefaultSiteName(x.caller), x.getRequestedSite()
	if x.setSite(own); rendered != "" && rendered != apitypes.QuerySite && rendered != own {
		report.Index = 0
	}
}

// describeSite names the site of read in the response, if that matters within keys or the client has asked.
func (x *exchange) describeSite(read *service.Read, keys kv.Range) {
	if read.DependsOnSite(keys) || x.getRequestedSite() != "" {
		x.setSite(read.GetSiteName())
	}
}

// openKeys is openRead for a read of user keys, which are those of options.
func (x *exchange) openKeys(options *service.ReadOptions) (service.Read, error) {
	read, err := x.openRead(options)
	if err == nil {
		x.describeSite(&read, options.Keys)
	}
	return read, err
}

func serveExplain(x *exchange) error {
	key := []byte(x.wildcard)
	if err := validateKey(key); err != nil {
		return err
	}
	read, err := x.openRange(kv.KeyRange(key))
	if err != nil {
		return err
	}
	defer read.Release()
	return x.sendResult(read.ExplainKey(key))
}
