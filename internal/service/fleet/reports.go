package fleet

import (
	"context"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/transport"
)

// FetchReports returns the reports of those nodes at addresses that answer. It needs no running node.
func FetchReports(ctx context.Context, endpoint *transport.Endpoint, addresses []string) (reports []*apitypes.Status) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	answers := make([]*apitypes.Status, len(addresses))
	var calls sync.WaitGroup
	for i, address := range addresses {
		calls.Go(func() {
			resolved, err := peer.Resolve(ctx, address)
			if err != nil {
				return
			}
			response, err := endpoint.Call(ctx, resolved, transport.ChannelFleet,
				encodeRequest(request{method: methodStatus}))
			reader := wire.NewReader(response)
			reader.Text() // The report has the name too.
			if observed, decodeErr := decodeReport(reader, time.Now()); err == nil && decodeErr == nil {
				answers[i] = observed.report
			}
		})
	}
	calls.Wait()
	for _, report := range answers {
		if report != nil {
			reports = append(reports, report)
		}
	}
	return reports
}
