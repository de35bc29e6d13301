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

// FetchRestores returns the restores that led to history, from the first of the nodes at
// addresses that has it. Otherwise it returns none if a node of an earlier release has refused.
func (f *Fleet) FetchRestores(
	ctx context.Context, history uint64, addresses []netip.AddrPort,
) ([]system.Restore, error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	type result struct {
		restores []system.Restore
		err      error
	}
	results := make(chan result, len(addresses))
	for _, address := range addresses {
		go func() {
			var fetched result
			response, err := f.callAddress(ctx, "", address, request{method: methodRestores, index: history})
			if fetched.err = err; err == nil {
				reader := wire.NewReader(response)
				reader.Text() // Any node of the history will do.
				fetched.err = json.Unmarshal(reader.Rest(), &fetched.restores)
			}
			results <- fetched
		}()
	}
	var isUnknownMethod bool
	for range addresses {
		fetched := <-results
		if fetched.err == nil {
			return fetched.restores, nil
		}
		isUnknownMethod = isUnknownMethod || errcode.Of(fetched.err) == errcode.InvalidRequest
	}
	if isUnknownMethod {
		return nil, nil
	}
	return nil, fmt.Errorf("none of %d nodes has reported which indexes history %d has lost", len(addresses), history)
}

func (f *Fleet) appendRestores(response []byte, history uint64) ([]byte, error) {
	view := f.config.Store.Acquire()
	defer view.Release()
	if actual := view.Position().History; actual < history {
		return nil, errcode.New(errcode.NotReady, "%s is in history %d, expected %d", f.config.Name, actual, history)
	}
	err := view.Guard(func() error {
		restores, err := system.Restores.List(view)
		encoded, _ := json.Marshal(restores) // It has no value that JSON lacks.
		response = append(response, encoded...)
		return err
	})
	return response, err
}
