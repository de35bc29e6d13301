package fleet

import (
	"context"
	"encoding/json"
	"fmt"
	"net/netip"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/wire"
)

// FetchLineage returns the Lineage of the first of the nodes at addresses that has reached history
// and minIndex.
func (f *Fleet) FetchLineage(
	ctx context.Context, history, minIndex uint64, addresses []netip.AddrPort,
) (system.Lineage, error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	type result struct {
		lineage system.Lineage
		err     error
	}
	results := make(chan result, len(addresses))
	for _, address := range addresses {
		go func() {
			var fetched result
			response, err := f.callAddress(ctx, "", address,
				request{method: methodLineage, index: history, limit: minIndex})
			if fetched.err = err; err == nil {
				reader := wire.NewReader(response)
				reader.Text() // Any node of the history will do.
				fetched.err = json.Unmarshal(reader.Rest(), &fetched.lineage)
			}
			results <- fetched
		}()
	}
	for range addresses {
		if fetched := <-results; fetched.err == nil {
			return fetched.lineage, nil
		}
	}
	return system.Lineage{}, fmt.Errorf("none of %d nodes has reported which indexes history %d has lost",
		len(addresses), history)
}

func (f *Fleet) appendLineage(response []byte, history, minIndex uint64) ([]byte, error) {
	view := f.config.Store.Acquire()
	defer view.Release()
	if actual := view.Position(); actual.History < history || actual.Index < minIndex {
		return nil, errcode.New(errcode.NotReady, "%s is at index %d of history %d, expected index %d of history %d",
			f.config.Name, actual.Index, actual.History, minIndex, history)
	}
	err := view.Guard(func() error {
		lineage, err := system.LoadLineage(view)
		encoded, _ := json.Marshal(lineage) // It has no value that JSON lacks.
		response = append(response, encoded...)
		return err
	})
	return response, err
}
