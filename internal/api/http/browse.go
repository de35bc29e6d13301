package http

import (
	"github.com/hulvane/epilog/internal/model/kv"
)

const defaultKeyPageLimit, maxKeyPageLimit = 20, 1000

func serveCaller(x *exchange) error { return x.sendResult(x.caller.DescribeRights(), nil) }

// serveKeys pages by key and not by cursor, so that a link to a page stays valid.
func serveKeys(x *exchange) error {
	keys, limit := kv.PrefixRange(x.query.getPrefix()), x.query.getLimit(defaultKeyPageLimit, maxKeyPageLimit)
	boundary, isBackward := []byte(x.query.Get("before")), x.query.Has("before")
	if x.query.Has("after") {
		boundary = kv.KeyRange([]byte(x.query.Get("after"))).End
		if isBackward {
			x.query.rejectParameter("after", "none together with before")
		}
	}
	read, err := x.openRange(keys)
	if err != nil {
		return err
	}
	defer read.Release()
	if err := x.reserveResponse(limit * kv.MaxKeySize); err != nil {
		return err
	}
	read.MeterMemory(func(size int) error { return x.reserveResponse(limit*kv.MaxKeySize + size) })
	return x.sendResult(read.PreviewKeys(keys, boundary, isBackward, limit))
}
