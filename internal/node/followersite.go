package node

import (
	"encoding/json"
	"fmt"
	"path/filepath"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/replication/follower"
	"github.com/hulvane/epilog/internal/store/overlay"
)

// siteFileName holds the overlay.Site of a follower.
//
// A follower learns its site from an upstream. It may answer reads after a restart before it has reached one. Without
// the file it would then serve the base, and so drop its site's overrides just while the site is cut off.
const siteFileName = "site.json"

func loadFollowerSite(dataDirectory string) (site overlay.Site, err error) {
	path := filepath.Join(dataDirectory, siteFileName)
	content, err := fsutil.ReadOptionalFile(path)
	if err != nil || len(content) == 0 {
		return site, err
	} else if err := json.Unmarshal(content, &site); err != nil {
		return site, fmt.Errorf("decode %s: %w; delete it to continue", path, err)
	}
	return site, nil
}

// acceptSite takes the site of hello. It is durable before the stream brings a block.
//
// With an administrator's token, the site is that of the upstream. Only the first stream of a process then counts,
// because a failover to another site's node, or to a voter, must not change what the follower's readers see.
func (f *Follower) acceptSite(hello *follower.Hello) error {
	if hello.Site != f.service.GetSite() && (!hello.IsUpstreamSite || !f.hasAcceptedSite.Load()) {
		content, _ := json.Marshal(hello.Site) // It holds plain fields only.
		path := filepath.Join(f.config.DataDirectory, siteFileName)
		if err := fsutil.WriteFileAtomic(path, content, 0o600); err != nil {
			return err
		}
		f.service.SetSite(hello.Site)
	}
	f.hasAcceptedSite.Store(true)
	return nil
}
