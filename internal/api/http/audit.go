package http

import (
	"time"

	"github.com/hulvane/epilog/internal/model/system"
)

func serveAudit(x *exchange) (err error) {
	options := x.query.getReadOptions()
	filter := system.AuditFilter{Prefix: string(x.query.getPrefix()), Author: x.query.Get("author")}
	if since := x.query.Get("since"); since != "" {
		if filter.Since, err = time.Parse(time.RFC3339, since); err != nil {
			x.query.rejectParameter("since", `a time in RFC 3339, such as "2027-01-31T00:00:00Z"`)
		}
	}
	read, err := x.openRead(&options)
	if err != nil {
		return err
	}
	defer read.Release()
	return x.sendResult(read.ListAudit(filter))
}
