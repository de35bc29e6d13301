package http

import (
	"bytes"
	"encoding/base64"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

const (
	defaultScanLimit, maxScanLimit = 1000, 1_000_000
	// maxPageSize ends a page early, so that a client can hold any page in memory.
	maxPageSize = 64 << 20
)

// encodeCursor returns the cursor of the page that starts at key. A cursor holds
// no server state, so any node can continue a scan. Under an overlay that takes the name of the site.
func encodeCursor(index uint64, prefixLength int, key []byte, siteName string) string {
	cursor := wire.AppendBytes(wire.AppendUvarints(nil, index, uint64(prefixLength)), key)
	if siteName != "" {
		cursor = wire.AppendBytes(cursor, siteName)
	}
	return base64.RawURLEncoding.EncodeToString(cursor)
}

// scanRequest is the parameters of one page.
type scanRequest struct {
	service.ReadOptions
	prefix []byte
	limit  int
	// cursorSite is set if the rest of the scan depends on the site.
	cursorSite string
}

// applyCursor narrows r to the rest of the scan that returned cursor.
func (r *scanRequest) applyCursor(cursor string) error {
	decoded, err := base64.RawURLEncoding.DecodeString(cursor)
	reader := wire.NewReader(decoded)
	index, prefixLength, key := reader.Uvarint(), reader.Uvarint(), reader.Bytes()
	if reader.Len() > 0 {
		r.Site = service.SiteOption{Name: reader.Text()}
	}
	switch {
	case err != nil || reader.Finish() != nil || index == 0 || len(key) > kv.MaxKeySize+1 ||
		prefixLength > uint64(len(key)):
		return errcode.New(errcode.InvalidRequest, "cursor was not returned by a scan")
	case len(r.prefix) > 0 && !bytes.Equal(r.prefix, key[:prefixLength]):
		return errcode.New(errcode.InvalidRequest, "cursor continues a scan of prefix %q, not of %q",
			key[:prefixLength], r.prefix)
	case r.Index != 0 && r.Index != index || r.MinIndex > index:
		return errcode.New(errcode.InvalidRequest,
			"cursor continues a scan at index %d, which contradicts index or min_index", index)
	}
	r.prefix, r.Index, r.Linearizable = key[:prefixLength], index, false
	r.Keys = kv.Range{Start: key, End: kv.PrefixRange(r.prefix).End}
	return nil
}

func serveScan(x *exchange) error {
	options := &scanRequest{
		ReadOptions: x.getSiteOptions(), prefix: x.query.getPrefix(),
		limit: x.query.getLimit(defaultScanLimit, maxScanLimit),
	}
	options.Keys = kv.PrefixRange(options.prefix)
	useVersions := x.query.getBool("versions")
	if cursor := x.query.Get("cursor"); cursor != "" {
		if err := options.applyCursor(cursor); err != nil {
			return err
		}
	}
	read, err := x.openKeys(&options.ReadOptions)
	if useVersions && errcode.Of(err) == errcode.Compacted {
		return serveVersionScan(x, options)
	} else if err != nil {
		return err
	}
	defer read.Release()
	if x.request.Header.Get(apitypes.HeaderLogID) != "" {
		if logID := x.service.FindLogID(read.Index); logID != "" {
			x.setHeader(apitypes.HeaderLogID, logID)
		}
	}
	if read.DependsOnSite(options.Keys) {
		options.cursorSite = read.GetSiteName()
	}
	return x.sendPage(&read, func(page *pageWriter) error {
		if page.hasOwners {
			page.findHidden = read.MatchHiddenValues(options.prefix)
			if page.facts, err = read.LoadMigrationFacts(options.prefix); err != nil {
				return err
			}
		}
		return page.fillFromScan(read.Index, options, func(visit func(kv.Item) bool) error {
			return read.ScanBorrowed(options.Keys, x.reserveValue, visit)
		})
	})
}

func serveVersionScan(x *exchange, options *scanRequest) error {
	current, err := x.openRead(&service.ReadOptions{MinIndex: options.Index, Site: options.Site})
	if err != nil {
		return err
	}
	defer current.Release()
	x.describeSite(&current, options.Keys)
	metered := current // A refusal of memory fails only this copy, so the page can still end.
	metered.MeterMemory(x.reserveResponse)
	scan, err := x.service.FindVersion(x.request.Context(), &metered, options.Keys, options.Index, options.limit+1)
	if err != nil {
		return err
	}
	current.Freshness = service.Freshness{Index: options.Index}
	x.setFreshness(current.Freshness)
	return x.sendPage(&current, func(page *pageWriter) error { return page.fillFromScan(options.Index, options, scan) })
}

// fillFromScan adds the items of scan until the page is full or the memory for the next one
// is refused, and then sets its cursor.
func (p *pageWriter) fillFromScan(index uint64, options *scanRequest, scan service.ScanFunc) error {
	var lastKey []byte
	size := 0
	err := scan(func(item kv.Item) bool {
		if p.itemCount == options.limit || size >= maxPageSize {
			p.cursor = encodeCursor(index, len(options.prefix), item.Key, options.cursorSite)
			return false
		}
		size, lastKey = size+len(item.Key)+len(item.Value), append(lastKey[:0], item.Key...)
		return p.addItem(item)
	})
	if errcode.Of(err) == errcode.Overloaded && p.itemCount > 0 {
		p.cursor, err = encodeCursor(index, len(options.prefix), kv.KeyRange(lastKey).End, options.cursorSite), nil
	}
	return err
}
