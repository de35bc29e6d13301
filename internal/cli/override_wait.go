package cli

import (
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/model/system"
)

func scanPutKeys(ops []client.Op) iter.Seq[string] {
	return func(yield func(string) bool) {
		for i := range ops {
			if ops[i].Kind == client.OpPut && !yield(ops[i].Key) {
				return
			}
		}
	}
}

// describeUnstoredKey names the first of the keys of an override that no confirmed site stores, or that a site which
// one of selectors names does not store. It returns "" if there is none. A site of scoped followers confirms an index
// without storing every key. A label may select such sites beside others, as an ordinary write does.
func describeUnstoredKey(result *client.WaitResult, selectors []string, keys iter.Seq[string]) string {
	if len(result.StoredPrefixes) == 0 {
		return ""
	}
	parsed, _ := system.ParseSelectors(selectors) // The leader has accepted them.
	namedSites := slices.DeleteFunc(slices.Clone(result.ConfirmedSites), func(site string) bool {
		return !slices.Contains(parsed, system.Selector(system.SiteLabel+"="+site))
	})
	for key := range keys {
		storesKey := func(site string) bool {
			prefixes, isScoped := result.StoredPrefixes[site]
			return !isScoped || slices.ContainsFunc(prefixes, func(p string) bool { return strings.HasPrefix(key, p) })
		}
		for _, site := range namedSites {
			if !storesKey(site) {
				return fmt.Sprintf("site %s does not store key %.200q; it stores only %s", site, key,
					joinQuoted(result.StoredPrefixes[site]))
			}
		}
		if !slices.ContainsFunc(result.ConfirmedSites, storesKey) {
			return fmt.Sprintf("no selected site stores key %.200q; `epilog site list` shows their prefixes", key)
		}
	}
	return ""
}
