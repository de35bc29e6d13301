package node

import (
	"bytes"
	"encoding/json"
	"path/filepath"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/replication/follower"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/store/overlay"
)

// siteFileName holds the overlay.Site of a follower, on two equal lines, so that damage cannot pass for another site.
//
// A follower learns its site from an upstream. It may answer reads after a restart before it has reached one. Without
// the file it would then serve the base, and so drop its site's overrides just while the site is cut off.
const siteFileName = "site.json"

var errSiteUnknown = errcode.New(errcode.NotReady,
	"no upstream has named this follower's site yet, and its file "+siteFileName+" is missing or damaged")

// loadFollowerSite reports a missing or damaged file by isKnown, since the next stream names the site again.
func loadFollowerSite(dataDirectory string) (site overlay.Site, isKnown bool, err error) {
	content, err := fsutil.ReadOptionalFile(filepath.Join(dataDirectory, siteFileName))
	first, second := content[:len(content)/2], content[len(content)/2:]
	if err != nil || !bytes.Equal(first, second) || json.Unmarshal(first, &site) != nil {
		return overlay.Site{}, false, err
	}
	return site, true, nil
}

// acceptSite takes the site of hello. It is durable before the stream brings a block.
//
// With an administrator's token, the site is that of the first upstream. A failover to another site's node, or to a
// voter, must not change what the follower's readers see, even if it has restarted meanwhile. So another upstream
// counts only while no site is known. The first may be a load balancer over several sites, so within a run only
// the node behind it that has last named the present site can name another.
func (f *Follower) acceptSite(hello *follower.Hello) error {
	isFirstUpstreamSite := hello.IsUpstreamSite && hello.IsFromFirstUpstream
	namedBy := f.siteNamedBy.Load()
	isSameNode := namedBy != nil && *namedBy != "" && *namedBy == hello.UpstreamName
	isBinding := !hello.IsUpstreamSite || isFirstUpstreamSite && (namedBy == nil || isSameNode)
	isChanged := isBinding && hello.Site != f.service.GetSite()
	if isChanged || f.lacksSite.Load() {
		content, _ := json.Marshal(hello.Site) // It holds plain fields only.
		path := filepath.Join(f.config.DataDirectory, siteFileName)
		if err := fsutil.WriteFileAtomic(path, bytes.Repeat(append(content, '\n'), 2), 0o600); err != nil {
			return err
		}
		f.service.SetSite(hello.Site)
		f.lacksSite.Store(false)
	}
	if !hello.IsUpstreamSite {
		f.siteNamedBy.Store(nil)
	} else if isFirstUpstreamSite && hello.Site == f.service.GetSite() {
		f.siteNamedBy.Store(&hello.UpstreamName)
	}
	return nil
}

// getServedSite returns the site whose state the follower's readers see, or "" if that is unknown.
func (f *Follower) getServedSite() string {
	if f.lacksSite.Load() {
		return ""
	}
	return f.service.GetDefaultSiteName(service.LocalReader)
}
