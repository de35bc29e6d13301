package service

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// previewSize is enough for one line of a list.
const previewSize = 256

// DescribeRights returns the name of the caller's token and what it may read.
func (c *Caller) DescribeRights() apitypes.CallerRights {
	rights := apitypes.CallerRights{Name: c.Name()}
	for _, granted := range c.getGrants().read {
		rights.ReadPrefixes = append(rights.ReadPrefixes, string(granted.Start))
	}
	slices.Sort(rights.ReadPrefixes)
	rights.ReadPrefixes = slices.Compact(rights.ReadPrefixes)
	return rights
}

// PreviewKeys returns up to limit keys of keys: the first from boundary on, or with
// isBackward the last before boundary. A nil boundary selects the first or the last page.
func (r *Read) PreviewKeys(keys kv.Range, boundary []byte, isBackward bool, limit int) (apitypes.KeyPage, error) {
	if err := r.CheckRange(keys); err != nil {
		return apitypes.KeyPage{}, err
	}
	page := apitypes.KeyPage{Index: r.Index}
	scan, side := r.Scan, kv.Range{Start: boundary}
	if isBackward {
		scan, side = r.ScanReverse, kv.Range{End: boundary}
	}
	err := r.Guard(func() (err error) {
		if keys.Overlaps(side) {
			err = scan(keys.Intersect(side), func(item kv.Item) bool {
				page.Items = append(page.Items, buildPreview(&item))
				return len(page.Items) < limit
			})
		}
		slices.SortFunc(page.Items, func(a, b apitypes.KeyPreview) int { return bytes.Compare(a.Key, b.Key) })
		// The ends of the prefix show whether the page is all of it.
		isOutside := func(item kv.Item, position int) bool {
			return len(page.Items) == 0 || !bytes.Equal(item.Key, page.Items[position].Key)
		}
		return cmp.Or(err,
			r.Scan(keys, func(first kv.Item) bool {
				page.HasPrevious = isOutside(first, 0) && (len(page.Items) > 0 || !isBackward)
				return false
			}),
			r.ScanReverse(keys, func(last kv.Item) bool {
				page.HasNext = isOutside(last, len(page.Items)-1) && (len(page.Items) > 0 || isBackward)
				return false
			}))
	})
	return page, err
}

func buildPreview(item *kv.Item) apitypes.KeyPreview {
	return apitypes.KeyPreview{
		Key: bytes.Clone(item.Key), Preview: bytes.Clone(item.Value[:min(len(item.Value), previewSize)]),
		ValueSize: len(item.Value), ModIndex: item.ModIndex, ExpiresAt: apitypes.ConvertExpiry(item.ExpiresAt),
	}
}
