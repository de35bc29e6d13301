package service_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

func TestListReservesOnlyTheRecordsThatTheCallerMaySee(t *testing.T) {
	const recordCount, textSize = 4, 100_000
	node, text := servicetest.Start(t, servicetest.Options{}), strings.Repeat("t", textSize)
	for i := range recordCount {
		prefix := fmt.Sprintf("search/%d/", i)
		node.CommitOps(system.Freezes.Put(prefix, system.Freeze{Prefix: prefix, Reason: text}),
			system.Guards.Put(prefix, system.Guard{Prefix: prefix, Schema: `{"description":"` + text + `"}`}))
	}
	for name, countRecords := range map[string]func(*service.Read) (int, error){
		"guards":        func(r *service.Read) (int, error) { return countList(r.ListGuards()) },
		"stored guards": func(r *service.Read) (int, error) { return countList(r.ListStoredGuards()) },
		"freezes":       func(r *service.Read) (int, error) { return countList(r.ListFreezes()) },
	} {
		for prefix, expectedCount := range map[string]int{"routes/": 0, "search/1/a": 1, "search/": recordCount} {
			secret := node.CreateToken(apitypes.Token{
				Name: fmt.Sprintf("%s-%d", name[:3], expectedCount), ReadPrefixes: []string{prefix},
			})
			caller, err := node.Service.Authenticate(t.Context(), secret)
			testutil.RequireNoError(t, err)
			read, err := node.Service.OpenRead(t.Context(), caller, &service.ReadOptions{})
			testutil.RequireNoError(t, err)
			reservedSize := 0
			read.MeterList(func(size int) error {
				reservedSize = size
				return nil
			})
			count, err := countRecords(&read)
			size := expectedCount * textSize
			if err != nil || count != expectedCount || reservedSize < 2*size || reservedSize > 4*size {
				t.Errorf("%s of %q: %d records in %d bytes, error %v, expected %d records", name, prefix, count,
					reservedSize, err, expectedCount)
			}
			read.MeterList(func(int) error { return errcode.New(errcode.Overloaded, "refused") })
			if count, err := countRecords(&read); count > 0 || (err != nil) != (expectedCount > 0) {
				t.Errorf("%s of %q without memory: %d records, error %v", name, prefix, count, err)
			}
			read.Release()
		}
	}
}

func countList[T any](items []T, err error) (int, error) { return len(items), err }
